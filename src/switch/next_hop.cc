#include "switch/next_hop.h"

#include <net/if.h>
#include <netlink/attr.h>
#include <netlink/msg.h>
#include <unistd.h>

#include <map>

#include "base/bytes.h"
#include "switch/netlink.h"
#include "transport/event_loop.h"

namespace zinnia {
namespace {

// An rtnetlink message. libnl has no lookup of a single route or neighbor.
template <typename Header>
struct Message {
  Header header;
  std::map<int, ByteVector> attributes;
};

template <typename Header>
bool send_request(nl_sock* netlink, int type, int flags, Message<Header> request) {
  const NetlinkPointer<nl_msg> message(nlmsg_alloc_simple(type, flags), nlmsg_free);
  nlmsg_append(message.get(), &request.header, sizeof(Header), NLMSG_ALIGNTO);
  for (const auto& [attribute_type, value] : request.attributes) {
    nla_put(message.get(), attribute_type, static_cast<int>(value.size()), value.data());
  }
  return nl_send_auto(netlink, message.get()) >= 0;
}

template <typename Header>
std::optional<Message<Header>> query_kernel(nl_sock* netlink, int type,
                                            const Message<Header>& request) {
  sockaddr_nl sender{};
  unsigned char* buffer = nullptr;
  if (!send_request(netlink, type, 0, request) ||
      nl_recv(netlink, &sender, &buffer, nullptr) <= 0) {
    return std::nullopt;
  }
  const NetlinkPointer<void> owner(buffer, std::free);
  const auto* received = static_cast<nlmsghdr*>(owner.get());
  if (received->nlmsg_type == NLMSG_ERROR) {
    return std::nullopt;
  }
  Message<Header> reply{*static_cast<Header*>(nlmsg_data(received))};
  int size = nlmsg_attrlen(received, sizeof(Header));
  for (const nlattr* attribute = nlmsg_attrdata(received, sizeof(Header));
       nla_ok(attribute, size) != 0; attribute = nla_next(attribute, &size)) {
    append_bytes(reply.attributes[nla_type(attribute)],
                 Bytes(static_cast<uint8_t*>(nla_data(attribute)), nla_len(attribute)));
  }
  return reply;
}

// Returns the key of the neighbor entry that packets to `ip_address` use.
std::optional<Message<ndmsg>> find_next_hop(nl_sock* netlink, uint32_t ip_address) {
  ByteVector address;
  append_object(address, htonl(ip_address));
  auto route = query_kernel<rtmsg>(
      netlink, RTM_GETROUTE, {{.rtm_family = AF_INET, .rtm_dst_len = 32}, {{RTA_DST, address}}});
  if (!route.has_value() || !route->attributes.contains(RTA_OIF)) {
    return std::nullopt;
  }
  ndmsg header{.ndm_family = AF_INET, .ndm_ifindex = load<int>(route->attributes[RTA_OIF].data())};
  if (route->attributes.contains(RTA_GATEWAY)) {
    address = route->attributes[RTA_GATEWAY];
  } else if (const ByteVector& via = route->attributes[RTA_VIA]; !via.empty()) {
    header.ndm_family = load<sa_family_t>(via.data());
    address.assign(via.begin() + sizeof(sa_family_t), via.end());
  }
  return Message<ndmsg>{header, {{NDA_DST, address}}};
}

}  // namespace

std::optional<Time> probe_next_hop(uint32_t ip_address, Time min_proof_time) {
  const Time now = read_clock();
  const NetlinkPointer<nl_sock> netlink(nl_socket_alloc(), nl_socket_free);
  nl_socket_disable_auto_ack(netlink.get());
  nl_connect(netlink.get(), NETLINK_ROUTE);
  std::optional<Message<ndmsg>> request = find_next_hop(netlink.get(), ip_address);
  if (!request.has_value()) {
    return std::nullopt;
  }
  const auto link = query_kernel<ifinfomsg>(netlink.get(), RTM_GETLINK,
                                            {{.ifi_index = request->header.ndm_ifindex}});
  if (link.has_value() && (link->header.ifi_flags & (IFF_NOARP | IFF_LOOPBACK)) != 0) {
    return now;
  }
  Message<ndmsg> entry =
      query_kernel(netlink.get(), RTM_GETNEIGH, *request).value_or(Message<ndmsg>{});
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
    send_request(netlink.get(), RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_REPLACE, *request);
  }
  return proof_time;
}

}  // namespace zinnia
