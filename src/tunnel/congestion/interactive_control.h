#pragma once

#include "base/bytes.h"
#include "tunnel/congestion/congestion_control.h"
#include "tunnel/congestion/delay_noise_estimator.h"
#include "tunnel/congestion/random_loss_estimator.h"

namespace zinnia {

// What a path has learned of its capacity, for the path that takes over one of its streams. A
// handoff record holds these bytes.
struct Bottleneck {
  // The fields that `bytes` lacks are zero.
  static Bottleneck parse_bytes(Bytes bytes);
  bool is_empty() const { return window == 0 && carried_bytes_per_ms == 0; }

  // This and the next six fields are zero unless the path is congested.
  uint32_t window = 0;
  uint32_t loss_floor = 0;
  uint32_t loss_ppm = 0;
  uint32_t min_rtt_us = 0;
  uint32_t base_rtt_us = 0;
  uint32_t smoothed_rtt_us = 0;
  uint32_t rtt_variation_us = 0;
  // The recent delivery rate of a path that is not congested.
  uint32_t carried_bytes_per_ms = 0;
};

// The congestion control of a path's packets and logs. Their rate is policed at ingress, so the
// window starts large and has a high minimum: it exists to drain a backlog at the rate of the path.
//
// The window follows the delivery rate times the base RTT and a few milliseconds of queue. Sparse
// loss only lowers that queue, and heavy loss reduces the window. Transmissions are paced at about
// one window per RTT. See journal/backlog-after-an-outage.md.
class InteractiveControl final : public CongestionControl {
 public:
  // Needless repairs widen the reordering margin of `rtt`.
  explicit InteractiveControl(RttEstimator& rtt) : CongestionControl(rtt), mutable_rtt_(rtt) {}

  void handle_delivery(const Delivery& delivery, Time now) override;
  void handle_loss(uint64_t byte_count, Time sent_at, Time now) override;
  void handle_outage_end(Time now) override;
  void handle_transmission(uint64_t byte_count, Time now) override;
  // The base RTT of the former route does not apply.
  void handle_route_change(Time now);
  // Takes each acknowledgement's counts of all the path's datagrams. See LossMeter.
  void add_datagrams(int64_t total_count, int64_t lost_count, Time now);
  // The longest recent stalls of this switch's thread and of the peer's. See StallMeter.
  void set_host_stalls(Duration local_stall, Duration peer_stall);
  // Raises the window for a rate that a proof or a predecessor has shown the route to carry.
  void expect_rate(double bytes_per_s);
  Duration get_local_stall() const { return local_stall_; }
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
    bool was_full = false;
    // Of all the path's datagrams.
    int64_t total_count = 0;
    int64_t lost_count = 0;
    // The most that one acknowledgement has reported as lost.
    int64_t max_burst_count = 0;
    // Less the datagrams that have arrived late.
    int64_t net_lost_count = 0;
    bool has_reordering = false;
  };

  void grow_window(double byte_count, Duration rtt);
  void end_fast_growth();
  void finish_round(Time now);
  // The share of the round's bytes whose loss may show congestion.
  double compute_loss_ratio(const Round& round) const;
  void reduce_for_delay(const Round& round, double target_window);
  Duration get_base_rtt() const {
    return std::max(std::min(get_rtt().get_minimum(), max_base_rtt_), raised_base_rtt_);
  }
  Duration get_target_delay() const;
  // The part of the RTT that stalls of either switch explain. Zero if the target delay absorbs it.
  Duration estimate_stall_delay() const;
  // The longest RTT without a queue.
  Duration get_unloaded_rtt() const;
  Duration get_target_rtt() const;
  bool has_queue() const;
  Duration get_pacing_period() const;
  void reduce_for_loss(const Round& round, double target_window);
  void set_window(double byte_count);

  RttEstimator& mutable_rtt_;
  uint64_t window_ = kInitialWindow;
  // Waits for the first RTT sample.
  double expected_bytes_per_s_ = 0;
  // The window doubles per round trip after this many further rounds without a queue.
  int slow_round_count_ = 0;
  // The window at the start of the previous round and of the current one.
  std::array<uint64_t, 2> round_windows_{kInitialWindow, kInitialWindow};
  Duration local_stall_{};
  // The delivery rate of the previous round.
  double former_bytes_per_s_ = 0;
  // Loss reduces the window only this far. It falls while the loss exceeds kHeavyLossRatio.
  double loss_floor_ = kMinWindowWithoutQueue;
  // The largest window that a measured delivery rate has justified since the last reduction.
  uint64_t validated_window_ = 0;
  // The least RTT since a queue outlasted the reduction to kMinWindow.
  Duration raised_base_rtt_{};
  // A standing queue raises the path's minimum RTT too. The base follows that slowly, and a longer
  // route counts as noise meanwhile.
  Duration max_base_rtt_ = Duration::max();
  // The moving mean of the rounds' shares of lost bytes.
  double loss_ratio_ = 0;
  // The loss of an earlier transmission is ignored.
  Time loss_horizon_ = Time::min();
  // The recent datagrams that arrived late. As many further gaps are taken for reordering.
  int64_t late_count_ = 0;
  // The remaining rounds in which the queue counts as short.
  int overflow_round_count_ = 0;
  Round round_;
  DelayNoiseEstimator noise_;
  RandomLossEstimator random_loss_{get_rtt()};
};

}  // namespace zinnia
