#pragma once

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

using Learners = google::protobuf::RepeatedPtrField<proto::Learner>;

// Returns those of `members` that are not in the current set, each with the source of its copy.
// That is one in its site, so that state crosses the WAN once, then a backup, which spares the
// loaded primary, and then one on its machine, which spares the network.
Learners plan_learners(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                       const google::protobuf::RepeatedPtrField<proto::Member>& members);

}  // namespace zinnia::reconciler
