#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/time.h"
#include "base/udp_segmentation.h"

namespace zinnia {

// The time that the packet thread works, without the fixed costs of its batches. Those fill the
// thread at a fraction of its capacity and shrink as batches grow, so they are not load. See
// journal/cpu-load-measure.md.
class BusyTimeMeter {
 public:
  // A larger batch would fill the rest of this send at no further fixed cost.
  void record_send(size_t byte_count) {
    unused_byte_count_ += kMaxBytesPerSend - std::min(byte_count, kMaxBytesPerSend);
  }

  // With `is_timer_driven`, batches do not grow with the load, so their sends count.
  void record_batch(Duration duration, bool is_timer_driven) {
    const auto unused_byte_count = static_cast<int64_t>(std::exchange(unused_byte_count_, 0));
    const Duration send_cost = is_timer_driven
                                   ? Duration{}
                                   : kFixedSendCost * unused_byte_count / int64_t{kMaxBytesPerSend};
    busy_time_ += std::max(duration - std::max(kMinFixedBatchCost, send_cost), Duration::zero());
  }

  Duration get_busy_time() const { return busy_time_; }

 private:
  // The system calls of a batch with three peers take about this long.
  static constexpr Duration kMinFixedBatchCost = 50us;
  // Of each peer: the system calls in both directions, and the visits to its path and streams.
  static constexpr Duration kFixedSendCost = 16us;

  size_t unused_byte_count_ = 0;
  Duration busy_time_{};
};

}  // namespace zinnia
