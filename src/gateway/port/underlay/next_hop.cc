#include "gateway/port/underlay/next_hop.h"

#include <net/if.h>
#include <unistd.h>

#include <algorithm>

#include "gateway/port/underlay/route_lookup.h"
#include "transport/event_loop.h"

namespace zinnia {
namespace {

// Returns the key of the neighbor entry that datagrams to `remote` use on `route`.
NetlinkMessage<ndmsg> build_neighbor_key(NetlinkMessage<rtmsg> route, Address remote) {
  ndmsg header{.ndm_family = AF_INET, .ndm_ifindex = route.get_integer(RTA_OIF)};
  ByteVector address;
  append_object(address, __builtin_bswap32(remote.get_ip()));
  if (route.attributes.contains(RTA_GATEWAY)) {
    address = route.attributes[RTA_GATEWAY];
  } else if (const ByteVector& via = route.attributes[RTA_VIA]; !via.empty()) {
    header.ndm_family = load<sa_family_t>(via.data());
    address.assign(via.begin() + sizeof(sa_family_t), via.end());
  }
  return {header, {{NDA_DST, address}}};
}

NextHop probe_neighbor(nl_sock* netlink, const NetlinkMessage<rtmsg>& route, Address remote,
                       Time min_proof_time) {
  const Time now = read_clock();
  NetlinkMessage<ndmsg> request = build_neighbor_key(route, remote);
  const int interface_index = request.header.ndm_ifindex;
  const auto link = query_kernel<ifinfomsg>(netlink, RTM_GETLINK, {{.ifi_index = interface_index}});
  NextHop hop{.proof_time = now,
              .mtu = static_cast<uint32_t>(link.has_value() ? link->get_integer(IFLA_MTU) : 0),
              .interface_index = interface_index,
              .is_router = request.header.ndm_family != AF_INET ||
                           load_be32(request.attributes[NDA_DST].data()) != remote.get_ip()};
  if (link.has_value() && (link->header.ifi_flags & (IFF_NOARP | IFF_LOOPBACK)) != 0) {
    return hop;
  }
  NetlinkMessage<ndmsg> entry =
      query_kernel(netlink, RTM_GETNEIGH, request).value_or(NetlinkMessage<ndmsg>{});
  if (entry.attributes.contains(NDA_LLADDR)) {
    hop.link_address = entry.attributes[NDA_LLADDR];
    // A request would take such an entry from the administrator or the routing daemon.
    if ((entry.header.ndm_state & (NUD_PERMANENT | NUD_NOARP)) != 0 ||
        (entry.header.ndm_flags & NTF_EXT_LEARNED) != 0 ||
        entry.attributes.contains(NDA_FLAGS_EXT)) {
      return hop;
    }
    const auto times = load<nda_cacheinfo>(entry.attributes.at(NDA_CACHEINFO).data());
    hop.proof_time = now - Duration{1s} / sysconf(_SC_CLK_TCK) * times.ndm_confirmed;
  } else {
    hop.proof_time.reset();
  }
  if ((entry.header.ndm_state & (NUD_INCOMPLETE | NUD_PROBE)) == 0 &&
      !entry.attributes.contains(NDA_FLAGS_EXT)) {
    // The address stays in use during NUD_PROBE. NTF_USE has the effect of a packet.
    const bool is_outdated = hop.proof_time.has_value() && hop.proof_time < min_proof_time;
    request.header.ndm_state = is_outdated ? NUD_PROBE : NUD_NONE;
    request.header.ndm_flags = (entry.header.ndm_flags & NTF_ROUTER) | (is_outdated ? 0 : NTF_USE);
    // A socket of its own, because an error would pass for the answer to the next query.
    send_netlink_request(open_netlink().get(), RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_REPLACE, request);
  }
  return hop;
}

}  // namespace

NextHopState probe_next_hop(Address remote, uint32_t local_ip, Time min_proof_time) {
  const NetlinkPointer<nl_sock> netlink = open_netlink();
  std::vector<NextHop> hops;
  for (const NetlinkMessage<rtmsg>& route : list_output_routes(netlink.get(), remote, local_ip)) {
    hops.push_back(probe_neighbor(netlink.get(), route, remote, min_proof_time));
  }
  if (hops.empty()) {
    return {};
  }
  // With this setting the kernel avoids an unresolved next hop.
  const auto is_unresolved = [](const NextHop& hop) { return !hop.proof_time.has_value(); };
  if (!std::ranges::all_of(hops, is_unresolved) && std::ranges::any_of(hops, is_unresolved) &&
      read_ipv4_setting("fib_multipath_use_neigh") != 0) {
    std::erase_if(hops, is_unresolved);
  }
  return {std::ranges::min(hops, {}, &NextHop::proof_time).proof_time,
          std::ranges::min(hops, {}, &NextHop::mtu).mtu, std::move(hops)};
}

}  // namespace zinnia
