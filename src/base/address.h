#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace zinnia {

// The IPv4 address and UDP port of a switch's tunnel socket.
struct Address {
  // The IPv4 address in bits 16 to 47 and the port in bits 0 to 15, both in host order.
  uint64_t value = 0;

  static constexpr Address from_parts(uint32_t ip, uint16_t port) {
    return {uint64_t{ip} << 16 | port};
  }
  uint32_t get_ip() const { return static_cast<uint32_t>(value >> 16); }
  uint16_t get_port() const { return static_cast<uint16_t>(value); }

  auto operator<=>(const Address&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, Address address) {
    return Hash::combine(std::move(hash), address.value);
  }
};

// Parses A.B.C.D:PORT.
absl::StatusOr<Address> parse_address(std::string_view text);
std::string format_address(Address address);

}  // namespace zinnia
