#pragma once

#include <array>
#include <span>

#include "runtime/timer_heap.h"

namespace zinnia {

// Timers with exact deadlines. Those of the next 33 ms are unsorted in the slots of a wheel, and
// later ones in a heap. Most are postponed or stopped before they expire, which changes only a
// field: an entry stays in its slot until that is the first.
class TimerWheel {
 public:
  using TimerId = TimerHeap::TimerId;

  struct Expiry {
    Time deadline;
    TimerId id;

    auto operator<=>(const Expiry&) const = default;
  };

  // The new timer has no deadline.
  TimerId add_timer();
  void remove_timer(TimerId id);

  // kNever stops the timer.
  void set_deadline(TimerId id, Time deadline) {
    Timer& timer = timers_[id];
    timer.deadline = deadline;
    if (deadline < timer.key) {
      insert_entry(id);
    }
  }
  Time get_deadline(TimerId id) const { return timers_[id].deadline; }

  // Returns kNever if no timer runs.
  Time find_earliest_deadline();

  // Stops the timers that are due at `now`, and returns them in ascending order. The result is
  // valid until the next call.
  std::span<const Expiry> expire_timers(Time now) {
    return now < earliest_.deadline && get_tick(now) <= first_tick_ ? std::span<const Expiry>()
                                                                    : advance_wheel(now);
  }

 private:
  static constexpr int kTickShift = 17;
  static constexpr int64_t kSlotCount = 256;
  static constexpr int64_t kBitsPerWord = 64;

  struct Timer {
    Time deadline = kNever;
    // The time of its current entry, which is at most `deadline`. Its other entries are obsolete.
    Time key = kNever;
  };

  static int64_t get_tick(Time time) { return time.count() >> kTickShift; }
  static size_t get_slot_index(int64_t tick) { return tick & (kSlotCount - 1); }
  // The first slot also has all earlier keys.
  int64_t get_entry_tick(Time key) const { return std::max(get_tick(key), first_tick_); }

  void insert_entry(TimerId id);
  // Returns the first tick whose slot has entries, or `first_tick_ + kSlotCount`.
  int64_t find_occupied_tick() const;
  // Empties the slot of `tick`. Appends the running timers that had their entry there to
  // `removed_ids_`.
  void remove_entries(int64_t tick);
  // The same for the root of `distant_timers_`.
  void remove_distant_entry();
  void remove_entry(TimerId id);
  void insert_removed_entries();
  std::span<const Expiry> advance_wheel(Time now);

  // Indexed by ID.
  std::vector<Timer> timers_;
  // No deadline is earlier. It is exact if the timer `id` still has that deadline.
  Expiry earliest_{kNever, 0};
  int64_t first_tick_ = 0;
  std::array<uint64_t, kSlotCount / kBitsPerWord> occupied_slots_{};
  std::vector<TimerId> removed_ids_;
  std::vector<Expiry> expiries_;
  TimerHeap distant_timers_;
  std::array<std::vector<TimerId>, kSlotCount> slots_;
};

}  // namespace zinnia
