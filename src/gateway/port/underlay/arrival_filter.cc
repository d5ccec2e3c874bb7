#include "gateway/port/underlay/arrival_filter.h"

#include "gateway/port/underlay/link_stack.h"

namespace zinnia {
namespace {

constexpr Duration kVerdictLifetime = 1s;
constexpr Duration kInterfaceLifetime = 60s;

// Any path of a multipath route counts. The kernel itself refuses a local source from outside.
bool is_reverse_path(nl_sock* netlink, uint32_t source_ip, uint32_t listen_ip,
                     int interface_index) {
  auto route = find_route(netlink, source_ip, RTM_F_FIB_MATCH, listen_ip);
  if (!route.has_value()) {
    // A floating `listen_ip` may have expired since the datagram arrived.
    route = find_route(netlink, source_ip, RTM_F_FIB_MATCH);
  }
  if (!route.has_value()) {
    return false;
  }
  for (Bytes hops = route->attributes[RTA_MULTIPATH]; !hops.empty();) {
    const auto hop = load<rtnexthop>(hops.data());
    if (hop.rtnh_ifindex == interface_index) {
      return true;
    }
    hops = hops.subspan(hop.rtnh_len);
  }
  return route->header.rtm_type == RTN_LOCAL || route->get_integer(RTA_OIF) == interface_index;
}

bool may_carry_tap_frames(nl_sock* netlink, int interface_index) {
  while (auto link =
             query_kernel<ifinfomsg>(netlink, RTM_GETLINK, {{.ifi_index = interface_index}})) {
    interface_index = get_lower_index(*link);
    if (interface_index == 0) {
      const std::string kind = get_link_kind(*link);
      return kind == "tun" || kind == "bridge" || kind == "openvswitch";
    }
  }
  return true;
}

}  // namespace

ArrivalFilter::ArrivalFilter() : netlink_(open_netlink()) {}

bool ArrivalFilter::accepts_datagram(uint32_t source_ip, uint32_t listen_ip, int interface_index,
                                     Time now) {
  if (now >= verdicts_expiry_) {
    verdicts_.clear();
    verdicts_expiry_ = now + kVerdictLifetime;
  }
  const auto [verdict, is_new] =
      verdicts_.try_emplace({source_ip, listen_ip, interface_index}, true);
  if (!is_new || interface_index == 0 ||
      is_reverse_path(netlink_.get(), source_ip, listen_ip, interface_index)) {
    return verdict->second;
  }
  if (now >= interfaces_expiry_) {
    tenant_interfaces_.clear();
    interfaces_expiry_ = now + kInterfaceLifetime;
  }
  if (!tenant_interfaces_.contains(interface_index)) {
    tenant_interfaces_[interface_index] = may_carry_tap_frames(netlink_.get(), interface_index);
  }
  verdict->second = !tenant_interfaces_[interface_index];
  return verdict->second;
}

}  // namespace zinnia
