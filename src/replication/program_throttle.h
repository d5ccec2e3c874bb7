#pragma once

#include <algorithm>

#include "base/time.h"

namespace zinnia {

// A token bucket of the packet thread's time, which enforces SliceLimits.program_cpu on one
// primary.
class ProgramThrottle {
 public:
  // The bucket's depth, and the function time after which a turn takes no further batch.
  static constexpr Duration kMaxBurst = 200us;

  // The vswitch reads no input before this.
  Time get_ready_time() const { return ready_time_; }

  // For a turn from `now` on whose functions took `duration`.
  void charge_turn(Duration duration, double share, Time now) {
    const auto get_refill_duration = [share](Duration used) {
      return std::chrono::duration_cast<Duration>(used / share);
    };
    ready_time_ = std::max(ready_time_, now - get_refill_duration(kMaxBurst)) +
                  get_refill_duration(std::min(duration, kMaxChargedDuration));
  }

 private:
  // No turn computes for longer, so the rest is a pause of the process.
  static constexpr Duration kMaxChargedDuration = 2ms;

  Time ready_time_ = Time::min();
};

}  // namespace zinnia
