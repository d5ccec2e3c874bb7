#include "tunnel/congestion/interactive_control.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace zinnia {
namespace {

// Absorbs jitter and batching.
constexpr Duration kTargetDelay = 8ms;
// A larger share of lost bytes shows congestion, whatever the delay.
constexpr double kMaxLossRatio = 0.03;
// Unless a probe finds it random, more loss shows that the minimum windows of the paths on one link
// exceed its capacity.
constexpr double kHeavyLossRatio = 0.12;
constexpr double kLossReductionFactor = 0.75;
// Even a small excess of delay reduces the window by this factor.
constexpr double kDelayReductionFactor = 0.94;
// On a full path, one round trip of growth adds this share of the missing queue. A queue shows only
// two round trips later, and each round adds to the window too.
constexpr double kGrowthGain = 0.25;
// The larger target delay of a long path is suspended for this long after its queue overflows.
constexpr int kRoundsAfterOverflow = 64;
constexpr Duration kMinRoundDuration = 5ms;
constexpr Duration kPacingInterval = 500us;
constexpr Duration kPacingCredit = 1ms;
// More than a thread sends. The window has room for this rate and a queue of kInitialWindow. On a
// fast path that queue is in the socket of the peer, which answers no probe while it reads it.
constexpr double kMaxBytesPerUs = 4000;
// Heavy loss lowers the minimum burst to this fraction of the minimum window.
constexpr uint64_t kBurstsPerLossFloor = 8;

}  // namespace

void InteractiveControl::handle_delivery(const Delivery& delivery, Time now) {
  // The rate of a probe says nothing about the path's capacity.
  if (random_loss_.get_probe_bytes_per_s().has_value()) {
    round_ = {.start_time = now};
    loss_horizon_ = now;
    return;
  }
  const auto byte_count =
      static_cast<uint64_t>(static_cast<double>(delivery.byte_count) * delivery.arrived_share);
  const double max_loss_ratio = std::max(kHeavyLossRatio, random_loss_.get_tolerated_ratio());
  loss_floor_ =
      std::clamp<double>(loss_floor_ + static_cast<double>(delivery.byte_count) *
                                           (delivery.arrived_share - (1 - max_loss_ratio)),
                         kMinWindowUnderHeavyLoss, kMinWindowWithoutQueue);
  set_window(static_cast<double>(window_));
  // An idle period must not lower the measured delivery rate.
  if (delivery.rtt.has_value() &&
      now - round_.last_delivery_time > 2 * std::max(*delivery.rtt, kMinRoundDuration)) {
    round_ = {.start_time = now};
  }
  const bool is_same_batch = std::exchange(round_.last_delivery_time, now) == now;
  round_.batch_bytes = (is_same_batch ? round_.batch_bytes : 0) + byte_count;
  round_.max_batch_bytes = std::max(round_.max_batch_bytes, round_.batch_bytes);
  // A saturated host has so much pacing credit that a stream reaches its own limit of one window
  // without waiting for the path.
  const bool was_blocked =
      delivery.was_blocked || (delivery.was_limited && get_scheduling_delay() > Duration{});
  round_.was_blocked |= was_blocked;
  round_.delivered_bytes += byte_count;
  round_.was_limited |= delivery.was_limited;
  if (!delivery.rtt.has_value()) {
    return;
  }
  const Duration rtt = std::max(*delivery.rtt, Duration{1});
  raised_base_rtt_ = std::min(raised_base_rtt_, rtt);
  round_.min_rtt = std::min(round_.min_rtt, rtt);
  if (was_blocked) {
    const double growth = std::clamp(kGrowthGain * (get_target_rtt() - rtt) / rtt, 0.0, 1.0);
    set_window(static_cast<double>(window_) + growth * static_cast<double>(byte_count));
  }
  if (now - round_.start_time >= std::max(rtt, kMinRoundDuration)) {
    finish_round(now);
  }
}

void InteractiveControl::add_datagrams(int64_t total_count, int64_t lost_count, Time now) {
  const double former_ratio = random_loss_.get_tolerated_ratio();
  random_loss_.add_datagrams(total_count, lost_count, now);
  if (random_loss_.get_tolerated_ratio() > former_ratio) {
    loss_ratio_ = 0;
    // The reductions since the loss began were needless, and have caused a backlog.
    if (random_loss_.is_loss_new(now)) {
      loss_floor_ = kMinWindowWithoutQueue;
      set_window(
          std::max(static_cast<double>(window_), 2 * loss_floor_ / (1 - random_loss_.get_ratio())));
    }
  }
  round_.total_count += total_count;
  round_.lost_count += std::max<int64_t>(lost_count - late_count_, 0);
  round_.has_reordering |= lost_count < 0;
  late_count_ = std::max<int64_t>(late_count_ - lost_count, 0);
}

void InteractiveControl::finish_round(Time now) {
  const Round round = std::exchange(round_, {.start_time = now});
  const auto delivered_bytes = static_cast<double>(round.delivered_bytes);
  const auto lost_bytes = static_cast<double>(round.lost_bytes);
  // Less traffic is too light to measure a loss ratio, unless a whole burst was lost.
  const bool is_light =
      round.lost_bytes < kMinWindow &&
      round.delivered_bytes + round.lost_bytes < std::min(window_, kMinWindowWithoutQueue) / 2;
  double loss_ratio = is_light ? 0 : lost_bytes / (delivered_bytes + lost_bytes);
  // A stream also retransmits datagrams that are only late.
  if (round.has_reordering) {
    loss_ratio = std::min(
        loss_ratio, static_cast<double>(round.lost_count) / static_cast<double>(round.total_count));
  } else {
    late_count_ /= 2;
  }
  loss_ratio = std::max(0.0, loss_ratio - random_loss_.get_tolerated_ratio());
  const bool is_loss_recurring = loss_ratio_ > kMaxLossRatio / 4;
  loss_ratio_ += (std::min(loss_ratio, 4 * kMaxLossRatio) - loss_ratio_) / 4;
  // So little traffic causes no queue, so its delay is that of the path or of others.
  if (!round.was_limited && round.delivered_bytes < kMinWindow / 2) {
    raised_base_rtt_ = round.min_rtt;
  }
  const Duration target_rtt = get_target_rtt();
  const double target_window = delivered_bytes / (1 - random_loss_.get_ratio()) *
                                   (1.0 * target_rtt / (now - round.start_time)) +
                               static_cast<double>(round.max_batch_bytes);
  const auto window = static_cast<double>(window_);
  if (round.min_rtt > get_base_rtt() + kTargetDelay) {
    random_loss_.handle_standing_queue(now);
    if (round.lost_count > 0) {
      overflow_round_count_ = kRoundsAfterOverflow;
    }
  }
  overflow_round_count_ = std::max(overflow_round_count_ - 1, 0);
  if (loss_ratio > kMaxLossRatio) {
    reduce_for_loss(round, target_window);
    // A stalled receiver acknowledges a whole window at once, after which no stream waits for the
    // path.
    const bool was_throttled =
        round.was_blocked || (round.was_limited && estimate_stall_delay() > Duration{});
    if (was_throttled && round.lost_count > 0 && is_loss_recurring) {
      random_loss_.handle_lossy_round(delivered_bytes * (1.0s / (now - round.start_time)), now);
    }
    loss_horizon_ = now;
  } else if (round.was_limited && round.min_rtt > target_rtt && target_window < window) {
    if (window_ <= kMinWindow) {
      // The path is longer, or the queue belongs to traffic that yields only to loss.
      raised_base_rtt_ = round.min_rtt;
    }
    set_window(
        std::clamp(target_window, window * kLossReductionFactor, window * kDelayReductionFactor));
  } else if (round.was_blocked && loss_ratio_ < kMaxLossRatio) {
    const double increment = std::min<double>(kMaxIncrement, std::sqrt(window * kKibibyte));
    set_window(std::max(window + increment, std::min(target_window, 2 * window)));
  }
  validated_window_ =
      std::min(window_, std::max(validated_window_, static_cast<uint64_t>(target_window)));
}

void InteractiveControl::reduce_for_loss(const Round& round, double target_window) {
  const bool has_queue =
      get_rtt().get_smoothed() > get_base_rtt() + kTargetDelay / 4 + estimate_stall_delay();
  const auto window = static_cast<double>(window_);
  const double min_window = has_queue ? 0 : std::min(window, loss_floor_);
  // An unvalidated window may be many times too large for a narrow link, so it drops at once.
  const bool is_overloaded = has_queue || round.lost_bytes > round.delivered_bytes;
  const double reduced =
      std::min(window * kLossReductionFactor, is_overloaded ? target_window : window);
  set_window(std::max(min_window, reduced));
}

Duration InteractiveControl::get_target_delay() const {
  const Duration target =
      overflow_round_count_ > 0 ? kTargetDelay : std::max(kTargetDelay, get_base_rtt() / 4);
  // A queue that is shorter than the target overflows, so the target falls as loss rises.
  return std::chrono::duration_cast<Duration>(target *
                                              std::max(0.0, 1 - loss_ratio_ / kMaxLossRatio));
}

Duration InteractiveControl::estimate_stall_delay() const {
  const Duration stall = random_loss_.get_host_stall();
  return stall > kTargetDelay ? std::min(stall, 4 * get_rtt().get_variation()) : Duration{};
}

Duration InteractiveControl::get_target_rtt() const {
  return get_base_rtt() + get_target_delay() + estimate_stall_delay();
}

// The time over which one window is sent.
Duration InteractiveControl::get_pacing_period() const {
  // Slightly faster than the window's own rate. On a short path most of the window is a reserve
  // for stalls, which must not limit the rate.
  return std::min((get_base_rtt() + get_target_delay()) * 9 / 10, 3 * get_base_rtt());
}

void InteractiveControl::set_window(double byte_count) {
  const double max_window = std::min<double>(
      kMaxWindow, kInitialWindow + kMaxBytesPerUs * (get_rtt().get_minimum() / 1.0us));
  window_ = static_cast<uint64_t>(
      std::clamp(byte_count, std::min<double>(kMinWindow, loss_floor_), max_window));
}

Bottleneck InteractiveControl::describe_bottleneck() const {
  const auto convert_to_us = [](Duration duration) {
    return static_cast<uint32_t>(duration / 1us);
  };
  return {.window = static_cast<uint32_t>(window_),
          .loss_floor = static_cast<uint32_t>(loss_floor_),
          .loss_ppm = static_cast<uint32_t>(loss_ratio_ * 1e6),
          .min_rtt_us = convert_to_us(get_rtt().get_minimum()),
          .base_rtt_us = convert_to_us(get_base_rtt()),
          .smoothed_rtt_us = convert_to_us(get_rtt().get_smoothed()),
          .rtt_variation_us = convert_to_us(get_rtt().get_variation())};
}

void InteractiveControl::inherit_state(const Bottleneck& bottleneck, Time now) {
  loss_floor_ =
      std::clamp<double>(bottleneck.loss_floor, kMinWindowUnderHeavyLoss, kMinWindowWithoutQueue);
  loss_ratio_ = bottleneck.loss_ppm / 1e6;
  raised_base_rtt_ = bottleneck.base_rtt_us * 1us;
  set_window(bottleneck.window);
  // Only a queue reduces a window this far.
  if (bottleneck.window < bottleneck.loss_floor) {
    random_loss_.inherit_queue(now);
  }
}

void InteractiveControl::limit_rate(const Bottleneck& bottleneck) {
  const double rtt_ratio =
      1.0 * (get_base_rtt() + kTargetDelay) / (bottleneck.base_rtt_us * 1us + kTargetDelay);
  set_window(std::min(static_cast<double>(window_), bottleneck.window * rtt_ratio));
}

void InteractiveControl::handle_loss(uint64_t byte_count, Time sent_at, Time /*now*/) {
  round_.lost_bytes += sent_at > loss_horizon_ ? byte_count : 0;
}

void InteractiveControl::handle_outage_end(Time now) {
  window_ = std::min(window_, std::max(validated_window_, kWindowAfterOutage));
  loss_horizon_ = now;
  loss_ratio_ = 0;
  random_loss_.cancel_probe();
  round_ = {.start_time = now};
}

void InteractiveControl::handle_transmission(uint64_t byte_count, Time now) {
  const std::optional<double> probe_rate = random_loss_.get_probe_bytes_per_s();
  delay_next_send(
      probe_rate.has_value()
          ? std::chrono::duration_cast<Duration>(1.0s * byte_count / *probe_rate)
          : get_pacing_period() * static_cast<int64_t>(byte_count) / static_cast<int64_t>(window_),
      kPacingCredit, now);
}

uint64_t InteractiveControl::get_burst_size() const {
  // A very short queue drops part of each burst at any rate, which would look like random loss.
  if (const std::optional<double> probe_rate = random_loss_.get_probe_bytes_per_s()) {
    return 1 + static_cast<uint64_t>(*probe_rate * (kPacingInterval / 1.0s));
  }
  return std::clamp<uint64_t>(
      window_ * kPacingInterval.count() / std::max(get_pacing_period(), kPacingInterval).count(),
      std::min(kMinBurst, static_cast<uint64_t>(loss_floor_) / kBurstsPerLossFloor), kMaxBurst);
}

}  // namespace zinnia
