#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.h"

namespace zinnia {

enum class TrafficClass {
  // Packets and the log. Their rate is policed at ingress, so the window starts large and has a
  // high minimum: it exists to drain a backlog without overflowing the path.
  kInteractive,
  // Snapshots, which are paced and yield as soon as queueing delay rises.
  kBackground,
};

// The round-trip time, window and pacing of one sender.
class CongestionControl {
 public:
  // `initial_rtt` stands in until the first sample.
  CongestionControl(TrafficClass traffic_class, Duration initial_rtt);

  void handle_rtt_sample(Duration rtt);

  // `was_limited` says that the window, not the supply of data, limited the sender.
  void handle_delivery(uint64_t byte_count, bool was_limited);

  // Reduces the window, once for all losses among the segments sent before the last reduction.
  void handle_loss(Time sent_at, Time now);

  // The receiver answers again after a long silence. What was lost meanwhile shows no congestion,
  // and a backlog waits, so an interactive sender resumes slow start. It does so only up to the
  // initial window: the backlog has no rate limit, and would overflow the path's queue.
  void handle_outage_end(Time now);

  void handle_transmission(uint64_t byte_count, Time now);

  // A background sender that waits `delay` for a CPU at each wake-up must send more per wake-up,
  // and its RTT says nothing about the network. See journal/copying-on-a-saturated-host.md.
  void set_scheduling_delay(Duration delay);

  uint64_t get_window() const { return std::max(window_, scheduling_window_); }
  Duration get_probe_timeout() const;

  // How long after its transmission an overtaken segment counts as lost.
  Duration get_loss_delay() const;

  // How many bytes may be sent in one poll, and not before when.
  uint64_t get_burst_size() const;
  Time get_next_send_time() const { return next_send_time_; }

 private:
  uint64_t get_growth_per_rtt() const;
  void reduce_window(double factor);

  TrafficClass traffic_class_;
  uint64_t window_;
  Duration scheduling_delay_{};
  uint64_t scheduling_window_ = 0;
  uint64_t slow_start_limit_ = UINT64_MAX;
  // Of a background sender's latest sample.
  Duration queueing_delay_{};
  Time last_reduction_ = Time::min();
  Time next_send_time_ = Time::min();
  Duration smoothed_rtt_;
  Duration rtt_variation_{};
  Duration latest_rtt_;
  Duration min_rtt_ = Duration::max();
};

}  // namespace zinnia
