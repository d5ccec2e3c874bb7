#pragma once

// A restored store lacks what was applied after its backup, while the switches keep running it.
// They return its names and IDs, so that applying the same specification again keeps the state.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

proto::VSwitchOutline make_outline(const StoreCache& store, const proto::VSwitchRecord& vswitch);

struct RunningSlice {
  // The stored record, if any, and the names and IDs that only the switches know. The ID is zero if
  // neither has the slice.
  proto::SliceRecord record;
  // The newest reported placement of each vswitch that is ahead of the store or missing from it.
  std::map<EndpointId, const proto::Placement*> placements;
};

// Fails as Unavailable while the switches that may run an unknown slice are still reconnecting.
absl::StatusOr<RunningSlice> find_running_slice(const Step& step, const std::string& name);

// Writes an unconfirmed record, which adopt_placement() completes.
void adopt_vswitch(Step& step, const proto::Placement& reported);

// Whether an endpoint of the slice that the store lacks is certain to have been deleted.
bool knows_all_endpoints(const StoreCache& store, SliceId slice_id);
void record_known_slice(Step& step, SliceId slice_id);

// For a vswitch that `session` holds and a restored store lacks: names it and the remedy.
std::string describe_unknown_vswitch(const Session& session, EndpointId id);

}  // namespace zinnia::reconciler
