#pragma once

#include <optional>

#include "function/common/settings.h"
#include "zinnia/function.pb.h"

namespace zinnia {

// Returns the first error in `spec`. It does not check `id` or `name`.
std::optional<FunctionError> validate_function(const proto::FunctionSpec& spec);

}  // namespace zinnia
