#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace zinnia {

struct HostPort {
  // A host name or an IP address, without brackets.
  std::string host;
  uint16_t port = 0;

  bool operator==(const HostPort&) const = default;
};

// Parses HOST:PORT or [IPV6]:PORT. Port zero is accepted: a listener then takes a free port.
absl::StatusOr<HostPort> parse_host_port(std::string_view text);
// Parses a non-empty comma-separated list of distinct HOST:PORT values.
absl::StatusOr<std::vector<HostPort>> parse_host_port_list(std::string_view text);
std::string format_host_port(const HostPort& address);

}  // namespace zinnia
