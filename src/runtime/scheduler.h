#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <functional>
#include <vector>

#include "runtime/timer_heap.h"

namespace zinnia {

class Scheduler;

// Refers to a task without owning it. A later task may reuse the ID, and is then woken needlessly.
using TaskId = TimerHeap::TimerId;
inline constexpr TaskId kNoTask = UINT32_MAX;

// The output of kRelease and kForeground is sent before the tasks of the next priority run.
enum class Priority {
  kRelease,
  kForeground,
  // Probes and lone acknowledgements, most of which the foreground's datagrams make unnecessary.
  kPath,
  // Elections and the steps of moves. They follow a verdict of kPath in the same poll.
  kControl,
  kBackground
};
inline constexpr std::array kPriorities{Priority::kRelease, Priority::kForeground, Priority::kPath,
                                        Priority::kControl, Priority::kBackground};

// Tasks that take one share of the thread together, by deficit round robin. They are deferred while
// their cost exceeds what the rounds so far have granted.
class TaskGroup {
 public:
  // The cost that each round grants.
  static constexpr int64_t kQuantum = int64_t{256} * 1024;

  // A unit of cost is about the time to process one byte of a packet, or a nanosecond. A turn whose
  // functions took longer than its packets suggest costs `function_time`.
  void add_cost(uint64_t packet_count, uint64_t byte_count, Duration function_time = {}) {
    const auto cost =
        std::max<uint64_t>(packet_count * kCostPerPacket + byte_count, function_time / 1ns);
    deficit_ -= static_cast<int64_t>(std::min(cost, kMaxTurnCost));
  }

 private:
  friend class Scheduler;

  static constexpr uint64_t kCostPerPacket = 128;
  static constexpr uint64_t kMaxTurnCost = 8 * kQuantum;

  // Grants the quantum of `round` once. Returns true if a task of the group may run.
  bool request_turn(uint64_t round);

  int64_t deficit_ = 0;
  uint64_t round_ = 0;
};

// Work that runs when it is woken or its deadline passes. The callback does a bounded amount of
// work and returns its next deadline; returning `now` queues it behind every other ready task. It
// must not destroy its own task.
class Task {
 public:
  // A task without a `group` is never deferred.
  Task(Scheduler& scheduler, Priority priority, std::function<Time(Time now)> callback,
       TaskGroup* group = nullptr);
  Task(const Task&) = delete;
  Task& operator=(const Task&) = delete;
  ~Task();

  void wake();
  void set_deadline(Time deadline);

 private:
  friend class Scheduler;

  Scheduler& scheduler_;
  Priority priority_;
  std::function<Time(Time)> callback_;
  TaskGroup* group_;
  TimerHeap::TimerId timer_id_;
  Time deadline_ = kNever;
  bool is_ready_ = false;
};

// Round-robin scheduling of one thread's tasks.
class Scheduler {
 public:
  // Runs once each task of `priority` that is ready or due, up to `max_count`. The others are first
  // in the next call.
  void run_tasks(Priority priority, Time now, size_t max_count = SIZE_MAX);

  // Calls `action`, and then runs the tasks that it woke ahead of the other ready ones, while their
  // memory is in the cache. Background tasks wait for run_tasks().
  void run_woken_tasks(absl::FunctionRef<void()> action, Time now);

  // kNoTask outside tasks, and in those of Priority::kRelease, which keep no deadlines.
  TaskId get_running_task_id() const { return running_task_id_; }
  void wake_task(TaskId id) {
    if (id < tasks_.size() && tasks_[id] != nullptr) {
      tasks_[id]->wake();
    }
  }

  // Returns `now` if a task is ready, or else the earliest deadline.
  Time get_next_deadline(Time now) const;

  // The moving mean of how late timers run, which shows how long this thread waits for a CPU.
  Duration get_scheduling_delay() const { return scheduling_delay_; }

  // See link/cpu_contention.h.
  bool is_cpu_contended() const { return is_cpu_contended_; }
  void set_cpu_contended(bool is_contended) { is_cpu_contended_ = is_contended; }

 private:
  friend class Task;

  bool run_round(std::vector<Task*>& ready, size_t first_index, Time now,
                 size_t end_index = SIZE_MAX);
  std::vector<Task*>& get_ready_tasks(Priority priority) {
    return ready_tasks_[static_cast<size_t>(priority)];
  }

  // A destroyed task leaves a null entry.
  std::array<std::vector<Task*>, kPriorities.size()> ready_tasks_;
  TimerHeap timers_;
  // Indexed by timer ID.
  std::vector<Task*> tasks_;
  TaskId running_task_id_ = kNoTask;
  bool is_cpu_contended_ = false;
  uint64_t round_ = 0;
  Duration scheduling_delay_{};
};

}  // namespace zinnia
