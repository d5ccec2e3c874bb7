#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "tls/identity.h"

namespace zinnia::cli {

// Returns the endpoints of the first source that is present: `option`, the file `config_option`,
// $ZINNIA_ENDPOINTS, the file $ZINNIA_CONFIG, lab.yaml or config.yaml in the configuration
// directory, 127.0.0.1:7480. Two clusters in the configuration directory are an error.
absl::StatusOr<std::vector<std::string>> resolve_endpoints(const std::optional<std::string>& option,
                                                           const std::string& config_option = "");

// Loads the first TLS directory that is given: by `flags`, $ZINNIA_TLS_DIRECTORY or the
// configuration file; otherwise `tls` in the configuration directory. `config_option` overrides the
// environment.
absl::StatusOr<TlsIdentityPointer> resolve_tls_identity(const TlsFlags& flags,
                                                        const std::string& config_option);

}  // namespace zinnia::cli
