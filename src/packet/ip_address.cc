#include "packet/ip_address.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <array>

namespace zinnia {

namespace {

absl::Status make_prefix_error(std::string_view text, std::string_view cause) {
  return absl::InvalidArgumentError(
      fmt::format("invalid prefix \"{}\": {}", absl::CHexEscape(std::string(text)), cause));
}

}  // namespace

IpPrefix InterfaceAddress::get_host_prefix() const {
  const absl::uint128 value = prefix.is_ipv6 ? load_be128(bytes.data()) : load_be32(bytes.data());
  return {prefix.is_ipv6, value, value};
}

absl::StatusOr<InterfaceAddress> parse_interface_address(std::string_view text) {
  const size_t slash = text.find('/');
  const std::string address_text(text.substr(0, slash));
  const bool is_ipv6 = address_text.find(':') != std::string::npos;
  const uint32_t bit_count = is_ipv6 ? 128 : 32;
  uint32_t length = bit_count;
  std::array<uint8_t, 16> bytes{};
  if (address_text.find('\0') != std::string::npos ||
      inet_pton(is_ipv6 ? AF_INET6 : AF_INET, address_text.c_str(), bytes.data()) != 1) {
    return make_prefix_error(text,
                             "expected an address or a prefix such as 10.0.0.0/8 or 2001:db8::/32");
  }
  if (slash != std::string_view::npos &&
      (!absl::SimpleAtoi(std::string(text.substr(slash + 1)), &length) || length > bit_count)) {
    return make_prefix_error(text, fmt::format("the length must be from 0 to {}", bit_count));
  }
  const absl::uint128 value = load_be128(bytes.data()) >> static_cast<int>(128 - bit_count);
  const absl::uint128 host_mask =
      length == bit_count ? 0 : absl::Uint128Max() >> static_cast<int>(128 - bit_count + length);
  return InterfaceAddress{ByteVector(bytes.begin(), bytes.begin() + bit_count / 8),
                          {is_ipv6, value & ~host_mask, value | host_mask}};
}

absl::StatusOr<IpPrefix> parse_ip_prefix(std::string_view text) {
  const absl::StatusOr<InterfaceAddress> address = parse_interface_address(text);
  if (!address.ok()) {
    return address.status();
  }
  if (address->get_host_prefix().first != address->prefix.first) {
    return make_prefix_error(text, fmt::format("the address has non-zero bits after the first {}",
                                               text.substr(text.find('/') + 1)));
  }
  return address->prefix;
}

std::string format_ip_address(Bytes address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(address.size() == 4 ? AF_INET : AF_INET6, address.data(), text.data(), text.size());
  return text.data();
}

}  // namespace zinnia
