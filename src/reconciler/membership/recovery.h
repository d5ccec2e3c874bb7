#pragma once

// Recovery takes three transactions. The first seals the replicas, and the second proposes a new
// replica set, which starts at once. The third records the outcome of the replicas' vote
// (replication/seal_vote.h). A vote without an outcome ends with a repeated seal, which allows no
// fallback, so that its set is recorded without a proposal.

#include "reconciler/membership/vswitch_step.h"

namespace zinnia::reconciler {

void seal_replicas(const VSwitchStep& vswitch, const std::string& reason);

// In PHASE_SEALING, chooses the new replica set once the sealed replicas provably hold everything
// committed, or once every other replica is provably gone.
void complete_recovery(const VSwitchStep& vswitch);

// Lets the selected vswitches that wait for a switch recover without it.
absl::Status force_recovery(Step& step, const proto::RecoverRequest& request);

}  // namespace zinnia::reconciler
