#pragma once

// The choice of a site for a replica set that has no member yet.

#include "reconciler/fleet/candidates.h"
#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// The sites of the slice's active gateways and lanes. The writes of `step` take precedence.
std::set<std::string> list_gateway_sites(const ClusterState& state, const proto::SliceRecord& slice,
                                         const Step* step = nullptr);

// Like ReplicaSelector::select_replicas(), in the first site that has room:
// 1. `required_site`, if that is not empty, and then only the sites to which it is evacuated;
// 2. within the slice's max_rtt_ms: `request.site`, and then those nearest to the slice's gateways;
// 3. the same beyond that bound, which `zinnia status` reports.
absl::StatusOr<std::vector<std::string>> select_new_replicas(const Step& step,
                                                             ReplicaSelector& selector,
                                                             const proto::SliceRecord& slice,
                                                             PlacementRequest request,
                                                             const std::string& required_site = "");

}  // namespace zinnia::reconciler
