#include "tunnel/congestion/rtt_estimator.h"

#include <utility>

namespace zinnia {
namespace {

constexpr Duration kMinimumWindow = 10s;
// More than congestion control keeps in a queue.
constexpr Duration kMaxStandingQueue = 16ms;
constexpr Duration kMinQueueingDelay = 2ms;
constexpr Duration kMaxReorderingAge = 20ms;
constexpr double kJitterDecay = 1 - 1.0 / 64;
constexpr Duration kRouteChangeDuration = 500ms;
constexpr int kRouteChangeSampleCount = 8;
// Covers a delayed acknowledgement and ordinary scheduling jitter.
constexpr Duration kMinAckMargin = 2ms;
constexpr Duration kMinReorderingMargin = 100us;

// One stall of the peer says nothing about the path, and must not slow the repair of later losses.
Duration limit_sample(Duration sample, Duration smoothed) {
  return std::min(sample, 2 * smoothed + kMinAckMargin);
}

}  // namespace

bool RttEstimator::detect_longer_route(Duration rtt, Time now) {
  if (rtt <= 2 * get_minimum() + kMaxStandingQueue) {
    long_sample_count_ = 0;
  } else if (long_sample_count_++ == 0) {
    first_long_sample_time_ = now;
  }
  return long_sample_count_ >= kRouteChangeSampleCount &&
         now - first_long_sample_time_ >= kRouteChangeDuration;
}

void RttEstimator::add_sample(Duration rtt, Duration ack_delay, Time now) {
  // If every earlier sample was twice as long, they included stalls such as the peer's start.
  if (!has_sample() || 2 * rtt < get_minimum() || detect_longer_route(rtt, now)) {
    minimums_.fill(rtt);
    smoothed_ = rtt;
    variation_ = {};
  }
  // The minimum does not trust `ack_delay`, so only a prompt acknowledgement starts a window.
  if (!has_sample() || (now >= window_end_ && 2 * ack_delay <= rtt)) {
    minimums_ = {rtt, minimums_.front()};
    window_end_ = now + kMinimumWindow;
    reordering_margin_ /= 2;
  }
  minimums_.front() = std::min(minimums_.front(), rtt);
  const Duration former = std::exchange(latest_, std::max(rtt - ack_delay, get_minimum()));
  // A short queue that often drains causes such samples too, but does not reorder datagrams.
  const bool is_dip = has_queue() && former >= smoothed_ &&
                      latest_ < (smoothed_ + get_minimum()) / 2 &&
                      reordering_time_ > now - kMaxReorderingAge;
  jitter_score_ = jitter_score_ * kJitterDecay + (is_dip ? 1 : 0);
  const Duration sample = limit_sample(latest_, smoothed_);
  variation_ += (std::chrono::abs(smoothed_ - sample) - variation_) / 4;
  smoothed_ += (sample - smoothed_) / 8;
}

void RttEstimator::inherit_estimates(Duration minimum, Duration smoothed, Duration variation) {
  minimums_.front() = std::min(minimums_.front(), minimum);
  latest_ = smoothed_ = std::max(smoothed, get_minimum());
  variation_ = variation;
}

void RttEstimator::widen_reordering_margin() {
  reordering_margin_ = std::min(reordering_margin_ + smoothed_ / 8, smoothed_);
}

Duration RttEstimator::get_ack_margin() const { return std::max(4 * variation_, kMinAckMargin); }

bool RttEstimator::has_queue() const {
  return smoothed_ > get_minimum() + std::max(kMinQueueingDelay, get_minimum() / 4);
}

Duration RttEstimator::get_loss_delay() const {
  const Duration rtt = std::max(smoothed_, limit_sample(latest_, smoothed_));
  const bool is_reordering = reordering_time_ + 2 * kMinimumWindow > window_end_;
  return rtt + reordering_margin_ +
         std::max({rtt / 8, kMinReorderingMargin,
                   is_reordering ? std::min(4 * variation_, rtt) : Duration{}});
}

}  // namespace zinnia
