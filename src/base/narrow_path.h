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
  const std::string capacity =
      measured_bytes_per_s == 0
          ? "lost too much of its test traffic to measure a rate"
          : fmt::format("carries about {:.1f} Mbit/s",
                        static_cast<double>(measured_bytes_per_s) / kBytesPerMegabit);
  return fmt::format("the path from {} to {} {}, but its traffic would be {:.1f} Mbit/s", from, to,
                     capacity, static_cast<double>(required_bytes_per_s) / kBytesPerMegabit);
}

// Whether `detail` is a result of describe_narrow_path().
inline bool is_narrow_path_description(std::string_view detail) {
  return detail.find(", but its traffic would be ") != std::string_view::npos;
}

}  // namespace zinnia
