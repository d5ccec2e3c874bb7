#pragma once

#include <array>
#include <cstdint>

#include "function/packet_batch.h"
#include "function/sharding/table_owner.h"

namespace zinnia {

// Identifies both directions of a flow. The endpoints are ordered by side, so a packet from the
// outside that claims an inside source address does not match that address's flows.
template <size_t kAddressSize>
struct FlowKey {
  // Indexed by Side. Addresses are in network order.
  std::array<std::array<uint8_t, kAddressSize>, 2> addresses;
  // The fields below are packed into one word, because the hash reads whole words and a load that
  // spans several recent stores stalls.
  uint64_t transport;

  // Both ports of an ICMP echo are its identifier. Other packets without ports have zeros.
  uint16_t get_port(Side side) const { return transport >> (side == Side::kInside ? 0 : 16); }
  uint8_t get_protocol() const { return transport >> 32; }
  bool is_icmp_query() const { return (transport >> 40 & 3) != 0; }
};

// `table_offset` is 0 for the IPv4 table of a FlowTable and 1 for its IPv6 table. Any other has
// kShardScope.
inline EntryScope get_flow_scope(int table_offset, const uint8_t* entry,
                                 const EntrySteering& steering) {
  const auto get_key_scope = [&](const auto& key) {
    return steering.get_flow_scope(key.addresses[0], key.addresses[1], key.get_port(Side::kInside),
                                   key.get_protocol());
  };
  if (table_offset == 0) {
    return get_key_scope(load<FlowKey<4>>(entry));
  }
  return table_offset == 1 ? get_key_scope(load<FlowKey<16>>(entry)) : kShardScope;
}

// `view` is an IP packet whose addresses have kAddressSize bytes, and came from `side`.
template <size_t kAddressSize>
[[gnu::always_inline]] inline FlowKey<kAddressSize> make_flow_key(const PacketView& view,
                                                                  Side side) {
  using IpAddress = std::array<uint8_t, kAddressSize>;
  const bool is_from_inside = side == Side::kInside;
  uint64_t transport = uint64_t{view.get_protocol()} << 32 | uint64_t{view.get_vlan_id()} << 48;
  if (view.has_ports()) {
    const uint32_t ports = load_be32(view.get_transport_bytes().data());
    transport |= is_from_inside ? std::rotl(ports, 16) : ports;
  } else if (view.is_icmp()) {
    const IcmpKind kind = view.get_icmp_kind();
    if (kind == IcmpKind::kQuery || kind == IcmpKind::kReply) {
      // The querying side is part of the key, so that a query never passes as a reply.
      const uint64_t querying_side = (kind == IcmpKind::kQuery) == is_from_inside ? 1 : 2;
      transport |= querying_side << 40 | view.get_icmp_identifier() * uint64_t{0x10001};
    }
  }
  const uint8_t* source = view.get_source_address();
  if constexpr (kAddressSize == 4) {
    const auto pair = load<uint64_t>(source);
    return {std::bit_cast<std::array<IpAddress, 2>>(is_from_inside ? pair : std::rotl(pair, 32)),
            transport};
  } else {
    const uint8_t* destination = source + kAddressSize;
    return {{load<IpAddress>(is_from_inside ? source : destination),
             load<IpAddress>(is_from_inside ? destination : source)},
            transport};
  }
}

}  // namespace zinnia
