#pragma once

#include <cstdint>
#include <optional>

#include "base/address.h"
#include "base/time.h"

namespace zinnia {

struct NextHopState {
  // When it last answered the kernel, or the present time if it needs no resolution. Absent without
  // a route or a link-layer address.
  std::optional<Time> proof_time;
  // Of the interface that leads to it. Zero without a route.
  uint32_t mtu = 0;
  int interface_index = 0;
};

// Examines the next hop towards `remote`. `local_ip` is the packets' source, which the machine need
// not have.
//
// The kernel then keeps that address resolved, and solicits an answer at once if the proof is
// before `min_proof_time`. Blocks, and needs CAP_NET_ADMIN.
NextHopState probe_next_hop(Address remote, uint32_t local_ip, Time min_proof_time);

}  // namespace zinnia
