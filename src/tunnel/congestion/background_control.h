#pragma once

#include "tunnel/congestion/congestion_control.h"
#include "tunnel/congestion/queue_estimator.h"
#include "tunnel/path/capacity_probe.h"

namespace zinnia {

// The congestion control of a path's snapshots, which yield as soon as queueing delay rises.
//
// A smaller window tolerates more delay, as in Swift's flow scaling, so the paths that share a link
// converge to equal shares without knowing of each other. See journal/path-congestion.md.
class BackgroundControl final : public CongestionControl {
 public:
  using CongestionControl::CongestionControl;

  void handle_delivery(const Delivery& delivery, Time now) override;
  void handle_loss(uint64_t byte_count, Time sent_at, Time now) override;
  void handle_transmission(uint64_t byte_count, Time now) override;
  // `stall` is the sum of the longest recent stalls of both switches' threads. See StallMeter.
  void set_host_stall(Duration stall) { host_stall_ = stall; }
  uint64_t get_window() const override;
  uint64_t get_burst_size() const override;

 private:
  static constexpr double kMinWindow = 2 * kKibibyte;
  static constexpr double kMinInitialWindow = 4 * kKibibyte;
  static constexpr uint64_t kMinBurst = kKibibyte;
  static constexpr uint64_t kMaxBurst = 56 * kKibibyte;
  static constexpr uint64_t kWindowPerMillisecondOfDelay = 64 * kKibibyte;
  static constexpr uint64_t kMaxBatchWindow = 256 * kKibibyte;
  static constexpr uint64_t kMaxSchedulingWindow = 1024 * kKibibyte;

  void finish_round(Time now);
  // Returns false if the recent loss is too heavy to be random.
  bool tolerate_loss(uint64_t byte_count, Time now);
  double get_growth_per_rtt() const;
  void set_window(double byte_count);
  bool is_long_path() const;
  Duration get_max_queueing_delay() const;
  // The least window on a path whose delay is that of the two switches' batches.
  uint64_t get_batch_window() const;
  bool is_probing() const;
  uint64_t get_probe_burst_size() const;

  double window_ = kMinInitialWindow;
  Duration host_stall_{};
  Time last_send_time_ = Time::min();
  QueueEstimator queue_{get_rtt()};
  Time round_end_ = Time::min();
  bool was_round_late_ = false;
  // Since the window last started. A loss shows that the network is the limit, not a CPU.
  bool has_seen_loss_ = false;
  // The cumulative sum of the lost bytes beyond the share that may be random.
  double excess_lost_bytes_ = 0;
  // Until then, every loss counts as congestion.
  Time policed_until_ = Time::min();
  // The losses of everything sent before `loss_event_time_` reduce the window only this far.
  double loss_event_window_ = 0;
  Time loss_event_time_ = Time::min();
  // The window grows exponentially again after this many further rounds without congestion.
  int slow_round_count_ = 0;
  CapacityProbe probe_;
};

}  // namespace zinnia
