#include "switch/next_hop.h"

#include <net/if.h>
#include <netlink/route/route.h>
#include <netlink/route/rule.h>
#include <unistd.h>

#include "switch/netlink.h"
#include "transport/event_loop.h"

namespace zinnia {
namespace {

// A null prefix contains every address.
bool contains_address(const nl_addr* prefix, uint32_t ip_address) {
  const unsigned length = prefix != nullptr ? nl_addr_get_prefixlen(prefix) : 0;
  return length == 0 || (load_be32(view_address(prefix).data()) ^ ip_address) >> (32 - length) == 0;
}

// The tables of the rules that match by source prefix, in the order of their priorities.
std::vector<uint32_t> list_source_tables(nl_sock* netlink, uint32_t ip_address, uint32_t local_ip) {
  std::vector<uint32_t> tables;
  visit_objects<rtnl_rule>(
      netlink, make_cache_allocator<rtmsg>("route/rule", RTM_GETRULE, {{.rtm_family = AF_INET}}),
      [&](rtnl_rule* rule) {
        if (const nl_addr* source = rtnl_rule_get_src(rule);
            source != nullptr && contains_address(source, local_ip) &&
            contains_address(rtnl_rule_get_dst(rule), ip_address) &&
            rtnl_rule_get_mark(rule) == 0 && rtnl_rule_get_action(rule) == FR_ACT_TO_TBL) {
          tables.push_back(rtnl_rule_get_table(rule));
        }
      });
  return tables;
}

// Null if the route has none.
rtnl_nexthop* find_live_next_hop(rtnl_route* route) {
  for (int index = 0; index < rtnl_route_get_nnexthops(route); ++index) {
    rtnl_nexthop* next_hop = rtnl_route_nexthop_n(route, index);
    if ((rtnl_route_nh_get_flags(next_hop) & RTNH_F_DEAD) == 0) {
      return next_hop;
    }
  }
  return nullptr;
}

// Returns the neighbor key of the route in `table` with the longest prefix and the lowest metric.
std::optional<NetlinkMessage<ndmsg>> find_next_hop_in_table(uint32_t table, uint32_t ip_address) {
  const NetlinkPointer<nl_sock> netlink = open_netlink();
  // Without it, the kernel dumps all tables.
  constexpr int kEnabled = 1;
  setsockopt(nl_socket_get_fd(netlink.get()), SOL_NETLINK, NETLINK_GET_STRICT_CHK, &kEnabled,
             sizeof(kEnabled));
  NetlinkMessage<rtmsg> request{{.rtm_family = AF_INET}};
  append_object(request.attributes[RTA_TABLE], table);
  std::optional<NetlinkMessage<ndmsg>> key;
  unsigned min_length = 0;
  // The routes of one prefix come in the order of their metrics.
  visit_objects<rtnl_route>(
      netlink.get(), make_cache_allocator("route/route", RTM_GETROUTE, request),
      [&](rtnl_route* route) {
        const nl_addr* prefix = rtnl_route_get_dst(route);
        rtnl_nexthop* next_hop = find_live_next_hop(route);
        if (nl_addr_get_prefixlen(prefix) < min_length || !contains_address(prefix, ip_address)) {
          return;
        }
        min_length = nl_addr_get_prefixlen(prefix) + 1;
        if (next_hop == nullptr) {
          key.reset();
          return;
        }
        key = {{.ndm_family = AF_INET, .ndm_ifindex = rtnl_route_nh_get_ifindex(next_hop)}, {}};
        const nl_addr* via = rtnl_route_nh_get_via(next_hop);
        if (const nl_addr* router = via != nullptr ? via : rtnl_route_nh_get_gateway(next_hop)) {
          key->header.ndm_family = nl_addr_get_family(router);
          append_bytes(key->attributes[NDA_DST], view_address(router));
        } else {
          append_object(key->attributes[NDA_DST], __builtin_bswap32(ip_address));
        }
      });
  return key;
}

// Returns the key of the neighbor entry that packets to `ip_address` use.
std::optional<NetlinkMessage<ndmsg>> find_next_hop(nl_sock* netlink, uint32_t ip_address,
                                                   uint32_t local_ip) {
  // The kernel looks up no route from an address that the machine lacks, as a standby does.
  for (const uint32_t table : list_source_tables(netlink, ip_address, local_ip)) {
    if (auto key = find_next_hop_in_table(table, ip_address)) {
      return key;
    }
  }
  auto route = find_route(netlink, ip_address, 0);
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

}  // namespace zinnia
