#pragma once

// The memory that the settings of functions take on each replica, apart from their flows.

#include <cstdint>

#include "zinnia/slice.pb.h"

namespace zinnia {

using FunctionSpecs = google::protobuf::RepeatedPtrField<proto::FunctionSpec>;

// An upper estimate for the parsed, encoded and compiled forms of `function`, which is valid.
uint64_t estimate_compiled_bytes(const proto::FunctionSpec& function);

// The records that `limits.memory_bytes` allows in the log of each NAT among `functions`.
uint32_t compute_max_log_records(const proto::SliceLimits& limits, const FunctionSpecs& functions);

// By how much the compiled forms of `functions`, and their log records beyond the default number,
// exceed what `limits` allow. `limits` has its defaults.
uint64_t compute_excess_settings_bytes(const proto::SliceLimits& limits,
                                       const FunctionSpecs& functions);

}  // namespace zinnia
