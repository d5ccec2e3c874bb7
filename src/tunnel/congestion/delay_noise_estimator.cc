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
// then falls by up to this multiple of the elapsed time, and it rises as fast when they resume.
constexpr int kMaxQueueSlope = 8;
// The longest burst of another sender. It delays the next datagram by less than the time in which
// this path delivers as many bytes.
constexpr double kMaxForeignBurstBytes = 256 * 1024;
// Both directions may be delayed at once, and a decrease shows only one.
constexpr int kDecreaseWeight = 2;
// A smaller reduction of the window proves nothing, because the other senders' growth hides it.
constexpr double kMaxTestedWindowShare = 0.89;
// On a full link, the delivery rate stays the same while the queue drains.
constexpr double kMaxTestedRateShare = 0.8;
// A delay that has drifted this far may drift further.
constexpr double kDriftMargin = 1.5;
// Senders that target only their own delay keep a shorter queue.
constexpr Duration kMinPersistentNoise = 16ms;
// A sender has met its demand after this time without a blocked round.
constexpr Duration kMinUnblockedDuration = 1s;
// On a link with room, an inference ends a backlog sooner. After that, the delay is probably the
// queue of other senders, which would raise their estimates above each other's.
constexpr Duration kMaxBacklogDuration = 4s;
constexpr double kMaxTestedRateShareInBacklog = 0.25;
constexpr int kUntestedRoundsAfterOverflow = 64;

Duration scale_noise(Duration noise, double factor) {
  return std::min(std::chrono::duration_cast<Duration>(noise * factor), kMaxUsableRtt);
}

}  // namespace

Duration DelayNoiseEstimator::get_noise() const {
  return std::clamp(scale_noise(std::max(offset_, step_), kDriftMargin) + variation_,
                    inferred_noise_, kMaxUsableRtt);
}

bool DelayNoiseEstimator::is_backlogged() const { return backlog_duration_ > kMaxBacklogDuration; }

void DelayNoiseEstimator::add_sample(Duration rtt, uint64_t byte_count, Time now) {
  const Duration increase = rtt - std::exchange(last_rtt_, rtt);
  const Duration elapsed = now - std::exchange(last_sample_time_, now);
  if (bytes_per_s_ == 0) {
    return;
  }
  // A queue also drains while the sender pauses. Only the time that these bytes stand for counts.
  const auto send_duration = std::chrono::duration_cast<Duration>(1.0s * byte_count / bytes_per_s_);
  excess_decrease_ = std::max(
      excess_decrease_ + std::min(-increase, send_duration) - kMaxQueueSlope * elapsed, Duration{});
  variation_ = std::max(variation_, std::min(kDecreaseWeight * excess_decrease_, noise_limit_));

  step_ = std::clamp(rtt - rtt_without_step_, Duration{}, step_);
  min_step_ = std::min(min_step_, step_);
  const Duration send_interval = std::max(elapsed - increase, send_duration);
  if (increase > kMaxQueueSlope * send_interval &&
      bytes_per_s_ * (increase / 1.0s) > kMaxForeignBurstBytes) {
    step_ += increase;
    rtt_without_step_ = rtt - step_;
  }
}

void DelayNoiseEstimator::finish_round(const Round& round) {
  bytes_per_s_ = round.bytes_per_s;
  overflow_round_count_ = std::max(overflow_round_count_ - 1, 0);
  unblocked_duration_ = round.was_blocked ? Duration{} : unblocked_duration_ + round.duration;
  backlog_duration_ =
      unblocked_duration_ > kMinUnblockedDuration ? Duration{} : backlog_duration_ + round.duration;

  offset_ = std::max(offset_, min_step_);
  const double decay = std::exp2(-1.0 * round.duration / kDelayNoiseHalfLife);
  // While the delay lasts, a decay would cause a backlog on a link with room.
  if ((round.was_blocked && is_backlogged()) ||
      round.delay < std::max(offset_ / 2, kMinPersistentNoise)) {
    offset_ = scale_noise(offset_, decay);
  }
  variation_ = scale_noise(variation_, decay);
  inferred_noise_ = scale_noise(inferred_noise_, decay);
  min_step_ = step_ = scale_noise(step_, decay);
  noise_limit_ = std::min(2 * get_noise() + kDelayNoiseStep, kMaxUsableRtt);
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
  const double max_rate_share =
      is_backlogged() ? kMaxTestedRateShareInBacklog : kMaxTestedRateShare;
  // If all senders on a full link reduce their windows, the RTT falls in proportion.
  if (round.bytes_per_s > max_rate_share * first.bytes_per_s || overflow_round_count_ > 0 ||
      tested_share > kMaxTestedWindowShare ||
      round.min_rtt < first.min_rtt * (1 + tested_share) / 2) {
    return std::nullopt;
  }
  const Duration noise = get_noise();
  const Duration increase = std::max(round.min_rtt - round.base_rtt - noise, Duration{});
  inferred_noise_ =
      std::min(noise + scale_noise(increase, is_backlogged() ? 1 : kDriftMargin), kMaxUsableRtt);
  return std::exchange(first_late_round_, std::nullopt)->window;
}

void DelayNoiseEstimator::handle_overflow() {
  for (Duration* estimate : {&offset_, &variation_, &inferred_noise_, &step_, &min_step_}) {
    *estimate /= 2;
  }
  overflow_round_count_ = kUntestedRoundsAfterOverflow;
  end_late_rounds();
}

}  // namespace zinnia
