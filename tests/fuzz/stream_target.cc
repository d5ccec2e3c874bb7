// The framing of a stream attachment, on a real socket, and the gateway's handling of its records.
// Each step is one write.
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <filesystem>

#include "base/protocol.h"
#include "fuzz/fuzz_target.h"
#include "gateway/port/stream/stream_port.h"
#include "node/test_fabric.h"

namespace zinnia::fuzz {
namespace {

struct Gateway {
  Gateway() {
    check_invariant(mkdtemp(directory.data()) != nullptr, "mkdtemp succeeds");
    (directory + "/port").copy(address.sun_path, sizeof(address.sun_path) - 1);
    proto::AttachmentSpec spec;
    spec.mutable_stream()->set_listen("unix:" + directory + "/port");
    const auto handle_ingress = [this](Bytes records) {
      append_bytes(ingress, records);
      fabric.inject_records(ByteVector(records.begin(), records.end()));
    };
    port = create_attachment(spec, context,
                             {.on_ingress = handle_ingress,
                              .on_drop = [this](proto::DropReason) { ++drop_count; },
                              .on_egress_resumed = [] {}})
               .value();
    fabric.packet_interval = kNever;
  }
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;
  ~Gateway() {
    port.reset();
    rmdir(directory.c_str());
  }

  void dispatch_events() {
    while (poller.wait_for_events(0s)) {
      poller.dispatch_events();
    }
  }

  std::string directory = std::filesystem::temp_directory_path() / "zinnia-fuzz-XXXXXX";
  sockaddr_un address{.sun_family = AF_UNIX};
  TestFabric fabric;
  Poller poller;
  TaskQueue tasks{poller};
  AttachmentContext context{poller, tasks};
  std::unique_ptr<AttachmentPort> port;
  ByteVector ingress;
  int drop_count = 0;
};

// The size of the whole records at the start of `stream`.
size_t measure_valid_prefix(Bytes stream) {
  size_t end = 0;
  while (end + kRecordHeaderSize <= stream.size()) {
    const size_t size = load_be32(&stream[end]);
    if (size > kMaxStreamRecordSize || end + kRecordHeaderSize + size > stream.size()) {
      break;
    }
    end += kRecordHeaderSize + size;
  }
  return end;
}

void run_input(Bytes input) {
  static Gateway gateway;
  gateway.ingress.clear();
  gateway.drop_count = 0;
  const int client = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  check_invariant(connect(client, reinterpret_cast<const sockaddr*>(&gateway.address),
                          sizeof(gateway.address)) == 0,
                  "the attachment accepts a client");
  ByteVector stream;
  for (const Step& step : parse_steps(input)) {
    // This fails once the attachment has closed the connection.
    send(client, step.bytes.data(), step.bytes.size(), MSG_NOSIGNAL);
    append_bytes(stream, step.bytes);
    gateway.dispatch_events();
  }
  // close() alone delays the end of the stream while another process reads /proc/PID/fd.
  shutdown(client, SHUT_WR);
  close(client);
  gateway.dispatch_events();
  gateway.fabric.run_for(500us);
  gateway.fabric.delivered.clear();

  const size_t valid_size = measure_valid_prefix(stream);
  check_invariant(std::ranges::equal(gateway.ingress, Bytes(stream).first(valid_size)),
                  "exactly the whole records arrive");
  check_invariant(gateway.drop_count == (valid_size < stream.size() ? 1 : 0),
                  "the rest is counted as one drop");
}

std::vector<ByteVector> make_seeds() {
  std::vector<ByteVector> seeds;
  for (const size_t size : {size_t{0}, size_t{13}, size_t{60}, kMaxPacketSize + 1}) {
    ByteVector record(kRecordHeaderSize + size);
    store_be32(record.data(), size);
    ByteVector& input = seeds.emplace_back();
    append_step(input, 0, Bytes(record).first(2));
    append_step(input, 0, Bytes(record).subspan(2));
    append_step(input, 0, Bytes(record).first(std::min<size_t>(record.size(), 64)));
  }
  return seeds;
}

}  // namespace

const FuzzTarget kStreamTarget = {"stream", run_input, make_seeds, 3000};

}  // namespace zinnia::fuzz
