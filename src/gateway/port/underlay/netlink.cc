#include "gateway/port/underlay/netlink.h"

namespace zinnia {

NetlinkPointer<nl_sock> open_netlink() {
  NetlinkPointer<nl_sock> netlink(nl_socket_alloc(), nl_socket_free);
  nl_socket_disable_auto_ack(netlink.get());
  nl_connect(netlink.get(), NETLINK_ROUTE);
  return netlink;
}

Bytes view_address(const nl_addr* address) {
  return {static_cast<uint8_t*>(nl_addr_get_binary_addr(address)), nl_addr_get_len(address)};
}

NetlinkAttributes parse_attributes(Bytes bytes) {
  NetlinkAttributes attributes;
  auto size = static_cast<int>(bytes.size());
  for (const auto* attribute = reinterpret_cast<const nlattr*>(bytes.data());
       nla_ok(attribute, size) != 0; attribute = nla_next(attribute, &size)) {
    append_bytes(attributes[nla_type(attribute)],
                 Bytes(static_cast<uint8_t*>(nla_data(attribute)), nla_len(attribute)));
  }
  return attributes;
}

std::optional<NetlinkMessage<rtmsg>> find_route(nl_sock* netlink, uint32_t ip_address,
                                                unsigned flags, uint32_t local_ip,
                                                NetlinkAttributes selectors) {
  NetlinkMessage<rtmsg> request{
      {.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32, .rtm_flags = flags},
      std::move(selectors)};
  append_object(request.attributes[RTA_DST], __builtin_bswap32(ip_address));
  append_object(request.attributes[RTA_SRC], __builtin_bswap32(local_ip));
  return query_kernel(netlink, RTM_GETROUTE, request);
}

}  // namespace zinnia
