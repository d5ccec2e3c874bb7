#pragma once

#include <set>

namespace zinnia {

// Whether the network namespace has an established TCP connection with BGP's port at either end.
// The result is at most 100 ms old. Blocks.
bool has_bgp_session();

// The indexes of the interfaces that have the local addresses of those connections, except for
// loopback and dummy interfaces. Blocks.
std::set<int> list_bgp_interfaces();

}  // namespace zinnia
