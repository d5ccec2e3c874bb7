// `capture`.
#include <fcntl.h>
#include <fmt/core.h>
#include <pcap/pcap.h>
#include <unistd.h>

#include <csignal>
#include <random>
#include <thread>

#include "base/capture_timeout.h"
#include "base/clock.h"
#include "base/protocol.h"
#include "cli/commands.h"
#include "cli/polling.h"

namespace zinnia::cli {
namespace {

using proto::CaptureRequest;

constexpr Duration kPollInterval = 50ms;

struct CaptureOptions {
  std::string slice;
  std::string attachment;
  std::string path;
  std::string direction = "both";
  uint64_t count = 100'000;
  uint64_t snap_length = kMaxPacketSize;
  Duration duration = 10s;
};

using Dumper = std::unique_ptr<pcap_dumper_t, decltype(&pcap_dump_close)>;

volatile std::sig_atomic_t is_interrupted = 0;

// The first signal ends the capture in order; the second ends the process.
void handle_signal(int number) {
  is_interrupted = 1;
  std::signal(number, SIG_DFL);
}

absl::Status create_file_error(const std::string& path) {
  return absl::InternalError(
      fmt::format("cannot write {}: {}", path, std::generic_category().message(errno)));
}

// A new file is readable by its owner only, because it holds a tenant's traffic.
absl::StatusOr<Dumper> open_dumper(const CaptureOptions& options) {
  const int descriptor = options.path == "-"
                             ? dup(STDOUT_FILENO)
                             : open(options.path.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0600);
  FILE* file = descriptor < 0 ? nullptr : fdopen(descriptor, "wb");
  if (file == nullptr) {
    return create_file_error(options.path);
  }
  const std::unique_ptr<pcap_t, decltype(&pcap_close)> handle(
      pcap_open_dead_with_tstamp_precision(DLT_EN10MB, static_cast<int>(options.snap_length),
                                           PCAP_TSTAMP_PRECISION_NANO),
      pcap_close);
  Dumper dumper(pcap_dump_fopen(handle.get(), file), pcap_dump_close);
  if (dumper == nullptr) {
    return create_file_error(options.path);
  }
  return dumper;
}

// Advances the cursors of `request` past `reply`, and returns the selected packets by time.
std::multimap<uint64_t, const proto::CapturedPacket*> take_packets(const CaptureOptions& options,
                                                                   const proto::CaptureReply& reply,
                                                                   CaptureRequest& request) {
  std::multimap<uint64_t, const proto::CapturedPacket*> packets;
  for (const proto::CapturePage& page : reply.pages()) {
    (*request.mutable_cursors())[page.attachment()] += page.packets_size();
    for (const proto::CapturedPacket& packet : page.packets()) {
      if (options.direction != (packet.egress() ? "in" : "out")) {
        packets.emplace(packet.time_ns(), &packet);
      }
    }
  }
  return packets;
}

void write_packet(const proto::CapturedPacket& packet, const Dumper& dumper) {
  pcap_pkthdr header{};
  header.ts.tv_sec = static_cast<time_t>(packet.time_ns() / std::nano::den);
  header.ts.tv_usec = static_cast<suseconds_t>(packet.time_ns() % std::nano::den);
  header.caplen = packet.frame().size();
  header.len = packet.length();
  pcap_dump(reinterpret_cast<u_char*>(dumper.get()), &header,
            reinterpret_cast<const u_char*>(packet.frame().data()));
}

// The cursors make a repeated request harmless, and the gateways keep recording meanwhile.
absl::Status read_next_reply(const std::string& slice, const CaptureRequest& request,
                             ApiClient& client, Console& console, proto::CaptureReply& reply) {
  absl::StatusOr<proto::CaptureReply> result;
  const auto check_done = [&]() -> absl::StatusOr<bool> {
    result = client.read_capture(slice, request);
    return result.ok() || is_interrupted != 0 ? absl::StatusOr<bool>(true) : result.status();
  };
  // After a timeout, `result` has the cause.
  poll_until(check_done, kCaptureIdleTimeout, console).IgnoreError();
  if (!result.ok()) {
    return result.status();
  }
  reply = *std::move(result);
  return absl::OkStatus();
}

// `reply` answers the start. Returns once the gateways are stopped and their buffers are empty.
absl::Status copy_packets(const CaptureOptions& options, ApiClient& client, Console& console,
                          CaptureRequest request, proto::CaptureReply reply, const Dumper& dumper,
                          proto::CaptureOutput& output) {
  const auto deadline = read_clock() + options.duration;
  std::map<std::string, uint64_t> missed_counts;
  while (true) {
    for (const auto& [time_ns, packet] : take_packets(options, reply, request)) {
      if (output.packet_count() < options.count) {
        write_packet(*packet, dumper);
        output.set_packet_count(output.packet_count() + 1);
      }
    }
    if (pcap_dump_flush(dumper.get()) != 0 || std::ferror(pcap_dump_file(dumper.get())) != 0) {
      return create_file_error(options.path);
    }
    bool is_empty = true;
    for (const proto::CapturePage& page : reply.pages()) {
      is_empty &= page.packets().empty();
      output.set_missed_count(output.missed_count() + page.missed_count() -
                              std::exchange(missed_counts[page.attachment()], page.missed_count()));
    }
    if (is_empty && request.action() == CaptureRequest::ACTION_STOP) {
      return absl::OkStatus();
    }
    const bool should_stop =
        is_interrupted != 0 || output.packet_count() == options.count || read_clock() >= deadline;
    if (is_empty && !should_stop) {
      std::this_thread::sleep_for(kPollInterval);
    }
    request.set_action(should_stop ? CaptureRequest::ACTION_STOP
                                   : CaptureRequest::ACTION_UNSPECIFIED);
    if (absl::Status status = read_next_reply(options.slice, request, client, console, reply);
        !status.ok()) {
      return status;
    }
  }
}

absl::Status run_capture(const CaptureOptions& options, ApiClient& client, Console& console) {
  if (options.path == "-" && console.get_format() != OutputFormat::kTable) {
    return absl::InvalidArgumentError("--write - excludes --output: both use standard output");
  }
  std::random_device device;
  CaptureRequest request;
  request.set_id(std::uniform_int_distribution<uint64_t>(1)(device));
  request.set_action(CaptureRequest::ACTION_START);
  request.set_attachment(options.attachment);
  request.set_snap_length(options.snap_length);
  // A refused start leaves an existing file as it is.
  auto reply = client.read_capture(options.slice, request);
  const auto dumper = reply.ok() ? open_dumper(options) : reply.status();
  if (!dumper.ok()) {
    return dumper.status();
  }
  std::signal(SIGINT, handle_signal);
  std::signal(SIGTERM, handle_signal);
  console.print_note(
      fmt::format("Capturing on {} attachments of {}", reply->pages_size(), options.slice));
  proto::CaptureOutput output;
  output.set_path(options.path);
  absl::Status status =
      copy_packets(options, client, console, request, *std::move(reply), *dumper, output);
  if (!console.print_if_structured(output)) {
    console.print_note(
        fmt::format("Wrote {} packets to {}; {} were not recorded because a buffer was full",
                    output.packet_count(), options.path, output.missed_count()));
  }
  return status;
}

}  // namespace

void add_capture_command(CommandTable& commands) {
  const auto options = std::make_shared<CaptureOptions>();
  CLI::App& command =
      commands.add_command("capture", "Write the frames at a slice's attachments to a pcap file",
                           {bind_options(run_capture, options)});
  command.add_option("slice", options->slice, "The slice")
      ->required()
      ->check(make_name_validator());
  command.add_option("-w,--write", options->path, "The file, or - for standard output")
      ->type_name("FILE")
      ->required();
  command.add_option("--attachment", options->attachment, "One attachment instead of all")
      ->type_name("NAME");
  command.add_option("--direction", options->direction, "Into the slice, out of it, or both")
      ->check(CLI::IsMember({"in", "out", "both"}))
      ->capture_default_str();
  add_duration_option(command, "--duration", options->duration, "Stop after this time");
  add_integer_option(command, "--count", options->count, 1, 1'000'000'000,
                     "Stop after this many packets")
      ->default_str(std::to_string(options->count));
  add_integer_option(command, "--snap-length", options->snap_length, kMinPacketSize, kMaxPacketSize,
                     "Bytes to keep of each frame");
}

}  // namespace zinnia::cli
