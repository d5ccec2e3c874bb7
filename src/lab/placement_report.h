#pragma once

#include <absl/status/statusor.h>

#include "lab/lab.h"
#include "zinnia/report.pb.h"

namespace zinnia::lab {

struct Observations;

// Where the replicas are and what they carry, as the API reports it.
struct PlacementSnapshot {
  proto::SwitchList switches;
  proto::SliceList slices;
  proto::PlannerSettings settings;
};

absl::StatusOr<PlacementSnapshot> read_placement(Lab& lab);

// The sum over sites of the switches that the site's replicas need: the largest of total demand
// over usable capacity for each resource, and of the machine count for anti-affinity, both after
// the loss of one machine.
size_t compute_lower_bound(const PlacementSnapshot& snapshot);

// Adds the group `placement` if the scenario had an `operation` event, and a violation for each
// switch on standby that holds a replica at the end.
void add_placement(const Observations& observations, proto::Report& report);

}  // namespace zinnia::lab
