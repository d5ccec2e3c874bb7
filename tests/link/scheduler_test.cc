#include "runtime/scheduler.h"

#include <gtest/gtest.h>

#include <optional>

namespace zinnia::scheduler_test {
namespace {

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
