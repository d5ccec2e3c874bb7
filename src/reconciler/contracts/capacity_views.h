#pragma once

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// The declared links, and every link and switch with a commitment.
ViewBuilder<proto::CapacityList> scan_capacity(const ClusterState& state);

// A line for each resource whose commitments exceed it.
std::vector<std::string> list_capacity_problems(const ClusterState& state);

// Returns a line if the slice exceeds a `max_delay_ms`, and otherwise an empty string.
std::string describe_delay_problem(const ClusterState& state, const std::string& slice_name);

}  // namespace zinnia::reconciler
