#include "link/background_control.h"

#include <algorithm>

namespace zinnia {
namespace {

constexpr double kReductionFactor = 0.75;
constexpr Duration kPacingInterval = 250us;
constexpr Duration kMaxQueueingDelay = 500us;
// A long path's sample is the minimum of several, which is less than the mean delay.
constexpr Duration kMaxLongPathQueueingDelay = 250us;
constexpr Duration kQueueingDelayPerRtt = 400us;
// On a shorter path the window grows quickly enough without bursts.
constexpr Duration kMinLongRtt = 4ms;
constexpr int kIntervalsPerRtt = 16;

}  // namespace

BackgroundControl::BackgroundControl(Duration initial_rtt)
    : CongestionControl(initial_rtt), probe_(kQueueingDelayPerRtt) {}

void BackgroundControl::handle_rtt_sample(Duration rtt) {
  CongestionControl::handle_rtt_sample(rtt);
  if (is_long_path()) {
    // A queue delays every segment. Jitter and the probe's burst delay only some.
    rtt = std::min(rtt, std::ranges::min(recent_rtts_));
  }
  min_rtt_ = std::min(min_rtt_, rtt);
  // One late sample may be a stall of either host.
  if (std::min(queueing_delay_, rtt - min_rtt_) > get_max_queueing_delay()) {
    probe_.reset();
  }
  queueing_delay_ = rtt - min_rtt_;
  if (queueing_delay_ > get_max_queueing_delay()) {
    // Removes twice the queue, because the other traffic's share of it does not yield.
    reduce_window(std::max(kReductionFactor, 1 - 2.0 * queueing_delay_ / rtt));
  }
}

void BackgroundControl::handle_delivery(const Delivery& delivery, Time now) {
  if (delivery.rtt.has_value()) {
    if (now >= next_interval_time_) {
      next_interval_time_ = now + get_smoothed_rtt() / kIntervalsPerRtt;
      recent_rtts_ = {*delivery.rtt, recent_rtts_.front()};
    }
    recent_rtts_.front() = std::min(recent_rtts_.front(), *delivery.rtt);
  }
  if (probe_.has_value()) {
    probe_->handle_delivery(delivery.byte_count, has_rtt_sample() ? min_rtt_ : Duration{}, now);
  }
  if (delivery.was_limited && queueing_delay_ <= get_max_queueing_delay()) {
    window_ = std::min(window_ + get_growth_per_rtt() * delivery.byte_count / window_, kMaxWindow);
  }
}

uint64_t BackgroundControl::get_growth_per_rtt() const {
  // A queue shows only two round trips after it starts. On a full link, growth by this share of the
  // window adds kQueueingDelayPerRtt, whatever the link's rate. Growth fades as the queue builds.
  const Duration rtt = std::max(get_smoothed_rtt(), 4 * kQueueingDelayPerRtt);
  // That share is too cautious while the copy uses a small part of a fast link.
  const uint64_t probed_growth =
      is_probing() ? std::min(probe_->get_bytes_per_interval(), window_ / 2) : 0;
  return std::max(
             {kMinIncrement, probed_growth, window_ * kQueueingDelayPerRtt.count() / rtt.count()}) *
         (get_max_queueing_delay() - queueing_delay_).count() / get_max_queueing_delay().count();
}

void BackgroundControl::handle_loss(uint64_t /*byte_count*/, Time sent_at, Time now) {
  if (sent_at > last_reduction_) {
    last_reduction_ = now;
    probe_.reset();
    reduce_window(kReductionFactor);
  }
}

void BackgroundControl::reduce_window(double factor) {
  window_ = std::max(static_cast<uint64_t>(static_cast<double>(window_) * factor), kMinWindow);
}

bool BackgroundControl::is_long_path() const { return min_rtt_ >= kMinLongRtt; }

Duration BackgroundControl::get_max_queueing_delay() const {
  return is_long_path() ? kMaxLongPathQueueingDelay : kMaxQueueingDelay;
}

bool BackgroundControl::is_probing() const {
  return probe_.has_value() && has_rtt_sample() && is_long_path() &&
         get_scheduling_delay() == Duration{};
}

void BackgroundControl::set_scheduling_delay(Duration delay) {
  // A loss shows that the network is the limit after all.
  CongestionControl::set_scheduling_delay(last_reduction_ == Time::min() ? delay : Duration{});
}

uint64_t BackgroundControl::get_window() const {
  if (is_probing()) {
    // Pacing leaves room for the burst.
    return window_ + probe_->get_burst_size();
  }
  // The RTT on a saturated host says nothing about the network.
  return std::max(window_,
                  std::min<uint64_t>(kWindowPerMillisecondOfDelay * (get_scheduling_delay() / 1ms),
                                     kMaxSchedulingWindow));
}

void BackgroundControl::handle_transmission(uint64_t byte_count, Time now) {
  if (probe_.has_value()) {
    probe_->handle_transmission(byte_count, now);
  }
  // Normally slightly faster than one window per round trip, so that the window stays the limit.
  const uint64_t bytes_per_rtt = is_probing() ? window_ : get_window() + get_window() / 8;
  delay_next_send(
      get_smoothed_rtt() * static_cast<int64_t>(byte_count) / static_cast<int64_t>(bytes_per_rtt),
      kPacingInterval, now);
}

uint64_t BackgroundControl::get_burst_size() const {
  if (is_probing() && probe_->is_due()) {
    return probe_->get_burst_size();
  }
  if (get_scheduling_delay() > Duration{}) {
    return kMaxBurst;
  }
  return std::clamp<uint64_t>(
      window_ * kPacingInterval.count() / std::max(get_smoothed_rtt(), kPacingInterval).count(),
      kMinBurst, kMaxBurst);
}

}  // namespace zinnia
