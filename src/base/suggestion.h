#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace zinnia {

// Returns the end of an error message about the unknown `name`: `did you mean "NEAREST"?` if one of
// `known_names` is close, and otherwise `expected one of A, B, C`.
std::string suggest_name(std::string_view name, const std::vector<std::string>& known_names);

}  // namespace zinnia
