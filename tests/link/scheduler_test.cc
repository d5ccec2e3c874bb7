#include "runtime/scheduler.h"

#include <gtest/gtest.h>

#include <deque>
#include <optional>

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

enum class HoldReason { kHandoff, kClosure };

// Has work from `due_time` on.
struct Worker {
  explicit Worker(Scheduler& scheduler)
      : item(scheduler, Priority::kSend,
             bind_work<&Worker::run_work, &Worker::has_due_work, &Worker::check_state>(*this)) {}

  Time run_work(Time now) {
    ++run_count;
    due_time = has_due_work(now) ? kNever : due_time;
    return due_time;
  }
  bool has_due_work(Time now) const { return due_time <= now; }
  absl::Status check_state(Time /*now*/) const {
    return item.has_hold(HoldReason::kHandoff) == has_handoff ? absl::OkStatus()
                                                              : absl::InternalError("wrong hold");
  }

  Time due_time = kNever;
  bool has_handoff = false;
  int run_count = 0;
  WorkItem item;
};

TEST(WorkItem, RunsOnlyAfterTheLastOfTwoHoldsEnds) {
  Scheduler scheduler;
  Worker worker(scheduler);
  worker.item.enqueue_work();
  worker.item.set_hold(HoldReason::kHandoff, true);
  worker.item.set_hold(HoldReason::kClosure, true);
  worker.item.set_hold(HoldReason::kHandoff, false);
  scheduler.run_tasks(Priority::kSend, 1s);
  EXPECT_EQ(worker.run_count, 0);
  EXPECT_EQ(scheduler.get_next_deadline(1s), kNever);
  worker.item.set_hold(HoldReason::kClosure, false);
  scheduler.run_tasks(Priority::kSend, 1s);
  EXPECT_EQ(worker.run_count, 1);
  worker.item.set_hold(HoldReason::kClosure, false);
  EXPECT_FALSE(worker.item.is_queued());
}

TEST(WorkItem, KeepsTheEarliestEnqueuedDeadline) {
  Scheduler scheduler;
  Worker worker(scheduler);
  for (const Time deadline : {3s, 2s, 4s}) {
    worker.item.enqueue_work(deadline);
  }
  EXPECT_EQ(scheduler.get_next_deadline(1s), 2s);
  worker.item.set_deadline(5s);
  EXPECT_EQ(scheduler.get_next_deadline(1s), 5s);
}

TEST(WorkItem, SuccessorAtTheSameAddressInheritsNoQueueEntryOrDeadline) {
  Scheduler scheduler;
  std::optional<Worker> worker(scheduler);
  worker->item.enqueue_work();
  worker->item.enqueue_work(2s);
  worker.emplace(scheduler);
  scheduler.run_tasks(Priority::kSend, 3s);
  EXPECT_EQ(worker->run_count, 0);
}

TEST(WorkItem, CheckFailsOnlyWhileDueWorkWouldNotRun) {
  Scheduler scheduler;
  Worker worker(scheduler);
  worker.due_time = 2s;
  EXPECT_TRUE(scheduler.check_work(1s).ok());
  EXPECT_NE(scheduler.check_work(2s).message().find("Worker::has_due_work"), std::string::npos);
  worker.item.enqueue_work(3s);
  EXPECT_FALSE(scheduler.check_work(2s).ok());
  worker.item.enqueue_work(2s);
  EXPECT_TRUE(scheduler.check_work(2s).ok());
  worker.item.set_deadline(kNever);
  worker.item.enqueue_work();
  EXPECT_TRUE(scheduler.check_work(2s).ok());
}

TEST(WorkItem, CheckFailsIfAHoldDiffersFromItsRecomputation) {
  Scheduler scheduler;
  Worker worker(scheduler);
  worker.due_time = 1s;
  worker.item.set_hold(HoldReason::kHandoff, true);
  EXPECT_EQ(scheduler.check_work(1s).message(), "wrong hold");
  worker.has_handoff = true;
  EXPECT_TRUE(scheduler.check_work(1s).ok());
}

}  // namespace
}  // namespace zinnia::scheduler_test
