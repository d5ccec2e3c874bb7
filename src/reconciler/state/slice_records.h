#pragma once

// Queries on the records of a slice, and the allocation of their IDs.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

absl::StatusOr<const proto::SliceRecord*> get_slice_record(const StoreCache& store,
                                                           const std::string& name);

// An empty `vswitch_name` selects every vswitch of the slice.
absl::StatusOr<std::vector<const proto::VSwitchRecord*>> select_vswitches(
    const StoreCache& store, const std::string& slice_name, const std::string& vswitch_name);

// Whether a merge has removed the shard of `move`, whose outcome then concerns no other shard.
bool is_shard_merged(const StoreCache& store, const proto::MoveRecord& move);

// A slice with its names resolved to IDs.
struct CompiledSlice {
  proto::SliceRecord record;
  // In the order of spec.attachments.
  std::vector<proto::Port> attachment_ports;
};

// Allocates the ID of an endpoint or a link.
uint64_t allocate_endpoint_id(Step& step);

}  // namespace zinnia::reconciler
