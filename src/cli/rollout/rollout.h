#pragma once

#include <functional>

#include "cli/rollout/options.h"

namespace zinnia::cli {

// Decides when each machine starts. After a failure, or once `is_interrupted` returns true, it only
// finishes the machines in progress.
absl::Status run_rollout(const RolloutOptions& options, ApiClient& client, Console& console,
                         const std::function<bool()>& is_interrupted);

}  // namespace zinnia::cli
