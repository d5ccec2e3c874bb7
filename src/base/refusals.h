#pragma once

#include <string_view>

namespace zinnia {

// In every release, ControllerMessage.refusal starts with this if another process has taken the
// name of the switch.
inline constexpr std::string_view kReplacedRefusalPrefix = "a later process";

}  // namespace zinnia
