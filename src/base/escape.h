#pragma once

#include <string>
#include <string_view>

namespace zinnia {

// Makes `text` safe for one line of a terminal or log: writes each byte of a control character, of
// a bidirectional formatting character and of invalid UTF-8 as \xNN.
std::string escape_control_characters(std::string_view text);

}  // namespace zinnia
