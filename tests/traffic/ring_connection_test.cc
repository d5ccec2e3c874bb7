// The generator's client with half-full and full memif rings.

#include <gmock/gmock.h>
#include <sys/epoll.h>

#include "gateway/protocol/records.h"
#include "memif/server_handshake.h"
#include "traffic/connection.h"

namespace zinnia::traffic::ring_connection_test {
namespace {

constexpr size_t kFrameSize = 1000;
// Their records fill half of a ring.
constexpr uint32_t kHalfFullCount = 262;

std::vector<uint32_t> list_numbers(uint32_t begin, uint32_t end) {
  std::vector<uint32_t> numbers;
  for (; begin < end; ++begin) {
    numbers.push_back(begin);
  }
  return numbers;
}

// A client of two gateways, which are memif servers of the test.
class RingConnectionTest : public ::testing::Test {
 protected:
  struct Gateway {
    FileDescriptor listener{socket(AF_UNIX, SOCK_SEQPACKET, 0)};
    std::optional<memif::ServerHandshake> handshake;
    std::optional<memif::Channel> channel;
    ByteVector input;
  };

  void connect_client(memif::Mode mode) {
    std::vector<SocketAddress> addresses;
    for (const Gateway& gateway : gateways) {
      SocketAddress& address = addresses.emplace_back(SocketAddress{
          .storage = {.ss_family = AF_UNIX}, .size = sizeof(sockaddr_storage), .memif_mode = mode});
      auto* name = reinterpret_cast<sockaddr*>(&address.storage);
      // The kernel chooses an abstract name.
      ASSERT_EQ(bind(gateway.listener.get_value(), name, sizeof(sa_family_t)), 0);
      ASSERT_EQ(getsockname(gateway.listener.get_value(), name, &address.size), 0);
      ASSERT_EQ(listen(gateway.listener.get_value(), 1), 0);
    }
    client.emplace(addresses, epoll.get_value(), 0);
    client->flush_output(Time{});
    for (size_t index = 0; index < gateways.size(); ++index) {
      Gateway& gateway = gateways[index];
      memif::ServerHandshake& handshake = gateway.handshake.emplace(
          FileDescriptor(accept(gateway.listener.get_value(), nullptr, nullptr)), true);
      for (absl::Status status = handshake.send_hello(); status.ok() && !handshake.is_complete();
           status = handshake.continue_handshake()) {
        receive_frames(index);
      }
      receive_frames(index);
      if (handshake.is_complete()) {
        gateway.channel.emplace(handshake.create_channel([](int /*event_descriptor*/) {}, 0));
      }
    }
  }

  void send_record(size_t index, Bytes body) {
    ByteVector record;
    append_record(record, body);
    ASSERT_EQ(gateways[index].channel->send_bytes(record), record.size());
  }

  void send_start_record(size_t index, uint8_t number) {
    std::array<uint8_t, 12> view{};
    view.back() = number;
    send_record(index, view);
    receive_frames(index);
  }

  void send_frames(size_t index, uint32_t begin, uint32_t end) {
    for (ByteVector frame(kFrameSize); begin < end; ++begin) {
      store(frame.data(), begin);
      send_record(index, frame);
    }
  }

  // One read of the client.
  void receive_frames(size_t index) {
    std::vector<Bytes> frames;
    client->receive_frames(index, frames);
    for (const Bytes frame : frames) {
      received_numbers.push_back(load<uint32_t>(frame.data()));
    }
  }

  // Lets the client write what it can, and reads it.
  void read_client_output(size_t index) {
    ByteVector buffer(size_t{1} << 20);
    do {
      if ((client->check_rings(index, false).events & EPOLLOUT) != 0) {
        client->handle_writable(index);
      }
      client->flush_output(Time{});
      append_bytes(gateways[index].input,
                   Bytes(buffer).first(gateways[index].channel->receive_bytes(buffer).value()));
    } while ((client->check_rings(index, false).events & EPOLLOUT) != 0);
  }

  FileDescriptor epoll{epoll_create1(0)};
  std::array<Gateway, 2> gateways;
  std::optional<Connection> client;
  std::vector<uint32_t> received_numbers;
};

TEST_F(RingConnectionTest, ReadsTheHalfFullRingOfADeposedGatewayBeforeItFollowsTheNext) {
  connect_client(memif::Mode::kPacked);
  send_start_record(0, 1);
  send_frames(0, 0, kHalfFullCount);
  // It ends within a record.
  receive_frames(0);
  ASSERT_LT(received_numbers.size(), kHalfFullCount);
  send_start_record(1, 2);
  send_frames(1, kHalfFullCount, kHalfFullCount + 1);
  receive_frames(1);
  EXPECT_EQ(received_numbers, list_numbers(0, kHalfFullCount + 1));
  ByteVector buffer(size_t{1} << 20);
  EXPECT_EQ(gateways[0].channel->receive_bytes(buffer), std::nullopt);
}

TEST_F(RingConnectionTest, ReadsTheHalfFullRingOfAGatewayThatHasClosed) {
  connect_client(memif::Mode::kPacked);
  send_start_record(0, 1);
  send_frames(0, 0, kHalfFullCount);
  gateways[0].handshake.reset();
  for (int count = 0; count < 10 && client->is_connected(); ++count) {
    receive_frames(0);
  }
  EXPECT_FALSE(client->is_connected());
  EXPECT_EQ(received_numbers, list_numbers(0, kHalfFullCount));
}

TEST_F(RingConnectionTest, FinishesItsRecordInAFullRingBeforeItAnswersAStopRecord) {
  connect_client(memif::Mode::kPacked);
  send_start_record(0, 1);
  for (const uint32_t number : list_numbers(0, 5 * kHalfFullCount)) {
    store(client->append_frame(kFrameSize, 0), number);
  }
  client->flush_output(Time{});
  send_record(0, {});
  receive_frames(0);
  read_client_output(0);
  send_start_record(1, 2);
  read_client_output(1);

  Bytes source_records = gateways[0].input;
  ASSERT_EQ(source_records.size() % (kRecordHeaderSize + kFrameSize), kRecordHeaderSize);
  EXPECT_EQ(load_be32(source_records.last(kRecordHeaderSize).data()), 0);
  source_records = source_records.first(source_records.size() - kRecordHeaderSize);
  std::vector<uint32_t> numbers;
  for (Bytes records : {source_records, Bytes(gateways[1].input)}) {
    EXPECT_FALSE(records.empty());
    while (!records.empty()) {
      numbers.push_back(load<uint32_t>(take_record(records).data()));
    }
  }
  EXPECT_EQ(numbers, list_numbers(0, 5 * kHalfFullCount));
}

TEST_F(RingConnectionTest, ReportsWhyTheGatewayHasRefusedIt) {
  connect_client(memif::Mode::kEthernet);
  EXPECT_THAT(client->describe_failure(), testing::HasSubstr("the Ethernet mode cannot move"));
}

}  // namespace
}  // namespace zinnia::traffic::ring_connection_test
