#pragma once

// The format of a datagram that a third switch relays.
//
//   RelayHeader, then a tunnel's datagram (wire.h) or a RouteProbe
//
// The key of the tag is derived from the relay's secret and both ends of the tunnel, and only a
// controller distributes it. A relay therefore needs no state or session to verify that the fabric
// has authorized the sender and the destination. See journal/detours.md.

#include "relay_key/relay_key.h"
#include "tunnel/wire.h"

namespace zinnia {

// These replace kTunnelVersion in the first byte.
inline constexpr uint8_t kRelayVersion = 0x83;
inline constexpr uint8_t kRouteProbeVersion = 0x84;

struct RelayHeader {
  // A relay accepts only kFirst and sends only kLast, so no datagram can loop.
  enum class Hop : uint8_t { kFirst, kLast };

  Address get_address() const { return Address::from_parts(ip, port); }

  uint8_t version;
  Hop hop;
  // The destination on the first hop, and the relay on the last.
  uint16_t port;
  uint32_t ip;
  // compute_relay_tag() of everything after this header.
  uint64_t tag;
};

// Tests one route of a tunnel. It needs no session, and takes no number of the tunnel's Path.
struct RouteProbe {
  static constexpr uint8_t kReply = 1;
  // It bypasses the relay whose key authenticates it.
  static constexpr uint8_t kDirect = 2;

  uint8_t version;
  uint8_t flags;
  // The sender's advertised address.
  uint16_t port;
  uint32_t ip;
  // The reply repeats both. `serial` counts the probes of the route.
  uint64_t serial;
  int64_t sent_at_ns;
};

static_assert(offsetof(RouteProbe, port) == offsetof(DatagramHeader, port) &&
              offsetof(RouteProbe, ip) == offsetof(DatagramHeader, ip));

// Lets both ends of one tunnel send through `relay`.
struct RelayTicket {
  Address relay;
  RelayKey key;
};

inline RelayHeader make_relay_header(RelayHeader::Hop hop, Address address, uint64_t tag) {
  return {kRelayVersion, hop, address.get_port(), address.get_ip(), tag};
}

}  // namespace zinnia
