#include "transport/host_port.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace zinnia {

absl::StatusOr<HostPort> parse_host_port(std::string_view text) {
  const auto make_error = [text](std::string_view cause) {
    return absl::InvalidArgumentError(fmt::format("{:?} is not HOST:PORT: {}", text, cause));
  };
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) {
    return make_error("the port is missing");
  }
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    return make_error("the host contains a colon; write an IPv6 address in brackets");
  }
  if (host.empty() || !std::ranges::all_of(host, absl::ascii_isgraph)) {
    return make_error("the host is empty or contains a space or control character");
  }
  uint16_t port = 0;
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data() + colon + 1, end, port);
  if (result.ec != std::errc() || result.ptr != end) {
    return make_error("the port must be an integer from 0 to 65535");
  }
  return HostPort{std::string(host), port};
}

absl::StatusOr<std::vector<HostPort>> parse_host_port_list(std::string_view text) {
  std::vector<HostPort> addresses;
  const std::vector<std::string> items = absl::StrSplit(std::string(text), ',');
  for (std::string item : items) {
    absl::StripAsciiWhitespace(&item);
    absl::StatusOr<HostPort> address = parse_host_port(item);
    if (!address.ok()) {
      return address.status();
    }
    if (std::ranges::find(addresses, *address) != addresses.end()) {
      return absl::InvalidArgumentError(fmt::format("{:?} is listed twice", item));
    }
    addresses.push_back(*std::move(address));
  }
  return addresses;
}

std::string format_host_port(const HostPort& address) {
  if (address.host.find(':') != std::string::npos) {
    return fmt::format("[{}]:{}", address.host, address.port);
  }
  return fmt::format("{}:{}", address.host, address.port);
}

}  // namespace zinnia
