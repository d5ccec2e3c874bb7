#include "switch/port/next_hop.h"

#include <net/if.h>
#include <unistd.h>

#include "switch/port/route_lookup.h"
#include "transport/event_loop.h"

namespace zinnia {
namespace {

// Returns the key of the neighbor entry that datagrams to `remote` use.
std::optional<NetlinkMessage<ndmsg>> find_next_hop(nl_sock* netlink, Address remote,
                                                   uint32_t local_ip) {
  auto route = find_output_route(netlink, remote, local_ip);
  if (!route.has_value() || !route->attributes.contains(RTA_OIF)) {
    return std::nullopt;
  }
  ndmsg header{.ndm_family = AF_INET, .ndm_ifindex = route->get_integer(RTA_OIF)};
  ByteVector address;
  append_object(address, __builtin_bswap32(remote.get_ip()));
  if (route->attributes.contains(RTA_GATEWAY)) {
    address = route->attributes[RTA_GATEWAY];
  } else if (const ByteVector& via = route->attributes[RTA_VIA]; !via.empty()) {
    header.ndm_family = load<sa_family_t>(via.data());
    address.assign(via.begin() + sizeof(sa_family_t), via.end());
  }
  return NetlinkMessage<ndmsg>{header, {{NDA_DST, address}}};
}

}  // namespace

NextHopState probe_next_hop(Address remote, uint32_t local_ip, Time min_proof_time) {
  const Time now = read_clock();
  const NetlinkPointer<nl_sock> netlink = open_netlink();
  std::optional<NetlinkMessage<ndmsg>> request = find_next_hop(netlink.get(), remote, local_ip);
  if (!request.has_value()) {
    return {};
  }
  const int interface_index = request->header.ndm_ifindex;
  const auto link =
      query_kernel<ifinfomsg>(netlink.get(), RTM_GETLINK, {{.ifi_index = interface_index}});
  const uint32_t mtu = link.has_value() ? link->get_integer(IFLA_MTU) : 0;
  if (link.has_value() && (link->header.ifi_flags & (IFF_NOARP | IFF_LOOPBACK)) != 0) {
    return {now, mtu, interface_index};
  }
  NetlinkMessage<ndmsg> entry =
      query_kernel(netlink.get(), RTM_GETNEIGH, *request).value_or(NetlinkMessage<ndmsg>{});
  std::optional<Time> proof_time;
  if (entry.attributes.contains(NDA_LLADDR)) {
    // A request would take such an entry from the administrator or the routing daemon.
    if ((entry.header.ndm_state & (NUD_PERMANENT | NUD_NOARP)) != 0 ||
        (entry.header.ndm_flags & NTF_EXT_LEARNED) != 0 ||
        entry.attributes.contains(NDA_FLAGS_EXT)) {
      return {now, mtu, interface_index};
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
  return {proof_time, mtu, interface_index};
}

}  // namespace zinnia
