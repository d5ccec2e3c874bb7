#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <limits>

#include "base/time.h"
#include "base/working_set.h"
#include "state/table_id.h"

namespace zinnia {

// Vswitch time in units of 2^26 ns (67 ms), which covers nine years in 32 bits. An entry is expired
// once the current tick reaches its deadline.
using Tick = uint32_t;
inline constexpr int kTickShift = 26;
inline constexpr Tick kNoDeadline = std::numeric_limits<Tick>::max();

// Rounds down. Never returns kNoDeadline.
inline Tick get_tick(Time clock) {
  return static_cast<Tick>(std::clamp<int64_t>(clock.count() >> kTickShift, 0, kNoDeadline - 1));
}

inline Time get_tick_time(Tick tick) {
  return tick == kNoDeadline ? kNever : Time(int64_t{tick} << kTickShift);
}

// The times by which the tables of a primary expire entries during one batch or step of the timers.
struct ExpiryTimes {
  Time clock{};
  // No unread packet arrived before this. An entry whose deadline lies between it and `clock` is
  // overdue: it stays for the packets that may refresh it, unless a limit needs its room.
  Tick watermark = kNoDeadline;
  // How many more steps may reclaim overdue entries.
  int reclaim_step_count = 0;
  // Into all tables, in the current period of StateStore::set_times().
  uint64_t insertion_count = 0;
  // Set during a bucket transfer. Selects the entries that belong to another shard.
  std::function<bool(TableId, const uint8_t* entry)> is_foreign;
  // Returns when `entry` expires, which is after its stored `deadline` if its timeout has risen.
  std::function<Tick(TableId, const uint8_t* entry, Tick deadline)> extend_deadline;
};

// The deadlines that satisfy an idle timeout at one instant. An entry never expires early, and
// expires at most 1/32 of the timeout plus two ticks late. In exchange, a busy entry is rewritten
// only 32 times per timeout.
class DeadlineRange {
 public:
  DeadlineRange() = default;
  DeadlineRange(Time clock, Duration timeout)
      : earliest_(get_tick(clock + timeout) + 1),
        width_(get_tick(clock + timeout + timeout / 32) + 1 - earliest_),
        period_(std::min(get_tick(timeout / 32), width_) + 1) {}

  // Before the result, a later clock gives an equal range.
  static Time get_next_change(Time clock, Duration timeout) {
    constexpr int64_t kTickMask = (int64_t{1} << kTickShift) - 1;
    const int64_t elapsed = std::max((clock + timeout).count() & kTickMask,
                                     (clock + timeout + timeout / 32).count() & kTickMask);
    return clock + Duration(kTickMask + 1 - elapsed);
  }

  bool operator==(const DeadlineRange&) const = default;
  bool contains(Tick deadline) const { return deadline - earliest_ <= width_; }
  Tick get_latest() const { return earliest_ + width_; }
  // A deadline in the range, for an extension. Entries that were written together would otherwise
  // fall due together again and again. Each `phase`, such as a slot, has its own instants instead.
  Tick get_staggered(uint32_t phase) const {
    return get_latest() - (uint64_t{get_latest()} + phase) % period_;
  }
  // The same for the first deadline of an entry whose extensions take get_latest(). Those of one
  // batch then share a deadline, which Table::refresh_entry() logs once.
  Tick get_initial(uint32_t phase) const { return get_latest() - phase % period_; }

 private:
  Tick earliest_ = 0;
  Tick width_ = 0;
  // Unlike width_, it does not depend on the rounding of the clock.
  Tick period_ = 1;
};

// The DeadlineRange of each of a function's timeouts. They change only when one of their bounds
// reaches the next tick, so most batches compute none.
template <size_t kCount>
class DeadlineRanges {
 public:
  using Timeouts = std::array<Duration, kCount>;

  void set_timeouts(const Timeouts& timeouts) {
    timeouts_ = timeouts;
    end_ = begin_;
  }
  void set_clock(Time clock) {
    if (clock < begin_ || clock >= end_) [[unlikely]] {
      compute_ranges(clock);
    }
  }
  const DeadlineRange& operator[](size_t index) const { return ranges_[index]; }

  void list_hot_memory(WorkingSet& set) const { set.add_members(begin_, ranges_); }

 private:
  [[gnu::noinline]] void compute_ranges(Time clock) {
    begin_ = clock;
    end_ = kNever;
    for (size_t index = 0; index < kCount; ++index) {
      ranges_[index] = DeadlineRange(clock, timeouts_[index]);
      end_ = std::min(end_, DeadlineRange::get_next_change(clock, timeouts_[index]));
    }
  }

  Time begin_{};
  Time end_{};
  std::array<DeadlineRange, kCount> ranges_;
  Timeouts timeouts_{};
};

}  // namespace zinnia
