#pragma once

#include <cstddef>

namespace zinnia {

// Decides when a function scans the rest of a chunk to prefetch for its slow path. The scan visits
// every packet, so it costs more than it saves while few packets take that path.
class PrefetchTrigger {
 public:
  // Counts the packet at `index` of the chunk as slow. Returns true at most once.
  bool count_slow_packet(size_t index) {
    ++slow_count_;
    const bool is_due = !has_triggered_ && slow_count_ >= 2 && slow_count_ * kMaxSpacing > index;
    has_triggered_ |= is_due;
    return is_due;
  }

 private:
  // The mean distance between slow packets up to which the scan pays.
  static constexpr size_t kMaxSpacing = 12;

  size_t slow_count_ = 0;
  bool has_triggered_ = false;
};

}  // namespace zinnia
