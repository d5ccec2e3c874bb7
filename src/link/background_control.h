#pragma once

#include <array>

#include "link/capacity_probe.h"
#include "link/congestion_control.h"

namespace zinnia {

// The congestion control of snapshots, which yield as soon as queueing delay rises. See
// journal/copying-over-a-congested-link.md.
class BackgroundControl final : public CongestionControl {
 public:
  explicit BackgroundControl(Duration initial_rtt);

  void handle_rtt_sample(Duration rtt) override;
  void handle_delivery(const Delivery& delivery, Time now) override;
  // Reduces the window, once for all losses among the segments sent before the last reduction.
  void handle_loss(uint64_t byte_count, Time sent_at, Time now) override;
  void handle_transmission(uint64_t byte_count, Time now) override;
  void set_scheduling_delay(Duration delay) override;
  uint64_t get_window() const override;
  uint64_t get_burst_size() const override;

 private:
  static constexpr uint64_t kMinWindow = 32 * kKibibyte;
  static constexpr uint64_t kInitialWindow = 64 * kKibibyte;
  // The least growth per round trip, apart from the effect of queueing delay.
  static constexpr uint64_t kMinIncrement = 8 * kKibibyte;
  static constexpr uint64_t kMinBurst = 4 * kKibibyte;
  static constexpr uint64_t kMaxBurst = 56 * kKibibyte;
  static constexpr uint64_t kWindowPerMillisecondOfDelay = 64 * kKibibyte;
  static constexpr uint64_t kMaxSchedulingWindow = 1024 * kKibibyte;

  uint64_t get_growth_per_rtt() const;
  void reduce_window(double factor);
  bool is_long_path() const;
  Duration get_max_queueing_delay() const;
  bool is_probing() const;

  uint64_t window_ = kInitialWindow;
  // Of the latest sample.
  Duration queueing_delay_{};
  Duration min_rtt_ = Duration::max();
  // The least RTT of the deliveries in the current interval, and in the previous one.
  std::array<Duration, 2> recent_rtts_{Duration::max(), Duration::max()};
  Time next_interval_time_ = Time::min();
  Time last_reduction_ = Time::min();
  // Sets the growth of the window until the path is first found full.
  std::optional<CapacityProbe> probe_;
};

}  // namespace zinnia
