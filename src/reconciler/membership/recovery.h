#pragma once

// Recovery of a vswitch without a majority. One transaction fences the replicas, and a second names
// the survivor, which a repair then gives its backups. survivor_rules.h makes the decisions.

#include "reconciler/replicas/vswitch_step.h"

namespace zinnia::reconciler {

// Fences, names a survivor or withdraws the fence, if one of these is due.
void advance_recovery(const VSwitchStep& vswitch);

// Whether no primary is known to serve the vswitch.
bool is_waiting_for_replica(const ClusterState& state, const proto::Placement& placement);
// The error for a request without `accept_state_loss`.
absl::Status refuse_unconfirmed_recovery();

// Lets those of `vswitches` that wait for a switch recover without it.
absl::Status force_recovery(Step& step, std::span<const proto::VSwitchRecord* const> vswitches,
                            const proto::RecoverRequest& request);

}  // namespace zinnia::reconciler
