// A stream attachment with `memif`, against correct and invalid clients.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include <thread>

#include "gateway/port/stream/stream_port.h"
#include "gateway/protocol/records.h"
#include "memif/client.h"
#include "memif/shared_access.h"
#include "switch/stream_client.h"
#include "transport/loop_runner.h"

namespace zinnia::memif_attachment_test {
namespace {

using memif::Mode;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

FileDescriptor connect_socket(const std::string& path) {
  FileDescriptor client(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  const sockaddr_un address = make_unix_address(path);
  EXPECT_EQ(
      connect(client.get_value(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  return client;
}

// Skips the server's other messages. Empty if it has not ended the connection.
std::string read_disconnect_reason(const FileDescriptor& socket) {
  while (true) {
    if (const auto received = memif::receive_message(socket.get_value());
        !received.ok() || !received->has_value()) {
      return std::string(received.status().message());
    }
  }
}

ByteVector make_records(size_t count, size_t frame_size) {
  ByteVector records;
  for (size_t index = 0; index < count; ++index) {
    append_bytes(records, make_record(frame_size, index));
  }
  return records;
}

struct Tenant {
  Tenant(const std::string& path, Mode mode)
      : socket(connect_socket(path)), client(socket.get_value(), mode) {}

  void send_records(Bytes records) {
    EXPECT_EQ(client.get_channel()->send_bytes(records), records.size());
  }
  // Returns everything received so far.
  const ByteVector& read_input() {
    ByteVector buffer(kAttachmentBufferSize);
    while (const size_t size = client.get_channel()->receive_bytes(buffer).value_or(0)) {
      append_bytes(input, Bytes(buffer).first(size));
    }
    return input;
  }
  const memif::Ring& get_input_ring() const { return client.get_layout().input; }
  const memif::Ring& get_output_ring() const { return client.get_layout().output; }

  FileDescriptor socket;
  memif::Client client;
  ByteVector input;
};

class MemifTest : public SocketDirectoryTest {
 protected:
  MemifTest() {
    spec.mutable_stream()->set_listen("unix:" + path);
    spec.mutable_stream()->set_memif(true);
    port = open_port();
  }

  std::unique_ptr<AttachmentPort> open_port(const InheritedPort* inherited = nullptr) {
    return create_attachment(
               spec, context,
               {
                   .on_ingress = [this](Bytes records) { append_bytes(ingress, records); },
                   .on_drop = [this](proto::DropReason reason) { drops.push_back(reason); },
                   .on_egress_resumed = [this] { ++resume_count; },
               },
               false, inherited)
        .value();
  }

  void make_movable() {
    port.reset();
    spec.set_site("core");
    port = open_port();
  }

  // Replaces the port as a restart in place does.
  void restart_port() {
    proto::SavedPort saved;
    DescriptorList list;
    port->save_state(saved, list);
    std::vector<FileDescriptor> descriptors;
    for (const int value : list.get_values()) {
      descriptors.emplace_back(dup(value));
    }
    const InheritedPort inherited{saved, descriptors};
    port = open_port(&inherited);
  }

  void dispatch_ready_events() {
    while (poller.wait_for_events(0s)) {
      poller.dispatch_events();
    }
  }

  // Returns the error of the handshake.
  std::string complete_handshake(Tenant& tenant) {
    for (int count = 0; count < 10 && tenant.client.get_channel() == nullptr; ++count) {
      dispatch_ready_events();
      if (const absl::Status status = tenant.client.continue_handshake(); !status.ok()) {
        return std::string(status.message());
      }
    }
    EXPECT_NE(tenant.client.get_channel(), nullptr);
    return "";
  }

  std::unique_ptr<Tenant> connect_tenant(Mode mode) {
    auto tenant = std::make_unique<Tenant>(path, mode);
    EXPECT_EQ(complete_handshake(*tenant), "");
    return tenant;
  }

  // Returns what the port has accepted.
  ByteVector write_until_blocked() {
    ByteVector accepted;
    for (uint8_t number = 0;; ++number) {
      const ByteVector batch = make_records(50, 1000 + number);
      if (const EgressResult result = port->write_egress(batch); result != EgressResult::kWritten) {
        EXPECT_EQ(result, EgressResult::kBlocked);
        return accepted;
      }
      append_bytes(accepted, batch);
    }
  }

  std::string path = directory + "/port.sock";
  proto::AttachmentSpec spec;
  Poller poller;
  TaskQueue tasks{poller};
  AttachmentContext context{poller, tasks};
  ByteVector ingress;
  std::vector<proto::DropReason> drops;
  int resume_count = 0;
  std::unique_ptr<AttachmentPort> port;
};

class MemifModeTest : public MemifTest, public testing::WithParamInterface<Mode> {
 protected:
  std::unique_ptr<Tenant> tenant = connect_tenant(GetParam());
};

TEST_P(MemifModeTest, CarriesFramesOfEverySizeWhileTheIndexesWrap) {
  ByteVector records;
  for (const size_t size :
       {kMinPacketSize, size_t{2047}, size_t{2048}, size_t{2049}, size_t{4096}, kMaxPacketSize}) {
    append_bytes(records, make_record(size, size % 251));
  }
  for (int count = 0; count < 7000; ++count) {
    tenant->send_records(records);
    dispatch_ready_events();
    ASSERT_TRUE(std::exchange(ingress, {}) == records);
    ASSERT_EQ(port->write_egress(records), EgressResult::kWritten);
    ASSERT_TRUE(tenant->read_input() == records);
    tenant->input.clear();
  }
  EXPECT_THAT(drops, IsEmpty());
}

TEST_P(MemifModeTest, AFullRingBlocksEgressUntilTheClientReads) {
  const ByteVector accepted = write_until_blocked();
  EXPECT_GE(port->get_state().backlog_size, accepted.size() * 99 / 100);
  resume_count = 0;
  // The client sends no interrupt for its free buffers, so the thread must wake up by itself.
  const Time deadline = read_clock() + kTestTimeout;
  EXPECT_FALSE(poller.wait_for_events(kTestTimeout));
  EXPECT_LT(read_clock(), deadline);
  EXPECT_LT(tenant->read_input().size(), accepted.size());
  ASSERT_TRUE(poller.wait_for_events(0s));
  poller.dispatch_events();
  EXPECT_EQ(resume_count, 1);
  EXPECT_TRUE(tenant->read_input() == accepted);
  EXPECT_EQ(port->get_state().backlog_size, 0);
  EXPECT_THAT(drops, IsEmpty());
}

TEST_P(MemifModeTest, ABusyRingNeedsNoInterruptAndAnIdleOneIsNotPolled) {
  const ByteVector record = make_record(60, 1);
  const memif::RingPair& rings = tenant->client.get_channel()->get_rings();
  for (int count = 0; count < 1000; ++count) {
    tenant->send_records(record);
    dispatch_ready_events();
    ASSERT_FALSE(rings.needs_interrupt());
  }
  EXPECT_EQ(count_records(ingress), 1000);
  for (int count = 0; count < 3; ++count) {
    EXPECT_FALSE(poller.wait_for_events(1ms));
  }
  EXPECT_TRUE(rings.needs_interrupt());
  // This frame has no interrupt, so only a poll could find it.
  tenant->client.get_channel()->get_rings().write_records(record);
  EXPECT_FALSE(poller.wait_for_events(1ms));
  tenant->send_records(record);
  dispatch_ready_events();
  EXPECT_EQ(count_records(ingress), 1002);
}

TEST_P(MemifModeTest, AQuietRingIsNotPolledByAThreadThatNeverSleeps) {
  tenant->send_records(make_record(60, 1));
  dispatch_ready_events();
  for (int count = 0; count < 1000; ++count) {
    ASSERT_FALSE(poller.wait_for_events(0s));
  }
  EXPECT_TRUE(tenant->client.get_channel()->get_rings().needs_interrupt());
}

TEST_P(MemifModeTest, APolledRingCausesNoEventUntilItHasBeenIdle) {
  const ByteVector records = make_records(10, 60);
  PollingClock clock(context.ingress_scheduler);
  for (int count = 0; count < 100 && !clock.has_polled_port(); ++count) {
    tenant->send_records(records);
    clock.run_batch();
    dispatch_ready_events();
  }
  ingress.clear();
  EXPECT_FALSE(poller.wait_for_events(1ms));
  EXPECT_FALSE(tenant->client.get_channel()->get_rings().needs_interrupt());
  tenant->send_records(records);
  EXPECT_FALSE(poller.wait_for_events(0s));
  clock.run_batch();
  EXPECT_EQ(std::exchange(ingress, {}), records);

  const ByteVector accepted = write_until_blocked();
  tenant->read_input();
  dispatch_ready_events();
  EXPECT_TRUE(tenant->read_input() == accepted);

  clock.run_batch(1s);
  EXPECT_FALSE(clock.has_polled_port());
  EXPECT_FALSE(poller.wait_for_events(1ms));
  tenant->send_records(records);
  dispatch_ready_events();
  EXPECT_EQ(ingress, records);
}

TEST_P(MemifModeTest, InterruptsOnlyAClientThatDoesNotPoll) {
  const FileDescriptor& interrupt = tenant->client.get_input_interrupt();
  // More than the AIO context holds.
  for (int count = 0; count < 2000; ++count) {
    port->write_egress(make_record(60, 1));
    ASSERT_TRUE(wait_until_readable(interrupt, 0s));
    tenant->read_input();
    port->write_egress(make_record(60, 1));
    ASSERT_FALSE(wait_until_readable(interrupt, 0s));
    tenant->read_input();
    tenant->client.get_channel()->get_rings().check_events(EPOLLIN, true);
  }
}

TEST_P(MemifModeTest, AFullAndBlockingEventfdDoesNotBlockTheGateway) {
  const int interrupt = tenant->client.get_input_interrupt().get_value();
  ASSERT_EQ(fcntl(interrupt, F_SETFL, 0), 0);
  ASSERT_EQ(eventfd_write(interrupt, UINT64_MAX - 1), 0);
  EXPECT_EQ(port->write_egress(make_record(60, 1)), EgressResult::kWritten);
  EXPECT_EQ(tenant->read_input(), make_record(60, 1));
}

TEST_P(MemifModeTest, ReadsTheRingOfAClientThatHasClosed) {
  const ByteVector records = make_records(200, 2000);
  tenant->send_records(records);
  tenant.reset();
  dispatch_ready_events();
  EXPECT_TRUE(ingress == records);
  EXPECT_FALSE(port->get_state().has_client());
  EXPECT_EQ(port->write_egress(make_record(60, 1)), EgressResult::kDown);
  EXPECT_THAT(drops, IsEmpty());
}

TEST_P(MemifModeTest, OnlyACompleteHandshakeReplacesTheClientAfterItsInput) {
  const uint64_t serial = port->get_state().client_serial;
  const FileDescriptor stalled_socket = connect_socket(path);
  dispatch_ready_events();
  Tenant successor(path, GetParam());
  for (int count = 0; count < 5; ++count) {
    dispatch_ready_events();
    EXPECT_EQ(port->get_state().client_serial, serial);
    ASSERT_EQ(successor.client.continue_handshake(), absl::OkStatus());
  }
  const ByteVector records = make_records(200, 2000);
  tenant->send_records(records);
  EXPECT_EQ(complete_handshake(successor), "");
  EXPECT_TRUE(ingress == records);
  EXPECT_NE(port->get_state().client_serial, serial);
  EXPECT_THAT(read_disconnect_reason(tenant->socket), HasSubstr("closed"));
  port->write_egress(make_record(60, 1));
  EXPECT_EQ(successor.read_input(), make_record(60, 1));
}

TEST_P(MemifModeTest, ARestartContinuesAHalfFullAndAFullRing) {
  tenant->send_records(make_record(60, 1));
  dispatch_ready_events();
  ingress.clear();
  ByteVector records = make_records(100, 3000);
  tenant->send_records(records);
  // One read, which ends within a record of the packed mode.
  ASSERT_TRUE(poller.wait_for_events(0s));
  poller.dispatch_events();
  ASSERT_LT(ingress.size(), records.size());
  const ByteVector more_records = make_records(100, 2000);
  tenant->send_records(more_records);
  append_bytes(records, more_records);
  const ByteVector accepted = write_until_blocked();
  const size_t backlog_size = port->get_state().backlog_size;
  restart_port();
  EXPECT_EQ(port->get_state().backlog_size, backlog_size);
  tenant->read_input();
  dispatch_ready_events();
  EXPECT_TRUE(ingress == records);
  EXPECT_TRUE(tenant->read_input() == accepted);
  EXPECT_THAT(drops, IsEmpty());
}

TEST_P(MemifModeTest, ARestartDropsAClientThatHasOverwrittenItsCookie) {
  tenant->get_input_ring().header->cookie = 0;
  restart_port();
  EXPECT_FALSE(port->get_state().has_client());
  EXPECT_THAT(read_disconnect_reason(tenant->socket), HasSubstr("closed"));
}

TEST_F(MemifTest, AnInvalidInputDescriptorEndsTheConnectionAfterTheValidFrames) {
  auto tenant = connect_tenant(Mode::kEthernet);
  using Corruption = std::function<void(const memif::Ring&, memif::Descriptor&)>;
  const std::vector<std::pair<Corruption, std::string>> cases = {
      {[](auto&, auto& descriptor) { descriptor.region_index = 1; }, "is not within region 1"},
      {[](auto&, auto& descriptor) { descriptor.offset = UINT32_MAX - 10; }, "offset 4294967285"},
      {[](auto&, auto& descriptor) { descriptor.length = UINT32_MAX; }, "length 4294967295"},
      {[](auto&, auto& descriptor) { descriptor.length = 70'000; }, "exceeds 69632 bytes"},
      {[](auto&, auto& descriptor) { descriptor.flags = 1; }, "the flag NEXT"}};
  for (const auto& [corrupt_ring, expected] : cases) {
    tenant->send_records(make_record(60, 1));
    tenant->send_records(make_record(60, 2));
    corrupt_ring(tenant->get_output_ring(), tenant->get_output_ring().get_descriptor(1));
    dispatch_ready_events();
    EXPECT_EQ(std::exchange(ingress, {}), make_record(60, 1));
    EXPECT_THAT(std::exchange(drops, {}), ElementsAre(proto::DROP_REASON_MALFORMED));
    EXPECT_THAT(read_disconnect_reason(tenant->socket), HasSubstr(expected));
    tenant = connect_tenant(Mode::kEthernet);
  }
}

TEST_P(MemifModeTest, AnIndexBeyondTheRingEndsTheConnection) {
  const bool is_packed = GetParam() == Mode::kPacked;
  const uint32_t size = tenant->get_output_ring().get_size();
  const std::string expected = "a ring's indexes allow " + std::to_string(size + 1) +
                               " entries, but its size is " + std::to_string(size);
  if (const memif::Ring& ring = tenant->get_output_ring(); is_packed) {
    ring.get_offsets().write_offset = size + 1;
  } else {
    ring.header->head = size + 1;
  }
  dispatch_ready_events();
  EXPECT_THAT(ingress, IsEmpty());
  EXPECT_EQ(read_disconnect_reason(tenant->socket), expected);

  tenant = connect_tenant(GetParam());
  if (const memif::Ring& ring = tenant->get_input_ring(); is_packed) {
    ++ring.get_offsets().read_offset;
  } else {
    ++ring.header->head;
  }
  EXPECT_EQ(port->write_egress(make_record(60, 1)), EgressResult::kDown);
  dispatch_ready_events();
  EXPECT_EQ(read_disconnect_reason(tenant->socket), expected);
  EXPECT_THAT(drops, ElementsAre(proto::DROP_REASON_MALFORMED, proto::DROP_REASON_MALFORMED));
}

TEST_F(MemifTest, PackedOffsetsWrap) {
  Tenant tenant(path, Mode::kPacked);
  dispatch_ready_events();
  ASSERT_EQ(tenant.client.continue_handshake(), absl::OkStatus());
  for (const memif::Ring& ring : {tenant.get_input_ring(), tenant.get_output_ring()}) {
    ring.get_offsets().read_offset = ring.get_offsets().write_offset = UINT32_MAX - 1000;
  }
  const auto rings = memif::create_ring_pair(tenant.client.get_layout());
  ASSERT_EQ(complete_handshake(tenant), "");
  const ByteVector records = make_records(3, 700);
  EXPECT_EQ(rings->write_records(records), records.size());
  dispatch_ready_events();
  EXPECT_EQ(ingress, records);
  port->write_egress(records);
  EXPECT_EQ(port->get_state().backlog_size, records.size());
  ByteVector buffer(kAttachmentBufferSize);
  buffer.resize(rings->read_records(buffer));
  EXPECT_EQ(buffer, records);
}

TEST_F(MemifTest, AnInvalidOutputDescriptorEndsTheConnection) {
  auto tenant = connect_tenant(Mode::kEthernet);
  const auto shrink_buffers = [](const memif::Ring& ring) {
    for (uint32_t index = 0; index < ring.get_size(); ++index) {
      ring.get_descriptor(index).length = 1;
    }
  };
  const std::vector<std::pair<std::function<void(const memif::Ring&)>, std::string>> cases = {
      {[](auto& ring) { ring.get_descriptor(0).region_index = 9; }, "is not within region 9"},
      {[](auto& ring) { ring.get_descriptor(0).offset = UINT32_MAX; }, "offset 4294967295"},
      {shrink_buffers, "cannot hold a frame of 1500 bytes"}};
  for (const auto& [corrupt_ring, expected] : cases) {
    corrupt_ring(tenant->get_input_ring());
    EXPECT_EQ(port->write_egress(make_record(1500, 1)), EgressResult::kDown);
    dispatch_ready_events();
    EXPECT_FALSE(port->get_state().has_client());
    EXPECT_THAT(read_disconnect_reason(tenant->socket), HasSubstr(expected));
    tenant = connect_tenant(Mode::kEthernet);
  }
}

void change_lengths(const memif::Ring& ring, const std::stop_token& stop_token) {
  for (uint32_t count = 0; !stop_token.stop_requested(); ++count) {
    memif::store_shared(ring.get_descriptor(count).length,
                        count / ring.get_size() % 64 == 0 ? 1U << 30 : 64);
  }
}

TEST_F(MemifTest, ALengthThatChangesConcurrentlyIsUsedAsItWasChecked) {
  for (int connection_count = 0; connection_count < 200; ++connection_count) {
    const auto tenant = connect_tenant(Mode::kEthernet);
    const memif::Ring ring = tenant->get_output_ring();
    for (uint32_t index = 0; index < ring.get_size(); ++index) {
      ring.get_descriptor(index).length = 64;
    }
    {
      const std::jthread thread([&](const std::stop_token& token) { change_lengths(ring, token); });
      for (int count = 0; count < 20 && port->get_state().has_client(); ++count) {
        ring.header->head += ring.get_size();
        dispatch_ready_events();
      }
    }
    for (Bytes records = ingress; !records.empty();) {
      ASSERT_EQ(take_record(records).size(), 64);
    }
    ingress.clear();
  }
}

INSTANTIATE_TEST_SUITE_P(Modes, MemifModeTest, testing::Values(Mode::kEthernet, Mode::kPacked),
                         [](const testing::TestParamInfo<Mode>& parameter) {
                           return parameter.param == Mode::kPacked ? "packed" : "ethernet";
                         });

TEST_F(MemifTest, ClearsTheChainFlagThatDpdkLeavesInASlot) {
  const auto tenant = connect_tenant(Mode::kEthernet);
  tenant->send_records(make_record(5000, 1));
  dispatch_ready_events();
  EXPECT_EQ(tenant->get_output_ring().get_descriptor(0).flags, 0);
  EXPECT_EQ(tenant->get_output_ring().get_descriptor(1).flags, 0);
}

TEST_F(MemifTest, FindsAFrameWhoseUnfencedWriterSawTheMask) {
  const auto tenant = connect_tenant(Mode::kEthernet);
  memif::RingPair& rings = tenant->client.get_channel()->get_rings();
  tenant->send_records(make_record(60, 1));
  dispatch_ready_events();
  ASSERT_FALSE(rings.needs_interrupt());
  EXPECT_FALSE(poller.wait_for_events(1us));
  rings.write_records(make_record(60, 2));
  dispatch_ready_events();
  EXPECT_EQ(count_records(ingress), 2);
}

TEST_F(MemifTest, ARestartContinuesAHandshakeAtEachStep) {
  Tenant tenant(path, Mode::kPacked);
  for (int count = 0; count < 6; ++count) {
    dispatch_ready_events();
    restart_port();
    ASSERT_EQ(tenant.client.continue_handshake(), absl::OkStatus());
  }
  ASSERT_NE(tenant.client.get_channel(), nullptr);
  tenant.send_records(make_record(60, 1));
  dispatch_ready_events();
  EXPECT_EQ(ingress, make_record(60, 1));
}

TEST_F(MemifTest, AStopRecordFollowsAFullRingAndItsAnswerAHalfFullOne) {
  make_movable();
  const auto tenant = connect_tenant(Mode::kPacked);
  port->set_mode(PortMode::kActive, {1, 0}, read_clock());
  dispatch_ready_events();
  ByteVector expected = tenant->read_input();
  EXPECT_EQ(expected.size(), kRecordHeaderSize + 12);
  append_bytes(expected, write_until_blocked());
  port->set_mode(PortMode::kDraining, {1, 0}, read_clock());
  append_bytes(expected, make_record(0, 0));
  tenant->read_input();
  dispatch_ready_events();
  EXPECT_TRUE(tenant->read_input() == expected);

  const ByteVector records = make_records(150, 2000);
  tenant->send_records(records);
  tenant->send_records(make_record(0, 0));
  restart_port();
  EXPECT_FALSE(port->get_state().is_settled);
  dispatch_ready_events();
  EXPECT_TRUE(port->get_state().is_settled);
  EXPECT_TRUE(ingress == records);
}

TEST_F(MemifTest, AMovableAttachmentRefusesTheEthernetMode) {
  make_movable();
  Tenant tenant(path, Mode::kEthernet);
  EXPECT_THAT(complete_handshake(tenant), HasSubstr("give the attachment one `gateway`"));
  EXPECT_FALSE(port->get_state().has_client());
}

class InvalidHandshakeTest : public MemifTest {
 protected:
  static constexpr size_t kRegionSize = 4096;

  struct Request {
    template <typename Body>
    Request(const Body& body, const FileDescriptor* descriptor = nullptr)
        : message(memif::make_message(body)), descriptor(descriptor) {}

    memif::Message message;
    const FileDescriptor* descriptor;
  };

  void expect_refusal(const std::vector<Request>& requests, const std::string& expected) {
    const FileDescriptor socket = connect_socket(path);
    const FileDescriptor no_descriptor;
    for (const auto& [message, descriptor] : requests) {
      dispatch_ready_events();
      ASSERT_EQ(memif::send_message(socket.get_value(), message,
                                    descriptor != nullptr ? *descriptor : no_descriptor),
                absl::OkStatus())
          << expected;
    }
    dispatch_ready_events();
    EXPECT_THAT(read_disconnect_reason(socket), HasSubstr(expected));
    EXPECT_EQ(context.drop_counts["stream_client_refused"], ++refusal_count);
    EXPECT_EQ(port->get_state().client_serial, serial);
  }

  // No refused client disturbs it.
  std::unique_ptr<Tenant> tenant = connect_tenant(Mode::kEthernet);
  uint64_t serial = port->get_state().client_serial;
  uint64_t refusal_count = 0;
  FileDescriptor memory = memif::create_sealed_memory(kRegionSize).value();
  FileDescriptor interrupt{eventfd(0, EFD_CLOEXEC)};
  Request init{memif::Init{}};
  Request region{memif::AddRegion{.size = kRegionSize}, &memory};
};

TEST_F(InvalidHandshakeTest, RefusesInvalidMessages) {
  expect_refusal({memif::Connect{}}, "the first message has type 6, expected INIT");
  expect_refusal({init, init}, "a message has type 3, expected ADD_REGION");
  expect_refusal({memif::Init{.version = 0x0101}}, "the version is 1.1, expected 2.0");
  expect_refusal({memif::Init{.interface_id = 7}}, "the interface ID is 7, expected 0");
  expect_refusal({memif::Init{.mode = Mode{1}}}, "the mode is 1, expected 0 (Ethernet)");
  for (const size_t size : {size_t{5}, size_t{129}}) {
    const FileDescriptor socket = connect_socket(path);
    send(socket.get_value(), ByteVector(size).data(), size, 0);
    dispatch_ready_events();
    EXPECT_EQ(read_disconnect_reason(socket),
              "a message has " + std::to_string(size) + " bytes, expected 128");
  }
}

TEST_F(InvalidHandshakeTest, RefusesMemoryThatCouldRaiseSigbus) {
  using memif::AddRegion;
  const FileDescriptor unsealed(memfd_create("test", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  ASSERT_EQ(ftruncate(unsealed.get_value(), kRegionSize), 0);
  const AddRegion request{.size = kRegionSize};
  expect_refusal({init, {request, &unsealed}}, "not a memfd with F_SEAL_SHRINK");
  expect_refusal({init, {request, &interrupt}}, "not a memfd with F_SEAL_SHRINK");
  expect_refusal({init, request}, "not a memfd with F_SEAL_SHRINK");
  expect_refusal({init, {AddRegion{.size = 4097}, &memory}}, "but its memfd has 4096 bytes");
  expect_refusal({init, {AddRegion{.size = 0}, &memory}}, "size is 0, expected 1 to 134217728");
  expect_refusal({init, region, {AddRegion{.index = 1, .size = 128 << 20}, &memory}},
                 "expected 1 to 134213632");
  expect_refusal({init, region, region}, "region 0 follows 1 regions");
  std::vector<Request> requests{init};
  for (uint16_t index = 0; index < 5; ++index) {
    requests.emplace_back(AddRegion{.index = index, .size = kRegionSize}, &memory);
  }
  expect_refusal(requests, "region 4 follows 4 regions, of at most 4");
  ASSERT_EQ(fcntl(unsealed.get_value(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_WRITE), 0);
  expect_refusal({init, {request, &unsealed}}, "mmap of the region");
}

TEST_F(InvalidHandshakeTest, RefusesHugePages) {
  const FileDescriptor huge(memfd_create("test", MFD_CLOEXEC | MFD_ALLOW_SEALING | MFD_HUGETLB));
  if (!huge.is_open()) {
    GTEST_SKIP() << "the kernel has no hugetlbfs";
  }
  ASSERT_EQ(fcntl(huge.get_value(), F_ADD_SEALS, F_SEAL_SHRINK), 0);
  expect_refusal({init, {memif::AddRegion{.size = kRegionSize}, &huge}}, "huge pages");
}

TEST_F(InvalidHandshakeTest, RefusesInvalidRings) {
  using memif::AddRing;
  const auto expect_ring_refusal = [&](const AddRing& ring, const std::string& expected) {
    expect_refusal({init, region, {ring, &interrupt}}, expected);
  };
  expect_ring_refusal({.index = 1}, "only one ring in each direction");
  expect_ring_refusal({.log2_size = 15}, "log2_ring_size is 15, expected at most 14");
  expect_ring_refusal({.private_header_size = 8}, "private_hdr_size is 8");
  expect_ring_refusal({.region_index = 1}, "not within region 1");
  expect_ring_refusal({.offset = 2}, "offset 2 is misaligned");
  expect_ring_refusal({.log2_size = 8}, "not within region 0");
  expect_ring_refusal({.offset = UINT32_MAX - 63}, "not within region 0");
  expect_refusal({init, region, {AddRing{}, &memory}}, "not an eventfd");
  const Request packed_init{memif::Init{.mode = Mode::kPacked}};
  expect_refusal({packed_init, region, {AddRing{.log2_size = 25}, &interrupt}}, "at most 24");
  expect_refusal({packed_init, region, {AddRing{.log2_size = 12}, &interrupt}}, "not within");
  expect_refusal({init, region, AddRing{}}, "not an eventfd");
  const Request output_ring{AddRing{}, &interrupt};
  const Request input_ring{AddRing{.flags = AddRing::kClientToServerFlag}, &interrupt};
  expect_refusal({init, region, output_ring, output_ring}, "only one ring in each direction");
  expect_refusal({init, region, input_ring, memif::Connect{}}, "a ring in each direction");
  expect_refusal({init, region, input_ring, output_ring, memif::Connect{}},
                 "cookie is 0x0, expected 0x3e31f20");
}

}  // namespace
}  // namespace zinnia::memif_attachment_test
