#include "tunnel/congestion/delay_noise_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "tunnel/path/path_timeouts.h"

namespace zinnia {
namespace {

constexpr Duration kDelayNoiseHalfLife = 2s;
// One stall does not predict another, so a round at most doubles the estimate and adds this.
constexpr Duration kDelayNoiseStep = 8ms;
// While other senders pause, a queue delivers this path's bytes faster than they were sent. The RTT
// then falls by up to this multiple of the elapsed time.
constexpr int kMaxDrainRatio = 8;
// Both directions may be delayed at once, and a decrease shows only one.
constexpr int kDecreaseWeight = 2;
// A smaller reduction of the window proves nothing, because the other senders' growth hides it.
constexpr double kMaxTestedWindowShare = 0.89;
// On a full link, the delivery rate stays the same while the queue drains.
constexpr double kMaxTestedRateShare = 0.8;
// A delay that has drifted this far may drift further.
constexpr double kDriftMargin = 1.5;
constexpr int kUntestedRoundsAfterOverflow = 64;

}  // namespace

void DelayNoiseEstimator::add_sample(Duration rtt, uint64_t byte_count, Time now) {
  const Duration decrease = std::exchange(last_rtt_, rtt) - rtt;
  const Duration elapsed = now - std::exchange(last_sample_time_, now);
  if (bytes_per_s_ == 0) {
    return;
  }
  // A queue also drains while the sender pauses. Only the time that these bytes stand for counts.
  const auto send_duration = std::chrono::duration_cast<Duration>(1.0s * byte_count / bytes_per_s_);
  excess_decrease_ = std::max(
      excess_decrease_ + std::min(decrease, send_duration) - kMaxDrainRatio * elapsed, Duration{});
  noise_ = std::max(noise_, std::min(kDecreaseWeight * excess_decrease_, noise_limit_));
}

void DelayNoiseEstimator::finish_round(double bytes_per_s, Duration duration) {
  bytes_per_s_ = bytes_per_s;
  overflow_round_count_ = std::max(overflow_round_count_ - 1, 0);
  noise_ = std::chrono::duration_cast<Duration>(noise_ *
                                                std::exp2(-1.0 * duration / kDelayNoiseHalfLife));
  noise_limit_ = std::min(2 * noise_ + kDelayNoiseStep, kMaxUsableRtt);
}

std::optional<double> DelayNoiseEstimator::add_late_round(const LateRound& round) {
  if (!first_late_round_.has_value()) {
    first_late_round_ = round;
    tested_window_ = round.window;
    return std::nullopt;
  }
  LateRound& first = *first_late_round_;
  const double tested_share = std::exchange(tested_window_, round.window) / first.window;
  first.min_rtt = std::max(first.min_rtt, round.min_rtt);
  // If all senders on a full link reduce their windows, the RTT falls in proportion.
  if (round.bytes_per_s > kMaxTestedRateShare * first.bytes_per_s || overflow_round_count_ > 0 ||
      tested_share > kMaxTestedWindowShare ||
      round.min_rtt < first.min_rtt * (1 + tested_share) / 2) {
    return std::nullopt;
  }
  const Duration increase = std::max(round.min_rtt - round.base_rtt - noise_, Duration{});
  noise_ = std::min(noise_ + std::chrono::duration_cast<Duration>(kDriftMargin * increase),
                    kMaxUsableRtt);
  return std::exchange(first_late_round_, std::nullopt)->window;
}

void DelayNoiseEstimator::handle_overflow() {
  noise_ /= 2;
  overflow_round_count_ = kUntestedRoundsAfterOverflow;
  end_late_rounds();
}

}  // namespace zinnia
