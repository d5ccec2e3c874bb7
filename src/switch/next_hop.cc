#include "switch/next_hop.h"

#include <net/if.h>
#include <netlink/route/rule.h>
#include <unistd.h>

#include "switch/netlink.h"
#include "transport/event_loop.h"

namespace zinnia {
namespace {

// Returns the key of the neighbor entry that packets to `ip_address` use.
std::optional<NetlinkMessage<ndmsg>> find_next_hop(nl_sock* netlink, uint32_t ip_address,
                                                   uint32_t local_ip) {
  auto route = find_route(netlink, ip_address, 0, local_ip);
  if (!route.has_value() || !route->attributes.contains(RTA_OIF)) {
    return std::nullopt;
  }
  ndmsg header{.ndm_family = AF_INET, .ndm_ifindex = route->get_integer(RTA_OIF)};
  ByteVector address = route->attributes[RTA_DST];
  if (route->attributes.contains(RTA_GATEWAY)) {
    address = route->attributes[RTA_GATEWAY];
  } else if (const ByteVector& via = route->attributes[RTA_VIA]; !via.empty()) {
    header.ndm_family = load<sa_family_t>(via.data());
    address.assign(via.begin() + sizeof(sa_family_t), via.end());
  }
  return NetlinkMessage<ndmsg>{header, {{NDA_DST, address}}};
}

}  // namespace

std::optional<Time> probe_next_hop(uint32_t ip_address, uint32_t local_ip, Time min_proof_time) {
  const Time now = read_clock();
  const NetlinkPointer<nl_sock> netlink = open_netlink();
  std::optional<NetlinkMessage<ndmsg>> request = find_next_hop(netlink.get(), ip_address, local_ip);
  if (!request.has_value()) {
    return std::nullopt;
  }
  const auto link = query_kernel<ifinfomsg>(netlink.get(), RTM_GETLINK,
                                            {{.ifi_index = request->header.ndm_ifindex}});
  if (link.has_value() && (link->header.ifi_flags & (IFF_NOARP | IFF_LOOPBACK)) != 0) {
    return now;
  }
  NetlinkMessage<ndmsg> entry =
      query_kernel(netlink.get(), RTM_GETNEIGH, *request).value_or(NetlinkMessage<ndmsg>{});
  std::optional<Time> proof_time;
  if (entry.attributes.contains(NDA_LLADDR)) {
    // A request would take such an entry from the administrator or the routing daemon.
    if ((entry.header.ndm_state & (NUD_PERMANENT | NUD_NOARP)) != 0 ||
        (entry.header.ndm_flags & NTF_EXT_LEARNED) != 0 ||
        entry.attributes.contains(NDA_FLAGS_EXT)) {
      return now;
    }
    const auto times = load<nda_cacheinfo>(entry.attributes.at(NDA_CACHEINFO).data());
    proof_time = now - Duration{1s} / sysconf(_SC_CLK_TCK) * times.ndm_confirmed;
  }
  if ((entry.header.ndm_state & (NUD_INCOMPLETE | NUD_PROBE)) == 0 &&
      !entry.attributes.contains(NDA_FLAGS_EXT)) {
    // The address stays in use during NUD_PROBE. NTF_USE has the effect of a packet.
    const bool is_outdated = proof_time.has_value() && proof_time < min_proof_time;
    request->header.ndm_state = is_outdated ? NUD_PROBE : NUD_NONE;
    request->header.ndm_flags = (entry.header.ndm_flags & NTF_ROUTER) | (is_outdated ? 0 : NTF_USE);
    send_netlink_request(netlink.get(), RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_REPLACE, *request);
  }
  return proof_time;
}

bool has_source_rule(uint32_t local_ip) {
  bool has_rule = false;
  visit_objects<rtnl_rule>(
      open_netlink().get(),
      [](nl_sock* netlink, nl_cache** cache) {
        return rtnl_rule_alloc_cache(netlink, AF_INET, cache);
      },
      [&](rtnl_rule* rule) {
        if (const nl_addr* source = rtnl_rule_get_src(rule)) {
          const uint64_t difference =
              load_be32(static_cast<uint8_t*>(nl_addr_get_binary_addr(source))) ^ local_ip;
          has_rule |= difference >> (32 - nl_addr_get_prefixlen(source)) == 0;
        }
      });
  return has_rule;
}

}  // namespace zinnia
