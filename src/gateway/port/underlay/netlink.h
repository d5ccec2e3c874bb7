#pragma once

// Single rtnetlink lookups, which libnl offers for neither routes nor neighbors.

#include <netlink/attr.h>
#include <netlink/cache.h>
#include <netlink/msg.h>

#include <map>
#include <memory>
#include <optional>

#include "base/bytes.h"

namespace zinnia {

// Owns an object of libnl.
template <typename Object>
using NetlinkPointer = std::unique_ptr<Object, void (*)(Object*)>;

using NetlinkAttributes = std::map<int, ByteVector>;

template <typename Header>
struct NetlinkMessage {
  // Zero if the attribute is absent.
  int get_integer(int type) const {
    return attributes.contains(type) ? load<int>(attributes.at(type).data()) : 0;
  }

  Header header;
  NetlinkAttributes attributes;
};

// After an error, every request on the socket fails.
NetlinkPointer<nl_sock> open_netlink();

Bytes view_address(const nl_addr* address);

// `bytes` is aligned to four bytes.
NetlinkAttributes parse_attributes(Bytes bytes);

template <typename Header>
NetlinkMessage<Header> parse_netlink_message(const nlmsghdr* message) {
  const Bytes body(static_cast<uint8_t*>(nlmsg_data(message)), nlmsg_datalen(message));
  return {load<Header>(body.data()), parse_attributes(body.subspan(sizeof(Header)))};
}

template <typename Header>
bool send_netlink_request(nl_sock* netlink, int type, int flags, NetlinkMessage<Header> request) {
  const NetlinkPointer<nl_msg> message(nlmsg_alloc_simple(type, flags), nlmsg_free);
  nlmsg_append(message.get(), &request.header, sizeof(Header), NLMSG_ALIGNTO);
  for (const auto& [attribute_type, value] : request.attributes) {
    nla_put(message.get(), attribute_type, static_cast<int>(value.size()), value.data());
  }
  return nl_send_auto(netlink, message.get()) >= 0;
}

template <typename Header>
std::optional<NetlinkMessage<Header>> query_kernel(nl_sock* netlink, int type,
                                                   const NetlinkMessage<Header>& request) {
  sockaddr_nl sender{};
  unsigned char* buffer = nullptr;
  if (!send_netlink_request(netlink, type, 0, request) ||
      nl_recv(netlink, &sender, &buffer, nullptr) <= 0) {
    return std::nullopt;
  }
  const NetlinkPointer<void> owner(buffer, std::free);
  const auto* reply = static_cast<nlmsghdr*>(owner.get());
  if (reply->nlmsg_type == NLMSG_ERROR) {
    return std::nullopt;
  }
  return parse_netlink_message<Header>(reply);
}

// Visits the messages of a dump as they arrive. A cache of libnl is too slow for a large table.
template <typename Header>
void visit_messages(nl_sock* netlink, int type, const NetlinkMessage<Header>& request,
                    auto visit_message) {
  const NetlinkPointer<nl_cb> callbacks(nl_cb_alloc(NL_CB_DEFAULT), nl_cb_put);
  nl_cb_set(
      callbacks.get(), NL_CB_VALID, NL_CB_CUSTOM,
      [](nl_msg* message, void* visitor) -> int {
        (*static_cast<decltype(visit_message)*>(visitor))(nlmsg_hdr(message));
        return NL_OK;
      },
      &visit_message);
  if (send_netlink_request(netlink, type, NLM_F_DUMP, request)) {
    nl_recvmsgs(netlink, callbacks.get());
  }
}

// Returns an `allocate_cache` for visit_objects() whose dump has the attributes of `request`.
template <typename Header>
auto make_cache_allocator(const char* cache_name, int type, const NetlinkMessage<Header>& request) {
  return [=](nl_sock* netlink, nl_cache** cache) {
    const int error = nl_cache_alloc_name(cache_name, cache);
    if (error == 0 && send_netlink_request(netlink, type, NLM_F_DUMP, request)) {
      nl_cache_pickup(netlink, *cache);
    }
    return error;
  };
}

// Visits nothing if the dump fails. `allocate_cache` is like rtnl_neigh_alloc_cache().
template <typename Object>
void visit_objects(nl_sock* netlink, const auto& allocate_cache, const auto& visit_object) {
  nl_cache* cache = nullptr;
  if (allocate_cache(netlink, &cache) < 0) {
    return;
  }
  const NetlinkPointer<nl_cache> owner(cache, nl_cache_free);
  for (nl_object* object = nl_cache_get_first(cache); object != nullptr;
       object = nl_cache_get_next(object)) {
    visit_object(reinterpret_cast<Object*>(object));
  }
}

// `flags` are those of rtmsg. `local_ip` is the source: zero or an address of the machine.
std::optional<NetlinkMessage<rtmsg>> find_route(nl_sock* netlink, uint32_t ip_address,
                                                unsigned flags, uint32_t local_ip = 0,
                                                NetlinkAttributes selectors = {});

}  // namespace zinnia
