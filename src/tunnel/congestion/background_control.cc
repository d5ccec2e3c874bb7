#include "tunnel/congestion/background_control.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace zinnia {
namespace {

constexpr double kReductionFactor = 0.75;
constexpr double kMaxGrowthShare = 0.25;
constexpr double kMaxProbedGrowthShare = 0.4;
constexpr double kInitialBytesPerSecond = 750e3;
// The least growth per round trip is the geometric mean of this and the window.
constexpr double kIncrementScale = 160;
// After this long without a copy, others may have taken the capacity that the window stands for.
constexpr Duration kWindowLifetime = 1s;
constexpr Duration kBackgroundPacingInterval = 250us;
constexpr Duration kMaxBackgroundQueueingDelay = 500us;
constexpr Duration kMaxLongPathQueueingDelay = 100us;
// A window of N KiB tolerates this divided by the square root of N in addition.
constexpr Duration kFlowScalingDelay = 3ms;
constexpr Duration kQueueingDelayPerRtt = 400us;
// On a shorter path the window grows quickly enough without bursts.
constexpr Duration kMinLongRtt = 4ms;
// A longer path may be narrow.
constexpr Duration kMaxBatchWindowRtt = 1ms;
constexpr Duration kMinLongPathSchedulingDelay = 8ms;
constexpr int kSlowRoundCount = 16;
// Long enough to regain half of the window.
constexpr int kSlowRoundCountAfterLoss = 48;
constexpr int kJitterWeight = 4;
// Both directions of a path may be delayed at once.
constexpr int kNoiseWeight = 2;
// The window grows despite this much loss. At a policer or a short queue, that growth soon causes
// more, and every loss then reduces the window for kPolicerLifetime.
constexpr double kMaxRandomLossRatio = 0.2;
constexpr double kMaxExcessLostSegments = 12;
constexpr Duration kPolicerLifetime = 10s;

}  // namespace

void BackgroundControl::finish_round(Time now) {
  round_end_ = now + get_rtt().get_smoothed();
  const Duration queueing_delay = queue_.get_queueing_delay();
  const Duration rtt = queue_.get_base_rtt() + queueing_delay;
  const bool is_late = queueing_delay > get_max_queueing_delay();
  // One late round may be a stall of either host.
  if (std::exchange(was_round_late_, is_late) ? is_late : is_late && slow_round_count_ > 0) {
    slow_round_count_ = kSlowRoundCount;
  } else if (slow_round_count_ > 0 && 2 * queueing_delay < get_max_queueing_delay()) {
    --slow_round_count_;
  }
  if (is_late) {
    // Removes twice the queue, because the other traffic's share of it does not yield.
    set_window(window_ * std::max(kReductionFactor, 1 - 2.0 * queueing_delay / rtt));
  }
  queue_.finish_round(is_late, window_, now);
}

void BackgroundControl::handle_delivery(const Delivery& delivery, Time now) {
  if (delivery.rtt.has_value()) {
    queue_.add_sample(*delivery.rtt, now);
    if (now >= round_end_) {
      finish_round(now);
    }
  }
  probe_.handle_delivery(
      delivery.byte_count, queue_.get_base_rtt(),
      kQueueingDelayPerRtt + std::max(2 * kJitterWeight * queue_.get_jitter(), queue_.get_noise()),
      now);
  excess_lost_bytes_ = std::max(
      0.0, excess_lost_bytes_ - kMaxRandomLossRatio * static_cast<double>(delivery.byte_count));
  // Growth fades as the queue builds.
  const double headroom = 1 - 1.0 * queue_.get_queueing_delay() / get_max_queueing_delay();
  if (delivery.was_limited && headroom > 0) {
    const double share = std::min(1.0, static_cast<double>(delivery.byte_count) / window_);
    set_window(window_ + get_growth_per_rtt() * headroom * share);
  }
}

double BackgroundControl::get_growth_per_rtt() const {
  // Many small windows may grow at once on one link, and their bursts are too short to measure it.
  const bool is_measured = is_probing() && window_ >= 4 * kMinInitialWindow;
  const double max_growth = window_ * (is_measured ? kMaxProbedGrowthShare : kMaxGrowthShare);
  if (slow_round_count_ == 0 && !is_probing()) {
    return max_growth;
  }
  // A queue shows only two round trips after it starts. On a full link, growth by this share of the
  // window adds kQueueingDelayPerRtt, whatever the link's rate. Noise conceals somewhat more.
  const double safe_share = 1.0 * (kQueueingDelayPerRtt + queue_.get_noise() / 2) /
                            std::max(get_rtt().get_smoothed(), kQueueingDelayPerRtt);
  // That share is too cautious while the copy uses a small part of a fast link.
  const auto probed_growth =
      static_cast<double>(is_probing() ? probe_.get_bytes_per_interval() : 0);
  return std::min(max_growth, std::max({std::sqrt(window_ * kIncrementScale), probed_growth,
                                        window_ * safe_share}));
}

bool BackgroundControl::tolerate_loss(uint64_t byte_count, Time now) {
  if (now < policed_until_) {
    return false;
  }
  excess_lost_bytes_ += static_cast<double>(byte_count);
  const auto segment_size = static_cast<double>(std::max(byte_count, kKibibyte));
  if (excess_lost_bytes_ <= kMaxExcessLostSegments * segment_size + kMaxRandomLossRatio * window_) {
    return true;
  }
  policed_until_ = now + kPolicerLifetime;
  excess_lost_bytes_ = 0;
  return false;
}

void BackgroundControl::handle_loss(uint64_t byte_count, Time sent_at, Time now) {
  has_seen_loss_ = true;
  if (tolerate_loss(byte_count, now)) {
    return;
  }
  if (sent_at > loss_event_time_) {
    loss_event_time_ = now;
    loss_event_window_ = window_ / 2;
  }
  set_window(std::max(window_ - 4 * static_cast<double>(byte_count),
                      std::min(window_, loss_event_window_)));
  slow_round_count_ = kSlowRoundCountAfterLoss;
}

void BackgroundControl::set_window(double byte_count) {
  window_ = std::clamp<double>(byte_count, kMinWindow, kMaxWindow);
}

bool BackgroundControl::is_long_path() const { return get_rtt().get_minimum() >= kMinLongRtt; }

Duration BackgroundControl::get_max_queueing_delay() const {
  return (is_long_path() ? kMaxLongPathQueueingDelay : kMaxBackgroundQueueingDelay) +
         std::chrono::duration_cast<Duration>(kFlowScalingDelay / std::sqrt(window_ / kKibibyte)) +
         std::max(kJitterWeight * queue_.get_jitter(), kNoiseWeight * queue_.get_noise()) +
         2 * get_scheduling_delay();
}

uint64_t BackgroundControl::get_batch_window() const {
  if (has_seen_loss_ || get_rtt().get_minimum() >= kMaxBatchWindowRtt) {
    return 0;
  }
  return std::min<uint64_t>(kWindowPerMillisecondOfDelay * (host_stall_ / 1ms), kMaxBatchWindow);
}

bool BackgroundControl::is_probing() const {
  return slow_round_count_ == 0 && is_long_path() && get_scheduling_delay() == Duration{};
}

uint64_t BackgroundControl::get_probe_burst_size() const {
  return std::min(probe_.get_burst_size(), static_cast<uint64_t>(window_ * kMaxProbedGrowthShare));
}

uint64_t BackgroundControl::get_window() const {
  const auto window = static_cast<uint64_t>(window_);
  if (is_probing()) {
    // Pacing leaves room for the burst.
    return window + get_probe_burst_size();
  }
  // The RTT on a saturated host says nothing about the network. A long path may be narrow, so it
  // needs stronger evidence of that.
  const bool is_saturated =
      !has_seen_loss_ && (!is_long_path() || get_scheduling_delay() >= kMinLongPathSchedulingDelay);
  const uint64_t delay_ms = is_saturated ? get_scheduling_delay() / 1ms : 0;
  return std::max({window, get_batch_window(),
                   std::min(kWindowPerMillisecondOfDelay * delay_ms, kMaxSchedulingWindow)});
}

void BackgroundControl::handle_transmission(uint64_t byte_count, Time now) {
  if (get_rtt().has_sample() && std::exchange(last_send_time_, now) < now - kWindowLifetime) {
    window_ = std::clamp<double>(kInitialBytesPerSecond * (get_rtt().get_minimum() / 1.0s),
                                 kMinInitialWindow, 4 * kMinInitialWindow);
    slow_round_count_ = 0;
    has_seen_loss_ = false;
  }
  probe_.handle_transmission(byte_count, is_probing(), now);
  // Normally slightly faster than one window per round trip, so that the window stays the limit.
  const double bytes_per_rtt = is_probing() ? window_ : static_cast<double>(get_window()) * 9 / 8;
  delay_next_send(
      std::chrono::duration_cast<Duration>(get_rtt().get_smoothed() * byte_count / bytes_per_rtt),
      kBackgroundPacingInterval, now);
}

uint64_t BackgroundControl::get_burst_size() const {
  if (is_probing() && probe_.is_due()) {
    return get_probe_burst_size();
  }
  if (get_scheduling_delay() > Duration{} || static_cast<double>(get_batch_window()) > window_) {
    return kMaxBurst;
  }
  const double share = 1.0 * kBackgroundPacingInterval /
                       std::max(get_rtt().get_smoothed(), kBackgroundPacingInterval);
  return std::clamp(static_cast<uint64_t>(window_ * share), kMinBurst, kMaxBurst);
}

}  // namespace zinnia
