#include "gateway/port/underlay/send_fence.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>
#include <thread>

#include "io/poller.h"
#include "io/tunnel_socket.h"
#include "transport/loop_runner.h"

namespace zinnia::send_fence_test {
namespace {

// Advances CLOCK_BOOTTIME alone, as a suspension does. The process must have one thread.
void simulate_suspension(Duration duration) {
  if (geteuid() != 0) {
    const uid_t user_id = geteuid();
    ASSERT_EQ(unshare(CLONE_NEWUSER), 0);
    std::ofstream("/proc/self/uid_map") << "0 " << user_id << " 1";
  }
  ASSERT_EQ(unshare(CLONE_NEWTIME), 0);
  std::ofstream("/proc/self/timens_offsets") << "boottime " << duration / 1s << " 0";
  const FileDescriptor time_namespace(open("/proc/self/ns/time_for_children", O_RDONLY));
  ASSERT_EQ(setns(time_namespace.get_value(), CLONE_NEWTIME), 0);
}

class SendFenceTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(fence_.emplace().open_context().ok()); }

  // Pauses between the clock check and the system call until `pause_end` has passed in the kernel.
  int send_datagram(Time deadline, std::optional<Time> pause_end = std::nullopt) {
    return fence_->run_send(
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

  std::optional<SendFence> fence_;

 private:
  static constexpr uint32_t kLoopback = 0x7f000001;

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

TEST_F(SendFenceTest, ASuspensionOfTheMachineCountsTowardsTheDeadline) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the thread sanitizer starts a thread, so setns() refuses a time namespace";
#endif
  const auto run_child = [this] {
    const Time deadline = read_clock() + 1h;
    simulate_suspension(2h);
    // A child inherits no AIO context.
    ASSERT_TRUE(fence_.emplace().open_context().ok());
    EXPECT_EQ(send_datagram(deadline), ETIME);
    const Time next_deadline = read_clock() + 100ms;
    EXPECT_EQ(send_datagram(next_deadline, next_deadline), ETIME);
  };
  EXPECT_EXIT((run_child(), _exit(HasFailure() ? 1 : 0)), testing::ExitedWithCode(0), "");
  EXPECT_EQ(count_received_datagrams(20ms), 0);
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
}  // namespace zinnia::send_fence_test
