#pragma once

// Open-loop streams of packets over one link between two sites, in virtual time.

#include <cstdint>

#include "base/time.h"

namespace zinnia {

struct PathConditions {
  Duration rtt = 40ms;
  double link_bits_per_s = 3e9;
  // The longest wait at the link, or the depth of a policer's token bucket.
  Duration queue_limit = 50ms;
  bool is_policer = false;

  // The measured stream. It sends `initial_share` of its rate during the warm-up.
  double bits_per_s = 300e6;
  double initial_share = 1;
  // Its StreamSender::set_committed_rate().
  double committed_bits_per_s = 0;
  // Streams on paths of their own, which start within a second after the warm-up.
  int neighbor_count = 0;
  double neighbor_bits_per_s = 0;
  // They use the window of snapshots.
  bool are_neighbors_yielding = false;

  // The noise starts after the warm-up. Each direction loses this share of its datagrams, in bursts
  // of `loss_burst_length`.
  double loss_ratio = 0;
  int loss_burst_length = 1;
  // A delay of up to this much for each datagram, which reorders them.
  Duration jitter{};
  // Each direction adds a delay of up to `max_drift`, and draws it again every `drift_interval` on
  // average. It approaches the new value by at most `max_drift_slope` seconds per second.
  Duration max_drift{};
  Duration drift_interval = 20ms;
  double max_drift_slope = 1e6;
  // A constant further delay of the acknowledgements, or of the streams' own datagrams.
  Duration added_delay{};
  Duration added_forward_delay{};
  // Whether a decrease of the delay reorders datagrams, as it does in the lab.
  bool is_drift_reordering = false;
  // A switch alternates runs of `mean_run_duration` with stalls of a tenth of its limit or more.
  Duration max_sender_stall{};
  Duration max_receiver_stall{};
  Duration mean_run_duration = 30ms;

  // The results omit `settling_duration` after the warm-up, and cover `duration` from then on.
  Duration settling_duration{};
  Duration duration = 10s;
  uint64_t seed = 1;
};

struct PathResults {
  // Of the measured stream. Its one-way delays count from the scheduled time of each record.
  double bits_per_s = 0;
  double median_delay_ms = 0;
  double p99_delay_ms = 0;
  double max_delay_ms = 0;
  double retransmitted_share = 0;
  // Of the link, in the direction of the streams.
  double total_bits_per_s = 0;
  double median_queue_ms = 0;
  double p99_queue_ms = 0;
  double overflow_share = 0;
};

PathResults run_path_experiment(const PathConditions& conditions);

}  // namespace zinnia
