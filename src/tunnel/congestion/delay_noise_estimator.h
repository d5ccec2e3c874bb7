#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace zinnia {

// Measures the *noise* of a path: the part of its RTT above the base that no smaller window
// removes. Two observations show it. Either the RTT falls faster than a queue drains, or it stays
// high after the window was reduced. The estimate decays, so a queue that was taken for noise
// drains later. See journal/noise-or-congestion.md.
class DelayNoiseEstimator {
 public:
  // A round trip whose least RTT was above the target, so that the window is reduced.
  struct LateRound {
    Duration min_rtt;
    Duration base_rtt;
    // Before the reduction, without the part that was unused.
    double window;
    double bytes_per_s;
  };

  // `byte_count` is what the acknowledgement of this sample covers.
  void add_sample(Duration rtt, uint64_t byte_count, Time now);
  // Once per round trip, with its delivery rate.
  void finish_round(double bytes_per_s, Duration duration);
  // Returns the window to restore, if the reductions of the consecutive late rounds had no effect.
  std::optional<double> add_late_round(const LateRound& round);
  void end_late_rounds() { first_late_round_.reset(); }
  // Loss has shown that at least a part of the estimate is a queue.
  void handle_overflow();

  Duration get_noise() const { return noise_; }

 private:
  Duration noise_{};
  // Single samples raise `noise_` only this far in the current round.
  Duration noise_limit_{};

  double bytes_per_s_ = 0;
  Duration last_rtt_{};
  Time last_sample_time_{};
  // By how much the current decrease of the RTT exceeds that of a draining queue.
  Duration excess_decrease_{};

  // Its `min_rtt` is the highest of the consecutive late rounds.
  std::optional<LateRound> first_late_round_;
  // The window with which the datagrams of the next round were sent.
  double tested_window_ = 0;
  // For this many further rounds, a delay that outlasts a reduction is the other senders' queue.
  int overflow_round_count_ = 0;
};

}  // namespace zinnia
