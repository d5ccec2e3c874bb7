// What the settings of several functions have in common.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>

#include "base/time.h"
#include "function/packet_batch.h"

namespace zinnia {

inline constexpr double kMaxTimeoutSeconds = 365 * 24 * 3600;

struct FunctionError {
  // Relative to the FunctionSpec, such as "firewall.rules[2].source[0]". Empty for the spec itself.
  std::string path;
  std::string message;
};

struct PortRange {
  uint16_t first = 0;
  uint16_t last = 0;

  bool operator==(const PortRange&) const = default;
};

// Parses a port, or a range such as 8000-8080.
absl::StatusOr<PortRange> parse_port_range(const std::string& text);

// Returns the side that a port name denotes.
std::optional<Side> parse_side(std::string_view port_name);

inline Duration convert_timeout(double seconds) {
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(seconds));
}

// For a setting whose validation refuses an explicit zero, so that `seconds` is 0 only if omitted.
inline Duration get_timeout(double seconds, Duration default_timeout) {
  return seconds == 0 ? default_timeout : convert_timeout(seconds);
}

}  // namespace zinnia
