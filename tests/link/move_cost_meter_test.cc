#include "link/move_cost_meter.h"

#include <gtest/gtest.h>

namespace zinnia::move_cost_meter_test {
namespace {

class MoveCostMeterTest : public testing::Test {
 protected:
  MoveCostMeterTest() {
    meter.start_calibration(offset, now);
    drain_backlog(100'000, 2s, false);
  }

  void drain_backlog(uint64_t bytes_per_s, Duration duration, bool is_move_recent) {
    for (const Time end = now + duration; now < end;) {
      now += 100ms;
      offset += bytes_per_s / 10;
      meter.update_cost(offset, is_move_recent, now);
    }
  }

  MoveCostMeter meter;
  Time now{};
  uint64_t offset = 0;
};

TEST_F(MoveCostMeterTest, CountsWhatWouldHaveDrainedInThePause) {
  EXPECT_FALSE(meter.is_calibrating(now));
  drain_backlog(0, 2500ms, true);
  drain_backlog(100'000, 5s, true);
  EXPECT_NEAR(meter.get_cost(), 250'000, 1);
}

TEST_F(MoveCostMeterTest, IgnoresARateThatFallsBetweenMoves) {
  drain_backlog(10'000, 2s, false);
  drain_backlog(10'000, 5s, true);
  EXPECT_EQ(meter.get_cost(), 0);
}

}  // namespace
}  // namespace zinnia::move_cost_meter_test
