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

// Also stores the address in `bytes`. It allocates nothing, because firewall rules are parsed on
// the packet thread.
absl::StatusOr<IpPrefix> parse_subnet(std::string_view text, std::array<uint8_t, 16>& bytes) {
  const size_t slash = text.find('/');
  const std::string_view address = text.substr(0, slash);
  const bool is_ipv6 = address.find(':') != std::string::npos;
  const uint32_t bit_count = is_ipv6 ? 128 : 32;
  uint32_t length = bit_count;
  std::array<char, INET6_ADDRSTRLEN> terminated{};
  address.copy(terminated.data(), terminated.size() - 1);
  if (std::string_view(terminated.data()).size() != address.size() ||
      inet_pton(is_ipv6 ? AF_INET6 : AF_INET, terminated.data(), bytes.data()) != 1) {
    return make_prefix_error(text,
                             "expected an address or a prefix such as 10.0.0.0/8 or 2001:db8::/32");
  }
  if (slash != std::string_view::npos &&
      (!absl::SimpleAtoi({text.data() + slash + 1, text.size() - slash - 1}, &length) ||
       length > bit_count)) {
    return make_prefix_error(text, fmt::format("the length must be from 0 to {}", bit_count));
  }
  const absl::uint128 value = load_be128(bytes.data()) >> static_cast<int>(128 - bit_count);
  const absl::uint128 host_mask =
      length == bit_count ? 0 : absl::Uint128Max() >> static_cast<int>(128 - bit_count + length);
  return IpPrefix{is_ipv6, value & ~host_mask, value | host_mask};
}

}  // namespace

IpPrefix InterfaceAddress::get_host_prefix() const {
  const absl::uint128 value = prefix.is_ipv6 ? load_be128(bytes.data()) : load_be32(bytes.data());
  return {prefix.is_ipv6, value, value};
}

absl::StatusOr<InterfaceAddress> parse_interface_address(std::string_view text) {
  std::array<uint8_t, 16> bytes{};
  const absl::StatusOr<IpPrefix> prefix = parse_subnet(text, bytes);
  if (!prefix.ok()) {
    return prefix.status();
  }
  return InterfaceAddress{ByteVector(bytes.begin(), bytes.begin() + (prefix->is_ipv6 ? 16 : 4)),
                          *prefix};
}

absl::StatusOr<IpPrefix> parse_ip_prefix(std::string_view text) {
  std::array<uint8_t, 16> bytes{};
  absl::StatusOr<IpPrefix> prefix = parse_subnet(text, bytes);
  if (prefix.ok() && prefix->first != load_be128(bytes.data()) >> (prefix->is_ipv6 ? 0 : 96)) {
    return make_prefix_error(text, fmt::format("the address has non-zero bits after the first {}",
                                               text.substr(text.find('/') + 1)));
  }
  return prefix;
}

std::string format_ip_address(Bytes address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(address.size() == 4 ? AF_INET : AF_INET6, address.data(), text.data(), text.size());
  return text.data();
}

}  // namespace zinnia
