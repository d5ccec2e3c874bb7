#pragma once

#include "base/address.h"
#include "switch/port/netlink.h"

namespace zinnia {

// Returns the attributes of the route that this process's UDP datagrams from `local_ip` to `remote`
// take, with those of one next hop. The machine need not have `local_ip`. Blocks.
std::optional<NetlinkMessage<rtmsg>> find_output_route(nl_sock* netlink, Address remote,
                                                       uint32_t local_ip);

// The same with a single request, for a `local_ip` that the machine has.
std::optional<NetlinkMessage<rtmsg>> query_route(nl_sock* netlink, Address remote,
                                                 uint32_t local_ip);

}  // namespace zinnia
