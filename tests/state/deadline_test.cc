#include "state/deadline.h"

#include <gtest/gtest.h>

#include <vector>

namespace zinnia::deadline_test {
namespace {

TEST(DeadlineRangeTest, StaggeredDeadlineIsWithinTheRange) {
  for (const Duration timeout : std::vector<Duration>{1ms, 3s, 120s, 120h}) {
    for (Time clock = 0s; clock < 10s; clock += 7ms) {
      const DeadlineRange range(clock, timeout);
      for (const uint32_t phase : {0U, 1U, 12345U, ~0U}) {
        ASSERT_TRUE(range.contains(range.get_staggered(phase)));
      }
    }
  }
}

TEST(DeadlineRangeTest, CachedRangesEqualComputedOnes) {
  DeadlineRanges<3> ranges;
  Time clock = 1s;
  for (const auto& timeouts : {DeadlineRanges<3>::Timeouts{1ms, 30s, 120h}, {7s, 120s, 600s}}) {
    ranges.set_timeouts(timeouts);
    for (int step = 1; step <= 100'000; ++step) {
      ranges.set_clock(clock);
      for (size_t index = 0; index < timeouts.size(); ++index) {
        ASSERT_EQ(ranges[index], DeadlineRange(clock, timeouts[index])) << "step " << step;
      }
      // A successor's clock may be earlier.
      clock += step % 1000 == 1 ? -100ms : 137us;
    }
    ranges.set_clock(clock);
  }
}

TEST(DeadlineRangeTest, BusyEntriesWrittenTogetherAreExtendedAtAnEvenRate) {
  constexpr Duration kTimeout = 120s;
  constexpr int kEntryCount = 5600;
  std::vector<Tick> deadlines(kEntryCount);
  int total_count = 0;
  for (Tick tick = 0; get_tick_time(tick) < kTimeout; ++tick) {
    const DeadlineRange range(get_tick_time(tick), kTimeout);
    int count = 0;
    for (uint32_t slot = 0; slot < kEntryCount; ++slot) {
      if (!range.contains(deadlines[slot])) {
        deadlines[slot] = range.get_staggered(slot);
        ++count;
      }
    }
    // A period has 56 ticks.
    ASSERT_LE(count, tick == 0 ? kEntryCount : 2 * kEntryCount / 56) << "tick " << tick;
    total_count += count;
  }
  EXPECT_LE(total_count, 34 * kEntryCount);
}

}  // namespace
}  // namespace zinnia::deadline_test
