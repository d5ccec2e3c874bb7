#include "link/congestion_control.h"

#include <algorithm>

namespace zinnia {
namespace {

struct WindowLimits {
  uint64_t minimum;
  uint64_t initial;
  // The least growth per round trip, apart from the effect of queueing delay.
  uint64_t increment;
};

constexpr uint64_t kKibibyte = 1024;
constexpr WindowLimits kInteractiveLimits{128 * kKibibyte, 2048 * kKibibyte, 64 * kKibibyte};
constexpr WindowLimits kBackgroundLimits{32 * kKibibyte, 64 * kKibibyte, 8 * kKibibyte};
constexpr double kReductionFactor = 0.75;
constexpr uint64_t kMaxWindow = 64 * kKibibyte * kKibibyte;

constexpr uint64_t kMaxInteractiveBurst = 256 * kKibibyte;
constexpr uint64_t kMinBackgroundBurst = 4 * kKibibyte;
constexpr uint64_t kMaxBackgroundBurst = 56 * kKibibyte;
constexpr Duration kPacingInterval = 250us;
constexpr Duration kMaxQueueingDelay = 500us;
constexpr Duration kQueueingDelayPerRtt = 400us;
// A shorter scheduling delay also occurs on a busy thread that has a core of its own.
constexpr Duration kMinSchedulingDelay = 1ms;
constexpr uint64_t kWindowPerMillisecondOfDelay = 64 * kKibibyte;
constexpr uint64_t kMaxSchedulingWindow = 1024 * kKibibyte;

// Covers a delayed acknowledgement and ordinary scheduling jitter.
constexpr Duration kMinProbeMargin = 2ms;
constexpr Duration kMinReorderingMargin = 100us;

const WindowLimits& get_limits(TrafficClass traffic_class) {
  return traffic_class == TrafficClass::kInteractive ? kInteractiveLimits : kBackgroundLimits;
}

}  // namespace

CongestionControl::CongestionControl(TrafficClass traffic_class, Duration initial_rtt)
    : traffic_class_(traffic_class),
      window_(get_limits(traffic_class).initial),
      smoothed_rtt_(initial_rtt),
      latest_rtt_(initial_rtt) {}

void CongestionControl::handle_rtt_sample(Duration rtt) {
  if (min_rtt_ == Duration::max()) {
    smoothed_rtt_ = rtt;
  }
  // One stall of the peer says nothing about the path, and must not slow the repair of later
  // losses.
  const Duration bounded_rtt = std::min(rtt, 2 * smoothed_rtt_ + kMinProbeMargin);
  rtt_variation_ += (std::chrono::abs(smoothed_rtt_ - bounded_rtt) - rtt_variation_) / 4;
  smoothed_rtt_ += (bounded_rtt - smoothed_rtt_) / 8;
  latest_rtt_ = bounded_rtt;
  min_rtt_ = std::min(min_rtt_, rtt);
  if (traffic_class_ == TrafficClass::kBackground) {
    queueing_delay_ = rtt - min_rtt_;
    if (queueing_delay_ > kMaxQueueingDelay) {
      // Removes twice the queue, because the other traffic's share of it does not yield.
      reduce_window(std::max(kReductionFactor, 1 - 2.0 * queueing_delay_ / rtt));
    }
  }
}

void CongestionControl::handle_delivery(uint64_t byte_count, bool was_limited) {
  if (!was_limited || queueing_delay_ > kMaxQueueingDelay) {
    return;
  }
  window_ = std::min(window_ + get_growth_per_rtt() * byte_count / window_, kMaxWindow);
}

uint64_t CongestionControl::get_growth_per_rtt() const {
  const uint64_t increment = get_limits(traffic_class_).increment;
  if (traffic_class_ == TrafficClass::kInteractive) {
    return window_ < slow_start_limit_ ? window_ : increment;
  }
  // A queue shows only two round trips after it starts. On a full link, growth by this share of the
  // window adds kQueueingDelayPerRtt, whatever the link's rate. Growth fades as the queue builds.
  const Duration rtt = std::max(smoothed_rtt_, 4 * kQueueingDelayPerRtt);
  return std::max<uint64_t>(increment, window_ * kQueueingDelayPerRtt.count() / rtt.count()) *
         (kMaxQueueingDelay - queueing_delay_).count() / kMaxQueueingDelay.count();
}

void CongestionControl::handle_loss(Time sent_at, Time now) {
  if (sent_at > last_reduction_) {
    last_reduction_ = now;
    reduce_window(kReductionFactor);
  }
}

void CongestionControl::handle_outage_end(Time now) {
  if (traffic_class_ == TrafficClass::kInteractive) {
    last_reduction_ = now;
    slow_start_limit_ = kInteractiveLimits.initial;
  }
}

void CongestionControl::reduce_window(double factor) {
  slow_start_limit_ = 0;
  window_ = std::max(static_cast<uint64_t>(static_cast<double>(window_) * factor),
                     get_limits(traffic_class_).minimum);
}

void CongestionControl::set_scheduling_delay(Duration delay) {
  // A loss shows that the network is the limit after all.
  const bool has_loss = last_reduction_ != Time::min();
  scheduling_delay_ = has_loss || delay < kMinSchedulingDelay ? Duration{} : delay;
  scheduling_window_ = std::min<uint64_t>(kWindowPerMillisecondOfDelay * (scheduling_delay_ / 1ms),
                                          kMaxSchedulingWindow);
}

void CongestionControl::handle_transmission(uint64_t byte_count, Time now) {
  if (traffic_class_ == TrafficClass::kBackground) {
    // Slightly faster than one window per round trip, so that the window stays the limit.
    next_send_time_ = std::max(next_send_time_, now - kPacingInterval - 4 * scheduling_delay_) +
                      smoothed_rtt_ * static_cast<int64_t>(byte_count) /
                          static_cast<int64_t>(get_window() + get_window() / 8);
  }
}

Duration CongestionControl::get_probe_timeout() const {
  return smoothed_rtt_ + std::max(4 * rtt_variation_, kMinProbeMargin);
}

Duration CongestionControl::get_loss_delay() const {
  const Duration rtt = std::max(smoothed_rtt_, latest_rtt_);
  return rtt + std::max(rtt / 8, kMinReorderingMargin);
}

uint64_t CongestionControl::get_burst_size() const {
  if (traffic_class_ == TrafficClass::kInteractive) {
    return kMaxInteractiveBurst;
  }
  if (scheduling_delay_ > Duration{}) {
    return kMaxBackgroundBurst;
  }
  return std::clamp<uint64_t>(
      window_ * kPacingInterval.count() / std::max(smoothed_rtt_, kPacingInterval).count(),
      kMinBackgroundBurst, kMaxBackgroundBurst);
}

}  // namespace zinnia
