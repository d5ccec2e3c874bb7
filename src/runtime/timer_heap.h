#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace zinnia {

// A binary heap of timers whose deadlines can change. Most are postponed or stopped before they
// expire, which changes only a field: an entry keeps its earlier key until it reaches the root.
class TimerHeap {
 public:
  // A small number, which is reused after remove_timer().
  using TimerId = uint32_t;

  // The new timer has no deadline.
  TimerId add_timer();
  void remove_timer(TimerId id);

  // kNever stops the timer.
  void set_deadline(TimerId id, Time deadline) {
    Timer& timer = timers_[id];
    timer.deadline = deadline;
    if (deadline < timer.key) {
      advance_entry(id);
    } else if (timer.index == 0) {
      update_root();
    }
  }
  Time get_deadline(TimerId id) const { return timers_[id].deadline; }

  // Returns kNever if no timer runs.
  Time get_earliest_deadline() const { return entries_.empty() ? kNever : entries_[0].deadline; }
  // Requires a running timer. Of equal deadlines, that of the lowest ID is the earliest.
  TimerId get_earliest_id() const { return entries_[0].id; }

 private:
  static constexpr uint32_t kStopped = UINT32_MAX;

  struct Timer {
    Time deadline = kNever;
    // The deadline of its entry, which is at most `deadline`, and equal at the root.
    Time key = kNever;
    // In `entries_`.
    uint32_t index = kStopped;
  };

  struct Entry {
    Time deadline;
    TimerId id;

    bool is_before(const Entry& other) const {
      return deadline < other.deadline || (deadline == other.deadline && id < other.id);
    }
  };

  void advance_entry(TimerId id);
  void update_root();
  // Overwrites the entry at `index` with `entry`, and restores the heap order.
  void replace_entry(size_t index, Entry entry);
  void store_entry(size_t index, Entry entry) {
    entries_[index] = entry;
    timers_[entry.id].index = static_cast<uint32_t>(index);
  }

  std::vector<Entry> entries_;
  // Indexed by ID.
  std::vector<Timer> timers_;
  std::vector<TimerId> free_ids_;
};

}  // namespace zinnia
