#include "tunnel/congestion/interactive_control.h"

#include <gtest/gtest.h>

namespace zinnia::interactive_control_test {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

RttEstimator create_estimator(Duration rtt) {
  RttEstimator estimator;
  estimator.add_sample(rtt, {}, {});
  return estimator;
}

class InteractiveControlTest : public testing::Test {
 protected:
  // Delivers one window in each round trip, in `ack_count` evenly spaced acknowledgements.
  void deliver_windows(int round_count, Duration rtt, int ack_count, double loss_ratio = 0) {
    for (int index = 0; index < round_count * ack_count; ++index) {
      now += rtt / ack_count;
      const uint64_t byte_count = control.get_window() / ack_count;
      const auto lost_bytes = static_cast<uint64_t>(static_cast<double>(byte_count) * loss_ratio);
      control.handle_loss(lost_bytes, now - rtt, now);
      control.handle_delivery({byte_count - lost_bytes, rtt, true, true}, now);
    }
  }

  RttEstimator estimator = create_estimator(20ms);
  InteractiveControl control{estimator};
  Time now{};
};

TEST_F(InteractiveControlTest, OnlyHeavyLossReducesTheWindow) {
  deliver_windows(5, 20ms, 50, 0.01);
  EXPECT_GT(control.get_window(), 4 * kMebibyte);
  deliver_windows(30, 20ms, 50, 0.1);
  EXPECT_LT(control.get_window(), kMebibyte);
}

TEST_F(InteractiveControlTest, AnRttThatIncludesAStallDoesNotStopTransmission) {
  estimator = create_estimator(1h);
  InteractiveControl misled(estimator);
  misled.handle_transmission(misled.get_burst_size(), now);
  EXPECT_LE(misled.get_next_send_time(), now + 100ms);
}

TEST_F(InteractiveControlTest, ABusyReceiverOnAShortPathGetsABoundedQueue) {
  estimator = create_estimator(50us);
  deliver_windows(200, 3ms, 1);
  EXPECT_GE(control.get_window(), 2 * kMebibyte);
  EXPECT_LT(control.get_window(), 3 * kMebibyte);
}

TEST_F(InteractiveControlTest, LossOfLightTrafficLeavesTheWindow) {
  for (; now < 10s; now += 20ms) {
    control.handle_loss(1000, now - 20ms, now);
    control.handle_delivery({1000, 20ms, false}, now);
  }
  EXPECT_EQ(control.get_window(), 2 * kMebibyte);
}

TEST_F(InteractiveControlTest, LossOfASmallBurstReducesTheWindow) {
  control.handle_loss(48'000, now, now);
  control.handle_delivery({1000, 20ms, false}, now + 20ms);
  EXPECT_LT(control.get_window(), kMebibyte);
}

TEST_F(InteractiveControlTest, QueueReducesTheWindowAndAStalledReceiverDoesNot) {
  deliver_windows(1, 20ms, 50);
  const uint64_t window = control.get_window();
  deliver_windows(5, 50ms, 1);
  EXPECT_GE(control.get_window(), window);
  // The link carries half of `window` in 20 ms, and the rest waits in its queue.
  Duration rtt = 50ms;
  for (int index = 0; index < 20 * 50; ++index) {
    // A queue changes gradually.
    rtt += (std::max<Duration>(20ms, 40'000'000ns * control.get_window() / window) - rtt) / 25;
    now += rtt / 50;
    control.handle_delivery({control.get_window() / 50, rtt, true, true}, now);
  }
  EXPECT_LT(control.get_window(), window * 3 / 4);
}

TEST_F(InteractiveControlTest, RecoversFromADelayThatItDoesNotCause) {
  for (const Duration rtt : {20ms, 30ms, 100ms}) {
    deliver_windows(150, rtt, 50);
    EXPECT_GT(control.get_window(), 8 * kMebibyte) << "RTT " << rtt / 1ms << " ms";
  }
}

TEST_F(InteractiveControlTest, ResumesAfterAnOutageWithTheWindowThatThePathHasCarried) {
  control.handle_outage_end(now);
  EXPECT_EQ(control.get_window(), kMebibyte);
  deliver_windows(8, 20ms, 50);
  control.handle_outage_end(now);
  EXPECT_GT(control.get_window(), 4 * kMebibyte);
}

TEST_F(InteractiveControlTest, PacesALongPathAndNotAShortOne) {
  control.handle_transmission(control.get_window(), 1s);
  EXPECT_GT(control.get_next_send_time(), 1s + 20ms);
  estimator = create_estimator(100us);
  InteractiveControl local_control(estimator);
  local_control.handle_transmission(local_control.get_window(), 1s);
  EXPECT_LE(local_control.get_next_send_time(), 1s);
}

}  // namespace
}  // namespace zinnia::interactive_control_test
