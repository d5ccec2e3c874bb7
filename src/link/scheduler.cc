#include "link/scheduler.h"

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
      id_(scheduler.next_task_id_++) {}

Task::~Task() {
  set_deadline(kNever);
  std::ranges::replace(scheduler_.get_ready_tasks(priority_), this, nullptr);
}

void Task::wake() {
  if (!is_ready_) {
    is_ready_ = true;
    scheduler_.get_ready_tasks(priority_).push_back(this);
  }
}

void Task::set_deadline(Time deadline) {
  if (deadline == deadline_) {
    return;
  }
  if (deadline_ != kNever) {
    scheduler_.timers_.erase({deadline_, id_});
  }
  deadline_ = deadline;
  if (deadline != kNever) {
    scheduler_.timers_.emplace(std::pair(deadline, id_), this);
  }
}

void Scheduler::run_tasks(Priority priority, Time now) {
  if (!timers_.empty() && timers_.begin()->first.first <= now) {
    // The limit keeps one stall, or one deadline that was set in the past, from counting as load.
    const Time earliest = now - 4 * scheduling_delay_ - 1ms;
    const Duration lateness = now - std::max(timers_.begin()->first.first, earliest);
    scheduling_delay_ += (lateness - scheduling_delay_) / 8;
  }
  while (!timers_.empty() && timers_.begin()->first.first <= now) {
    Task* task = timers_.begin()->second;
    task->set_deadline(kNever);
    task->wake();
  }
  std::vector<Task*>& ready = get_ready_tasks(priority);
  // A round in which every task is deferred must not cost the caller another poll.
  while (!ready.empty() && !run_round(ready, now)) {
  }
}

// Returns false if it deferred every task.
bool Scheduler::run_round(std::vector<Task*>& ready, Time now) {
  const size_t task_count = ready.size();
  size_t deferred_count = 0;
  ++round_;
  for (size_t index = 0; index < task_count; ++index) {
    Task* task = ready[index];
    if (task == nullptr) {
      continue;
    }
    if (task->group_ != nullptr && !task->group_->request_turn(round_)) {
      ready[deferred_count++] = task;
      continue;
    }
    task->is_ready_ = false;
    const Time deadline = task->callback_(now);
    if (deadline <= now) {
      task->wake();
    } else {
      task->set_deadline(deadline);
    }
  }
  ready.erase(ready.begin() + static_cast<ptrdiff_t>(deferred_count),
              ready.begin() + static_cast<ptrdiff_t>(task_count));
  return deferred_count < task_count;
}

Time Scheduler::get_next_deadline(Time now) const {
  if (!std::ranges::all_of(ready_tasks_, &std::vector<Task*>::empty)) {
    return now;
  }
  return timers_.empty() ? kNever : timers_.begin()->first.first;
}

}  // namespace zinnia
