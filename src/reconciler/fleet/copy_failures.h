#pragma once

// VSwitchRecord.copy_failures, from which every controller replica chooses the next learner.

#include "planner/placement.h"
#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

bool has_reported_majority(const ClusterState& state, const proto::Placement& placement);

// Records that `member` has failed the first move of `vswitch`.
void record_copy_failure(const ClusterState& state, proto::VSwitchRecord& vswitch,
                         const proto::Member& member);

// Ignores the failures of switches that have restarted since.
FailureRank get_failure_rank(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                             const std::string& switch_name);

// Whether so many copies have failed that the primary is the likelier cause. Each successor gets
// more attempts than its predecessors have tried switches, so that one eventually tries them all.
bool has_primary_failed_copies(const proto::VSwitchRecord& vswitch);

// Resets the counts on which has_primary_failed_copies() depends.
void clear_primary_failures(proto::VSwitchRecord& vswitch);

}  // namespace zinnia::reconciler
