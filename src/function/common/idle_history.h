#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"

namespace zinnia {

// When a token bucket was full, up to its last update. A packet that arrived before that update can
// use the rate that was unused since its arrival. The history has a few segments, within each of
// which the idle time counts as evenly spread.
class IdleHistory {
 public:
  static constexpr size_t kMaxSegmentCount = 7;
  // Part of the state format. All zeros encode a history without idle time.
  using Encoding = std::array<uint32_t, 2 * kMaxSegmentCount>;

  // The history of a bucket that was never used.
  IdleHistory() { append_segment(1h, 1h); }
  explicit IdleHistory(const Encoding& encoding);
  Encoding encode_segments() const;

  // Extends the history by `length`, of which `idle_time` was idle.
  void append_segment(Duration length, Duration idle_time);
  // Removes the earliest `cost` of the idle time within the last `age`. Returns false, and changes
  // nothing, if there is less.
  bool consume_idle_time(Duration age, Duration cost);

 private:
  struct Segment {
    double length_ns;
    double idle_ns;
  };

  void insert_segment(size_t index, Segment segment);
  // Makes the newest `fraction` of segment `index` a segment of its own.
  void split_segment(size_t index, double fraction);
  void merge_excess_segments();

  // The newest is first, and each has a positive length.
  std::array<Segment, kMaxSegmentCount + 2> segments_{};
  size_t segment_count_ = 0;
};

}  // namespace zinnia
