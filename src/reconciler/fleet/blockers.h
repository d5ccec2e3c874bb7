#pragma once

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// Appends what stopping switch `name` now would harm: each replica, unacknowledged output, relay
// and attachment.
void add_blockers(const ClusterState& state, const std::string& name,
                  std::vector<std::string>& blockers);

// Replaces view.blockers with the first of `blockers` and the number of the others.
void set_blockers(proto::OperationView& view, std::span<const std::string> blockers);

}  // namespace zinnia::reconciler
