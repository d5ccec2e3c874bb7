#include "runtime/scheduler.h"

#include <gtest/gtest.h>

#include <deque>

namespace zinnia::scheduler_test {
namespace {

// A task that is always ready, and costs `turn_cost` in each turn.
struct BusyTask {
  BusyTask(Scheduler& scheduler, TaskGroup& group, uint64_t turn_cost)
      : task(
            scheduler, Priority::kForeground,
            [this, &group, turn_cost](Time now) {
              group.add_cost(0, turn_cost);
              total_cost += static_cast<double>(turn_cost);
              return now;
            },
            &group) {
    task.wake();
  }

  double total_cost = 0;
  Task task;
};

TEST(Scheduler, GroupsGetEqualSharesWhateverTheirTaskCountsAndTurnCosts) {
  Scheduler scheduler;
  TaskGroup large_group;
  TaskGroup small_group;
  std::deque<BusyTask> large_group_tasks;
  for (int index = 0; index < 10; ++index) {
    large_group_tasks.emplace_back(scheduler, large_group, 100'000);
  }
  const BusyTask single_task(scheduler, small_group, 700'000);
  for (int round = 0; round < 1000; ++round) {
    scheduler.run_tasks(Priority::kForeground, {});
  }
  const double share = 1000.0 * TaskGroup::kQuantum;
  EXPECT_NEAR(single_task.total_cost, share, share / 100);
  for (const BusyTask& task : large_group_tasks) {
    EXPECT_NEAR(task.total_cost, share / 10, share / 1000);
  }
}

TEST(Scheduler, GroupWithoutCompetitionIsNeverDeferred) {
  Scheduler scheduler;
  TaskGroup group;
  const BusyTask task(scheduler, group, 3 * TaskGroup::kQuantum);
  for (int call = 0; call < 10; ++call) {
    scheduler.run_tasks(Priority::kForeground, {});
  }
  EXPECT_EQ(task.total_cost, 30 * TaskGroup::kQuantum);
}

TEST(Scheduler, ForgetsADeferredTaskThatIsDestroyed) {
  Scheduler scheduler;
  TaskGroup group;
  const BusyTask first(scheduler, group, TaskGroup::kQuantum);
  {
    const BusyTask second(scheduler, group, TaskGroup::kQuantum);
    scheduler.run_tasks(Priority::kForeground, {});
    EXPECT_EQ(second.total_cost, 0);
  }
  scheduler.run_tasks(Priority::kForeground, {});
  EXPECT_EQ(first.total_cost, 2 * TaskGroup::kQuantum);
}

}  // namespace
}  // namespace zinnia::scheduler_test
