#pragma once

#include "tunnel/congestion/congestion_control.h"
#include "tunnel/congestion/random_loss_estimator.h"

namespace zinnia {

// What a congested path has learned of its bottleneck, for the path that takes over one of its
// streams. A handoff record holds these bytes.
struct Bottleneck {
  // Zero if no bottleneck is known.
  uint32_t window = 0;
  uint32_t loss_floor = 0;
  uint32_t loss_ppm = 0;
  uint32_t min_rtt_us = 0;
  uint32_t base_rtt_us = 0;
  uint32_t smoothed_rtt_us = 0;
  uint32_t rtt_variation_us = 0;
};

// The congestion control of a path's packets and logs. Their rate is policed at ingress, so the
// window starts large and has a high minimum: it exists to drain a backlog at the rate of the path.
//
// The window follows the delivery rate times the base RTT and a few milliseconds of queue. Sparse
// loss only lowers that queue, and heavy loss reduces the window. Transmissions are paced at about
// one window per RTT. See journal/backlog-after-an-outage.md.
class InteractiveControl final : public CongestionControl {
 public:
  using CongestionControl::CongestionControl;

  void handle_delivery(const Delivery& delivery, Time now) override;
  void handle_loss(uint64_t byte_count, Time sent_at, Time now) override;
  void handle_outage_end(Time now) override;
  void handle_transmission(uint64_t byte_count, Time now) override;
  // Takes each acknowledgement's counts of all the path's datagrams. See LossMeter.
  void add_datagrams(int64_t total_count, int64_t lost_count, Time now);
  void set_host_stall(Duration stall) { random_loss_.set_host_stall(stall); }
  uint64_t get_validated_window() const { return validated_window_; }
  double get_random_loss_ratio() const { return random_loss_.get_ratio(); }
  bool is_window_reduced() const { return window_ < kWindowAfterOutage; }
  Bottleneck describe_bottleneck() const;
  // Continues with the state of a path that has the same route.
  void inherit_state(const Bottleneck& bottleneck, Time now);
  // Only limits the window to the rate of a path that has another route.
  void limit_rate(const Bottleneck& bottleneck);

  uint64_t get_window() const override { return window_; }
  uint64_t get_burst_size() const override;

 private:
  static constexpr uint64_t kMinWindow = 32 * kKibibyte;
  // Loss without a queue may be random, so it reduces the window only this far.
  static constexpr uint64_t kMinWindowWithoutQueue = 128 * kKibibyte;
  // Heavy loss overrides both minimums.
  static constexpr uint64_t kMinWindowUnderHeavyLoss = 4 * kKibibyte;
  static constexpr uint64_t kInitialWindow = 2048 * kKibibyte;
  // A backlog has no rate limit, and the initial window would overflow a slower path.
  static constexpr uint64_t kWindowAfterOutage = 1024 * kKibibyte;
  // Added in each round without congestion, so that the senders on a path converge to equal shares.
  static constexpr uint64_t kMaxIncrement = 32 * kKibibyte;
  static constexpr uint64_t kMinBurst = 8 * kKibibyte;
  static constexpr uint64_t kMaxBurst = 256 * kKibibyte;

  // The measurements of at least one round trip.
  struct Round {
    Time start_time{};
    Time last_delivery_time = start_time;
    uint64_t delivered_bytes = 0;
    uint64_t lost_bytes = 0;
    Duration min_rtt = Duration::max();
    // The bytes acknowledged at `last_delivery_time`, and the most at any one time. A bottleneck
    // delivers continuously, so that many waited for a stalled host and not in the path's queue.
    uint64_t batch_bytes = 0;
    uint64_t max_batch_bytes = 0;
    bool was_limited = false;
    bool was_blocked = false;
    // Of all the path's datagrams.
    int64_t total_count = 0;
    int64_t lost_count = 0;
    bool has_reordering = false;
  };

  void finish_round(Time now);
  Duration get_base_rtt() const { return std::max(get_rtt().get_minimum(), raised_base_rtt_); }
  Duration get_target_delay() const;
  // The part of the RTT that stalls of either switch explain. Zero if the target delay absorbs it.
  Duration estimate_stall_delay() const;
  Duration get_target_rtt() const;
  Duration get_pacing_period() const;
  void reduce_for_loss(const Round& round, double target_window);
  void set_window(double byte_count);

  uint64_t window_ = kInitialWindow;
  // Loss reduces the window only this far. It falls while the loss exceeds kHeavyLossRatio.
  double loss_floor_ = kMinWindowWithoutQueue;
  // The largest window that a measured delivery rate has justified since the last reduction.
  uint64_t validated_window_ = 0;
  // The least RTT since a queue outlasted the reduction to kMinWindow.
  Duration raised_base_rtt_{};
  // The moving mean of the rounds' shares of lost bytes.
  double loss_ratio_ = 0;
  // The loss of an earlier transmission is ignored.
  Time loss_horizon_ = Time::min();
  // The recent datagrams that arrived late. As many further gaps are taken for reordering.
  int64_t late_count_ = 0;
  // The remaining rounds in which the queue counts as short.
  int overflow_round_count_ = 0;
  Round round_;
  RandomLossEstimator random_loss_{get_rtt()};
};

}  // namespace zinnia
