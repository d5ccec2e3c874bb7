#pragma once

#include <algorithm>
#include <cstdint>

#include "link/path_timeouts.h"

namespace zinnia {

// Decides whether one direction of a path is persistently lossy, by a cumulative sum (CUSUM) of the
// loss ratios of short intervals. One burst or outage is one interval, whatever its size.
class LossMeter {
 public:
  // `lost_count` is negative for datagrams that were counted as lost and have arrived late.
  void add_datagrams(int64_t total_count, int64_t lost_count, Duration rtt, Time now) {
    total_count_ += total_count;
    lost_count_ += lost_count;
    if (total_count_ < kMinSampleCount || now < interval_end_) {
      return;
    }
    const double ratio = static_cast<double>(lost_count_) / static_cast<double>(total_count_);
    score_ = std::clamp(score_ + std::min(ratio, 1.0) - kMaxLossRatio, 0.0, 2 * kLossyScore);
    is_lossy_ = is_lossy_ ? score_ > 0 : score_ >= kLossyScore;
    total_count_ = lost_count_ = 0;
    interval_end_ = now + std::max(kDefaultFailureTimeout, kRttsPerInterval * rtt);
  }

  bool is_lossy() const { return is_lossy_; }
  // True while further samples may change is_lossy().
  bool needs_samples() const { return score_ > 0 || lost_count_ > 0; }

 private:
  static constexpr int64_t kMinSampleCount = 8;
  // Congestion control needs about this long to end a loss that the sender causes itself.
  static constexpr int kRttsPerInterval = 4;
  static constexpr double kMaxLossRatio = 0.2;
  static constexpr double kLossyScore = 1.5;

  int64_t total_count_ = 0;
  int64_t lost_count_ = 0;
  Time interval_end_ = Time::min();
  double score_ = 0;
  bool is_lossy_ = false;
};

}  // namespace zinnia
