#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Updates record.home_switches for the handoff of `move` from placement.current to
// `next_set`. A drain or a repair displaces replicas, a requested move sets a new home, and
// the planner's other moves give up the home of the replicas that they move. Only a requested move
// gives the primary a home outside the vswitch's `site`. That home stays recorded while it is
// reached.
void update_home_switches(const StoreCache& store, const proto::MoveRecord& move,
                          const proto::Placement& placement, const proto::ReplicaSet& next_set,
                          proto::VSwitchRecord& record);

// Remembers the switches and the site of placement.current, before a drain, a repair or a recovery
// replaces it. An earlier home stays.
void record_displacement(const StoreCache& store, const proto::Placement& placement,
                         const std::string& next_primary, proto::VSwitchRecord& record);

// Whether the primary is to return to record.displaced_from_site. A change of `site` moves nothing.
bool is_displaced_from_site(const StoreCache& store, const proto::VSwitchRecord& record);

// Sets the home for a requested move to `backups` and the present primary, which moves nothing.
void confirm_home_switches(Step& step, const proto::VSwitchRecord& record,
                           const google::protobuf::RepeatedPtrField<std::string>& backups);

// Saves the home in `move`. A rollback restores it, unless it is outside a `site` that was set
// since.
void record_original_home(const StoreCache& store, const proto::VSwitchRecord& record,
                          proto::MoveRecord& move);

// Makes the destination of a failed `rollback` the home, so that a rebalance completes it. A
// primary that was displaced before the reversed move keeps its earlier home.
void restore_home_switches(const StoreCache& store, const proto::MoveRecord& rollback,
                           proto::VSwitchRecord& record);

// Discards a home that is outside the vswitch's `site` in `new_spec`, if that changes the `site`.
void discard_outdated_home(Step& step, const proto::VSwitchRecord& record,
                           const proto::SliceSpec& new_spec);

}  // namespace zinnia::reconciler
