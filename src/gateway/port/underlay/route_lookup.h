#pragma once

#include <string>
#include <vector>

#include "base/address.h"
#include "gateway/port/underlay/netlink.h"

namespace zinnia {

// Returns the route that this process's UDP datagrams from `local_ip` to `remote` take, once for
// each next hop that they may use, with RTA_OIF. The machine need not have `local_ip`. Blocks.
std::vector<NetlinkMessage<rtmsg>> list_output_routes(nl_sock* netlink, Address remote,
                                                      uint32_t local_ip);

// One of them with a single request, for a `local_ip` that the machine has. `flags` are those of
// rtmsg.
std::optional<NetlinkMessage<rtmsg>> query_route(nl_sock* netlink, Address remote,
                                                 uint32_t local_ip, unsigned flags = 0);

// `path` is below /proc/sys/net/ipv4. Returns zero if the setting does not exist.
int read_ipv4_setting(const std::string& path);

}  // namespace zinnia
