#include "runtime/timer_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace zinnia::timer_heap_test {
namespace {

// The parameter is the unit of the deadlines. They span less than a bucket, some or many.
class TimerHeapTest : public testing::TestWithParam<Duration> {};
INSTANTIATE_TEST_SUITE_P(Units, TimerHeapTest, testing::Values(1ns, 20us, 300us, 2ms, 1s));

TEST_P(TimerHeapTest, ReturnsTheEarliestTimerAfterRandomChanges) {
  std::mt19937 random(1);
  TimerHeap heap;
  std::map<TimerHeap::TimerId, Time> deadlines;
  for (int step = 0; step < 50'000; ++step) {
    while (deadlines.size() < 40) {
      ASSERT_TRUE(deadlines.emplace(heap.add_timer(), kNever).second);
    }
    const auto timer =
        random() % 3 == 0 && heap.get_earliest_deadline() != kNever
            ? deadlines.find(heap.get_earliest_id())
            : std::next(deadlines.begin(), static_cast<int>(random() % deadlines.size()));
    if (random() % 8 == 0) {
      heap.remove_timer(timer->first);
      deadlines.erase(timer);
    } else {
      timer->second = random() % 4 == 0
                          ? kNever
                          : GetParam() * (static_cast<int>(random() % 100) + step / 10 % 1000 - 50);
      heap.set_deadline(timer->first, timer->second);
    }
    const auto [id, deadline] =
        *std::ranges::min_element(deadlines, {}, [](const auto& entry) { return entry.second; });
    ASSERT_EQ(heap.get_earliest_deadline(), deadline) << "step " << step;
    if (deadline != kNever) {
      ASSERT_EQ(heap.get_earliest_id(), id) << "step " << step;
    }
  }
}

}  // namespace
}  // namespace zinnia::timer_heap_test
