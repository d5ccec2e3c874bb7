#pragma once

#include <algorithm>
#include <cmath>

#include "link/path_timeouts.h"

namespace zinnia {

// The longest recent stall, which decays with kStallHalfLife.
class StallMeter {
 public:
  // The failure timeout that tolerates `stall`.
  static Duration compute_timeout(Duration stall) {
    return std::min(stall * 3 / 2, kIdleProbeInterval);
  }

  // One sample at most doubles the current `timeout`, because a single pause or outage does not
  // predict another.
  void add_sample(Duration stall, Duration timeout, Time now) {
    if (stall_ == Duration{}) {
      decay_time_ = now;
    } else if (now - decay_time_ >= kStallHalfLife / 64) {
      stall_ = std::chrono::duration_cast<Duration>(
          stall_ * std::exp2(-1.0 * (now - decay_time_) / kStallHalfLife));
      decay_time_ = now;
    }
    stall_ = std::max(stall_, std::min({stall, timeout * 4 / 3, kIdleProbeInterval}));
  }

  // As of the latest sample.
  Duration get_stall() const { return stall_; }

 private:
  Duration stall_{};
  Time decay_time_{};
};

}  // namespace zinnia
