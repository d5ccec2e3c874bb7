#pragma once

namespace zinnia {

// Whether the network namespace has an established TCP connection with BGP's port at either end.
// The result is at most 100 ms old. Blocks.
bool has_bgp_session();

}  // namespace zinnia
