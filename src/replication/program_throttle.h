#pragma once

#include <algorithm>

#include "base/time.h"

namespace zinnia {

// Token buckets of the packet thread's time and of the bytes that a program adds, which enforce
// SliceLimits.program_cpu and bits_per_s on one primary.
class ProgramThrottle {
 public:
  // The bucket's depth, and the function time after which a turn takes no further batch.
  static constexpr Duration kMaxBurst = 200us;

  // The vswitch reads no input before this.
  Time get_ready_time() const { return std::max(ready_time_, bytes_ready_time_); }

  // For a turn from `now` on whose functions took `duration`.
  void charge_turn(Duration duration, double share, Time now) {
    const auto get_refill_duration = [share](Duration used) {
      return std::chrono::duration_cast<Duration>(used / share);
    };
    ready_time_ = std::max(ready_time_, now - get_refill_duration(kMaxBurst)) +
                  get_refill_duration(std::min(duration, kMaxChargedDuration));
  }

  // For a turn whose output exceeded its input by `byte_count`. `bits_per_s` is not zero.
  void charge_added_bytes(uint64_t byte_count, uint64_t bits_per_s, Time now) {
    const double refill_s = 8.0 * static_cast<double>(byte_count) / static_cast<double>(bits_per_s);
    // The upper bound lets an update take effect after one turn has exceeded a low rate by far.
    bytes_ready_time_ = std::min(std::max(bytes_ready_time_, now - kAddedBytesBurst) +
                                     std::chrono::duration_cast<Duration>(refill_s * 1s),
                                 now + kAddedBytesBurst);
  }

 private:
  static constexpr Duration kAddedBytesBurst = 1s;
  // No turn computes for longer, so the rest is a pause of the process.
  static constexpr Duration kMaxChargedDuration = 2ms;

  Time ready_time_ = Time::min();
  Time bytes_ready_time_ = Time::min();
};

}  // namespace zinnia
