#pragma once

// The two conditions for freeing the members of earlier replica sets. Neither involves a timer.

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// Whether the current set needs no earlier member for its log or its outputs.
bool is_current_set_independent(const ClusterState& state, const proto::Placement& placement);

// Whether every sender that may be running addresses the current set, so that none needs a relay.
bool are_senders_updated(const ClusterState& state, const proto::VSwitchRecord& vswitch);

}  // namespace zinnia::reconciler
