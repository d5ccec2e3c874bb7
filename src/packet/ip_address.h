#pragma once

#include <absl/numeric/int128.h>
#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "base/bytes.h"

namespace zinnia {

// The addresses of one prefix, as inclusive bounds in host order.
struct IpPrefix {
  bool is_ipv6 = false;
  absl::uint128 first = 0;
  absl::uint128 last = 0;

  bool operator==(const IpPrefix&) const = default;
};

// Parses ADDRESS/LENGTH or a single address. The bits after LENGTH must be zero.
absl::StatusOr<IpPrefix> parse_ip_prefix(std::string_view text);

// An address with the prefix of its subnet.
struct InterfaceAddress {
  // 4 or 16 bytes in network order.
  ByteVector bytes;
  IpPrefix prefix;

  // The prefix that contains only this address.
  IpPrefix get_host_prefix() const;
};

// Parses ADDRESS/LENGTH, such as 10.0.0.1/24, or a single address.
absl::StatusOr<InterfaceAddress> parse_interface_address(std::string_view text);

// `address` has 4 or 16 bytes in network order.
std::string format_ip_address(Bytes address);

inline absl::uint128 load_be128(const uint8_t* source) {
  return absl::MakeUint128(__builtin_bswap64(load<uint64_t>(source)),
                           __builtin_bswap64(load<uint64_t>(source + 8)));
}

}  // namespace zinnia
