#pragma once

#include <string_view>

namespace zinnia {

// In every release, ControllerMessage.refusal starts with this if another process has taken the
// name of the switch.
inline constexpr std::string_view kReplacedRefusalPrefix = "a later process";

// Why a gateway refuses a move. A client that is behind reaches that record later.
inline constexpr char kUnansweredStopRefusal[] =
    "the stream client has not answered the stop record";

}  // namespace zinnia
