#pragma once

#include <absl/status/status.h>

#include <filesystem>
#include <string>

// `zinnia-lab up` and `down`. One background process owns the cluster and holds a lock beside
// lab.yaml, the file in which the CLI finds the controllers.
namespace zinnia::lab {

// Starts `program up --foreground scenario_path` in the background and waits until it is ready.
absl::Status start_background_lab(const std::filesystem::path& program,
                                  const std::string& scenario_path);

// Starts the scenario's cluster and slices, and keeps them until an interrupt.
absl::Status serve_lab(const std::filesystem::path& program, const std::string& scenario_path);

// Succeeds also if no lab is up.
absl::Status stop_background_lab();

}  // namespace zinnia::lab
