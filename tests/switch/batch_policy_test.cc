#include "switch/batch_policy.h"

#include <gtest/gtest.h>

namespace zinnia {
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
  EXPECT_EQ(BatchPolicy(300us, true).get_next_start(activity, 1s, kNever), 1s + 300us);
  EXPECT_EQ(BatchPolicy(300us, false).get_next_start(activity, 1s, kNever), 1s);
}

}  // namespace
}  // namespace zinnia
