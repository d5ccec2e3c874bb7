#pragma once

// VSwitchRecord.copy_failures, from which every controller replica chooses the next learner.

#include "planner/placement.h"
#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

void record_copy_failure(proto::VSwitchRecord& vswitch, const std::string& switch_name);

FailureRank get_failure_rank(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                             const std::string& switch_name);

// Whether so many copies have failed that the primary is the likelier cause. Each successor gets
// more attempts than all its predecessors, so that one of them eventually tries every machine.
bool has_primary_failed_copies(const proto::VSwitchRecord& vswitch);

}  // namespace zinnia::reconciler
