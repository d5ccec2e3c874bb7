#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace zinnia {

// Why the move of a vswitch or an attachment has failed its capacity proof.
inline std::string describe_narrow_path(std::string_view from, std::string_view to,
                                        uint64_t measured_bytes_per_s,
                                        uint64_t required_bytes_per_s) {
  constexpr double kBytesPerMegabit = 125e3;
  return fmt::format(
      "the path from {} to {} carries about {:.1f} Mbit/s, but its traffic would be {:.1f} Mbit/s",
      from, to, static_cast<double>(measured_bytes_per_s) / kBytesPerMegabit,
      static_cast<double>(required_bytes_per_s) / kBytesPerMegabit);
}

// Whether `detail` is a result of describe_narrow_path().
inline bool is_narrow_path_description(std::string_view detail) {
  return detail.find("Mbit/s, but its traffic would be") != std::string_view::npos;
}

}  // namespace zinnia
