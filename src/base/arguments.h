#pragma once

#include <absl/status/status.h>

#include <string>
#include <vector>

namespace zinnia {

// Refuses an empty argument and `--name=`, so that an unset shell variable neither turns
// `--site "$SITE"` into every site nor `--insecure=$VALUE` into true. `arguments` follow `program`.
absl::Status check_arguments(const std::string& program, const std::vector<std::string>& arguments);

}  // namespace zinnia
