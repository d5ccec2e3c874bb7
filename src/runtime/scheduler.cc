#include "runtime/scheduler.h"

#include <algorithm>
#include <utility>

namespace zinnia {
namespace {

// The fixed cost of a turn, in the unit of TaskGroup::add_cost().
constexpr size_t kCostPerItem = 2048;
// An item is read one step ahead of its run, to prefetch its owner's memory.
constexpr size_t kItemPrefetchDistance = 3;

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

void Scheduler::enqueue_expired_items(std::span<const TimerWheel::Expiry> expiries, Time now) {
  // The limit keeps one stall, or one deadline that was set in the past, from counting as load.
  const Time earliest = now - 4 * scheduling_delay_ - 1ms;
  const Duration lateness = now - std::max(expiries.front().deadline, earliest);
  scheduling_delay_ += (lateness - scheduling_delay_) / 8;
  for (const TimerWheel::Expiry& expiry : expiries) {
    items_[expiry.id]->enqueue_work();
  }
}

void Scheduler::run_tasks(Priority priority, Time now, size_t max_count) {
  if (const std::span expiries = timers_.expire_timers(now); !expiries.empty()) {
    enqueue_expired_items(expiries, now);
  }
  std::vector<WorkItem*>& queue = get_queue(priority);
  // A round in which every item is deferred must not cost the caller another poll.
  while (!queue.empty() && !run_round(queue, max_count, now)) {
  }
}

inline void Scheduler::prefetch_item(const WorkItem* item) {
  if (item != nullptr && item->binding_.handlers->prefetch_memory != nullptr) {
    item->binding_.handlers->prefetch_memory(item->binding_.owner);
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

// Returns false if it deferred all items.
bool Scheduler::run_round(std::vector<WorkItem*>& queue, size_t max_count, Time now) {
  const size_t item_count = queue.size();
  size_t deferred_count = 0;
  size_t index = 0;
  ++round_;
  prefetch_item(queue[0]);
  for (size_t used_count = 0; index < item_count && used_count < max_count; ++index) {
    if (index + kItemPrefetchDistance < item_count) {
      __builtin_prefetch(queue[index + kItemPrefetchDistance]);
    }
    if (index + 1 < item_count) {
      prefetch_item(queue[index + 1]);
    }
    WorkItem* item = queue[index];
    if (item == nullptr) {
      continue;
    }
    TaskGroup* group = item->group_;
    if (group == nullptr) {
      run_item(*item, now);
      ++used_count;
    } else if (group->request_turn(round_)) {
      const int64_t deficit = group->deficit_;
      run_item(*item, now);
      used_count += 1 + static_cast<size_t>(deficit - group->deficit_) / kCostPerItem;
    } else {
      queue[deferred_count++] = item;
    }
  }
  // The deferred items follow those that this round has not reached, and precede those that ran.
  const auto get_iterator = [&](size_t offset) {
    return queue.begin() + static_cast<ptrdiff_t>(offset);
  };
  queue.erase(get_iterator(deferred_count), get_iterator(index));
  std::rotate(queue.begin(), get_iterator(deferred_count),
              get_iterator(deferred_count + item_count - index));
  return deferred_count < index;
}

Time Scheduler::get_next_deadline(Time now) {
  if (!std::ranges::all_of(queues_, &std::vector<WorkItem*>::empty)) {
    return now;
  }
  return timers_.find_earliest_deadline();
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
