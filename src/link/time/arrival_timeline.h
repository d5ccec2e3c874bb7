#pragma once

#include "base/bytes.h"
#include "base/inline_queue.h"
#include "base/time_interval.h"

namespace zinnia {

// For consecutive ranges of a link's stream, when their packets arrived at their ingress gateway.
// The number of ranges is bounded, so those of a long backlog have wider intervals.
class ArrivalTimeline {
 public:
  static constexpr TimeInterval kUnknown{kNever, kNever};

  // A range, which begins where the previous one ends.
  struct Mark {
    uint64_t end;
    TimeInterval arrival;
  };

  uint64_t get_end() const { return end_; }
  // Gives `arrival` to the bytes from get_end() up to `end`, if there are any.
  void append_range(uint64_t end, const TimeInterval& arrival);
  // Forgets the ranges that end at or below `offset`.
  void trim_ranges(uint64_t offset) {
    while (!marks_.empty() && marks_.front().end <= offset) {
      marks_.pop_front();
    }
  }
  // From get_end() on, the arrival is kUnknown.
  Mark find_range(uint64_t offset) const;

  // A notice has the ranges from `begin` on, with their ages, since each switch has its own clock.
  void write_notice(uint64_t begin, Time now, ByteVector& notice) const;
  // Replaces the ranges from the beginning of `notice` on. It was written within `send_time`.
  void apply_notice(Bytes notice, const TimeInterval& send_time);

 private:
  void merge_closest_ranges();

  InlineQueue<Mark, 1> marks_;
  uint64_t end_ = 0;
};

}  // namespace zinnia
