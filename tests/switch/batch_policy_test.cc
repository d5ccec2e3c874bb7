#include "switch/batch_policy.h"

#include <gtest/gtest.h>

namespace zinnia::batch_policy_test {
namespace {

ActivityMeter create_activity(size_t slice_count, uint64_t packet_count = 100) {
  ActivityMeter activity;
  for (Time last_window : std::vector(slice_count, Time::min())) {
    activity.add_slice(last_window);
    activity.add_slice(last_window);
  }
  activity.add_packets(packet_count);
  activity.update_window(10ms);
  return activity;
}

TEST(BatchPolicyTest, IntervalGrowsWithTheActiveSlicesAndOverridesTimers) {
  const BatchPolicy policy(300us, false);
  EXPECT_EQ(policy.get_next_start(create_activity(7), 1s, 1s + 1us), 1s);
  EXPECT_EQ(policy.get_next_start(create_activity(8), 1s, 1s + 1us), 1s + 120us);
  EXPECT_EQ(policy.get_next_start(create_activity(200), 1s, 1s + 1us), 1s + 300us);
}

TEST(BatchPolicyTest, RemainingWorkAndAZeroIntervalNeverWait) {
  EXPECT_EQ(BatchPolicy(300us, true).get_next_start(create_activity(200, 50'000), 1s, 1s), 1s);
  EXPECT_FALSE(BatchPolicy(0us, true).is_shared(create_activity(200)));
}

TEST(BatchPolicyTest, OnlyAGatewayWaitsUnderTheBulkTrafficOfOneSlice) {
  const ActivityMeter activity = create_activity(1, 50'000);
  EXPECT_EQ(BatchPolicy(300us, true).get_ingress_delay(activity, 0s), 300us);
  EXPECT_EQ(BatchPolicy(0us, true).get_ingress_delay(activity, 0s), 0us);
  EXPECT_EQ(BatchPolicy(300us, false).get_ingress_delay(activity, 0s), 0us);
  EXPECT_EQ(BatchPolicy(300us, true).get_next_start(activity, 1s, kNever), 1s + 300us);
  EXPECT_EQ(BatchPolicy(300us, false).get_next_start(activity, 1s, kNever), 1s);
}

TEST(BatchPolicyTest, IngressPeriodGrowsOnlyWithBothSlicesAndPackets) {
  const BatchPolicy policy(300us, true);
  EXPECT_EQ(policy.get_ingress_delay(create_activity(7, 10'000), 0s), 0us);
  EXPECT_EQ(policy.get_ingress_delay(create_activity(200, 499), 0s), 0us);
  EXPECT_EQ(policy.get_ingress_delay(create_activity(8, 500), 0s), 300us);
  EXPECT_EQ(policy.get_ingress_delay(create_activity(31, 10'000), 0s), 600us);
  EXPECT_EQ(policy.get_ingress_delay(create_activity(47, 10'000), 0s), 1200us);
}

TEST(BatchPolicyTest, IngressTimesAreMultiplesOfThePeriod) {
  const BatchPolicy policy(300us, true);
  EXPECT_EQ(policy.get_ingress_delay(create_activity(47, 10'000), 12s + 700us), 500us);
  EXPECT_EQ(policy.get_ingress_delay(create_activity(16, 10'000), 12s + 1100us), 100us);
}

TEST(BatchPolicyTest, OnlyManyBusySlicesMakeAGatewayPollItsPorts) {
  BatchPolicy policy(300us, true);
  EXPECT_GT(policy.get_ingress_policy(create_activity(8, 500), 0us).delay_per_read, 0us);
  EXPECT_EQ(policy.get_ingress_policy(create_activity(7, 10'000), 0us).delay_per_read, 0us);
  EXPECT_EQ(policy.get_ingress_policy(create_activity(200, 499), 0us).delay_per_read, 0us);
  EXPECT_EQ(BatchPolicy(0us, true).get_ingress_policy(create_activity(8, 500), 0us).delay_per_read,
            0us);
  policy.set_cpu_contended(true);
  EXPECT_EQ(policy.get_ingress_policy(create_activity(8, 500), 0us).delay_per_read, 0us);
}

TEST(BatchPolicyTest, IngressPeriodsAreProportionalToTheBatchTime) {
  const auto get_delay_per_read = [](Duration batch_time) {
    return BatchPolicy(300us, true)
        .get_ingress_policy(create_activity(60, 5000), batch_time)
        .delay_per_read;
  };
  // A period grows with the square root of this delay.
  EXPECT_EQ(get_delay_per_read(700us), 4 * get_delay_per_read(350us));
  EXPECT_EQ(get_delay_per_read(0us), get_delay_per_read(150us));
}

TEST(BatchPolicyTest, ADenseSwitchHasShortIntervalsUnlessItsCpuIsContended) {
  const ActivityMeter activity = create_activity(60, 1500);
  BatchPolicy policy(300us, false);
  EXPECT_TRUE(policy.is_dense(activity));
  EXPECT_FALSE(policy.is_dense(create_activity(60, 1499)));
  EXPECT_FALSE(policy.is_dense(create_activity(7, 10'000)));
  EXPECT_EQ(policy.get_next_start(activity, 1s, kNever), 1s + 100us);
  EXPECT_EQ(BatchPolicy(300us, true).get_next_start(activity, 1s, kNever), 1s + 150us);
  policy.set_cpu_contended(true);
  EXPECT_FALSE(policy.is_dense(activity));
  EXPECT_EQ(policy.get_next_start(activity, 1s, kNever), 1s + 300us);
}

TEST(BatchPolicyTest, OnlyDenseInputMakesASharedSwitchTimerDriven) {
  EXPECT_TRUE(BatchPolicy(300us, false).is_timer_driven(create_activity(8, 500)));
  EXPECT_FALSE(BatchPolicy(300us, false).is_timer_driven(create_activity(200, 499)));
  EXPECT_FALSE(BatchPolicy(0us, false).is_timer_driven(create_activity(8, 500)));
}

TEST(BatchPolicyTest, TheBackupOfAHeavyPrimaryIsTimerDrivenUnlessItHasUrgentWork) {
  const BatchPolicy policy(300us, false);
  ActivityMeter activity;
  activity.add_log_input(LoadLevel::kHeavy);
  activity.update_window(10ms);
  EXPECT_EQ(policy.get_next_start(activity, 1s, kNever), 1s + 150us);
  ActivityMeter idle_activity = activity;
  idle_activity.update_window(20ms);
  EXPECT_FALSE(policy.is_timer_driven(idle_activity));
  activity.add_log_input(LoadLevel::kLight);
  EXPECT_FALSE(policy.is_timer_driven(activity));
}

TEST(BatchPolicyTest, IngressPeriodOfOneSliceGrowsWithItsRateUntilTheLoadIsHeavy) {
  for (const auto& [packet_count, expected] :
       {std::pair(999, 0us), std::pair(1000, 300us), std::pair(2000, 600us),
        std::pair(19'999, 1200us), std::pair(20'000, 300us)}) {
    ActivityMeter activity = create_activity(1, packet_count);
    activity.set_bulk_packet_rate(BatchPolicy::get_bulk_packet_rate(false));
    EXPECT_EQ(BatchPolicy(300us, true).get_ingress_delay(activity, 0s), expected);
  }
}

TEST(BatchPolicyTest, AContendedGatewayReadsRarelyUnlessBatchingIsDisabled) {
  const ActivityMeter activity = create_activity(1, 1);
  for (const auto& [interval, expected] : {std::pair(300us, 17ms), std::pair(0us, 0ms)}) {
    BatchPolicy policy(interval, true);
    policy.set_cpu_contended(true);
    EXPECT_EQ(policy.get_ingress_delay(activity, 3ms), expected);
    EXPECT_FALSE(policy.allows_spinning(activity, false));
  }
}

TEST(BatchPolicyTest, ADedicatedCpuKeepsTheLowestDelayAtAMillionPacketsPerSecond) {
  const BatchPolicy policy(300us, true);
  for (const bool has_dedicated_cpu : {false, true}) {
    ActivityMeter activity = create_activity(1, 10'000);
    activity.set_bulk_packet_rate(BatchPolicy::get_bulk_packet_rate(has_dedicated_cpu));
    EXPECT_EQ(policy.allows_spinning(activity, has_dedicated_cpu), has_dedicated_cpu);
    EXPECT_EQ(policy.get_ingress_delay(activity, 0s), has_dedicated_cpu ? 0us : 1200us);
  }
}

}  // namespace
}  // namespace zinnia::batch_policy_test
