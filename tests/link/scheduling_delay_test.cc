#include <gtest/gtest.h>

#include "link/background_control.h"
#include "link/scheduler.h"

namespace zinnia {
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

TEST(SchedulingDelayTest, SenderThatWaitsForACpuSendsAWindowPerWakeUp) {
  RttEstimator rtt;
  rtt.add_sample(20ms, {}, {});
  for (const Duration delay : {900us, 10'000us}) {
    BackgroundControl control(rtt);
    control.set_scheduling_delay(delay);
    control.handle_transmission(control.get_window(), 1s);
    EXPECT_EQ(control.get_next_send_time() <= 1s, delay > 1ms);
  }
}

}  // namespace
}  // namespace zinnia
