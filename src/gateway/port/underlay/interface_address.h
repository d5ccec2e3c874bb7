#pragma once

// The floating and anycast addresses of network interfaces. Each function blocks, and returns zero
// or a negative libnl error.

#include "gateway/port/underlay/netlink.h"

namespace zinnia {

// An address on this interface is local, and a routing daemon sees no route for it.
inline constexpr int kLoopbackIndex = 1;

struct AddressOptions {
  // The kernel removes the address after kAddressLifetime.
  bool has_lifetime = true;
  uint32_t metric = 0;
  // The interface also has routes without a gateway, as on a shared segment.
  bool carries_packets = false;
};

// Also renews an existing address.
int add_interface_address(nl_sock* netlink, int interface_index, uint32_t ip_address,
                          AddressOptions options);
// Succeeds if the address is absent.
int remove_interface_address(nl_sock* netlink, int interface_index, uint32_t ip_address);

// Two addresses on the loopback interface may have the same peer, and by default the kernel removes
// such addresses together.
int promote_loopback_secondaries(nl_sock* netlink);

}  // namespace zinnia
