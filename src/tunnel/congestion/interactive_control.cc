#include "tunnel/congestion/interactive_control.h"

#include <algorithm>
#include <array>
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
// After a queue or heavy loss, the window doubles again only once this many rounds have used it
// without either. The ordinary growth reaches the former limit sooner.
constexpr int kRoundsBeforeFastGrowth = 8;
// One send has at most this many datagrams, which are often lost together.
constexpr int64_t kMaxLossBurstCount = 64;
// A policer drops fewer of one paced burst.
constexpr int64_t kMinLossBurstCount = 8;
// More needless repairs than this share of the bytes widen the reordering margin.
constexpr double kMaxSpuriousRepairRatio = 0.01;
// The base RTT at most doubles in this time, which is far longer than the reductions of the window
// need to drain a queue.
constexpr Duration kBaseRttRiseDuration = 20s;
constexpr Duration kMinRoundDuration = 5ms;
constexpr Duration kPacingInterval = 500us;
constexpr Duration kPacingCredit = 1ms;
// More than a thread sends. The window has room for this rate and a queue of kInitialWindow. On a
// fast path that queue is in the socket of the peer, which answers no probe while it reads it.
constexpr double kMaxBytesPerUs = 4000;
// Heavy loss lowers the minimum burst to this fraction of the minimum window.
constexpr uint64_t kBurstsPerLossFloor = 8;

}  // namespace

Bottleneck Bottleneck::parse_bytes(Bytes bytes) {
  std::array<uint8_t, sizeof(Bottleneck)> padded{};
  std::ranges::copy(bytes.first(std::min(bytes.size(), padded.size())), padded.begin());
  return load<Bottleneck>(padded.data());
}

void InteractiveControl::set_host_stalls(Duration local_stall, Duration peer_stall) {
  local_stall_ = local_stall > kTargetDelay ? local_stall : Duration{};
  // One round trip may include a stall of each switch.
  random_loss_.set_host_stall(local_stall + peer_stall);
}

void InteractiveControl::expect_rate(double bytes_per_s) {
  expected_bytes_per_s_ = std::max(expected_bytes_per_s_, bytes_per_s);
  if (get_rtt().has_sample()) {
    const double window = std::exchange(expected_bytes_per_s_, 0) * (get_target_rtt() / 1.0s);
    set_window(std::max(static_cast<double>(window_), window));
  }
}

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
  // without waiting for the path. So it does if noise makes the RTT longer than the pacing period.
  const bool was_blocked =
      delivery.was_blocked || (delivery.was_full && noise_.get_noise() > kTargetDelay) ||
      (delivery.was_limited && (get_scheduling_delay() > Duration{} || local_stall_ > Duration{}));
  round_.was_blocked |= was_blocked;
  round_.was_full |= delivery.was_full;
  round_.delivered_bytes += byte_count;
  round_.was_limited |= delivery.was_limited;
  if (!delivery.rtt.has_value()) {
    return;
  }
  const Duration rtt = std::max(*delivery.rtt, Duration{1});
  raised_base_rtt_ = std::min(raised_base_rtt_, rtt);
  round_.min_rtt = std::min(round_.min_rtt, rtt);
  noise_.add_sample(rtt, delivery.byte_count, now);
  if (was_blocked) {
    grow_window(static_cast<double>(byte_count), rtt);
  }
  if (now - round_.start_time >= std::max(rtt, kMinRoundDuration)) {
    finish_round(now);
  }
}

void InteractiveControl::grow_window(double byte_count, Duration rtt) {
  const bool is_lossy = static_cast<double>(round_.net_lost_count - kMaxLossBurstCount) >
                        kHeavyLossRatio * static_cast<double>(round_.total_count);
  if (slow_round_count_ == 0 && (is_lossy || rtt > get_unloaded_rtt() + get_target_delay() / 2)) {
    end_fast_growth();
  }
  const double growth = slow_round_count_ == 0
                            ? 1
                            : std::clamp(kGrowthGain * (get_target_rtt() - rtt) / rtt, 0.0, 1.0);
  set_window(static_cast<double>(window_) + growth * byte_count);
}

void InteractiveControl::end_fast_growth() {
  slow_round_count_ = kRoundsBeforeFastGrowth;
  // The window has doubled since the link became full, a round trip ago.
  window_ = std::min(window_, std::max(window_ / 2, round_windows_.front()));
}

void InteractiveControl::add_datagrams(int64_t total_count, int64_t lost_count, Time now) {
  if (expected_bytes_per_s_ > 0) {
    expect_rate(0);
  }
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
  round_.max_burst_count =
      std::max(round_.max_burst_count,
               lost_count < kMinLossBurstCount ? 0 : std::min(lost_count, kMaxLossBurstCount));
  round_.net_lost_count += lost_count;
  round_.has_reordering |= lost_count < 0;
  late_count_ = std::max<int64_t>(late_count_ - lost_count, 0);
}

double InteractiveControl::compute_loss_ratio(const Round& round) const {
  const auto delivered_bytes = static_cast<double>(round.delivered_bytes);
  const auto lost_bytes = static_cast<double>(round.lost_bytes);
  // Less traffic is too light to measure a loss ratio, unless a whole burst was lost.
  const bool is_light =
      round.lost_bytes < kMinWindow &&
      round.delivered_bytes + round.lost_bytes < std::min(window_, kMinWindowWithoutQueue) / 2;
  double loss_ratio = is_light ? 0 : lost_bytes / (delivered_bytes + lost_bytes);
  // A stream also retransmits datagrams that are only late.
  if (round.has_reordering) {
    // An abrupt decrease of the delay reorders more datagrams than `late_count_` predicts.
    const int64_t lost_count =
        noise_.get_noise() > kTargetDelay ? round.net_lost_count : round.lost_count;
    loss_ratio = std::min(loss_ratio,
                          static_cast<double>(lost_count) / static_cast<double>(round.total_count));
  }
  // A policer or a short queue keeps dropping datagrams throughout a round.
  if (round.lost_count > 0 && !has_queue()) {
    const int64_t scattered_count =
        round.lost_count - std::min(round.max_burst_count, round.lost_count);
    loss_ratio *= static_cast<double>(scattered_count) / static_cast<double>(round.lost_count);
  }
  return std::max(0.0, loss_ratio - random_loss_.get_tolerated_ratio());
}

void InteractiveControl::finish_round(Time now) {
  const Round round = std::exchange(round_, {.start_time = now});
  const auto delivered_bytes = static_cast<double>(round.delivered_bytes);
  const double bytes_per_s = delivered_bytes * (1.0s / (now - round.start_time));
  const double loss_ratio = compute_loss_ratio(round);
  noise_.finish_round({now - round.start_time, bytes_per_s, round.min_rtt - get_base_rtt(),
                       round.was_blocked || round.was_full});
  if (!round.has_reordering) {
    late_count_ /= 2;
  } else if (static_cast<double>(round.lost_bytes) >
             (delivered_bytes + static_cast<double>(round.lost_bytes)) *
                 (kMaxSpuriousRepairRatio +
                  2.0 * static_cast<double>(std::max<int64_t>(round.net_lost_count, 0)) /
                      static_cast<double>(round.total_count))) {
    mutable_rtt_.widen_reordering_margin();
  }
  const bool is_loss_recurring = loss_ratio_ > kMaxLossRatio / 4;
  loss_ratio_ += (std::min(loss_ratio, 4 * kMaxLossRatio) - loss_ratio_) / 4;
  // So little traffic causes no queue, so its delay is that of the path or of others.
  if (!round.was_limited && round.delivered_bytes < kMinWindow / 2) {
    raised_base_rtt_ = round.min_rtt;
    max_base_rtt_ = Duration::max();
  }
  max_base_rtt_ = std::min(max_base_rtt_, get_rtt().get_minimum());
  max_base_rtt_ += std::chrono::duration_cast<Duration>(
      std::min(get_rtt().get_minimum() - max_base_rtt_, max_base_rtt_) *
      std::min(1.0, 1.0 * (now - round.start_time) / kBaseRttRiseDuration));
  const Duration target_rtt = get_target_rtt();
  const auto compute_window = [&](double rate) {
    return rate / (1 - random_loss_.get_ratio()) * (target_rtt / 1.0s) +
           static_cast<double>(round.max_batch_bytes);
  };
  const double target_window = compute_window(bytes_per_s);
  // A step of the delay lowers the rate of one round, so a reduction uses the higher of two.
  const double reduced_window =
      compute_window(std::max(bytes_per_s, std::exchange(former_bytes_per_s_, bytes_per_s)));
  const auto window = static_cast<double>(window_);
  if (round.min_rtt > get_base_rtt() + noise_.get_noise() + kTargetDelay) {
    random_loss_.handle_standing_queue(now);
    if (round.lost_count > 0) {
      overflow_round_count_ = kRoundsAfterOverflow;
    }
  }
  overflow_round_count_ = std::max(overflow_round_count_ - 1, 0);
  if (slow_round_count_ == 0 && loss_ratio > kMaxLossRatio) {
    end_fast_growth();
  } else if (slow_round_count_ > 0) {
    const bool is_congested =
        loss_ratio > kMaxLossRatio || round.min_rtt > get_unloaded_rtt() + get_target_delay() / 4;
    slow_round_count_ =
        is_congested ? kRoundsBeforeFastGrowth : slow_round_count_ - (round.was_limited ? 1 : 0);
  }
  const bool is_late = round.was_limited && round.min_rtt > target_rtt && target_window < window;
  if (round.min_rtt <= target_rtt) {
    noise_.end_late_rounds();
  }
  if (loss_ratio > kMaxLossRatio) {
    // Random loss near kMaxLossRatio exceeds it in single rounds.
    if (has_queue() && loss_ratio > 2 * kMaxLossRatio) {
      noise_.handle_overflow();
    }
    reduce_for_loss(round, reduced_window);
    // A stalled receiver acknowledges a whole window at once, after which no stream waits for the
    // path.
    const bool was_throttled =
        round.was_blocked || (round.was_limited && estimate_stall_delay() > Duration{});
    if (was_throttled && round.lost_count > 0 && is_loss_recurring) {
      random_loss_.handle_lossy_round(bytes_per_s, now);
    }
    loss_horizon_ = now;
  } else if (is_late) {
    reduce_for_delay(round, reduced_window);
  } else if (round.was_blocked && loss_ratio_ < kMaxLossRatio) {
    const double increment = std::min<double>(kMaxIncrement, std::sqrt(window * kKibibyte));
    set_window(std::max(window + increment, std::min(target_window, 2 * window)));
  }
  validated_window_ =
      std::min(window_, std::max(validated_window_, static_cast<uint64_t>(target_window)));
  round_windows_ = {round_windows_.back(), window_};
}

void InteractiveControl::reduce_for_delay(const Round& round, double target_window) {
  const auto window = static_cast<double>(window_);
  if (window_ <= kMinWindow) {
    // The path is longer, or the queue belongs to traffic that yields only to loss.
    raised_base_rtt_ = round.min_rtt;
  }
  const double used_window =
      std::min(window, target_window * (1.0 * round.min_rtt / get_target_rtt()));
  if (const std::optional<double> former_window = noise_.add_late_round(
          {round.min_rtt, get_base_rtt(), used_window, former_bytes_per_s_})) {
    // The longer RTT needs a larger window, and the reductions have caused a backlog.
    set_window(*former_window);
    round_windows_.fill(window_);
    slow_round_count_ = 0;
  } else {
    set_window(
        std::clamp(target_window, window * kLossReductionFactor, window * kDelayReductionFactor));
  }
}

bool InteractiveControl::has_queue() const {
  return get_rtt().get_smoothed() > get_unloaded_rtt() + kTargetDelay / 4;
}

void InteractiveControl::reduce_for_loss(const Round& round, double target_window) {
  const auto window = static_cast<double>(window_);
  const double min_window = has_queue() ? 0 : std::min(window, loss_floor_);
  // An unvalidated window may be many times too large for a narrow link, so it drops at once.
  const bool is_overloaded = has_queue() || round.lost_bytes > round.delivered_bytes;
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

Duration InteractiveControl::get_unloaded_rtt() const {
  return get_base_rtt() + std::max(estimate_stall_delay(), noise_.get_noise());
}

Duration InteractiveControl::get_target_rtt() const {
  return get_unloaded_rtt() + get_target_delay();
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
  noise_.handle_overflow();
  slow_round_count_ = kRoundsBeforeFastGrowth;
  // Only a queue reduces a window this far.
  if (bottleneck.window < bottleneck.loss_floor) {
    random_loss_.inherit_queue(now);
  }
}

void InteractiveControl::limit_rate(const Bottleneck& bottleneck) {
  const double rtt_ratio =
      1.0 * (get_base_rtt() + kTargetDelay) / (bottleneck.base_rtt_us * 1us + kTargetDelay);
  set_window(std::min(static_cast<double>(window_), bottleneck.window * rtt_ratio));
  slow_round_count_ = kRoundsBeforeFastGrowth;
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

void InteractiveControl::handle_route_change(Time now) {
  max_base_rtt_ = Duration::max();
  handle_outage_end(now);
}

void InteractiveControl::handle_transmission(uint64_t byte_count, Time now) {
  const std::optional<double> probe_rate = random_loss_.get_probe_bytes_per_s();
  delay_next_send(
      probe_rate.has_value()
          ? std::chrono::duration_cast<Duration>(1.0s * byte_count / *probe_rate)
          : get_pacing_period() * static_cast<int64_t>(byte_count) / static_cast<int64_t>(window_),
      kPacingCredit + local_stall_, now);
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
