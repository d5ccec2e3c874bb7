#pragma once

#include <absl/status/status.h>

namespace zinnia {

// Fails, naming the missing instruction sets, if this CPU cannot run the tunnels' cipher.
absl::Status check_cpu_features();

}  // namespace zinnia
