#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/time.h"

namespace zinnia {

struct NextHop {
  // When it last answered the kernel, or the present time if it needs no resolution. Absent without
  // a link-layer address.
  std::optional<Time> proof_time;
  // Of the interface that leads to it.
  uint32_t mtu = 0;
  int interface_index = 0;
  // It is not the remote endpoint itself.
  bool is_router = false;
  // Empty if it is unresolved or needs no resolution.
  ByteVector link_address;
};

struct NextHopState {
  // The least of the next hops' values. Absent and zero without a route.
  std::optional<Time> proof_time;
  uint32_t mtu = 0;
  // Those that the kernel may send to.
  std::vector<NextHop> hops;
};

// Examines the next hops towards `remote`. `local_ip` is the packets' source, which the machine
// need not have.
//
// The kernel then keeps their addresses resolved, and solicits an answer at once if the proof is
// before `min_proof_time`. Blocks, and needs CAP_NET_ADMIN.
NextHopState probe_next_hop(Address remote, uint32_t local_ip, Time min_proof_time);

}  // namespace zinnia
