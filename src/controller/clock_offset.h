#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace zinnia {

// Converts a peer's monotonic times to local ones, by the least delayed of its recent messages.
class ClockOffset {
 public:
  // Records a message that the peer created at `peer_time`, and returns that time on the clock of
  // `arrival_time`.
  Time convert_time(Time peer_time, Time arrival_time) {
    const Duration sample = arrival_time - peer_time;
    const Duration max_drift = (arrival_time - last_arrival_time_) / kDriftDivisor;
    offset_ = std::min(sample, offset_.value_or(sample) + max_drift);
    last_arrival_time_ = arrival_time;
    return peer_time + *offset_;
  }

 private:
  // NTP slews each of two clocks by at most 500 ppm.
  static constexpr int kDriftDivisor = 1000;

  std::optional<Duration> offset_;
  Time last_arrival_time_{};
};

}  // namespace zinnia
