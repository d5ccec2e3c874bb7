#pragma once

#include <absl/status/status.h>

#include "switch/switch_options.h"

namespace zinnia {

// Runs a switch until SIGTERM or SIGINT. The calling thread becomes the control thread and starts
// the packet thread. SIGUSR2 restarts a gateway in place, and other switches ignore it.
absl::Status run_switch(const SwitchOptions& options);

}  // namespace zinnia
