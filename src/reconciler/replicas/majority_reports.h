#pragma once

// Whether the reports of a replica set are complete enough to act on after a restore.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Whether two members of each set that may commit in `placement` report it, and no later epoch.
bool is_reported_by_majority(const ClusterState& state, const proto::Placement& placement);

Epoch get_latest_epoch(const proto::Placement& placement);
// A replica can learn of an epoch from the log, without the placement that announced it.
bool has_unknown_epoch(const ClusterState& state, const proto::Placement& placement);

}  // namespace zinnia::reconciler
