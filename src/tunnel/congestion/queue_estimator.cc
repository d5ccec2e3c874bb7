#include "tunnel/congestion/queue_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace zinnia {
namespace {

constexpr int kIntervalsPerRtt = 8;
constexpr Duration kMaxJitterStep = 250us;
// Below this rate, kMaxBurstNoise and kMaxNoise apply in proportion.
constexpr double kFastBytesPerSecond = 18e6;
// The bursts of a copy cause abrupt decreases of the RTT of up to this much.
constexpr Duration kMaxBurstNoise = 750us;
// Keeps the delay that a copy tolerates below the target delay of packets.
constexpr Duration kMaxNoise = 3ms;
// The largest increase per round, because one stall does not predict another.
constexpr Duration kMaxNoiseStep = 1ms;
constexpr Duration kNoiseHalfLife = 2s;
// Every copy on a link reduces its window in a late round. This many empty any queue of theirs.
constexpr int kMaxLateRoundCount = 4;
// Copies that fill a link empty its queue at least once in this many rounds.
constexpr int kRoundsPerPeriod = 24;
// A slower copy no longer yields to a delay that has become permanent.
constexpr double kSlowBytesPerSecond = 6e6;
// After it has been that slow for this long in total, this replaces both limits of the noise.
constexpr Duration kStarvationTimeout = 3s;
constexpr Duration kMaxStarvationNoise = 8ms;
// After twice that time, this limits the decreases of the RTT that no queue can explain.
constexpr Duration kMaxStarvationDrift = 32ms;
// A drift is short-lived, so a queue shows in the least RTT of this interval, if that has risen by
// more than kMaxFloorIncrease since the copy yielded to every delay.
constexpr Duration kFloorInterval = 250ms;
constexpr Duration kMaxFloorIncrease = 4ms;
// On a shorter path, noise comes from busy hosts, which a faster copy would load further.
constexpr Duration kMinWanRtt = 1ms;
// A longer round separates two copies.
constexpr Duration kMinIdleDuration = 1s;

}  // namespace

void QueueEstimator::add_sample(Duration rtt, Time now) {
  // A stall of either host causes one large decrease, or many at one time. Neither counts in full.
  const Duration decrease =
      std::clamp(std::exchange(last_rtt_, rtt) - rtt, {}, 4 * jitter_ + kMaxJitterStep);
  const Duration elapsed = now - std::exchange(last_sample_time_, now);
  if (elapsed > Duration{}) {
    jitter_ += (decrease - jitter_) / 16;
  }
  if (now >= next_interval_time_) {
    next_interval_time_ = now + rtt_.get_smoothed() / kIntervalsPerRtt;
    recent_rtts_ = {rtt, recent_rtts_.front()};
  }
  recent_rtts_.front() = std::min(recent_rtts_.front(), rtt);
  period_min_rtt_ = std::min(period_min_rtt_, rtt);
  raised_base_rtt_ = std::min(raised_base_rtt_, rtt);
  // A queue delays every segment. Jitter and the probe's burst delay only some.
  const Duration filtered_rtt = std::ranges::min(recent_rtts_);
  queueing_delay_ = std::max(filtered_rtt - get_base_rtt(), {});
  // The sender pauses after a reduction, so the next sample may be lower by the whole queue.
  if (now - rtt >= reduction_time_) {
    reduction_time_ = kNever;
    drained_rtt_ = {};
  }
  // Otherwise a queue's delay decreases by less than the elapsed time.
  drained_rtt_ = std::max(filtered_rtt, drained_rtt_ - elapsed);
  raise_noise(drained_rtt_ - filtered_rtt);
  check_standing_queue(rtt, now);
  if (slow_duration_ >= 2 * kStarvationTimeout) {
    noise_ = std::max(noise_, std::min(drained_rtt_ - filtered_rtt, kMaxStarvationDrift));
  }
}

void QueueEstimator::check_standing_queue(Duration rtt, Time now) {
  floor_rtt_ = std::min(floor_rtt_, rtt);
  if (slow_duration_ == Duration{}) {
    max_floor_rtt_ = {};
  } else if (now < floor_interval_end_) {
    return;
  } else if (slow_duration_ < kStarvationTimeout) {
    max_floor_rtt_ = std::max(max_floor_rtt_, floor_rtt_);
  } else if (slow_duration_ >= 2 * kStarvationTimeout &&
             floor_rtt_ > max_floor_rtt_ + kMaxFloorIncrease) {
    slow_duration_ = kStarvationTimeout;
    noise_ = std::min(noise_, kMaxStarvationNoise);
    raised_base_rtt_ = {};
  }
  floor_rtt_ = Duration::max();
  floor_interval_end_ = now + kFloorInterval;
}

void QueueEstimator::raise_noise(Duration noise) {
  noise_ = std::max(noise_, std::min(noise, noise_limit_));
}

Duration QueueEstimator::get_noise() const { return std::max(noise_ - burst_noise_, {}); }

void QueueEstimator::finish_round(bool is_late, double window, Time now) {
  const double bytes_per_s = window / (std::max(get_base_rtt(), Duration{1}) / 1.0s);
  const double rate_share = std::min(1.0, bytes_per_s / kFastBytesPerSecond);
  burst_noise_ = std::chrono::duration_cast<Duration>(kMaxBurstNoise * rate_share);
  const Duration elapsed = now - std::exchange(round_start_time_, now);
  if (elapsed > kMinIdleDuration) {
    slow_duration_ = {};
  } else if (bytes_per_s < kSlowBytesPerSecond) {
    slow_duration_ += elapsed;
  }
  noise_ =
      std::chrono::duration_cast<Duration>(noise_ * std::exp2(-1.0 * elapsed / kNoiseHalfLife));
  // A slow copy may be one of many on a full link, where all that it tolerates becomes a queue.
  const Duration max_noise =
      rtt_.get_minimum() < kMinWanRtt
          ? Duration{}
          : std::max(kMaxNoiseStep, std::chrono::duration_cast<Duration>(kMaxNoise * rate_share));
  const bool is_starving = slow_duration_ >= kStarvationTimeout;
  noise_limit_ = is_starving ? kMaxStarvationNoise : std::min(noise_ + kMaxNoiseStep, max_noise);
  if (is_late) {
    reduction_time_ = std::min(reduction_time_, now);
    min_late_delay_ =
        std::min(late_round_count_ == 0 ? Duration::max() : min_late_delay_, queueing_delay_);
  }
  late_round_count_ = is_late ? late_round_count_ + 1 : 0;
  if (late_round_count_ == kMaxLateRoundCount) {
    late_round_count_ = 0;
    raise_noise(min_late_delay_ * 3 / 4);
  }
  update_base_rtt(bytes_per_s);
}

void QueueEstimator::update_base_rtt(double bytes_per_s) {
  if (++period_round_count_ < kRoundsPerPeriod) {
    return;
  }
  if (bytes_per_s < kSlowBytesPerSecond) {
    queueing_delay_ = std::max(queueing_delay_ + get_base_rtt() - period_min_rtt_, {});
    raised_base_rtt_ = period_min_rtt_;
  }
  period_round_count_ = 0;
  period_min_rtt_ = Duration::max();
}

}  // namespace zinnia
