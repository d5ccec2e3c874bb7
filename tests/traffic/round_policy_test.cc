#include "traffic/round_policy.h"

#include <gtest/gtest.h>

namespace zinnia::traffic::round_policy_test {
namespace {

TEST(RoundPolicyTest, AThreadThatWaitsForACpuStopsSpinningAndLengthensItsRounds) {
  RoundPolicy policy({.packets_per_s = 1e6});
  Time now{};
  Duration wait_time{};
  for (const auto& [wait, expected] :
       {std::pair(20ms, 20us), std::pair(30ms, 500us), std::pair(30ms, 1000us),
        std::pair(30ms, 2000us), std::pair(90ms, 2000us), std::pair(10ms, 2000us),
        std::pair(5ms, 1000us), std::pair(5ms, 500us), std::pair(5ms, 20us)}) {
    policy.add_sample(now += 100ms, wait_time += wait);
    EXPECT_EQ(policy.get_interval(), expected) << "at " << now / 1ms << " ms";
    EXPECT_EQ(policy.is_spinning(), expected == 20us);
  }
}

TEST(RoundPolicyTest, OnlyASocketBelowTheHighRateHasAnIntervalOfItsOwn) {
  EXPECT_EQ(RoundPolicy::get_port_interval(399e3, /*has_rings=*/false), 250us);
  EXPECT_EQ(RoundPolicy::get_port_interval(400e3, /*has_rings=*/false), 0us);
  EXPECT_EQ(RoundPolicy::get_port_interval(1e3, /*has_rings=*/true), 0us);
}

TEST(RoundPolicyTest, APinnedThreadKeepsItsRounds) {
  RoundPolicy policy({.packets_per_s = 20e3, .is_pinned = true});
  policy.add_sample(100ms, 90ms);
  EXPECT_TRUE(policy.is_spinning());
  EXPECT_EQ(policy.get_interval(), 250us);
}

}  // namespace
}  // namespace zinnia::traffic::round_policy_test
