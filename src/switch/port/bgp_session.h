#pragma once

#include <set>

namespace zinnia {

// Whether the network namespace has an established TCP connection with BGP's port at either end.
// The result is at most 100 ms old. Blocks.
bool has_bgp_session();

// Interface indexes.
struct BgpInterfaces {
  // Those with the local addresses of such connections, except for loopback and dummy interfaces.
  std::set<int> direct;
  // For an IPv4 connection from a loopback or dummy interface, those of the route to its peer,
  // unless that is a default route.
  std::set<int> routed;
};

// Blocks.
BgpInterfaces list_bgp_interfaces();

}  // namespace zinnia
