#pragma once

// Runs the transfers of a split or a merge. The shards' logs decide each cut-over, and the
// controller records it. See journal/split-and-merge-in-the-controller.md.

#include "reconciler/sharding/scaling.h"
#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// What this replica has seen of the slice's transfer.
struct ReshardingTimers {
  // The move's ID and the map's version.
  std::pair<uint64_t, uint64_t> phase;
  uint64_t copied_bytes = 0;
  Time progressed_at = kNever;
  // The move's ID and the buckets of the last transfer that needed steering exceptions, and the ID
  // of its first attempt.
  std::pair<uint64_t, std::string> repeated_transfer;
  uint64_t first_attempt_id = 0;
};

// Takes the next step for the shards of `slice`, if there is one.
void reconcile_shards(Step& step, const proto::SliceRecord& slice, ReshardingTimers& timers,
                      RateTrends& trends);

// Adds the reported progress and the present blocker to the view of an unfinished resharding.
void add_resharding_progress(const ClusterState& state, const proto::MoveRecord& move,
                             proto::MoveView& view);

}  // namespace zinnia::reconciler
