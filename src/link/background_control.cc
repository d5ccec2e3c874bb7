#include "link/background_control.h"

#include <algorithm>

namespace zinnia {
namespace {

constexpr double kReductionFactor = 0.75;
constexpr Duration kPacingInterval = 250us;
constexpr Duration kMaxQueueingDelay = 500us;
constexpr Duration kQueueingDelayPerRtt = 400us;

}  // namespace

void BackgroundControl::handle_rtt_sample(Duration rtt) {
  CongestionControl::handle_rtt_sample(rtt);
  min_rtt_ = std::min(min_rtt_, rtt);
  queueing_delay_ = rtt - min_rtt_;
  if (queueing_delay_ > kMaxQueueingDelay) {
    // Removes twice the queue, because the other traffic's share of it does not yield.
    reduce_window(std::max(kReductionFactor, 1 - 2.0 * queueing_delay_ / rtt));
  }
}

void BackgroundControl::handle_delivery(const Delivery& delivery, Time /*now*/) {
  if (delivery.was_limited && queueing_delay_ <= kMaxQueueingDelay) {
    window_ = std::min(window_ + get_growth_per_rtt() * delivery.byte_count / window_, kMaxWindow);
  }
}

uint64_t BackgroundControl::get_growth_per_rtt() const {
  // A queue shows only two round trips after it starts. On a full link, growth by this share of the
  // window adds kQueueingDelayPerRtt, whatever the link's rate. Growth fades as the queue builds.
  const Duration rtt = std::max(get_smoothed_rtt(), 4 * kQueueingDelayPerRtt);
  return std::max<uint64_t>(kMinIncrement, window_ * kQueueingDelayPerRtt.count() / rtt.count()) *
         (kMaxQueueingDelay - queueing_delay_).count() / kMaxQueueingDelay.count();
}

void BackgroundControl::handle_loss(uint64_t /*byte_count*/, Time sent_at, Time now) {
  if (sent_at > last_reduction_) {
    last_reduction_ = now;
    reduce_window(kReductionFactor);
  }
}

void BackgroundControl::reduce_window(double factor) {
  window_ = std::max(static_cast<uint64_t>(static_cast<double>(window_) * factor), kMinWindow);
}

void BackgroundControl::set_scheduling_delay(Duration delay) {
  // A loss shows that the network is the limit after all.
  CongestionControl::set_scheduling_delay(last_reduction_ == Time::min() ? delay : Duration{});
}

uint64_t BackgroundControl::get_window() const {
  // The RTT on a saturated host says nothing about the network.
  return std::max(window_,
                  std::min<uint64_t>(kWindowPerMillisecondOfDelay * (get_scheduling_delay() / 1ms),
                                     kMaxSchedulingWindow));
}

void BackgroundControl::handle_transmission(uint64_t byte_count, Time now) {
  // Slightly faster than one window per round trip, so that the window stays the limit.
  delay_next_send(get_smoothed_rtt() * static_cast<int64_t>(byte_count) /
                      static_cast<int64_t>(get_window() + get_window() / 8),
                  kPacingInterval, now);
}

uint64_t BackgroundControl::get_burst_size() const {
  if (get_scheduling_delay() > Duration{}) {
    return kMaxBurst;
  }
  return std::clamp<uint64_t>(
      window_ * kPacingInterval.count() / std::max(get_smoothed_rtt(), kPacingInterval).count(),
      kMinBurst, kMaxBurst);
}

}  // namespace zinnia
