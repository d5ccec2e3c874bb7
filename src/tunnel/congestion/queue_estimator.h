#pragma once

#include <array>

#include "tunnel/congestion/rtt_estimator.h"

namespace zinnia {

// Separates the queueing delay that copies cause on a path from the delay that they do not cause.
// See journal/copying-over-a-noisy-path.md.
class QueueEstimator {
 public:
  explicit QueueEstimator(const RttEstimator& rtt) : rtt_(rtt) {}

  void add_sample(Duration rtt, Time now);
  // Once per round trip. `is_late` means that the caller reduces its `window` now.
  void finish_round(bool is_late, double window, Time now);

  // The RTT without a queue. It exceeds the path's minimum if that no longer occurs.
  Duration get_base_rtt() const { return std::max(rtt_.get_minimum(), raised_base_rtt_); }
  Duration get_queueing_delay() const { return queueing_delay_; }
  // The mean decrease between consecutive samples. A growing queue does not raise it.
  Duration get_jitter() const { return jitter_; }
  // The recent peak of the errors of get_queueing_delay(), less what the copy's own bursts cause.
  Duration get_noise() const;

 private:
  void raise_noise(Duration noise);
  // Ends the tolerance of a large drift while it conceals a standing queue.
  void check_standing_queue(Duration rtt, Time now);
  void update_base_rtt(double bytes_per_s);

  const RttEstimator& rtt_;
  // The least sample of the current interval, and of the previous one.
  std::array<Duration, 2> recent_rtts_{Duration::max(), Duration::max()};
  Time next_interval_time_ = Time::min();
  Duration queueing_delay_{};
  Duration jitter_{};
  Duration last_rtt_{};
  Time last_sample_time_{};

  Duration noise_{};
  // For the round that started at `round_start_time_`.
  Duration noise_limit_{};
  Duration burst_noise_{};
  Time round_start_time_{};
  // For how long in total the current copy has been slow.
  Duration slow_duration_{};
  // The least filtered RTT that a draining queue explains at `last_sample_time_`.
  Duration drained_rtt_{};
  // Of the earliest reduction of the window whose effect has not been sampled.
  Time reduction_time_ = kNever;
  // The consecutive late rounds, and their least queueing delay.
  int late_round_count_ = 0;
  Duration min_late_delay_{};

  // The least sample until `floor_interval_end_`, and the highest such before the copy starved.
  Duration floor_rtt_ = Duration::max();
  Duration max_floor_rtt_{};
  Time floor_interval_end_ = Time::min();

  Duration raised_base_rtt_{};
  // The rounds of the current period, and their least sample.
  int period_round_count_ = 0;
  Duration period_min_rtt_ = Duration::max();
};

}  // namespace zinnia
