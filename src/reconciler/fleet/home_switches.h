#pragma once

#include "reconciler/state/store_cache.h"

namespace zinnia::reconciler {

// Updates record.home_switches for the handoff of `move` from placement.current to
// placement.pending. A drain or a repair displaces replicas, a requested move sets a new home, and
// the planner's other moves give up the home of the replicas that they move.
void update_home_switches(const StoreCache& store, const proto::MoveRecord& move,
                          const proto::Placement& placement, proto::VSwitchRecord& record);

}  // namespace zinnia::reconciler
