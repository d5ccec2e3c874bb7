#pragma once

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// Refuses any update of the `previous` record that would send
// a flow to another shard than the one with its state.
absl::Status check_sharding(const ClusterState& state, const proto::SliceSpec& spec,
                            const proto::SliceRecord& previous);

// Returns kAborted if replacing `stored` with `slice` must wait for the end of a split or a merge.
absl::Status check_update_beside_resharding(const StoreCache& store,
                                            const proto::SliceRecord& stored,
                                            const proto::SliceRecord& slice);

// Completes `entry.shards`, which has its members, from the valid `entry.config`.
void compile_shard_map(const StoreCache& store, proto::SliceRecord::VSwitch& entry);

// The configuration that the replicas of shard `id` run.
proto::VSwitchConfig make_shard_config(const proto::SliceRecord& slice, EndpointId id);

// Whether the running vswitch `entry` of a slice with `spec` may transfer buckets until it has
// `shard_count` shards.
absl::Status check_transfer_allowed(const proto::SliceSpec& spec,
                                    const proto::SliceRecord::VSwitch& entry, uint32_t shard_count);

}  // namespace zinnia::reconciler
