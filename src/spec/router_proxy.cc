#include "spec/router_proxy.h"

#include <algorithm>

#include "function/router/router_settings.h"
#include "packet/ip_address.h"
#include "spec/attachment_spec.h"
#include "spec/link_end.h"

namespace zinnia {
namespace {

// Null unless a link joins the attachment `name` and a router's port.
const proto::RouterPort* find_linked_router_port(const proto::SliceSpec& slice,
                                                 const std::string& name) {
  const auto link = std::ranges::find_if(slice.links(), [&](const proto::LinkSpec& candidate) {
    return candidate.from() == name || candidate.to() == name;
  });
  if (link == slice.links().end()) {
    return nullptr;
  }
  const LinkEnd end =
      parse_link_end(link->from() == name ? link->to() : link->from()).value_or(LinkEnd{});
  const auto vswitch =
      std::ranges::find(slice.vswitches(), end.endpoint, &proto::VSwitchSpec::name);
  const proto::RouterSpec* router =
      vswitch != slice.vswitches().end() ? find_router(*vswitch) : nullptr;
  if (router == nullptr) {
    return nullptr;
  }
  const auto port = std::ranges::find(router->ports(), end.port, &proto::RouterPort::name);
  return port != router->ports().end() ? &*port : nullptr;
}

bool is_neighbor_address(const proto::AttachmentSpec& attachment, const IpPrefix& host) {
  bool is_in_subnet = false;
  for (const std::string& text : attachment.addresses()) {
    const InterfaceAddress own = *parse_interface_address(text);
    if (own.get_host_prefix() == host) {
      return false;
    }
    is_in_subnet |= own.prefix.is_ipv6 == host.is_ipv6 && own.prefix.first <= host.first &&
                    host.first <= own.prefix.last;
  }
  return is_in_subnet;
}

}  // namespace

proto::AttachmentSpec add_router_proxy_prefixes(const proto::SliceSpec& slice,
                                                proto::AttachmentSpec attachment) {
  const proto::RouterPort* port = find_linked_router_port(slice, attachment.name());
  if (port == nullptr) {
    return attachment;
  }
  for (const std::string& text : port->addresses()) {
    const InterfaceAddress address = *parse_interface_address(text);
    const std::string host = format_ip_address(address.bytes);
    // A next hop with that address is a real neighbor.
    const bool is_next_hop =
        std::ranges::any_of(attachment.next_hops(), [&](const std::string& route) {
          const auto next_hop = parse_ip_prefix(route.substr(route.find_last_of(' ') + 1));
          return next_hop.ok() && *next_hop == address.get_host_prefix();
        });
    if (is_neighbor_address(attachment, address.get_host_prefix()) && !is_next_hop &&
        attachment.proxy_prefixes_size() < kMaxRoutingListSize) {
      attachment.add_proxy_prefixes(host);
    }
  }
  return attachment;
}

}  // namespace zinnia
