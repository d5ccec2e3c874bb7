#include "switch/port/send_fence.h"

#include <gtest/gtest.h>

#include <thread>

#include "switch/poller.h"
#include "switch/tunnel_socket.h"
#include "transport/loop_runner.h"

namespace zinnia {
namespace {

class SendFenceTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(fence_.open_context().ok()); }

  // Pauses between the clock check and the system call until `pause_end` has passed in the kernel.
  int send_datagram(Time deadline, std::optional<Time> pause_end = std::nullopt) {
    return fence_.run_send(
        convert_address(receiver_.get_address()), deadline, [&](const sockaddr_in& destination) {
          if (const std::optional<Time> end = std::exchange(pause_end, std::nullopt)) {
            std::this_thread::sleep_for(*end + 50ms - read_clock());
          }
          return sender_.send_datagrams(destination, ByteVector(1), 1);
        });
  }

  size_t count_received_datagrams(Duration timeout) {
    size_t count = 0;
    wait_until_readable(receiver_.get_descriptor(), timeout);
    receiver_.receive_aggregates([&](Address, MutableBytes, size_t) { ++count; });
    return count;
  }

 private:
  static constexpr uint32_t kLoopback = 0x7f000001;

  SendFence fence_;
  TunnelSocket sender_ = *TunnelSocket::open_send_socket(kLoopback);
  TunnelSocket receiver_ = *TunnelSocket::open_socket(Address::from_parts(kLoopback, 0));
};

TEST_F(SendFenceTest, APauseBeforeTheSystemCallSendsNothingAfterTheDeadline) {
  // The timer then has a later expiry than the next deadline.
  EXPECT_EQ(send_datagram(read_clock() + 1h), 0);
  EXPECT_EQ(count_received_datagrams(kTestTimeout), 1);
  for (int round = 0; round < 3; ++round) {
    const Time deadline = read_clock() + 100ms;
    EXPECT_EQ(send_datagram(deadline, deadline), ETIME);
  }
  EXPECT_EQ(count_received_datagrams(20ms), 0);
}

TEST_F(SendFenceTest, TheExpiryOfAnEarlierDeadlineCostsNoDatagram) {
  send_datagram(read_clock() + 50ms);
  count_received_datagrams(20ms);
  EXPECT_EQ(send_datagram(read_clock() + 1h, read_clock() + 50ms), 0);
  EXPECT_EQ(count_received_datagrams(kTestTimeout), 1);
}

TEST_F(SendFenceTest, TheFenceHoldsAfterTheRingHasWrapped) {
  const size_t max_ring_size = 8 * std::thread::hardware_concurrency() + 256;
  for (size_t count = 0; count < 2 * max_ring_size; ++count) {
    send_datagram(read_clock() + 200us);
    std::this_thread::sleep_for(200us);
  }
  while (count_received_datagrams(20ms) != 0) {
  }
  const Time deadline = read_clock() + 100ms;
  EXPECT_EQ(send_datagram(deadline, deadline), ETIME);
  EXPECT_EQ(count_received_datagrams(20ms), 0);
}

}  // namespace
}  // namespace zinnia
