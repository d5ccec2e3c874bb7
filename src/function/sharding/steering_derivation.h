#pragma once

#include "function/common/settings.h"
#include "zinnia/slice.pb.h"

namespace zinnia {

using FunctionSpecs = google::protobuf::RepeatedPtrField<proto::FunctionSpec>;

// In both functions, each of `functions` is valid. The path of an error is relative to the vswitch,
// such as "functions[1].nat.pool", and its message names an alternative.

// Sets `steering` for a vswitch that gets up to `shard_count` shards, or returns why it cannot have
// them. Only `steering.seed` depends on the functions' IDs, so validation needs none.
std::optional<FunctionError> derive_steering(const FunctionSpecs& functions, uint32_t shard_count,
                                             proto::Steering& steering);

// A vswitch keeps its steering settings while it has `sharding`, so that an update moves no flow to
// another bucket. Returns why `functions` cannot run under `steering`.
std::optional<FunctionError> check_steering(const FunctionSpecs& functions,
                                            const proto::Steering& steering);

}  // namespace zinnia
