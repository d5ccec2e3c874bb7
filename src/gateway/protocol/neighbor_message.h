#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "packet/packet_view.h"
#include "spec/attachment_spec.h"

namespace zinnia {

// An IP address of either family, in host order.
struct HostAddress {
  absl::uint128 value = 0;
  bool is_ipv6 = false;

  bool operator==(const HostAddress&) const = default;
  bool is_in(const IpPrefix& prefix) const {
    return is_ipv6 == prefix.is_ipv6 && prefix.first <= value && value <= prefix.last;
  }
  bool is_in_any(std::span<const IpPrefix> prefixes) const {
    return std::ranges::any_of(prefixes, [&](const IpPrefix& prefix) { return is_in(prefix); });
  }
  bool is_address_of(std::span<const RoutingConfig::Route> routes) const {
    return std::ranges::any_of(routes, [&](const RoutingConfig::Route& route) {
      return *this == HostAddress{route.address, route.prefix.is_ipv6};
    });
  }

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const HostAddress& address) {
    return Hash::combine(std::move(hash), address.value, address.is_ipv6);
  }
};

inline HostAddress load_host_address(const uint8_t* source, size_t size) {
  return size == 4 ? HostAddress{load_be32(source), false} : HostAddress{load_be128(source), true};
}

// Appends 4 or 16 bytes in network order.
inline void append_address(ByteVector& bytes, const HostAddress& address) {
  for (int shift = address.is_ipv6 ? 120 : 24; shift >= 0; shift -= 8) {
    bytes.push_back(static_cast<uint8_t>(address.value >> shift));
  }
}

inline constexpr MacAddress kBroadcastAddress = {0xff, 0xff, 0xff, 0xff, 0xff, 0xff};

// An ARP packet (RFC 826), or a neighbor solicitation or advertisement (RFC 4861).
struct NeighborMessage {
  bool is_request = false;
  // The binding that the message states. The address is zero in a duplicate address probe.
  HostAddress sender;
  MacAddress sender_mac{};
  // The address that a request asks for, or the one that a reply goes to.
  HostAddress target;
};

// Returns nothing for any other frame, and for a message that the RFCs tell a host to discard.
std::optional<NeighborMessage> parse_neighbor_message(const PacketView& view);

// For IPv6, a `destination` of kBroadcastAddress selects the multicast group that the RFC requires.
ByteVector make_neighbor_frame(const NeighborMessage& message, const MacAddress& destination);

// Whether `view` is an MLD query of either version.
bool is_listener_query(const PacketView& view);
// An MLDv1 report (RFC 2710), which MLDv2 accepts too, for the solicited-node group of `address`.
ByteVector make_listener_report(const MacAddress& source, const HostAddress& address);
// A multicast router advertisement (RFC 4286), which asks a snooping bridge for all groups.
ByteVector make_multicast_router_advertisement(const MacAddress& source);

}  // namespace zinnia
