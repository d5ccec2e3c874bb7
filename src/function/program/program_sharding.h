#pragma once

#include <optional>

#include "function/common/settings.h"
#include "function/settings_memory.h"

namespace zinnia {

// The buckets that divide the program's entries, with one shard or many. Returns nothing without a
// `shard_key`.
std::optional<proto::Steering> make_program_steering(const proto::ProgramSpec& spec);

// For a sharded vswitch with the valid program `functions[index]`. The path is relative to that.
std::optional<FunctionError> check_program_sharding(const FunctionSpecs& functions, int index,
                                                    const proto::Steering& steering);

}  // namespace zinnia
