#include "link/congestion_control.h"

#include <algorithm>
#include <utility>

namespace zinnia {
namespace {

// A shorter scheduling delay also occurs on a busy thread that has a core of its own.
constexpr Duration kMinSchedulingDelay = 1ms;

// Covers a delayed acknowledgement and ordinary scheduling jitter.
constexpr Duration kMinProbeMargin = 2ms;
constexpr Duration kMinReorderingMargin = 100us;
// An RTT that includes a stall of the peer must not postpone the transmission that would correct
// it.
constexpr Duration kMaxPacingDelay = 100ms;

}  // namespace

CongestionControl::CongestionControl(Duration initial_rtt)
    : smoothed_rtt_(initial_rtt), latest_rtt_(initial_rtt) {}

void CongestionControl::handle_rtt_sample(Duration rtt) {
  if (!std::exchange(has_rtt_sample_, true)) {
    smoothed_rtt_ = rtt;
  }
  // One stall of the peer says nothing about the path, and must not slow the repair of later
  // losses.
  const Duration bounded_rtt = std::min(rtt, 2 * smoothed_rtt_ + kMinProbeMargin);
  rtt_variation_ += (std::chrono::abs(smoothed_rtt_ - bounded_rtt) - rtt_variation_) / 4;
  smoothed_rtt_ += (bounded_rtt - smoothed_rtt_) / 8;
  latest_rtt_ = bounded_rtt;
}

void CongestionControl::set_scheduling_delay(Duration delay) {
  scheduling_delay_ = delay < kMinSchedulingDelay ? Duration{} : delay;
}

void CongestionControl::delay_next_send(Duration duration, Duration max_credit, Time now) {
  next_send_time_ = std::max(next_send_time_, now - max_credit - 4 * scheduling_delay_) +
                    std::min(duration, kMaxPacingDelay);
}

Duration CongestionControl::get_probe_timeout() const {
  return smoothed_rtt_ + std::max(4 * rtt_variation_, kMinProbeMargin);
}

Duration CongestionControl::get_loss_delay() const {
  const Duration rtt = std::max(smoothed_rtt_, latest_rtt_);
  return rtt + std::max(rtt / 8, kMinReorderingMargin);
}

}  // namespace zinnia
