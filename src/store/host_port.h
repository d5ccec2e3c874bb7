#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace zinnia::kv {

struct HostPort {
  std::string host;  // an IPv4 address or a host name
  uint16_t port = 0;

  bool operator==(const HostPort&) const = default;
};

// Parses HOST:PORT.
absl::StatusOr<HostPort> parse_host_port(std::string_view text);
std::string format_host_port(const HostPort& address);

}  // namespace zinnia::kv
