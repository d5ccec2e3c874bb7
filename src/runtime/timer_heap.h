#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace zinnia {

// A binary heap of timers whose deadlines can change. Every packet changes several deadlines, so
// the heap and its index are dense arrays: a change allocates nothing and reads no timer's owner.
class TimerHeap {
 public:
  // A small number, which is reused after remove_timer().
  using TimerId = uint32_t;

  // The new timer has no deadline.
  TimerId add_timer();
  void remove_timer(TimerId id);

  // kNever stops the timer.
  void set_deadline(TimerId id, Time deadline);

  // Returns kNever if no timer runs.
  Time get_earliest_deadline() const { return entries_.empty() ? kNever : entries_[0].deadline; }
  // Requires a running timer. Of equal deadlines, that of the lowest ID is the earliest.
  TimerId get_earliest_id() const { return entries_[0].id; }

 private:
  static constexpr uint32_t kStopped = UINT32_MAX;

  struct Entry {
    Time deadline;
    TimerId id;

    bool is_before(const Entry& other) const {
      return deadline < other.deadline || (deadline == other.deadline && id < other.id);
    }
  };

  // Overwrites the entry at `index` with `entry`, and restores the heap order.
  void replace_entry(size_t index, Entry entry);
  void store_entry(size_t index, Entry entry) {
    entries_[index] = entry;
    indexes_[entry.id] = static_cast<uint32_t>(index);
  }

  std::vector<Entry> entries_;
  // For each ID, its index in `entries_` or kStopped.
  std::vector<uint32_t> indexes_;
  std::vector<TimerId> free_ids_;
};

}  // namespace zinnia
