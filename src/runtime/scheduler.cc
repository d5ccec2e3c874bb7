#include "runtime/scheduler.h"

#include <algorithm>
#include <utility>

namespace zinnia {
namespace {

constexpr WorkBinding::Handlers kCallbackHandlers{
    [](void* callback, Time now) {
      return (*static_cast<std::function<Time(Time)>*>(callback))(now);
    },
    [](const void* /*callback*/, bool /*is_idle*/, Time /*now*/) { return absl::OkStatus(); }};

}  // namespace

bool TaskGroup::request_turn(uint64_t round) {
  if (std::exchange(round_, round) != round) {
    deficit_ = std::min(deficit_ + kQuantum, kQuantum);
  }
  return deficit_ > 0;
}

WorkItem::WorkItem(Scheduler& scheduler, Priority priority, WorkBinding binding, TaskGroup* group)
    : scheduler_(scheduler),
      binding_(binding),
      group_(group),
      id_(scheduler.timers_.add_timer()),
      priority_(priority) {
  scheduler.items_.resize(std::max<size_t>(scheduler.items_.size(), id_ + 1));
  scheduler.items_[id_] = this;
}

WorkItem::~WorkItem() {
  scheduler_.items_[id_] = nullptr;
  scheduler_.timers_.remove_timer(id_);
  if (is_queued_) {
    std::ranges::replace(scheduler_.get_queue(priority_), this, nullptr);
  }
}

Task::Task(Scheduler& scheduler, Priority priority, std::function<Time(Time)> callback,
           TaskGroup* group)
    : item_(scheduler, priority, {&callback_, &kCallbackHandlers}, group),
      callback_(std::move(callback)) {}

void Scheduler::expire_timers(Time now) {
  // The limit keeps one stall, or one deadline that was set in the past, from counting as load.
  const Time earliest = now - 4 * scheduling_delay_ - 1ms;
  const Duration lateness = now - std::max(timers_.get_earliest_deadline(), earliest);
  scheduling_delay_ += (lateness - scheduling_delay_) / 8;
  while (timers_.get_earliest_deadline() <= now) {
    WorkItem* item = items_[timers_.get_earliest_id()];
    item->set_deadline(kNever);
    item->enqueue_work();
  }
}

void Scheduler::run_tasks(Priority priority, Time now, size_t max_count) {
  if (timers_.get_earliest_deadline() <= now) {
    expire_timers(now);
  }
  std::vector<WorkItem*>& queue = get_queue(priority);
  // A round in which every item is deferred must not cost the caller another poll.
  while (!queue.empty() && !run_round(queue, 0, now, max_count)) {
  }
}

void Scheduler::run_woken_tasks(absl::FunctionRef<void()> action, Time now) {
  const std::array<size_t, 3> sizes{queues_[0].size(), queues_[1].size(), queues_[2].size()};
  action();
  for (size_t index = 0; index < sizes.size(); ++index) {
    if (queues_[index].size() > sizes[index]) {
      run_round(queues_[index], sizes[index], now);
    }
  }
}

inline void Scheduler::run_item(WorkItem& item, Time now) {
  item.is_queued_ = false;
  item.set_deadline(kNever);
  if (item.is_held()) {
    return;
  }
  running_task_id_ = item.priority_ == Priority::kRelease ? kNoTask : item.id_;
  const Time deadline = item.binding_.handlers->run_work(item.binding_.owner, now);
  running_task_id_ = kNoTask;
  if (deadline <= now) {
    item.enqueue_work();
  } else {
    item.enqueue_work(deadline);
  }
}

// Covers the items from `first_index` to `end_index`. Returns false if it deferred all of them.
bool Scheduler::run_round(std::vector<WorkItem*>& queue, size_t first_index, Time now,
                          size_t end_index) {
  const size_t item_count = std::min(queue.size(), end_index);
  size_t deferred_end = first_index;
  ++round_;
  for (size_t index = first_index; index < item_count; ++index) {
    WorkItem* item = queue[index];
    if (item == nullptr) {
      continue;
    }
    if (item->group_ != nullptr && !item->group_->request_turn(round_)) {
      queue[deferred_end++] = item;
    } else {
      run_item(*item, now);
    }
  }
  queue.erase(queue.begin() + static_cast<ptrdiff_t>(deferred_end),
              queue.begin() + static_cast<ptrdiff_t>(item_count));
  return deferred_end < item_count;
}

Time Scheduler::get_next_deadline(Time now) const {
  if (!std::ranges::all_of(queues_, &std::vector<WorkItem*>::empty)) {
    return now;
  }
  return timers_.get_earliest_deadline();
}

absl::Status Scheduler::check_work(Time now) const {
  for (const WorkItem* item : items_) {
    if (item == nullptr) {
      continue;
    }
    const bool is_idle =
        !item->is_queued() && !item->is_held() && timers_.get_deadline(item->id_) > now;
    if (absl::Status status =
            item->binding_.handlers->check_work(item->binding_.owner, is_idle, now);
        !status.ok()) {
      return status;
    }
  }
  return absl::OkStatus();
}

}  // namespace zinnia
