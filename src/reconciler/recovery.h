#pragma once

// Recovery takes two transactions: one seals the replicas, and one records the new replica set.

#include "reconciler/vswitch_step.h"

namespace zinnia::reconciler {

void seal_replicas(const VSwitchStep& vswitch, const std::string& reason);

// In PHASE_SEALING, records the new replica set once the sealed replicas provably hold everything
// committed, or once every other replica is provably gone.
void complete_recovery(const VSwitchStep& vswitch);

// Lets the selected vswitches that wait for a switch recover without it.
absl::Status force_recovery(Step& step, const proto::RecoverRequest& request);

// The replicas that have neither answered the seal nor restarted.
MemberList list_awaited_members(const ClusterState& state, const proto::Placement& placement);

}  // namespace zinnia::reconciler
