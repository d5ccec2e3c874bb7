#include "io/tunnel_socket.h"

#include <gmock/gmock.h>

#include <numeric>

#include "io/poller.h"
#include "transport/loop_runner.h"

namespace zinnia::tunnel_socket_test {
namespace {

class TunnelSocketTest : public testing::Test {
 protected:
  TunnelSocket sender = TunnelSocket::open_socket(parse_address("127.0.0.1:0").value()).value();
  TunnelSocket receiver = TunnelSocket::open_socket(parse_address("127.0.0.1:0").value()).value();
};

TEST_F(TunnelSocketTest, PreservesDatagramBoundaries) {
  ByteVector payload(47 * 1372 + 100);
  std::iota(payload.begin(), payload.end(), 0);
  sender.send_datagrams(receiver.get_address(), payload, 1372);
  sender.send_datagrams(receiver.get_address(), Bytes(payload).first(10), 1372);
  std::vector<size_t> expected_sizes(47, 1372);
  expected_sizes.insert(expected_sizes.end(), {100, 10});

  Poller poller;
  Poller::Handler handler;
  ASSERT_TRUE(poller.watch_descriptor(receiver.get_descriptor(), EPOLLIN, handler).ok());
  std::vector<size_t> sizes;
  ByteVector received;
  while (sizes.size() < expected_sizes.size()) {
    ASSERT_TRUE(poller.wait_for_events(kTestTimeout));
    receiver.receive_datagrams(1, [&](MutableBytes datagram) {
      sizes.push_back(datagram.size());
      append_bytes(received, datagram);
    });
  }
  EXPECT_EQ(sizes, expected_sizes);
  EXPECT_TRUE(std::equal(payload.begin(), payload.end(), received.begin()));
  EXPECT_EQ(sender.get_send_failure_count(), 0);
}

// MOV-832
TEST_F(TunnelSocketTest, ReportsWhenAnAggregateArrived) {
  receiver.enable_timestamps();
  // The kernel starts its timestamps asynchronously, and reports the time of the read until then.
  const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
  for (bool precedes_read = false; !precedes_read;) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    const Time send_time = std::chrono::system_clock::now().time_since_epoch();
    sender.send_datagrams(receiver.get_address(), ByteVector(2500), 1000);
    ASSERT_TRUE(wait_until_readable(receiver.get_descriptor(), kTestTimeout));
    const Time read_time = std::chrono::system_clock::now().time_since_epoch();
    std::vector<size_t> sizes;
    receiver.receive_datagrams(1, [&](MutableBytes datagram) { sizes.push_back(datagram.size()); });
    ASSERT_EQ(sizes, (std::vector<size_t>{1000, 1000, 500}));
    precedes_read =
        receiver.get_arrival_time() >= send_time && receiver.get_arrival_time() <= read_time;
  }
}

TEST_F(TunnelSocketTest, SendsSingleDatagramsWhereGsoIsRefused) {
  ASSERT_TRUE(set_socket_option(sender.get_descriptor(), SOL_SOCKET, SO_NO_CHECK, 1));
  ASSERT_NE(sender.send_datagrams(receiver.get_address(), ByteVector(2500), 1000), 0);
  sender.send_or_drop_datagrams(receiver.get_address(), ByteVector(2500), 1000);
  std::vector<size_t> sizes;
  receiver.receive_datagrams(16, [&](MutableBytes datagram) { sizes.push_back(datagram.size()); });
  EXPECT_EQ(sizes, (std::vector<size_t>{1000, 1000, 500}));
  EXPECT_EQ(sender.get_send_failure_count(), 0);
}

TEST_F(TunnelSocketTest, CountsRefusedSendsAndReceiveOverflow) {
  sender.send_or_drop_datagrams(receiver.get_address(), ByteVector(70'000), 70'000);
  EXPECT_EQ(sender.get_send_failure_count(), 0) << "an MTU probe may exceed the interface's MTU";
  sender.send_or_drop_datagrams(parse_address("127.0.0.1:0").value(), ByteVector(10), 10);
  EXPECT_EQ(sender.get_send_failure_count(), 1);
  EXPECT_EQ(sender.get_last_send_error(), EINVAL);

  EXPECT_EQ(receiver.read_receive_drop_count(), 0);
  for (int index = 0; index < 2000; ++index) {
    sender.send_datagrams(receiver.get_address(), ByteVector(60'000), 1372);
  }
  EXPECT_GT(receiver.read_receive_drop_count(), 0);
}

TEST_F(TunnelSocketTest, GroupSeparatesSourceAddresses) {
  std::vector<TunnelSocket> group =
      TunnelSocket::open_socket_group(parse_address("127.0.0.1:0").value(), 5, 1).value();
  for (uint32_t ip = 0x7f000001; ip < 0x7f00000b; ++ip) {
    TunnelSocket::open_socket(Address::from_parts(ip, 0))
        ->send_datagrams(group[0].get_address(), ByteVector(10), 10);
    TunnelSocket& expected_socket = group[ip % group.size()];
    Poller poller;
    Poller::Handler handler;
    ASSERT_TRUE(poller.watch_descriptor(expected_socket.get_descriptor(), EPOLLIN, handler).ok());
    ASSERT_TRUE(poller.wait_for_events(kTestTimeout));
    uint32_t source_ip = 0;
    expected_socket.receive_aggregates(
        [&](Address source, MutableBytes, size_t) { source_ip = source.get_ip(); });
    EXPECT_EQ(source_ip, ip);
  }
  EXPECT_THAT(TunnelSocket::open_socket_group(group[0].get_address(), 5, 1).status().ToString(),
              testing::HasSubstr("Address already in use"));
}

TEST_F(TunnelSocketTest, RefusesPortInUse) {
  EXPECT_THAT(TunnelSocket::open_socket(receiver.get_address()).status().ToString(),
              testing::HasSubstr("Address already in use"));
}

}  // namespace
}  // namespace zinnia::tunnel_socket_test
