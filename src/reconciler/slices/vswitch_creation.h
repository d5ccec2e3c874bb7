#pragma once

#include "reconciler/fleet/candidates.h"
#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Prefixes the message of `status` with the `path` of a field in a slice's specification.
absl::Status add_field_path(const absl::Status& status, const std::string& path);

// Places shard `id` of the vswitch at `index` in `slice`, and writes its first record.
absl::Status create_shard(Step& step, ReplicaSelector& selector, const proto::SliceRecord& slice,
                          int index, EndpointId id, const Resources& demand = {});

}  // namespace zinnia::reconciler
