#include "store/host_port.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

namespace zinnia::kv {

absl::StatusOr<HostPort> parse_host_port(std::string_view text) {
  const size_t colon = text.find(':');
  const std::string host(text.substr(0, colon));
  const bool is_valid_host = !host.empty() && std::ranges::all_of(host, [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' ||
           character == '_';
  });
  uint32_t port = 0;
  if (colon == std::string_view::npos || !is_valid_host ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) || port == 0 ||
      port > UINT16_MAX) {
    return absl::InvalidArgumentError(
        fmt::format("invalid address '{}': expected HOST:PORT with a port from 1 to 65535", text));
  }
  return HostPort{host, static_cast<uint16_t>(port)};
}

std::string format_host_port(const HostPort& address) {
  return fmt::format("{}:{}", address.host, address.port);
}

}  // namespace zinnia::kv
