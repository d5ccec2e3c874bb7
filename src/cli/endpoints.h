#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

namespace zinnia::cli {

// Returns the endpoints of the first source that is present: `option`, $ZINNIA_ENDPOINTS, the file
// $ZINNIA_CONFIG, lab.yaml and then config.yaml in the configuration directory, 127.0.0.1:7480.
absl::StatusOr<std::vector<std::string>> resolve_endpoints(
    const std::optional<std::string>& option);

}  // namespace zinnia::cli
