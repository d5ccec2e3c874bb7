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

// The entries of a static mapping's flows in the functions after its NAT are in the shard of its
// inside host. Returns an error if an update from `former_functions` would separate those flows
// from their entries in a vswitch with several shards.
std::optional<FunctionError> check_static_mapping_update(const FunctionSpecs& former_functions,
                                                         const FunctionSpecs& functions,
                                                         const proto::Steering& steering);

}  // namespace zinnia
