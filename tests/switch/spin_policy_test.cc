#include "switch/spin_policy.h"

#include <gtest/gtest.h>

namespace zinnia::spin_policy_test {
namespace {

void record_idle_times(SpinPolicy& policy, int count, Duration idle_time) {
  for (int index = 0; index < count; ++index) {
    policy.record_idle_time(idle_time);
  }
}

TEST(SpinPolicy, SpinsOnlyWhileTrafficIsDense) {
  SpinPolicy policy(100us);
  EXPECT_EQ(policy.get_spin_duration(1s), 0us);
  record_idle_times(policy, 20, 20us);
  EXPECT_EQ(policy.get_spin_duration(1s), 100us);
  record_idle_times(policy, 2, 1s);
  EXPECT_EQ(policy.get_spin_duration(1s), 0us);
}

TEST(SpinPolicy, SleepsBetweenSparseBursts) {
  SpinPolicy policy(100us);
  for (int burst = 0; burst < 100; ++burst) {
    record_idle_times(policy, 1, 10ms);
    record_idle_times(policy, 4, 20us);
    ASSERT_EQ(policy.get_spin_duration(1s), 0us);
  }
}

TEST(SpinPolicy, PausesAfterPreemption) {
  SpinPolicy policy(100us);
  record_idle_times(policy, 50, 20us);
  policy.record_spin_iteration(500ms, 503ms, [] { return 0L; });
  EXPECT_EQ(policy.get_spin_duration(504ms), 100us);
  policy.record_spin_iteration(1s, 1s + 3ms, [] { return 1L; });
  EXPECT_EQ(policy.get_spin_duration(1s + 4ms), 0us);
  EXPECT_EQ(policy.get_spin_duration(2s), 100us);
}

}  // namespace
}  // namespace zinnia::spin_policy_test
