#include "link/interactive_control.h"

#include <algorithm>
#include <utility>

namespace zinnia {
namespace {

// Absorbs jitter and batching, and delays liveness probes by far less than the failure timeout.
constexpr Duration kTargetDelay = 8ms;
// A larger share of lost bytes shows congestion, whatever the delay.
constexpr double kMaxLossRatio = 0.03;
constexpr double kLossReductionFactor = 0.75;
// Even a small excess of delay reduces the window by this factor.
constexpr double kDelayReductionFactor = 0.94;
constexpr Duration kMinRoundDuration = 5ms;
constexpr Duration kPacingInterval = 1ms;
constexpr Duration kPacingCredit = 2ms;

}  // namespace

InteractiveControl::InteractiveControl(Duration initial_rtt)
    : CongestionControl(initial_rtt), base_rtt_(initial_rtt) {}

void InteractiveControl::handle_delivery(const Delivery& delivery, Time now) {
  if (delivery.byte_count == 0) {
    return;
  }
  const bool is_same_batch = std::exchange(round_.last_delivery_time, now) == now;
  round_.batch_bytes = (is_same_batch ? round_.batch_bytes : 0) + delivery.byte_count;
  round_.max_batch_bytes = std::max(round_.max_batch_bytes, round_.batch_bytes);
  round_.was_blocked |= delivery.was_blocked;
  round_.delivered_bytes += delivery.byte_count;
  round_.was_limited |= delivery.was_limited;
  if (!delivery.rtt.has_value()) {
    return;
  }
  const Duration rtt = std::max(*delivery.rtt, Duration{1});
  base_rtt_ = std::exchange(has_base_rtt_, true) ? std::min(base_rtt_, rtt) : rtt;
  round_.min_rtt = std::min(round_.min_rtt, rtt);
  if (delivery.was_blocked) {
    // On a full path, one round trip of this growth raises the queue to the target.
    const double growth = std::clamp(1.0 * (base_rtt_ + get_target_delay() - rtt) / rtt, 0.0, 1.0);
    set_window(static_cast<double>(window_) + growth * static_cast<double>(delivery.byte_count));
  }
  if (now - round_.start_time >= std::max(rtt, kMinRoundDuration)) {
    finish_round(now);
  }
}

void InteractiveControl::finish_round(Time now) {
  const Round round = std::exchange(round_, {.start_time = now});
  const auto delivered_bytes = static_cast<double>(round.delivered_bytes);
  const auto lost_bytes = static_cast<double>(round.lost_bytes);
  // Traffic that kMinWindow would not slow is too light to measure a loss ratio.
  const bool is_light = round.delivered_bytes + round.lost_bytes < kMinWindow / 2;
  const double loss_ratio = is_light ? 0 : lost_bytes / (delivered_bytes + lost_bytes);
  loss_ratio_ += (std::min(loss_ratio, 4 * kMaxLossRatio) - loss_ratio_) / 4;
  const Duration target_rtt = base_rtt_ + get_target_delay();
  const double target_window = delivered_bytes * (1.0 * target_rtt / (now - round.start_time)) +
                               static_cast<double>(round.max_batch_bytes);
  const auto window = static_cast<double>(window_);
  if (loss_ratio > kMaxLossRatio) {
    set_window(std::clamp(target_window, window / 2, window * kLossReductionFactor));
    loss_horizon_ = now;
  } else if (round.was_limited && round.min_rtt > target_rtt && target_window < window) {
    if (window_ == kMinWindow) {
      // The path is longer, or the queue belongs to traffic that yields only to loss.
      base_rtt_ = round.min_rtt;
    }
    set_window(
        std::clamp(target_window, window * kLossReductionFactor, window * kDelayReductionFactor));
  } else if (round.was_blocked && loss_ratio_ < kMaxLossRatio) {
    set_window(std::max(window + kIncrement, std::min(target_window, 2 * window)));
  }
  validated_window_ =
      std::min(window_, std::max(validated_window_, static_cast<uint64_t>(target_window)));
}

Duration InteractiveControl::get_target_delay() const {
  // A queue that is shorter than the target overflows, so the target falls as loss rises.
  return std::chrono::duration_cast<Duration>(std::max(kTargetDelay, base_rtt_ / 4) *
                                              std::max(0.0, 1 - loss_ratio_ / kMaxLossRatio));
}

// The time over which one window is sent.
Duration InteractiveControl::get_pacing_period() const {
  // Slightly faster than the window's own rate. On a short path most of the window is a reserve
  // for stalls, which must not limit the rate.
  return std::min((base_rtt_ + get_target_delay()) * 9 / 10, 3 * base_rtt_);
}

void InteractiveControl::set_window(double byte_count) {
  window_ = static_cast<uint64_t>(std::clamp<double>(byte_count, kMinWindow, kMaxWindow));
}

void InteractiveControl::handle_loss(uint64_t byte_count, Time sent_at, Time /*now*/) {
  round_.lost_bytes += sent_at > loss_horizon_ ? byte_count : 0;
}

void InteractiveControl::handle_outage_end(Time now) {
  window_ = std::min(window_, std::max(validated_window_, kWindowAfterOutage));
  loss_horizon_ = now;
  loss_ratio_ = 0;
  round_ = {.start_time = now};
}

void InteractiveControl::handle_transmission(uint64_t byte_count, Time now) {
  delay_next_send(
      get_pacing_period() * static_cast<int64_t>(byte_count) / static_cast<int64_t>(window_),
      kPacingCredit, now);
}

uint64_t InteractiveControl::get_burst_size() const {
  return std::clamp<uint64_t>(
      window_ * kPacingInterval.count() / std::max(get_pacing_period(), kPacingInterval).count(),
      kMinBurst, kMaxBurst);
}

}  // namespace zinnia
