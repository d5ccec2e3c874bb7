#include "switch/contention_policy.h"

#include <gtest/gtest.h>

namespace zinnia::contention_policy_test {
namespace {

class ContentionPolicyTest : public testing::Test {
 protected:
  // Adds samples whose timeslices each take `wait` and `run`, and returns the verdict.
  bool add_samples(int sample_count, Duration wait, Duration run = 50us,
                   int timeslice_count = 100) {
    for (int index = 0; index < sample_count; ++index) {
      totals_.run_time += timeslice_count * run;
      totals_.wait_time += timeslice_count * wait;
      totals_.timeslice_count += timeslice_count;
      policy_.add_sample(totals_);
    }
    return policy_.is_contended();
  }

 private:
  SchedulerCounters totals_;
  ContentionPolicy policy_;
};

TEST_F(ContentionPolicyTest, NeedsThreeConsecutiveSamplesWithLongWaits) {
  EXPECT_FALSE(add_samples(2, 5ms));
  EXPECT_FALSE(add_samples(100, 300us));
  EXPECT_FALSE(add_samples(2, 400us));
  EXPECT_TRUE(add_samples(1, 400us));
}

TEST_F(ContentionPolicyTest, IgnoresAThreadWithLongTimeslices) {
  EXPECT_FALSE(add_samples(100, 3ms, 1ms));
}

TEST_F(ContentionPolicyTest, CombinesSamplesWithFewTimeslices) {
  EXPECT_FALSE(add_samples(10, 0ms, 0ms, 0));
  EXPECT_FALSE(add_samples(29, 5ms, 50us, 2));
  EXPECT_TRUE(add_samples(1, 5ms, 50us, 2));
}

TEST_F(ContentionPolicyTest, EndsOnlyAfterManySamplesWithShortWaits) {
  ASSERT_TRUE(add_samples(3, 50ms));
  EXPECT_TRUE(add_samples(1000, 150us));
  EXPECT_TRUE(add_samples(5, 20us));
  EXPECT_FALSE(add_samples(25, 20us));
}

TEST_F(ContentionPolicyTest, ResumesAtHalfTheWaitOnlyAfterARecentContention) {
  ASSERT_TRUE(add_samples(3, 1ms));
  ASSERT_FALSE(add_samples(60, 20us));
  EXPECT_TRUE(add_samples(3, 200us));
  ASSERT_FALSE(add_samples(200, 20us));
  EXPECT_FALSE(add_samples(3, 200us));
}

}  // namespace
}  // namespace zinnia::contention_policy_test
