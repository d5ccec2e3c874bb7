#pragma once

#include <algorithm>
#include <cstdint>

#include "tunnel/path/path_timeouts.h"

namespace zinnia {

// Decides whether one direction of a path is persistently lossy, by a cumulative sum (CUSUM) of the
// loss ratios of short intervals. One burst or outage is one interval, whatever its size.
class LossMeter {
 public:
  // `lost_count` is negative for datagrams that were counted as lost and have arrived late.
  void add_datagrams(int64_t total_count, int64_t lost_count, Duration rtt, Time now,
                     bool has_queue = false) {
    total_count_ += total_count;
    lost_count_ += lost_count;
    if (total_count_ < kMinSampleCount || now < interval_end_) {
      return;
    }
    const double ratio =
        std::min(static_cast<double>(lost_count_) / static_cast<double>(total_count_), 1.0);
    score_ = std::clamp(score_ + ratio - kMaxLossRatio, 0.0, 2 * kLossyScore);
    low_loss_score_ = std::clamp(low_loss_score_ + ratio - kMaxLowLossRatio, 0.0, kLossyScore);
    is_lossy_ = is_lossy_ ? score_ > 0 : score_ >= kLossyScore;
    random_loss_score_ = std::clamp(
        random_loss_score_ + (has_queue ? 0 : ratio) - kMaxCongestionLossRatio, 0.0, kLossyScore);
    if (!is_lossy_) {
      random_loss_start_ = kNever;
    } else if (random_loss_score_ >= kLossyScore) {
      random_loss_start_ = std::min(random_loss_start_, now);
    }
    lossy_interval_count_ = is_lossy_ ? std::min(lossy_interval_count_ + 1, kMeanIntervalCount) : 0;
    mean_ratio_ += (ratio - mean_ratio_) / std::max(lossy_interval_count_, 1);
    interval_count_ = std::min(interval_count_ + 1, kMinIntervalCount);
    total_count_ = lost_count_ = 0;
    // After pauses, `rtt` can be seconds, and the verdict must not last for several of those.
    interval_end_ = now + std::clamp(kRttsPerInterval * rtt, kDefaultFailureTimeout, kMaxInterval);
  }

  bool is_lossy() const { return is_lossy_; }
  // Since when the path has more loss than congestion could explain, or kNever.
  Time get_random_loss_start() const { return random_loss_start_; }
  // Whether a recent interval has had such loss. That precedes the verdict by several intervals.
  bool is_random_loss_suspected() const { return random_loss_score_ > 0; }
  // The moving average of the loss ratio, once is_lossy() has held for kMeanIntervalCount samples.
  std::optional<double> get_mean_ratio() const {
    return lossy_interval_count_ == kMeanIntervalCount ? std::optional(mean_ratio_) : std::nullopt;
  }
  // True while further samples may change is_lossy().
  bool needs_samples() const { return score_ > 0 || lost_count_ > 0; }

  // Whether the samples since start_measurement() show under half the loss of a lossy path. A path
  // that is merely not lossy may have had no samples, or be just below the threshold.
  bool has_low_loss() const {
    return interval_count_ == kMinIntervalCount && low_loss_score_ < kMaxLowLossScore;
  }
  void start_measurement() { interval_count_ = 0; }

 private:
  static constexpr int64_t kMinSampleCount = 8;
  // Congestion control needs about this long to end a loss that the sender causes itself.
  static constexpr int kRttsPerInterval = 4;
  static constexpr Duration kMaxInterval = kRttsPerInterval * kMaxUsableRtt;
  static constexpr double kMaxLossRatio = 0.2;
  // Senders that share a policer or a very short queue cause up to this much loss themselves.
  static constexpr double kMaxCongestionLossRatio = 0.35;
  static constexpr double kLossyScore = 1.5;
  static constexpr double kMaxLowLossRatio = kMaxLossRatio / 2;
  static constexpr double kMaxLowLossScore = 0.15;
  static constexpr int kMinIntervalCount = 4;
  static constexpr int kMeanIntervalCount = 16;

  int64_t total_count_ = 0;
  int64_t lost_count_ = 0;
  Time interval_end_ = Time::min();
  // The sums of the excess over kMaxLossRatio and kMaxLowLossRatio.
  double score_ = 0;
  double low_loss_score_ = 0;
  // The sum of the excess over kMaxCongestionLossRatio, of the loss without a queue.
  double random_loss_score_ = 0;
  Time random_loss_start_ = kNever;
  double mean_ratio_ = 0;
  int lossy_interval_count_ = 0;
  int interval_count_ = 0;
  bool is_lossy_ = false;
};

}  // namespace zinnia
