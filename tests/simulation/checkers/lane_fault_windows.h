#pragma once

#include <map>

#include "base/time_interval.h"
#include "simulation/faults.h"

namespace zinnia::simulation {

struct LanePacket {
  uint32_t flow_index = 0;
  Time send_time{};
  Time delivery_time = kNever;
  // Gateway indexes.
  std::optional<size_t> ingress_lane;
  std::optional<size_t> egress_lane;
  // Determines the addresses, and so the egress lane. It changes when the flow is replaced.
  uint32_t host_index = 0;
};

// Decides which losses the faults of lanes excuse: those of packets that were in flight during a
// fault's window, and that entered at its gateway or may have been queued for it.
class LaneFaultWindows {
 public:
  // `settling_time` is how long after the end of all faults a session may still end.
  LaneFaultWindows(Cluster& cluster, Duration settling_time)
      : cluster_(cluster), settling_time_(settling_time) {}

  // Opens a window for each of `targets`. One that is no gateway stands for all gateways.
  void open_windows(const Processes& targets);
  bool has_open_window() const { return !windows_.empty() && !is_closed(windows_.back()); }
  // The gateways to which the tenant sends on both sides now.
  void record_used_lanes(const std::vector<size_t>& gateway_indexes);
  // The lane may lose its egress from `time` on, until the tenant begins to use it again.
  void end_lane_use(size_t gateway_index, Time time);

  // `flow` has the packets of one flow in the order of sending, and the last one has arrived.
  bool is_loss_excused(std::span<const LanePacket* const> flow, size_t lost_index) const;

 private:
  struct Window {
    size_t gateway_index;
    TimeInterval interval;
  };

  static bool is_closed(const Window& window) { return window.interval.latest != kNever; }
  void close_windows();
  // Whether the lane was in use throughout `interval`.
  bool was_lane_used(size_t gateway_index, TimeInterval interval) const;

  Cluster& cluster_;
  const Duration settling_time_;
  std::vector<Window> windows_;
  Time last_fault_time_{};
  // By gateway index. The last interval of a lane in use ends with kNever.
  std::map<size_t, std::vector<TimeInterval>> use_intervals_;
  std::vector<size_t> used_lanes_;
};

}  // namespace zinnia::simulation
