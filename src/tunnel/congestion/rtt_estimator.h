#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"

namespace zinnia {

// The round-trip time of one path, and the timeouts that follow from it (RFC 9002).
class RttEstimator {
 public:
  // `rtt` includes `ack_delay`, the time for which the peer held its acknowledgement.
  void add_sample(Duration rtt, Duration ack_delay, Time now);

  // Takes over the estimates of another path with the same route. The samples of this one may be
  // outdated, or all include the queue that the other has built.
  void inherit_estimates(Duration minimum, Duration smoothed, Duration variation);
  // A datagram has arrived after a later one.
  void handle_reordering(Time now) { reordering_time_ = now; }
  // A round trip has repaired datagrams that were only late. See RFC 8985, section 6.2.
  void widen_reordering_margin();

  bool has_sample() const { return window_end_ != Time::min(); }
  // Of the last 10 to 20 s. Each of the four is zero without a sample.
  Duration get_minimum() const { return std::ranges::min(minimums_); }
  Duration get_smoothed() const { return smoothed_; }
  Duration get_latest() const { return latest_; }
  Duration get_variation() const { return variation_; }

  // How much later than the round-trip time an acknowledgement may normally arrive.
  Duration get_ack_margin() const;
  // Whether the round trip is long enough for an overflowing queue to explain a loss.
  bool has_queue() const;
  // The same, unless the delay is jitter: single round trips keep falling far below the mean.
  bool has_standing_queue() const { return has_queue() && jitter_score_ < kMinJitterScore; }
  // How long after its transmission an overtaken datagram counts as lost.
  Duration get_loss_delay() const;

 private:
  static constexpr double kMinJitterScore = 1.5;

  // Returns true if every sample for a while was far longer than the minimum.
  bool detect_longer_route(Duration rtt, Time now);

  // Of the current window and the previous one.
  std::array<Duration, 2> minimums_{};
  Time window_end_ = Time::min();
  // The consecutive samples that were far longer than the minimum, and the time of the first.
  int long_sample_count_ = 0;
  Time first_long_sample_time_{};
  Duration smoothed_{};
  Duration variation_{};
  Duration latest_{};
  Time reordering_time_ = Time::min();
  // Halves with each window of the minimum.
  Duration reordering_margin_{};
  // A decaying count of the samples that fell abruptly to under half of the mean delay.
  double jitter_score_ = 0;
};

}  // namespace zinnia
