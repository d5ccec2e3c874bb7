#include <gtest/gtest.h>

#include "runtime/scheduler.h"
#include "tunnel/congestion/background_control.h"

namespace zinnia::scheduling_delay_test {
namespace {

TEST(SchedulingDelayTest, RepeatedLatenessCountsAndOneStallDoesNot) {
  Scheduler scheduler;
  Task task(scheduler, Priority::kForeground, [](Time now) { return now + 1ms; });
  Time now{};
  task.set_deadline(now);
  const auto run_late = [&](Duration lateness, int run_count) {
    for (int index = 0; index < run_count; ++index) {
      now = scheduler.get_next_deadline(now) + lateness;
      scheduler.run_tasks(Priority::kForeground, now);
    }
    return scheduler.get_scheduling_delay();
  };
  EXPECT_LT(run_late(1s, 1), 1ms);
  EXPECT_GT(run_late(10ms, 40), 9ms);
  EXPECT_LT(run_late(50us, 40), 1ms);
}

TEST(SchedulingDelayTest, WidensTheBackgroundWindowUntilALoss) {
  RttEstimator rtt;
  rtt.add_sample(20ms, {}, {});
  BackgroundControl control(rtt);
  control.handle_transmission(0, 500ms);
  const uint64_t initial_window = control.get_window();
  control.set_scheduling_delay(900us);
  EXPECT_EQ(control.get_window(), initial_window);
  control.set_scheduling_delay(10ms);
  EXPECT_EQ(control.get_window(), 640 * 1024);
  control.handle_transmission(control.get_window(), 1s);
  EXPECT_LE(control.get_next_send_time(), 1s);
  control.handle_loss(1400, 1s, 2s);
  control.set_scheduling_delay(10ms);
  EXPECT_LT(control.get_window(), initial_window);
}

}  // namespace
}  // namespace zinnia::scheduling_delay_test
