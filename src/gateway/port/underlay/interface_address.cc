#include "gateway/port/underlay/interface_address.h"

#include <linux/ip.h>
#include <netinet/in.h>
#include <netlink/route/addr.h>
#include <netlink/route/link.h>
#include <netlink/route/link/inet.h>

#include "base/gateway_timeouts.h"

namespace zinnia {
namespace {

NetlinkPointer<nl_addr> build_address(uint32_t ip_address) {
  const uint32_t encoded = htonl(ip_address);
  return {nl_addr_build(AF_INET, &encoded, sizeof(encoded)), nl_addr_put};
}

NetlinkPointer<rtnl_addr> build_interface_address(int interface_index, uint32_t ip_address) {
  NetlinkPointer<rtnl_addr> address(rtnl_addr_alloc(), rtnl_addr_put);
  rtnl_addr_set_ifindex(address.get(), interface_index);
  rtnl_addr_set_local(address.get(), build_address(ip_address).get());
  if (interface_index == kLoopbackIndex) {
    // With a peer, a routing daemon sees no connected route for the address itself.
    rtnl_addr_set_peer(
        address.get(),
        build_address(IN_LOOPBACKNET << IN_CLASSA_NSHIFT | (ip_address & IN_CLASSA_HOST)).get());
  }
  return address;
}

}  // namespace

int add_interface_address(nl_sock* netlink, int interface_index, uint32_t ip_address,
                          AddressOptions options) {
  const NetlinkPointer<rtnl_addr> address = build_interface_address(interface_index, ip_address);
  // The kernel must not choose the address as the source of other packets. The link scope, which
  // routing daemons may require, excludes only the routes of other interfaces.
  rtnl_addr_set_scope(address.get(), interface_index == kLoopbackIndex || options.carries_packets
                                         ? RT_SCOPE_HOST
                                         : RT_SCOPE_LINK);
  if (options.has_lifetime) {
    rtnl_addr_set_valid_lifetime(address.get(), kAddressLifetime / 1s);
    // The kernel checks lifetimes at most once a second. This makes it check 1 s and 2 s after the
    // last renewal, instead of at the first expiry and a second later.
    rtnl_addr_set_preferred_lifetime(address.get(), kAddressLifetime / 1s - 1);
  }
  nl_msg* request = nullptr;
  if (const int error = rtnl_addr_build_add_request(address.get(), NLM_F_REPLACE, &request);
      error < 0) {
    return error;
  }
  nla_put_u32(request, IFA_RT_PRIORITY, options.metric);
  // It frees the request.
  return nl_send_sync(netlink, request);
}

int remove_interface_address(nl_sock* netlink, int interface_index, uint32_t ip_address) {
  const int error =
      rtnl_addr_delete(netlink, build_interface_address(interface_index, ip_address).get(), 0);
  return error == -NLE_NOADDR ? 0 : error;
}

int promote_loopback_secondaries(nl_sock* netlink) {
  const NetlinkPointer<rtnl_link> link(rtnl_link_alloc(), rtnl_link_put);
  rtnl_link_set_ifindex(link.get(), kLoopbackIndex);
  rtnl_link_inet_set_conf(link.get(), IPV4_DEVCONF_PROMOTE_SECONDARIES, 1);
  return rtnl_link_change(netlink, link.get(), link.get(), 0);
}

}  // namespace zinnia
