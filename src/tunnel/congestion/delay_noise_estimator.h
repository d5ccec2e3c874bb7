#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace zinnia {

// Measures the *noise* of a path: the part of its RTT above the base that no smaller window
// removes. It is measured when the RTT changes faster than a queue can, and inferred when the RTT
// stays high after the window was reduced. Both estimates decay, so a queue that was taken for
// noise drains later. See journal/noise-or-congestion.md.
class DelayNoiseEstimator {
 public:
  struct Round {
    Duration duration;
    double bytes_per_s;
    // By how much its least RTT exceeds the base.
    Duration delay;
    // Bytes have waited for the window or for pacing.
    bool was_blocked;
  };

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
  // Once per round trip.
  void finish_round(const Round& round);
  // Returns the window to restore, if the reductions of the consecutive late rounds had no effect.
  std::optional<double> add_late_round(const LateRound& round);
  void end_late_rounds() { first_late_round_.reset(); }
  // Loss has shown that at least a part of the estimate is a queue.
  void handle_overflow();

  Duration get_noise() const;

 private:
  bool is_backlogged() const;

  // Measured from abrupt increases that have lasted a round, and from abrupt decreases.
  Duration offset_{};
  Duration variation_{};
  Duration inferred_noise_{};
  // Single decreases raise `variation_` only this far in the current round.
  Duration noise_limit_{};

  double bytes_per_s_ = 0;
  Duration last_rtt_{};
  Time last_sample_time_{};
  // By how much the current decrease of the RTT exceeds that of a draining queue.
  Duration excess_decrease_{};
  // The part of the latest RTT that abrupt increases explain, and its minimum in the current round.
  // It returns to zero when the acknowledgements of a stall have arrived.
  Duration step_{};
  Duration min_step_{};
  Duration rtt_without_step_{};

  // Since the last blocked round, and since the sender last met its demand for a while.
  Duration unblocked_duration_{};
  Duration backlog_duration_{};
  // Its `min_rtt` is the highest of the consecutive late rounds.
  std::optional<LateRound> first_late_round_;
  // The window with which the datagrams of the next round were sent.
  double tested_window_ = 0;
  // For this many further rounds, a delay that outlasts a reduction is the other senders' queue.
  int overflow_round_count_ = 0;
};

}  // namespace zinnia
