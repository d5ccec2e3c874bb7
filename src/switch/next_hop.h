#pragma once

#include <cstdint>
#include <optional>

#include "base/address.h"
#include "base/time.h"

namespace zinnia {

// Returns when the next hop towards `remote` last answered the kernel, or the present time if
// it needs no resolution. The result is absent without a route or a link-layer address.
// `local_ip` is the packets' source, which the machine need not have.
//
// The kernel then keeps that address resolved, and solicits an answer at once if the result is
// before `min_proof_time`. Blocks, and needs CAP_NET_ADMIN.
std::optional<Time> probe_next_hop(Address remote, uint32_t local_ip, Time min_proof_time);

}  // namespace zinnia
