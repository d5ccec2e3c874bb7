#include "tunnel/congestion/random_loss_estimator.h"

#include <algorithm>

namespace zinnia {
namespace {

constexpr Duration kMaxQueueingDelay = 2ms;
constexpr Duration kJitterLifetime = 10s;
// The losses of a full queue are still being found after it has drained.
constexpr int kRttsAfterQueue = 8;
// A probe ends at the first of these limits.
constexpr int64_t kMaxProbeCount = 384;
constexpr int64_t kMaxProbeLostCount = 32;
constexpr Duration kMaxProbeDuration = 500ms;
// Less loss does not reduce a window, and more makes a path PathState::kDegraded.
constexpr double kMinRatio = 0.01;
constexpr double kMaxRatio = 0.3;
// A path that becomes degraded must carry its traffic until a failover or a repair avoids it.
// Senders that share a policer would tolerate each other's loss, so this limit expires.
constexpr double kMaxNewRatio = 0.85;
constexpr Duration kNewLossDuration = 5s;
// Loss is new after an interval with at least this many datagrams and under kMinRatio of loss.
constexpr Duration kOnsetInterval = 1s;
constexpr int64_t kMinOnsetCount = 128;
// After probes that find no random loss, the next waits for up to this multiple of their duration.
constexpr int kMaxBackoffFactor = 32;
// Outside probes, a sample of this size with under half of the estimated loss lowers the estimate.
constexpr int64_t kVerificationCount = 4096;

}  // namespace

bool RandomLossEstimator::is_undelayed(Time now) const {
  // A queue varies the delay too, but reorders nothing and stalls no thread.
  const Duration jitter =
      std::min(4 * rtt_.get_variation(), now < jitter_end_ ? Duration::max() : host_stall_);
  return rtt_.get_latest() <=
         rtt_.get_minimum() + std::max({kMaxQueueingDelay, rtt_.get_minimum() / 8, jitter});
}

void RandomLossEstimator::update_loss_onset(int64_t total_count, int64_t lost_count, Time now) {
  interval_.total_count += total_count;
  interval_.lost_count += lost_count;
  if (now < interval_.start_time + kOnsetInterval) {
    return;
  }
  if (interval_.total_count >= kMinOnsetCount &&
      static_cast<double>(interval_.lost_count) <
          kMinRatio * static_cast<double>(interval_.total_count)) {
    new_loss_end_ = now + kNewLossDuration;
  }
  interval_ = {.start_time = now};
}

void RandomLossEstimator::handle_lossy_round(double delivered_bytes_per_s, Time now) {
  if (!probe_bytes_per_s_.has_value() && now >= next_probe_time_ && delivered_bytes_per_s > 0 &&
      is_undelayed(now)) {
    probe_bytes_per_s_ = delivered_bytes_per_s / 2;
    // Earlier acknowledgements are for datagrams at the former rate.
    sample_ = {.start_time = now + rtt_.get_smoothed() + rtt_.get_ack_margin()};
  }
}

void RandomLossEstimator::handle_standing_queue(Time now) {
  if (!is_undelayed(now)) {
    next_probe_time_ = std::max(next_probe_time_, now + kRttsAfterQueue * rtt_.get_minimum());
  }
}

void RandomLossEstimator::inherit_queue(Time now) {
  cancel_probe();
  next_probe_time_ = std::max(next_probe_time_, now + 2 * kMaxProbeDuration);
}

void RandomLossEstimator::add_datagrams(int64_t total_count, int64_t lost_count, Time now) {
  update_loss_onset(total_count, lost_count, now);
  if (lost_count < 0) {
    jitter_end_ = now + kJitterLifetime;
  }
  const double max_ratio = is_loss_new(now) ? kMaxNewRatio : kMaxRatio;
  ratio_ = std::min(ratio_, max_ratio);
  if (now < sample_.start_time) {
    return;
  }
  sample_.total_count += total_count;
  sample_.lost_count += lost_count;
  sample_.undelayed_count += is_undelayed(now) ? total_count : 0;
  const double ratio =
      static_cast<double>(sample_.lost_count) / static_cast<double>(sample_.total_count);
  if (!probe_bytes_per_s_.has_value()) {
    if (sample_.total_count >= kVerificationCount) {
      ratio_ = ratio < ratio_ / 2 ? std::max(ratio, 0.0) : ratio_;
      sample_ = {};
    }
  } else if (sample_.total_count >= kMaxProbeCount || sample_.lost_count >= kMaxProbeLostCount ||
             now >= sample_.start_time + kMaxProbeDuration) {
    // Other senders keep the queue of an overloaded link full, whatever this one does.
    // Under heavy loss, a probe of about 40 datagrams often exceeds kMaxNewRatio by chance.
    const bool is_random = ratio >= kMinRatio &&
                           (is_loss_new(now) ? ratio < 1 : ratio <= max_ratio) &&
                           2 * sample_.undelayed_count > sample_.total_count;
    // One probe may miss the bursts of loss by chance.
    ratio_ = std::max(is_random ? std::min(ratio, max_ratio) : 0, ratio_ / 2);
    backoff_factor_ = is_random ? 0 : std::clamp(2 * backoff_factor_, 1, kMaxBackoffFactor);
    next_probe_time_ =
        now + backoff_factor_ *
                  std::min(now - sample_.start_time + rtt_.get_minimum(), kMaxProbeDuration);
    probe_bytes_per_s_.reset();
    sample_ = {};
  }
}

}  // namespace zinnia
