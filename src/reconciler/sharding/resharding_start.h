#pragma once

// A *resharding* is a split or a merge. It has a MoveRecord, whose `vswitch_id` is that of shard 0.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// The sum over the shards.
Resources sum_demand(const ClusterState& state, const proto::SliceRecord::VSwitch& entry);

// The view of a resharding that has not started, without IDs.
proto::MoveView plan_resharding(const ClusterState& state, const proto::SliceRecord& slice,
                                const proto::SliceRecord::VSwitch& entry, uint32_t shard_count);

// Whether the vswitch `entry` of `slice` can start to get `shard_count` shards, except for the
// placement of new ones.
absl::Status check_resharding(const Step& step, const proto::SliceRecord& slice,
                              const proto::SliceRecord::VSwitch& entry, uint32_t shard_count);

// Places the missing shards of the vswitch at `index` in `slice`, and returns the new move.
absl::StatusOr<proto::MoveRecord*> start_resharding(Step& step, const proto::SliceRecord& slice,
                                                    int index, uint32_t shard_count,
                                                    const proto::OperationView& operation);

// `operation` is the step's new record, with its ID and a split or merge request.
absl::Status start_requested_resharding(Step& step, proto::OperationRecord& operation);

}  // namespace zinnia::reconciler
