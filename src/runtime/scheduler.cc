#include "runtime/scheduler.h"

#include <algorithm>
#include <utility>

namespace zinnia {
namespace {

// The fixed cost of a turn, in the unit of SliceAccount::add_cost().
constexpr size_t kCostPerItem = 2048;
// A cheaper turn that enqueues itself has no backlog, but waits for something.
constexpr uint64_t kMinBacklogCost = SliceAccount::kQuantum / 16;
// An item is read one step ahead of its run, to prefetch its owner's memory.
constexpr size_t kItemPrefetchDistance = 3;

constexpr WorkBinding::Handlers kCallbackHandlers{
    [](void* callback, Time now) {
      return (*static_cast<std::function<Time(Time)>*>(callback))(now);
    },
    [](const void* /*callback*/, bool /*is_idle*/, Time /*now*/) { return absl::OkStatus(); }};

std::vector<WorkItem*>::iterator get_iterator(std::vector<WorkItem*>& queue, size_t index) {
  return queue.begin() + static_cast<ptrdiff_t>(index);
}

}  // namespace

WorkItem::WorkItem(Scheduler& scheduler, Priority priority, WorkBinding binding,
                   SliceAccount* account)
    : scheduler_(scheduler),
      binding_(binding),
      account_(account),
      id_(scheduler.timers_.add_timer()),
      priority_(priority) {
  ZINNIA_CHECK(account == nullptr || priority == Priority::kForeground);
  scheduler.items_.resize(std::max<size_t>(scheduler.items_.size(), id_ + 1));
  scheduler.items_[id_] = this;
}

WorkItem::~WorkItem() {
  scheduler_.items_[id_] = nullptr;
  scheduler_.timers_.remove_timer(id_);
  if (is_queued_) {
    std::ranges::replace(scheduler_.get_queue(priority_), this, nullptr);
    std::ranges::replace(scheduler_.committed_queue_, this, nullptr);
    std::ranges::replace(scheduler_.deferred_items_, this, nullptr);
  }
}

Task::Task(Scheduler& scheduler, Priority priority, std::function<Time(Time)> callback,
           SliceAccount* account)
    : item_(scheduler, priority, {&callback_, &kCallbackHandlers}, account),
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
  if (priority != Priority::kForeground) {
    run_items(get_queue(priority), max_count, now);
    return;
  }
  const size_t used_count = committed_queue_.empty() ? 0 : run_committed_turns(max_count, now);
  const size_t remaining_count = max_count - std::min(used_count, max_count - max_count / 4);
  run_weighted_turns(std::max<size_t>(remaining_count, 1), now);
}

inline void Scheduler::prefetch_items(const std::vector<WorkItem*>& queue, size_t index) {
  const auto prefetch_owner = [](const WorkItem* item) {
    if (item != nullptr && item->binding_.handlers->prefetch_memory != nullptr) {
      item->binding_.handlers->prefetch_memory(item->binding_.owner);
    }
  };
  if (index == 0) {
    prefetch_owner(queue[0]);
  }
  if (index + kItemPrefetchDistance < queue.size()) {
    __builtin_prefetch(queue[index + kItemPrefetchDistance]);
  }
  if (index + 1 < queue.size()) {
    prefetch_owner(queue[index + 1]);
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

void Scheduler::run_items(std::vector<WorkItem*>& queue, size_t max_count, Time now) {
  const size_t item_count = std::min(queue.size(), max_count);
  for (size_t index = 0; index < item_count; ++index) {
    prefetch_items(queue, index);
    if (queue[index] != nullptr) {
      run_item(*queue[index], now);
    }
  }
  queue.erase(queue.begin(), get_iterator(queue, item_count));
}

inline size_t Scheduler::run_turn(WorkItem& item, Time now) {
  item.account_->start_turn();
  run_item(item, now);
  return 1 + item.account_->turn_cost_ / kCostPerItem;
}

size_t Scheduler::run_committed_turns(size_t max_count, Time now) {
  const size_t item_count = committed_queue_.size();
  size_t used_count = 0;
  size_t index = 0;
  for (; index < item_count && used_count < max_count; ++index) {
    prefetch_items(committed_queue_, index);
    WorkItem* item = committed_queue_[index];
    if (item == nullptr) {
      continue;
    }
    if (item->account_->has_tokens(now)) {
      used_count += run_turn(*item, now);
      item->account_->charge_tokens(now);
      committed_turn_time_ = now;
    } else {
      // At the end of the queue, it would miss the rounds in which it spends tokens.
      std::vector<WorkItem*>& queue = get_queue(Priority::kForeground);
      queue.insert(queue.begin(), item);
      round_item_count_ += round_item_count_ != 0 ? 1 : 0;
    }
  }
  committed_queue_.erase(committed_queue_.begin(), get_iterator(committed_queue_, index));
  return used_count;
}

void Scheduler::start_round(size_t item_count) {
  round_end_ +=
      std::max<int64_t>(std::exchange(next_round_length_, std::nullopt)
                            .value_or(SliceAccount::kQuantum * SliceAccount::kVirtualTimeScale),
                        1);
  round_item_count_ = item_count;
}

inline size_t Scheduler::offer_turn(WorkItem& item, Time now) {
  if (item.account_ == nullptr) {
    run_item(item, now);
    return 1;
  }
  SliceAccount& account = *item.account_;
  size_t used_count = 0;
  if (account.get_lead(round_end_) < 0) [[likely]] {
    used_count = run_turn(item, now);
    account.charge_share(round_end_);
    if (!item.is_queued() || account.turn_cost_ < kMinBacklogCost) {
      return used_count;
    }
  } else if (account.has_tokens(now)) {
    used_count = run_turn(item, now);
    account.charge_tokens(now);
  } else {
    deferred_items_.push_back(&item);
  }
  const int64_t length = account.get_lead(round_end_) + account.get_virtual_quantum();
  next_round_length_ = std::min(next_round_length_.value_or(length), length);
  return used_count;
}

void Scheduler::run_weighted_turns(size_t max_count, Time now) {
  std::vector<WorkItem*>& queue = get_queue(Priority::kForeground);
  size_t used_count = 0;
  // A call in which every item is deferred must not cost the caller another poll.
  for (size_t offer_count = queue.size();
       !queue.empty() && used_count < max_count && (offer_count != 0 || used_count == 0);) {
    if (round_item_count_ == 0) {
      start_round(queue.size());
    }
    const size_t item_count =
        std::min(round_item_count_, offer_count == 0 ? SIZE_MAX : offer_count);
    size_t index = 0;
    for (; index < item_count && used_count < max_count; ++index) {
      prefetch_items(queue, index);
      used_count += queue[index] != nullptr ? offer_turn(*queue[index], now) : 0;
    }
    queue.erase(queue.begin(), get_iterator(queue, index));
    offer_count -= std::min(offer_count, index);
    round_item_count_ -= index;
    if (round_item_count_ == 0) {
      queue.insert(queue.begin(), deferred_items_.begin(), deferred_items_.end());
      deferred_items_.clear();
    }
  }
}

Time Scheduler::get_next_deadline(Time now) {
  if (!committed_queue_.empty() || !std::ranges::all_of(queues_, &std::vector<WorkItem*>::empty)) {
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
