#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace zinnia {

// A binary heap of timers whose deadlines can change. Most are postponed or stopped before they
// expire, which changes only a field: an entry keeps its earlier key until it reaches the root.
// Deadlines up to 33 ms after the root's wait in unsorted buckets, so most never enter the heap.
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
  static constexpr uint32_t kInBucket = UINT32_MAX - 1;
  static constexpr int kBucketCount = 64;

  // A bucket covers 524 us. Its slot in `buckets_` is its number modulo kBucketCount.
  static int64_t get_bucket_number(Time time) { return time.count() >> 19; }
  static int get_slot(int64_t bucket_number) {
    return static_cast<int>(bucket_number & (kBucketCount - 1));
  }

  struct Timer {
    Time deadline = kNever;
    // The deadline of its entry, which is at most `deadline`, and equal at the root.
    Time key = kNever;
    // In `entries_`, or kStopped or kInBucket.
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
  void insert_entry(TimerId id);
  void update_root();
  void remove_outdated_roots();
  void drain_bucket(int64_t number);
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
  // They may also hold the IDs of timers that have moved elsewhere.
  std::array<std::vector<TimerId>, kBucketCount> buckets_;
  // A bit for each slot that is not empty.
  uint64_t used_slots_ = 0;
  // The keys in the buckets have higher bucket numbers than this, and than the root.
  int64_t drained_number_ = 0;
};

}  // namespace zinnia
