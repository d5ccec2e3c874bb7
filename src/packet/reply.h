#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "packet/packet_view.h"

namespace zinnia {

// Builders of the frames that functions originate. All checksums are complete. A reply swaps the
// MAC addresses of its cause and keeps its VLAN tag.

// Each has an ICMP and an ICMPv6 form. The comments give the type and code of both.
enum class IcmpError : uint8_t {
  kNetworkUnreachable,  // 3/0, 1/0
  kHostUnreachable,     // 3/1, 1/3
  kPortUnreachable,     // 3/3, 1/4
  kProhibited,          // 3/13, 1/1
  kTooBig,              // 3/4, 2/0
  kTimeExceeded,        // 11/0, 3/0
};

// False if no error may answer the IP packet `view` (RFC 1812 4.3.2.7, RFC 4443 2.4): an ICMP
// error, a fragment other than the first, or a packet from or to an address that is not unicast.
bool can_answer_with_error(const PacketView& view);

// False for unspecified, loopback, multicast and limited broadcast addresses, of 4 or 16 bytes.
bool is_unicast_address(Bytes address);

// An error from `source` to the sender of `cause`. It quotes as much of `cause` as fits in 576
// bytes, or 1,280 for IPv6. `source` has the size of the addresses of `cause`, or is empty to use
// its destination address. `mtu` applies to kTooBig.
ByteVector make_icmp_error(const PacketView& cause, IcmpError error, Bytes source = {},
                           uint32_t mtu = 0);

// The RST that answers the TCP segment `cause`, which is not a RST (RFC 9293 3.10.7.1).
ByteVector make_tcp_reset(const PacketView& cause);

// The reply to the echo request `cause`.
ByteVector make_echo_reply(const PacketView& cause);

// The builders below have no cause, and use zeros as MAC addresses.
struct PacketAddresses {
  // Both have 4 bytes, or both have 16.
  Bytes source;
  Bytes destination;
  // Zero for an untagged frame.
  uint16_t vlan_id = 0;
};

struct TcpFields {
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint32_t sequence = 0;
  uint32_t acknowledgement = 0;
  uint8_t flags = 0;
};

// A segment without options and payload.
ByteVector make_tcp_segment(const PacketAddresses& addresses, const TcpFields& fields);
ByteVector make_udp_datagram(const PacketAddresses& addresses, uint16_t source_port,
                             uint16_t destination_port);
ByteVector make_echo_request(const PacketAddresses& addresses, uint16_t identifier,
                             uint16_t sequence);

// Accessors for a TCP segment.
inline uint32_t get_tcp_sequence(const PacketView& view) {
  return load_be32(&view.get_transport_bytes()[4]);
}
inline uint32_t get_tcp_acknowledgement(const PacketView& view) {
  return load_be32(&view.get_transport_bytes()[8]);
}
// The sequence number after the segment's payload, SYN and FIN.
inline uint32_t get_tcp_sequence_end(const PacketView& view) {
  const Bytes segment = view.get_transport_bytes();
  const uint8_t flags = view.get_tcp_flags();
  return get_tcp_sequence(view) + segment.size() - size_t{4} * (segment[12] >> 4) +
         std::popcount<uint8_t>(flags & (kTcpSyn | kTcpFin));
}

}  // namespace zinnia
