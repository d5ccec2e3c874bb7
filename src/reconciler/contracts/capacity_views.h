#pragma once

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// The declared links, and every link and switch with a commitment.
proto::CapacityList build_capacity_list(const ClusterState& state);

// A line for each resource whose commitments exceed it, and for each exceeded `max_delay_ms`.
std::vector<std::string> list_contract_problems(const ClusterState& state);

}  // namespace zinnia::reconciler
