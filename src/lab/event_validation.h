#pragma once

#include <absl/status/status.h>

#include <string>

#include "lab/scenario.h"

namespace zinnia::lab {

// Checks that the field at `path` is a time between zero and one day.
absl::Status validate_seconds(const std::string& path, double seconds);

// Checks what the events refer to, so that a mistake shows before the cluster starts. Errors have
// the form "PATH: CAUSE".
absl::Status validate_events(const Scenario& scenario);

}  // namespace zinnia::lab
