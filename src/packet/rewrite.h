#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>

#include "base/bytes.h"
#include "packet/packet_view.h"

namespace zinnia {

namespace rewrite_internal {

inline constexpr size_t kIpv4ChecksumOffset = 10;

inline size_t get_checksum_offset(const PacketView& view) {
  // TCP has it at 16, UDP at 6 and ICMP at 2.
  return view.has_ports() ? 6 + (view.get_tcp_mask() & 10) : 2;
}

// A difference is the one's complement sum of the new bytes minus the old, not yet folded.
inline void apply_difference(uint8_t* field, uint64_t difference) {
  store(field, Checksum((load<uint16_t>(field) ^ 0xffffU) + difference).get_result());
}

// Stores `value` at `target`, and returns the difference for the checksums that cover it.
template <typename Word>
uint64_t replace_word(uint8_t* target, Word value) {
  const auto complement = static_cast<Word>(~load<Word>(target));
  store(target, value);
  return uint64_t{complement} + value;
}

// A UDP checksum field of zero means that there is no checksum (RFC 768). One comparison, because a
// separate one for the protocol would be mispredicted.
inline bool is_absent_udp_checksum(uint8_t protocol, const uint8_t* field) {
  return (load<uint16_t>(field) + (uint32_t{protocol} << 16)) == uint32_t{kProtocolUdp} << 16;
}

inline void encode_zero_udp_checksum(uint8_t protocol, uint8_t* field) {
  if (is_absent_udp_checksum(protocol, field)) {
    store<uint16_t>(field, 0xffff);
  }
}

}  // namespace rewrite_internal

// Header edits that update checksums incrementally (RFC 1624). A checksum that was wrong stays
// wrong, so the receiver still detects the corruption.

enum class PacketEnd : uint8_t { kSource, kDestination };

// Updates the checksum at `field` for the replacement of `before` by `after`. Both have the same
// even size, and lie at an even offset of the checksummed data.
void update_checksum(uint8_t* field, Bytes before, Bytes after);

// Sets the address of `end`, and its port: the TCP or UDP port, or the identifier of an ICMP echo.
// `port` is ignored for other packets. `address` has the size of the packet's addresses. An absent
// UDP checksum stays absent, and a computed zero becomes 0xffff. `view` may be a quoted packet.
inline void rewrite_endpoint(const PacketView& view, PacketEnd end, Bytes address, uint16_t port) {
  using namespace rewrite_internal;
  const bool is_ipv4 = address.size() == 4;
  const bool is_source = end == PacketEnd::kSource;
  uint8_t* network = view.get_network_header();
  const MutableBytes transport = view.get_transport_bytes();
  uint64_t difference = 0;
  if (is_ipv4) {
    difference = replace_word(network + (is_source ? 12 : 16), load<uint32_t>(address.data()));
    apply_difference(network + kIpv4ChecksumOffset, difference);
  } else {
    for (size_t offset = 0; offset < 16; offset += 4) {
      difference +=
          replace_word(network + (is_source ? 8 : 24) + offset, load<uint32_t>(&address[offset]));
    }
  }

  if (view.has_ports()) [[likely]] {
    difference += replace_word(&transport[is_source ? 0 : 2], __builtin_bswap16(port));
  } else if (view.is_icmp()) {
    // The checksum of ICMP, unlike that of ICMPv6, does not cover the addresses.
    difference = is_ipv4 ? 0 : difference;
    const uint8_t type = transport[0];
    if (is_ipv4 ? (type == 0 || type == 8) : (type == 128 || type == 129)) {
      difference += replace_word(&transport[4], __builtin_bswap16(port));
    }
  } else {
    return;
  }

  const size_t offset = get_checksum_offset(view);
  const uint8_t protocol = view.get_protocol();
  // Only a quoted packet can be too short.
  if (offset + 2 > transport.size() || is_absent_udp_checksum(protocol, &transport[offset])) {
    return;
  }
  apply_difference(&transport[offset], difference);
  encode_zero_udp_checksum(protocol, &transport[offset]);
  // Only ICMP has no pseudo-header, so only its data can be all zeros. An incremental update then
  // yields the checksum 0, which is invalid for that data alone.
  if (!view.has_ports() && protocol == kProtocolIcmp &&
      std::ranges::all_of(transport, std::logical_not())) [[unlikely]] {
    store<uint16_t>(&transport[offset], 0xffff);
  }
}

// Recomputes the TCP, UDP or ICMP checksum of `view`, as is necessary after rewrite_endpoint() on
// the packet that an ICMP error quotes.
void recompute_transport_checksum(const PacketView& view);

// `view` is an IPv4 packet.
void set_identification(const PacketView& view, uint16_t identification);

// The TTL or the hop limit of an IP packet.
inline uint8_t get_hop_limit(const PacketView& view) {
  return view.get_network_header()[view.get_address_size() == 4 ? 8 : 7];
}

// get_hop_limit(view) must be positive.
void decrement_hop_limit(const PacketView& view);

// The size of an IP packet with its header, without the Ethernet header and padding.
inline size_t get_ip_packet_size(const PacketView& view) {
  const Bytes transport = view.get_transport_bytes();
  return transport.data() + transport.size() - view.get_network_header();
}

// False for IPv6, and for IPv4 with the DF flag.
inline bool can_router_fragment(const PacketView& view) {
  return view.get_address_size() == 4 && (view.get_network_header()[6] & 0x40) == 0;
}

}  // namespace zinnia
