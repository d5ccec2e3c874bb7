#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>

namespace zinnia::lab {

// Prints one line of progress to standard output, behind the seconds since the first line.
// Thread-safe.
void print_line(const std::string& text);

template <typename... Arguments>
void print_progress(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  print_line(fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Returns `count` with commas between thousands.
std::string format_count(double count);

}  // namespace zinnia::lab
