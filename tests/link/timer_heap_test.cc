#include "runtime/timer_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace zinnia::timer_heap_test {
namespace {

TEST(TimerHeap, ReturnsTheEarliestTimerAfterRandomChanges) {
  std::mt19937 random(1);
  TimerHeap heap;
  std::map<TimerHeap::TimerId, Time> deadlines;
  for (int step = 0; step < 50'000; ++step) {
    while (deadlines.size() < 40) {
      ASSERT_TRUE(deadlines.emplace(heap.add_timer(), kNever).second);
    }
    const auto timer = std::next(deadlines.begin(), static_cast<int>(random() % deadlines.size()));
    if (random() % 8 == 0) {
      heap.remove_timer(timer->first);
      deadlines.erase(timer);
    } else {
      timer->second = random() % 4 == 0 ? kNever : Time(random() % 100);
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
