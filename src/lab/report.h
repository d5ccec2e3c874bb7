#pragma once

#include <cstdint>
#include <string>

#include "lab/event_runner.h"
#include "lab/windows.h"
#include "lab/workload.h"
#include "zinnia/report.pb.h"

namespace zinnia::lab {

inline constexpr uint32_t kReportVersion = 1;

// CPU time during a window without moves and faults.
struct CpuUsage {
  // The packets that arrived in the window. Under overload, more were sent.
  uint64_t delivered_count = 0;
  // Of the switches that hosted a primary, and of all switches and gateways.
  double primary_seconds = 0;
  double total_seconds = 0;
};

// Everything that a run observed.
struct Observations {
  // From the first `apply` until every slice was protected.
  Duration creation_duration{};
  // From the start of the traffic, and from the end of the warm-up, until the traffic stopped.
  traffic::Window traffic_window;
  traffic::Window measurement;
  WorkloadResults workload;
  EventResults events;
  CpuUsage cpu;
  uint64_t config_change_count = 0;
  ReplicaHistory replicas;
  // Of the topology.
  std::vector<NetworkRule> links;
  Duration switch_rtt{};
  std::vector<InitialPlacement> initial_placements;
  // The switches before the first event; the slices and moves after the last.
  proto::SwitchList switches;
  proto::SliceList slices;
  proto::MoveList moves;
  // Before the traffic stopped. Read only if events.placement_before is set.
  PlacementSnapshot placement_after;
};

proto::Report build_report(const Observations& observations);

// The report of a run that `error` ended early, with the violations among the packets that had
// arrived. Only `workload.traffic` and `switch_rtt` of `observations` need to be set.
proto::Report build_aborted_report(const absl::Status& error, const Observations& observations);

// `values` must not be empty.
double compute_median(std::vector<double> values);

// Whether the run was valid and broke no promise.
bool has_passed(const proto::Report& report);

// A summary for people, ending with the verdict.
std::string format_report(const proto::Report& report);

}  // namespace zinnia::lab
