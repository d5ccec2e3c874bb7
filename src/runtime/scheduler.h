#pragma once

#include <absl/status/status.h>

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <source_location>
#include <vector>

#include "base/check.h"
#include "runtime/slice_account.h"
#include "runtime/timer_wheel.h"

namespace zinnia {

class Scheduler;

// Refers to a WorkItem without owning it. A later item may reuse the ID, and then runs needlessly.
using TaskId = TimerWheel::TimerId;
inline constexpr TaskId kNoTask = UINT32_MAX;

// The stages of a poll. The output of kRelease and kForeground is sent before the next stage.
enum class Priority : uint8_t {
  // What follows from a commit.
  kRelease,
  // The turns of endpoints.
  kForeground,
  // The transmissions of streams. They run before each flush of the outbox, so an item that any
  // other stage enqueues is sent in the same poll.
  kSend,
  // Probes and lone acknowledgements, most of which the foreground's datagrams make unnecessary.
  kPath,
  // Elections and the steps of moves. They follow a verdict of kPath in the same poll.
  kControl,
  kBackground
};
inline constexpr std::array kPriorities{Priority::kRelease, Priority::kForeground,
                                        Priority::kSend,    Priority::kPath,
                                        Priority::kControl, Priority::kBackground};

// The result of bind_work().
struct WorkBinding {
  struct Handlers {
    Time (*run_work)(void* owner, Time now);
    // `is_idle` is false if the item is queued, held or has an expired deadline.
    absl::Status (*check_work)(const void* owner, bool is_idle, Time now);
    void (*prefetch_memory)(void* owner) = nullptr;
  };

  void* owner;
  const Handlers* handlers;
};

// Selects the functions of a WorkItem. Each is a method of `owner`, or takes it as the first
// argument. Only Scheduler::check_work() calls the second and third, so they may be slow.
//
//   Time kRunWork(Time now) does a bounded amount of work and returns the next deadline. Returning
//     `now` queues the item behind the other ready ones. It must not destroy its own item.
//   bool kHasDueWork(Time now) const derives from the owner's state, without regard to the item,
//     whether kRunWork would do anything.
//   absl::Status kCheckState(Time now) const compares what the owner stores, such as an encoded
//     header or a hold, with its recomputation.
//   void kPrefetchMemory() starts to load what kRunWork reads, before the previous item runs.
template <auto kRunWork, auto kHasDueWork, auto kCheckState = nullptr,
          auto kPrefetchMemory = nullptr, typename Owner>
WorkBinding bind_work(Owner& owner) {
  static constexpr WorkBinding::Handlers kHandlers{
      [](void* pointer, Time now) -> Time {
        return std::invoke(kRunWork, *static_cast<Owner*>(pointer), now);
      },
      [](const void* pointer, bool is_idle, Time now) -> absl::Status {
        const Owner& checked_owner = *static_cast<const Owner*>(pointer);
        if (is_idle && std::invoke(kHasDueWork, checked_owner, now)) {
          return absl::InternalError(std::string("due work is not queued: ") +
                                     std::source_location::current().function_name());
        }
        if constexpr (!std::is_null_pointer_v<decltype(kCheckState)>) {
          return std::invoke(kCheckState, checked_owner, now);
        }
        return absl::OkStatus();
      },
      [] {
        void (*prefetch_memory)(void*) = nullptr;
        if constexpr (!std::is_null_pointer_v<decltype(kPrefetchMemory)>) {
          prefetch_memory = [](void* pointer) {
            std::invoke(kPrefetchMemory, *static_cast<Owner*>(pointer));
          };
        }
        return prefetch_memory;
      }()};
  return {&owner, &kHandlers};
}

// An entry of the work queues, which is a member of the object that it runs. It runs only after an
// event has enqueued it or its deadline has passed. Its destructor removes it from the queue and
// the timers, so neither can refer to a deleted slice.
class WorkItem {
 public:
  // An item without an `account` is never deferred. Only Priority::kForeground allows one.
  WorkItem(Scheduler& scheduler, Priority priority, WorkBinding binding,
           SliceAccount* account = nullptr);
  WorkItem(const WorkItem&) = delete;
  WorkItem& operator=(const WorkItem&) = delete;
  ~WorkItem();

  // Makes the item run once in the next round of its priority.
  void enqueue_work();
  // Makes it run no later than `deadline`. An earlier deadline stays.
  void enqueue_work(Time deadline);
  // Replaces the deadline. Postponing it, or cancelling it with kNever, changes only a field.
  void set_deadline(Time deadline);

  // A held item does not run, and loses its deadline. The end of its last hold enqueues it.
  // `reason` is of an enumeration of the owner, with at most 16 values.
  template <typename Reason>
  void set_hold(Reason reason, bool is_held) {
    const uint16_t mask = get_hold_mask(reason);
    if (!is_held && holds_ == mask) {
      enqueue_work();
    }
    holds_ = is_held ? holds_ | mask : holds_ & ~mask;
  }
  template <typename Reason>
  bool has_hold(Reason reason) const {
    return (holds_ & get_hold_mask(reason)) != 0;
  }
  bool is_held() const { return holds_ != 0; }
  bool is_queued() const { return is_queued_; }
  TaskId get_id() const { return id_; }

 private:
  friend class Scheduler;

  template <typename Reason>
  static uint16_t get_hold_mask(Reason reason) {
    ZINNIA_CHECK(static_cast<unsigned>(reason) < 16);
    return static_cast<uint16_t>(1U << static_cast<unsigned>(reason));
  }

  Scheduler& scheduler_;
  WorkBinding binding_;
  SliceAccount* account_;
  TaskId id_;
  uint16_t holds_ = 0;
  Priority priority_;
  bool is_queued_ = false;
};

// A WorkItem for control work, which has a callback and is not checked for lost wake-ups.
class Task {
 public:
  // `callback` is as kRunWork of bind_work().
  Task(Scheduler& scheduler, Priority priority, std::function<Time(Time now)> callback,
       SliceAccount* account = nullptr);

  void wake() { item_.enqueue_work(); }
  bool is_queued() const { return item_.is_queued(); }
  void set_deadline(Time deadline) { item_.set_deadline(deadline); }

 private:
  WorkItem item_;
  std::function<Time(Time)> callback_;
};

// The work queues and timers of one thread. Each queue is served round-robin.
class Scheduler {
 public:
  // Runs once each item of `priority` that is queued or due, up to `max_count`. An item that adds
  // cost to its account counts as several. The others are first in the next call. Items within
  // their committed rate run before all others, which still get a quarter of `max_count`.
  void run_tasks(Priority priority, Time now, size_t max_count = SIZE_MAX);

  size_t count_queued_items(Priority priority) const {
    return queues_[static_cast<size_t>(priority)].size() +
           (priority == Priority::kForeground ? committed_queue_.size() : 0);
  }

  // When an item last ran within its committed rate, or Time::min().
  Time get_committed_turn_time() const { return committed_turn_time_; }

  // kNoTask outside items, and in those of Priority::kRelease, which keep no deadlines.
  TaskId get_running_task_id() const { return running_task_id_; }
  void wake_task(TaskId id) {
    if (id < items_.size() && items_[id] != nullptr) {
      items_[id]->enqueue_work();
    }
  }

  // Returns `now` if an item is queued, or else the earliest deadline.
  Time get_next_deadline(Time now);

  // For tests, after a poll. Fails if an item has due work but would not run in the next poll, or
  // if its owner has outdated state. See bind_work().
  absl::Status check_work(Time now) const;

  // The moving mean of how late timers run, which shows how long this thread waits for a CPU.
  Duration get_scheduling_delay() const { return scheduling_delay_; }

  // See runtime/cpu_contention.h.
  bool is_cpu_contended() const { return is_cpu_contended_; }
  void set_cpu_contended(bool is_contended) { is_cpu_contended_ = is_contended; }

 private:
  friend class WorkItem;

  void enqueue_expired_items(std::span<const TimerWheel::Expiry> expiries, Time now);
  void run_item(WorkItem& item, Time now);
  static void prefetch_items(const std::vector<WorkItem*>& queue, size_t index);
  void run_items(std::vector<WorkItem*>& queue, size_t max_count, Time now);
  void run_weighted_turns(size_t max_count, Time now);
  // These return the count of run_tasks() that they have used.
  size_t run_committed_turns(size_t max_count, Time now);
  size_t run_turn(WorkItem& item, Time now);
  // Returns zero if it defers `item`.
  size_t offer_turn(WorkItem& item, Time now);
  void start_round(size_t item_count);
  std::vector<WorkItem*>& get_queue(Priority priority) {
    return queues_[static_cast<size_t>(priority)];
  }

  // A destroyed item leaves a null entry.
  std::array<std::vector<WorkItem*>, kPriorities.size()> queues_;
  // The items of Priority::kForeground whose account has a commitment start here.
  std::vector<WorkItem*> committed_queue_;
  // Indexed by ID.
  std::vector<WorkItem*> items_;
  TaskId running_task_id_ = kNoTask;
  bool is_cpu_contended_ = false;
  // A *round* offers a turn to each item that was in the foreground's queue at its start. It ends
  // one quantum behind the slice with a backlog that has had the least time for its weight.
  SliceAccount::VirtualTime round_end_ = 0;
  std::optional<int64_t> next_round_length_;
  // The items at the head of the queue that the round has not reached.
  size_t round_item_count_ = 0;
  // They are first in the next round.
  std::vector<WorkItem*> deferred_items_;
  Time committed_turn_time_ = Time::min();
  Duration scheduling_delay_{};
  TimerWheel timers_;
};

inline void WorkItem::enqueue_work() {
  if (!is_queued_) {
    is_queued_ = true;
    const bool is_committed = account_ != nullptr && account_->has_commitment();
    (is_committed ? scheduler_.committed_queue_ : scheduler_.get_queue(priority_)).push_back(this);
  }
}

inline void WorkItem::enqueue_work(Time deadline) {
  if (deadline < scheduler_.timers_.get_deadline(id_)) {
    set_deadline(deadline);
  }
}

inline void WorkItem::set_deadline(Time deadline) {
  scheduler_.timers_.set_deadline(id_, deadline);
}

}  // namespace zinnia
