#pragma once

#include <set>

namespace zinnia {

// Whether the network namespace has an established TCP connection with BGP's port at either end.
// The result is at most 100 ms old. Blocks.
bool has_bgp_session();

// The indexes of the interfaces that have the local addresses of those connections. For an IPv4
// address of a loopback or dummy interface, those of the route to the peer, unless that is a
// default route. Blocks.
std::set<int> list_bgp_interfaces();

}  // namespace zinnia
