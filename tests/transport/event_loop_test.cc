#include <gtest/gtest.h>

#include <thread>

#include "transport/loop_runner.h"

namespace zinnia::event_loop_test {
namespace {

TEST(EventLoop, RunsTasksFromAnotherThreadInOrder) {
  constexpr int kTaskCount = 10'000;
  EventLoop loop;
  int run_count = 0;
  const std::jthread poster([&] {
    for (int index = 0; index < kTaskCount; ++index) {
      loop.post_task([&run_count, index] { EXPECT_EQ(run_count++, index); });
    }
  });
  EXPECT_TRUE(run_until(loop, [&] { return run_count == kTaskCount; }));
}

TEST(Timer, ExpiredTimerStaysSilentAfterCancelRestartOrDestruction) {
  EventLoop loop;
  Timer first(loop);
  Timer cancelled(loop);
  Timer restarted(loop);
  auto destroyed = std::make_unique<Timer>(loop);
  bool is_finished = false;
  first.start(0ms, [&] {
    cancelled.cancel();
    destroyed.reset();
    restarted.start(1ms, [&] { is_finished = true; });
  });
  for (Timer* timer : {&cancelled, &restarted, destroyed.get()}) {
    timer->start(0ms, [] { ADD_FAILURE() << "a stale callback ran"; });
  }
  EXPECT_TRUE(run_until(loop, [&] { return is_finished; }));
}

TEST(EventLoopLongTasks, TimersRunBetweenThem) {
  constexpr int kTaskCount = 20;
  EventLoop loop;
  Timer timer(loop);
  int finished_count = 0;
  int finished_count_at_expiry = kTaskCount;
  loop.post_long_task(
      [&] { timer.start(-1s, [&] { finished_count_at_expiry = finished_count; }); });
  for (int index = 0; index < kTaskCount; ++index) {
    loop.post_long_task([&, index] {
      EXPECT_EQ(finished_count++, index);
      std::this_thread::sleep_for(1ms);
    });
  }
  loop.post_long_task([&] { loop.stop(); });
  loop.run();
  EXPECT_EQ(finished_count, kTaskCount);
  EXPECT_LT(finished_count_at_expiry, kTaskCount);
}

}  // namespace
}  // namespace zinnia::event_loop_test
