#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "packet/packet_view.h"

namespace zinnia {

// Header edits that update checksums incrementally (RFC 1624). A checksum that was wrong stays
// wrong, so the receiver still detects the corruption.

enum class PacketEnd : uint8_t { kSource, kDestination };

// Updates the checksum at `field` for the replacement of `before` by `after`. Both have the same
// even size, and lie at an even offset of the checksummed data.
void update_checksum(uint8_t* field, Bytes before, Bytes after);

// Sets the address of `end`, and its port: the TCP or UDP port, or the identifier of an ICMP echo.
// `port` is ignored for other packets. `address` has the size of the packet's addresses. An absent
// UDP checksum stays absent, and a computed zero becomes 0xffff. `view` may be a quoted packet.
void rewrite_endpoint(const PacketView& view, PacketEnd end, Bytes address, uint16_t port);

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
