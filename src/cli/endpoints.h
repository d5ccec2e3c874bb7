#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "tls/identity.h"

namespace zinnia::cli {

// Returns the endpoints of the first source that is present: `option`, $ZINNIA_ENDPOINTS, the file
// $ZINNIA_CONFIG, lab.yaml and then config.yaml in the configuration directory, 127.0.0.1:7480.
absl::StatusOr<std::vector<std::string>> resolve_endpoints(
    const std::optional<std::string>& option);

// Loads the first TLS directory that is given: by `flags`, $ZINNIA_TLS_DIRECTORY or the
// configuration file; otherwise `tls` in the configuration directory.
absl::StatusOr<TlsIdentityPointer> resolve_tls_identity(const TlsFlags& flags);

}  // namespace zinnia::cli
