#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace zinnia {

// The recent rate of a byte counter, over at least one interval once that much history exists.
class RateMeter {
 public:
  void add_sample(uint64_t total_bytes, Duration interval, Time now) {
    // A link's offsets start again at a reset.
    if (start_.time == kNever || total_bytes < latest_.total_bytes) {
      start_ = next_start_ = {total_bytes, now};
    }
    latest_ = {total_bytes, now};
    if (now >= next_start_.time + interval) {
      start_ = std::exchange(next_start_, latest_);
    }
  }

  // At the latest sample.
  uint64_t get_bytes_per_s() const {
    return static_cast<uint64_t>(static_cast<double>(latest_.total_bytes - start_.total_bytes) /
                                 (std::max(latest_.time - start_.time, kMinDuration) / 1.0s));
  }

 private:
  // A shorter history shows single batches, and no rate.
  static constexpr Duration kMinDuration = 20ms;

  struct Sample {
    uint64_t total_bytes = 0;
    Time time = kNever;
  };

  Sample start_;
  Sample next_start_;
  Sample latest_;
};

}  // namespace zinnia
