#pragma once

// After a rebuild or a restore, the switches may hold newer placements than the store. A write to
// such a record would raise its version above theirs and roll them back, so each record is first
// confirmed against the switches' reports.

#include "reconciler/membership/vswitch_step.h"

namespace zinnia::reconciler {

// Records the newest reported placement, once no newer one can exist.
void adopt_placement(const VSwitchStep& vswitch);

// Why an unconfirmed vswitch is not confirmed yet.
std::string describe_adoption(const ClusterState& state, const proto::Placement& stored);

// Fails if `step` gives an unconfirmed placement a new version. Only adopt_placement() may.
absl::Status check_placement_writes(const Step& step);

}  // namespace zinnia::reconciler
