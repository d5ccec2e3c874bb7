#pragma once

// A restored store lacks what was applied after its backup, while the switches keep running it.
// They return its names and IDs, so that applying the same specification again keeps the state.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

proto::VSwitchMetadata make_outline(const StoreCache& store, const proto::VSwitchRecord& vswitch);

struct RunningSlice {
  // The stored record, corrected by the names and IDs that the switches report. If the slice was
  // deleted and created again after the backup, this is the later one. The ID is zero if neither
  // the store nor a switch has the slice.
  proto::SliceRecord record;
  // The newest reported placement of each vswitch that is ahead of the store or missing from it.
  std::map<EndpointId, const proto::Placement*> placements;
  // Reports refer to a vswitch whose name none of them gives.
  bool has_unnamed_vswitch = false;
};

// Fails as Unavailable while the switches that may run an unknown slice are still reconnecting.
absl::StatusOr<RunningSlice> find_running_slice(const Step& step, const std::string& name);

// Fails as Unavailable if applying `spec` could replace a running vswitch or function whose ID no
// connected switch reports.
absl::Status check_slice_adoption(const Step& step, const RunningSlice& running,
                                  const proto::SliceSpec& spec);

// Fails if slice `name` is outdated and `apply` can adopt it, because a recovery needs the running
// configuration.
absl::Status check_recovery_order(const Step& step, const std::string& name);

// Whether a switch runs another slice under the name of the stored `slice`.
bool is_slice_recreated(const ClusterState& state, const proto::SliceRecord& slice);

// Whether a gateway serves such a slice, and none attests `slice` since a loss of writes. The
// replicas of `slice` have then missed its deletion.
bool has_serving_successor(const ClusterState& state, const proto::SliceRecord& slice);

// Writes an unconfirmed record, which adopt_placement() completes.
void adopt_vswitch(Step& step, const proto::Placement& reported);

// For an endpoint that `session` holds and a restored store lacks: names it and the remedy.
std::string describe_unknown_endpoint(const Session& session, EndpointId id);

}  // namespace zinnia::reconciler
