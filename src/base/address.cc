#include "base/address.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <fmt/core.h>

namespace zinnia {

absl::StatusOr<Address> parse_address(std::string_view text) {
  const size_t colon = text.rfind(':');
  in_addr ip{};
  uint32_t port = 0;
  if (colon == std::string_view::npos ||
      inet_pton(AF_INET, std::string(text.substr(0, colon)).c_str(), &ip) != 1 ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) || port > UINT16_MAX) {
    return absl::InvalidArgumentError(
        fmt::format("address '{}' is not of the form A.B.C.D:PORT", text));
  }
  return Address::from_parts(ntohl(ip.s_addr), static_cast<uint16_t>(port));
}

std::string format_address(Address address) {
  const uint32_t ip = address.get_ip();
  return fmt::format("{}.{}.{}.{}:{}", ip >> 24, ip >> 16 & 0xff, ip >> 8 & 0xff, ip & 0xff,
                     address.get_port());
}

}  // namespace zinnia
