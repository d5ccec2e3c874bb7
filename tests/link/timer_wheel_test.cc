#include "runtime/timer_wheel.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <ranges>

namespace zinnia::timer_wheel_test {
namespace {

using Deadlines = std::map<TimerWheel::TimerId, Time>;

std::vector<TimerWheel::Expiry> expire_reference_timers(Deadlines& deadlines, Time now) {
  std::vector<TimerWheel::Expiry> expiries;
  for (auto& [id, deadline] : deadlines) {
    if (deadline <= now) {
      expiries.push_back({std::exchange(deadline, kNever), id});
    }
  }
  std::ranges::sort(expiries);
  return expiries;
}

// The parameter is the largest delay of a deadline.
class TimerWheelTest : public testing::TestWithParam<Duration> {};

TEST_P(TimerWheelTest, MatchesAMapOfDeadlinesAfterRandomChanges) {
  std::mt19937_64 random(1);
  const auto draw_delay = [&] { return Duration(random() % GetParam().count() >> random() % 8); };
  TimerWheel wheel;
  Deadlines deadlines;
  Time now = 1h;
  size_t expiry_count = 0;
  for (int step = 0; step < 100'000; ++step) {
    while (deadlines.size() < 40) {
      ASSERT_TRUE(deadlines.emplace(wheel.add_timer(), kNever).second);
    }
    const auto timer = std::next(deadlines.begin(), static_cast<int>(random() % deadlines.size()));
    if (const uint64_t action = random() % 16; action == 0) {
      wheel.remove_timer(timer->first);
      deadlines.erase(timer);
    } else if (action < 3) {
      now += draw_delay() / (random() % 64 == 0 ? 1 : 16);
      const std::vector expected = expire_reference_timers(deadlines, now);
      ASSERT_TRUE(std::ranges::equal(wheel.expire_timers(now), expected)) << "step " << step;
      expiry_count += expected.size();
    } else if (action < 5) {
      ASSERT_EQ(wheel.find_earliest_deadline(), std::ranges::min(deadlines | std::views::values))
          << "step " << step;
    } else {
      timer->second = action < 7 ? kNever : action == 7 ? now - draw_delay() : now + draw_delay();
      wheel.set_deadline(timer->first, timer->second);
    }
  }
  EXPECT_GT(expiry_count, 10'000U);
}

INSTANTIATE_TEST_SUITE_P(Delays, TimerWheelTest, testing::Values(20ns, 1ms, 50ms, 200ms, 10s));

}  // namespace
}  // namespace zinnia::timer_wheel_test
