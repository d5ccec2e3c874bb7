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
