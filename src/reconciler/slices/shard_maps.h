#pragma once

// Queries and edits of the shard map of the vswitch at `index` in a stored `slice`.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Whether `map` has no transfer and no member without a bucket.
bool is_shard_map_stable(const proto::EndpointGroup& map);

proto::SliceRecord& edit_slice(Step& step, const proto::SliceRecord& slice);
// Raises the map's version, once in a step.
proto::EndpointGroup& edit_shard_map(Step& step, const proto::SliceRecord& slice, int index);

// Gives the buckets of the transfer to its target. `map` has its new version.
void record_cut_over(proto::EndpointGroup& map);
// Changes the link IDs of future members, because lost writes may have created shards with them.
void retire_unused_indexes(proto::EndpointGroup& map);
// Removes the members without a bucket from `map`, which has no transfer.
void remove_empty_members(proto::EndpointGroup& map);
// Deletes the shards of `former_map` that `map` lacks.
void erase_removed_shards(Step& step, SliceId slice_id, const proto::EndpointGroup& former_map,
                          const proto::EndpointGroup& map);

// Frees the slice for the next split or merge, and starts the cooldown of the vswitch.
void record_resharding_end(Step& step, const proto::SliceRecord& slice, int index,
                           bool is_committed);

// Fails while `slice` has a resharding, and with kAborted for what a restore has left of one.
absl::Status check_no_resharding(const StoreCache& store, const proto::SliceRecord& slice);

}  // namespace zinnia::reconciler
