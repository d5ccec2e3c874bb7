#include "runtime/scheduler.h"

#include <algorithm>
#include <utility>

namespace zinnia {

bool TaskGroup::request_turn(uint64_t round) {
  if (std::exchange(round_, round) != round) {
    deficit_ = std::min(deficit_ + kQuantum, kQuantum);
  }
  return deficit_ > 0;
}

Task::Task(Scheduler& scheduler, Priority priority, std::function<Time(Time)> callback,
           TaskGroup* group)
    : scheduler_(scheduler),
      priority_(priority),
      callback_(std::move(callback)),
      group_(group),
      timer_id_(scheduler.timers_.add_timer()) {
  scheduler.tasks_.resize(std::max<size_t>(scheduler.tasks_.size(), timer_id_ + 1));
  scheduler.tasks_[timer_id_] = this;
}

Task::~Task() {
  scheduler_.tasks_[timer_id_] = nullptr;
  scheduler_.timers_.remove_timer(timer_id_);
  std::ranges::replace(scheduler_.get_ready_tasks(priority_), this, nullptr);
}

void Task::wake() {
  if (!is_ready_) {
    is_ready_ = true;
    scheduler_.get_ready_tasks(priority_).push_back(this);
  }
}

void Task::set_deadline(Time deadline) {
  if (std::exchange(deadline_, deadline) != deadline) {
    scheduler_.timers_.set_deadline(timer_id_, deadline);
  }
}

void Scheduler::run_tasks(Priority priority, Time now, size_t max_count) {
  if (timers_.get_earliest_deadline() <= now) {
    // The limit keeps one stall, or one deadline that was set in the past, from counting as load.
    const Time earliest = now - 4 * scheduling_delay_ - 1ms;
    const Duration lateness = now - std::max(timers_.get_earliest_deadline(), earliest);
    scheduling_delay_ += (lateness - scheduling_delay_) / 8;
  }
  while (timers_.get_earliest_deadline() <= now) {
    Task* task = tasks_[timers_.get_earliest_id()];
    task->set_deadline(kNever);
    task->wake();
  }
  std::vector<Task*>& ready = get_ready_tasks(priority);
  // A round in which every task is deferred must not cost the caller another poll.
  while (!ready.empty() && !run_round(ready, 0, now, max_count)) {
  }
}

void Scheduler::run_woken_tasks(absl::FunctionRef<void()> action, Time now) {
  std::vector<Task*>& release_tasks = get_ready_tasks(Priority::kRelease);
  std::vector<Task*>& foreground_tasks = get_ready_tasks(Priority::kForeground);
  const size_t release_count = release_tasks.size();
  const size_t foreground_count = foreground_tasks.size();
  action();
  run_round(release_tasks, release_count, now);
  run_round(foreground_tasks, foreground_count, now);
}

// Covers the tasks from `first_index` to `end_index`. Returns false if it deferred all of them.
bool Scheduler::run_round(std::vector<Task*>& ready, size_t first_index, Time now,
                          size_t end_index) {
  const size_t task_count = std::min(ready.size(), end_index);
  size_t deferred_end = first_index;
  ++round_;
  for (size_t index = first_index; index < task_count; ++index) {
    Task* task = ready[index];
    if (task == nullptr) {
      continue;
    }
    if (task->group_ != nullptr && !task->group_->request_turn(round_)) {
      ready[deferred_end++] = task;
      continue;
    }
    task->is_ready_ = false;
    running_task_id_ = task->priority_ == Priority::kRelease ? kNoTask : task->timer_id_;
    const Time deadline = task->callback_(now);
    running_task_id_ = kNoTask;
    if (deadline <= now) {
      task->wake();
    } else {
      task->set_deadline(deadline);
    }
  }
  ready.erase(ready.begin() + static_cast<ptrdiff_t>(deferred_end),
              ready.begin() + static_cast<ptrdiff_t>(task_count));
  return deferred_end < task_count;
}

Time Scheduler::get_next_deadline(Time now) const {
  if (!std::ranges::all_of(ready_tasks_, &std::vector<Task*>::empty)) {
    return now;
  }
  return timers_.get_earliest_deadline();
}

}  // namespace zinnia
