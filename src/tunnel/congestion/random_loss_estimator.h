#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "tunnel/congestion/rtt_estimator.h"

namespace zinnia {

// Measures the share of datagrams that a path loses at any rate. A policer or a short queue also
// drops datagrams without a delay, but not at half of the rate that it has just delivered. A
// *probe* therefore sends at that rate for a few round trips.
class RandomLossEstimator {
 public:
  explicit RandomLossEstimator(const RttEstimator& rtt) : rtt_(rtt) {}

  // Notes persistent loss at this delivery rate, which may start a probe.
  void handle_lossy_round(double delivered_bytes_per_s, Time now);
  // Notes that every datagram of a round has waited in a queue, which explains the next losses.
  void handle_standing_queue(Time now);
  // Notes that another path has found a queue on the same route. A probe after each move would
  // halve the rate of a full link.
  void inherit_queue(Time now);
  // See LossMeter.
  void add_datagrams(int64_t total_count, int64_t lost_count, Time now);
  // `stall` is the sum of the longest recent stalls of both switches' threads. See StallMeter.
  void set_host_stall(Duration stall) { host_stall_ = stall; }
  Duration get_host_stall() const { return host_stall_; }
  void cancel_probe() { probe_bytes_per_s_.reset(); }

  // The rate that the sender must not exceed, during a probe.
  std::optional<double> get_probe_bytes_per_s() const { return probe_bytes_per_s_; }
  // Whether the path carried traffic without loss until a few seconds ago.
  bool is_loss_new(Time now) const { return now < new_loss_end_; }
  double get_ratio() const { return ratio_; }
  // The loss ratio that shows no congestion. It includes a margin, because losses come in bursts.
  double get_tolerated_ratio() const { return ratio_ + std::min(2 * ratio_, kMaxMargin); }

 private:
  static constexpr double kMaxMargin = 0.1;

  struct Sample {
    Time start_time{};
    int64_t total_count = 0;
    int64_t lost_count = 0;
    // The datagrams whose acknowledgement showed no queueing delay.
    int64_t undelayed_count = 0;
  };

  bool is_undelayed(Time now) const;
  void update_loss_onset(int64_t total_count, int64_t lost_count, Time now);

  const RttEstimator& rtt_;
  double ratio_ = 0;
  std::optional<double> probe_bytes_per_s_;
  Time next_probe_time_ = Time::min();
  int backoff_factor_ = 0;
  Sample sample_;
  // The current interval of the search for a time without loss.
  Sample interval_;
  Time new_loss_end_ = Time::min();
  Time jitter_end_ = Time::min();
  Duration host_stall_{};
};

}  // namespace zinnia
