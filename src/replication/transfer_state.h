#pragma once

// The logged stages of a bucket transfer. Each end announces its stages on the sibling link, and an
// arrow is the other end's reading of that record. See journal/bucket-transfers.md.
//
//   Source:  COPYING   COPIED       READY   CUT_OVER       FORWARDING   FINISHED
//               |         |         ^          |           ^    |
//               v         v        /           v          /     v
//   Target:  COPYING    READY ----+         CUT_OVER ----+   FINISHED
//
// Before CUT_OVER, the source may go to ABORTED, and the target through DISCARDING to ABORTED.

#include <optional>
#include <string>

#include "shard/shard_map.h"
#include "zinnia/log.pb.h"

namespace zinnia {

using TransferStage = proto::TransferState::Stage;

enum class TransferRole : uint8_t { kSource, kTarget };

// Returns nullopt unless `shards` has a transfer from or to `shard_index`.
std::optional<TransferRole> find_transfer_role(const proto::EndpointGroup& shards,
                                               uint32_t shard_index);

// Whether the source keeps the target's copy up to date.
bool is_copy_stage(TransferStage stage);
// Whether the end has no further work.
bool is_final_stage(TransferStage stage);

// Returns the stage that an end must have logged before it consumes the record of `peer_stage`.
TransferStage follow_peer_stage(TransferRole role, TransferStage stage, TransferStage peer_stage);

// Returns `shards.bucket_owners` as they apply at a shard in `stage`, whose log decides before the
// controller knows.
std::string compute_bucket_owners(const proto::EndpointGroup& shards, TransferStage stage);

proto::BucketTransferStatus build_transfer_status(const proto::TransferState& state);

}  // namespace zinnia
