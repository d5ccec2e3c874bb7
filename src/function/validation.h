#pragma once

#include <optional>
#include <string>

#include "zinnia/function.pb.h"

namespace zinnia {

struct FunctionError {
  // Relative to the FunctionSpec, such as "firewall.rules[2].source[0]". Empty for the spec itself.
  std::string path;
  std::string message;
};

// Returns the first error in `spec`. It does not check `id` or `name`.
std::optional<FunctionError> validate_function(const proto::FunctionSpec& spec);

}  // namespace zinnia
