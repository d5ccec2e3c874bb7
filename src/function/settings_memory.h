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

// The compiled forms of `functions`, and their log records beyond the default number.
uint64_t sum_compiled_bytes(const FunctionSpecs& functions);
uint64_t sum_extra_log_bytes(const FunctionSpecs& functions);

// What `limits`, which has its defaults, allows for each of those two sums.
uint64_t compute_allowed_settings_bytes(const proto::SliceLimits& limits, uint64_t function_count);

}  // namespace zinnia
