#include "io/task_queue.h"

#include <gtest/gtest.h>

#include <thread>

#include "transport/loop_runner.h"

namespace zinnia::task_queue_test {
namespace {

TEST(TaskQueue, WakesPollerAndRunsBoundedBatchesInOrder) {
  constexpr int kTaskCount = 20'000;
  Poller poller;
  TaskQueue queue(poller);
  int run_count = 0;
  const std::jthread poster([&] {
    for (int index = 0; index < kTaskCount; ++index) {
      queue.post_task([&run_count, index] { EXPECT_EQ(run_count++, index); });
    }
  });
  for (bool has_tasks = false; run_count < kTaskCount;) {
    ASSERT_TRUE(has_tasks || poller.wait_for_events(kTestTimeout));
    poller.dispatch_events();
    const int previous_count = run_count;
    has_tasks = queue.run_tasks(Duration{});
    ASSERT_LE(run_count - previous_count, 1);
  }
}

}  // namespace
}  // namespace zinnia::task_queue_test
