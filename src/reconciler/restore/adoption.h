#pragma once

// After a rebuild or a restore, the switches may hold newer placements than the store. A write to
// such a record would raise its version above theirs and roll them back, so each record is first
// confirmed against the switches' reports.

#include "base/state_loss_count.h"
#include "reconciler/replicas/vswitch_step.h"

namespace zinnia::reconciler {

// Whether an operator's request for a forced recovery is pending. One from before a loss of writes
// does not count, because its recovery may have ended.
bool is_state_loss_accepted(const StoreCache& store, const proto::VSwitchRecord& vswitch);

// Whether a switch reports a state loss that followed the placement `stored`. No switch knows its
// time or its acknowledgement, so it counts as having happened now.
bool has_unrecorded_state_loss(const ClusterState& state, const proto::Placement& stored);

// Whether the unconfirmed `vswitch` runs nowhere, and the switches run a later slice of its name.
bool is_of_replaced_slice(const ClusterState& state, const proto::VSwitchRecord& vswitch);

// Whether no later placement of an unconfirmed vswitch can exist than the newest reported one.
bool can_adopt_placement(const Step& step, const proto::VSwitchRecord& vswitch);

// Records the newest reported placement if can_adopt_placement() holds. The vswitch of an outdated
// slice stays unconfirmed, because the store has neither its configuration nor its neighbors.
void adopt_placement(const VSwitchStep& vswitch);

// If `stored` was adopted although a lost write had replaced its set with a loss of state: the
// newest reported placement since that recovery. Null once `stored` has an epoch that outranks it.
const proto::Placement* find_lost_recovery(const ClusterState& state,
                                           const proto::Placement& stored);

// Records that placement once a majority reports it. The neighbors ignore the earlier set.
void adopt_lost_recovery(const VSwitchStep& vswitch);

// Records that the store is the only source of the slices, once every switch has connected, none
// holds anything of an earlier store generation, and every unconfirmed replica's has restarted.
void record_empty_fabric(Step& step);
bool is_empty_fabric_recorded(const StoreCache& store);

// Why can_adopt_placement() does not hold.
std::string describe_adoption(const ClusterState& state, const proto::VSwitchRecord& vswitch);

// Fails if `step` gives an unconfirmed record a new version, unless it is in Step::adopted_ids.
absl::Status check_placement_writes(const Step& step);

}  // namespace zinnia::reconciler
