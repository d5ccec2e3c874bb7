#pragma once

#include <absl/status/status.h>

#include "zinnia/slice.pb.h"

namespace zinnia {

// Checks the limits for programs, and that the slice's programs keep them. It decodes no module, so
// it can precede validate_function(). An error begins with the field's path.
absl::Status validate_program_limits(const proto::SliceSpec& slice);

}  // namespace zinnia
