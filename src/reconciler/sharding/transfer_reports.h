#pragma once

// What the switches report of a bucket transfer. See journal/bucket-transfers.md.
//
// A primary's report counts only once the store has its view. A recovery can therefore continue
// from the last recorded primary, whichever steps of the map that one has missed.

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// The record of the member of `map` with `shard_index`.
const proto::VSwitchRecord& get_shard(const StoreCache& store, const proto::EndpointGroup& map,
                                      uint32_t shard_index);

// From the primary of `placement`. Empty unless it is about the transfer of `map`.
const proto::BucketTransferStatus& get_transfer_status(const ClusterState& state,
                                                       const proto::EndpointGroup& map,
                                                       const proto::Placement& placement);

// Each returns what is missing, or an empty string.

// Every shard with a bucket has committed `map`.
std::string describe_lagging_owner(const ClusterState& state, const proto::EndpointGroup& map);
// Every shard has committed `map`, and every sender to the source steers by it. Without a transfer,
// shard 0 counts as the source.
std::string describe_lagging_endpoint(const ClusterState& state, const proto::EndpointGroup& map);
// The transfer of `map` can leave its phase in the regular way.
std::string describe_transfer_blocker(const ClusterState& state, const proto::EndpointGroup& map);

}  // namespace zinnia::reconciler
