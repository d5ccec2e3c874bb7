#include "gateway/protocol/routed_interface.h"

#include <algorithm>

#include "gateway/protocol/records.h"
#include "packet/fragment.h"
#include "packet/reply.h"
#include "packet/rewrite.h"

namespace zinnia {
namespace {

// The interface originates no frame while this much output waits for the tenant.
constexpr size_t kMaxOutputSize = 2 * NeighborCache::kMaxQueuedBytes;

using Route = RoutingConfig::Route;

bool is_link_local(const HostAddress& address) {
  return address.is_ipv6 && (address.value >> 118) == 0x3fa;
}

const Route* find_longest_match(const std::vector<Route>& routes, const HostAddress& address) {
  const Route* best = nullptr;
  for (const Route& route : routes) {
    if (address.is_in(route.prefix) &&
        (best == nullptr ||
         route.prefix.last - route.prefix.first < best->prefix.last - best->prefix.first)) {
      best = &route;
    }
  }
  return best;
}

// Reads the destination of an untagged IP packet without validating the rest of its header.
Bytes get_destination_address(Bytes frame) {
  frame = frame.subspan(get_priority_tag_size(frame));
  const uint16_t ether_type = load_be16(&frame[12]);
  const Bytes packet = frame.subspan(kEthernetHeaderLength);
  if (ether_type == 0x0800 && packet.size() >= 20) {
    return packet.subspan(16, 4);
  }
  return ether_type == 0x86dd && packet.size() >= 40 ? packet.subspan(24, 16) : Bytes();
}

// Removes the priority tag of `frame`, which is part of a record, and returns the shorter frame.
MutableBytes remove_priority_tag(MutableBytes frame) {
  const MutableBytes untagged = frame.subspan(get_priority_tag_size(frame));
  if (untagged.size() != frame.size()) [[unlikely]] {
    std::memmove(untagged.data(), frame.data(), 2 * sizeof(MacAddress));
    store_be32(untagged.data() - kRecordHeaderSize, untagged.size());
  }
  return untagged;
}

}  // namespace

RoutedInterface::RoutedInterface(RoutingConfig config, DropCounters& drops)
    : config_(std::move(config)),
      drops_(drops),
      neighbors_({
          .send_request = [this](const HostAddress& neighbor) { send_request(neighbor); },
          .send_records = [this](Bytes records) { append_bytes(output_, records); },
          .count_drops =
              [this](size_t count) {
                drops_.count_drop(proto::DROP_REASON_NEIGHBOR_UNRESOLVED, count);
              },
      }),
      announcer_(config_, std::bind_front(&RoutedInterface::send_announcement, this),
                 std::bind_front(&RoutedInterface::send_frame, this)) {}

bool RoutedInterface::filter_ingress(Bytes frame, Time now) {
  const auto destination_mac = load<MacAddress>(frame.data());
  const bool is_unicast = destination_mac == config_.mac_address;
  PacketView view;
  // PacketView does not write to the frame.
  const ParseResult result = view.parse_frame({const_cast<uint8_t*>(frame.data()), frame.size()});
  if (result == ParseResult::kOk && (is_unicast || (destination_mac[0] & 1) != 0) &&
      view.get_vlan_id() == 0) {
    if (const std::optional<NeighborMessage> message = parse_neighbor_message(view)) {
      handle_neighbor_message(*message, now);
      return false;
    }
    if (!is_unicast && is_listener_query(view)) {
      announcer_.request_reports();
      return false;
    }
  }
  const Bytes destination_bytes = get_destination_address(frame);
  if (!is_unicast || destination_bytes.empty()) {
    drops_.count_drop(proto::DROP_REASON_NOT_FOR_GATEWAY);
    const auto source_mac = load<MacAddress>(&frame[6]);
    if (!destination_bytes.empty() && ((destination_mac[0] | source_mac[0]) & 1) == 0) {
      announcer_.correct_neighbor(
          source_mac, load_host_address(destination_bytes.data(), destination_bytes.size()), now);
    }
    return false;
  }
  // The vswitch drops and counts a malformed packet.
  if (result != ParseResult::kOk) {
    return true;
  }
  const HostAddress destination =
      load_host_address(destination_bytes.data(), destination_bytes.size());
  if (view.is_icmp() && view.get_icmp_kind() == IcmpKind::kQuery && is_own_address(destination) &&
      !is_proxied(destination) && view.has_valid_transport_checksum()) {
    send_frame(make_echo_reply(view));
    return false;
  }
  if (is_link_local(destination) ||
      is_link_local(load_host_address(view.get_source_address(), view.get_address_size()))) {
    drops_.count_drop(proto::DROP_REASON_NOT_ROUTABLE);
    return false;
  }
  return true;
}

MutableBytes RoutedInterface::enforce_mtu(MutableBytes records, Time now) {
  fragmented_records_.clear();
  // The records before this pointer have been copied to fragmented_records_ or dropped.
  const uint8_t* handled_end = records.data();
  for (MutableBytes remaining = records; !remaining.empty();) {
    const uint8_t* record = remaining.data();
    const MutableBytes frame = take_record(remaining);
    PacketView view;
    if (frame.size() <= kEthernetHeaderLength + config_.mtu ||
        get_destination_address(frame).empty() || view.parse_frame(frame) != ParseResult::kOk ||
        get_ip_packet_size(view) <= config_.mtu) {
      continue;
    }
    append_bytes(fragmented_records_, {handled_end, record});
    handled_end = remaining.data();
    if (!can_router_fragment(view)) {
      reject_packet(view, now);
      continue;
    }
    std::vector<ByteVector> fragments;
    split_datagram(view, config_.mtu, 0, fragments);
    for (const ByteVector& fragment : fragments) {
      append_record(fragmented_records_, fragment);
    }
  }
  if (handled_end == records.data()) {
    return records;
  }
  append_bytes(fragmented_records_, records.subspan(handled_end - records.data()));
  return fragmented_records_;
}

void RoutedInterface::reject_packet(const PacketView& view, Time now) {
  drops_.count_drop(proto::DROP_REASON_TOO_BIG);
  const Route* own = find_first_address(view.get_address_size() == 16);
  if (own != nullptr && error_limiter_.admit_error(view, now)) {
    ByteVector source;
    append_address(source, {own->address, own->prefix.is_ipv6});
    errors_.push_back(make_icmp_error(view, IcmpError::kTooBig, source, config_.mtu));
  }
}

Bytes RoutedInterface::route_egress(MutableBytes records, Time now) {
  if (config_.mtu != 0) {
    records = enforce_mtu(records, now);
  }
  size_t size = 0;
  for (MutableBytes remaining = records; !remaining.empty();) {
    const MutableBytes frame = remove_priority_tag(take_record(remaining));
    const uint8_t* record = frame.data() - kRecordHeaderSize;
    const Bytes destination =
        frame.size() < kMinPacketSize ? Bytes() : get_destination_address(frame);
    if (destination.empty() || !is_unicast_address(destination)) {
      drops_.count_drop(proto::DROP_REASON_NOT_ROUTABLE);
      continue;
    }
    const std::optional<HostAddress> next_hop =
        find_next_hop(load_host_address(destination.data(), destination.size()));
    if (!next_hop.has_value()) {
      drops_.count_drop(proto::DROP_REASON_NO_ROUTE);
      continue;
    }
    if (announcer_.needs_sources()) {
      announcer_.handle_source(
          load_host_address(destination.data() - destination.size(), destination.size()), now);
    }
    store(&frame[6], config_.mac_address);
    if (neighbors_.resolve_frame(*next_hop, frame, now)) {
      if (record != &records[size]) {
        std::memmove(&records[size], record, kRecordHeaderSize + frame.size());
      }
      size += kRecordHeaderSize + frame.size();
    }
  }
  return records.first(size);
}

// A gratuitous ARP request, or an unsolicited advertisement.
void RoutedInterface::send_announcement(const HostAddress& address, const MacAddress& destination) {
  send_frame(make_neighbor_frame({.is_request = !address.is_ipv6,
                                  .sender = address,
                                  .sender_mac = config_.mac_address,
                                  .target = {address.is_ipv6 ? 0 : address.value, address.is_ipv6}},
                                 destination));
}

bool RoutedInterface::is_own_address(const HostAddress& address) const {
  return address.is_address_of(config_.addresses);
}

bool RoutedInterface::is_proxied(const HostAddress& address) const {
  return address.is_in_any(config_.proxy_prefixes);
}

// Returns the address from which the interface talks to the neighbor `address`, if it is one.
const Route* RoutedInterface::find_subnet(const HostAddress& address) const {
  const Route* subnet = find_longest_match(config_.addresses, address);
  return subnet == nullptr && is_link_local(address) ? find_first_address(true) : subnet;
}

// Prefers one that is not link-local, because routers drop an ICMP error with such a source.
const Route* RoutedInterface::find_first_address(bool is_ipv6) const {
  const Route* first = nullptr;
  for (const Route& own : config_.addresses) {
    if (own.prefix.is_ipv6 == is_ipv6 && !is_link_local({own.address, is_ipv6})) {
      return &own;
    }
    first = first == nullptr && own.prefix.is_ipv6 == is_ipv6 ? &own : first;
  }
  return first;
}

std::optional<HostAddress> RoutedInterface::find_next_hop(const HostAddress& destination) const {
  const Route* subnet = find_longest_match(config_.addresses, destination);
  const Route* route = find_longest_match(config_.next_hops, destination);
  if (route != nullptr && (subnet == nullptr || route->prefix.last - route->prefix.first <
                                                    subnet->prefix.last - subnet->prefix.first)) {
    return HostAddress{route->address, destination.is_ipv6};
  }
  if (subnet == nullptr || is_own_address(destination)) {
    return std::nullopt;
  }
  return destination;
}

void RoutedInterface::handle_neighbor_message(const NeighborMessage& message, Time now) {
  // A host that announces or probes for an address in a proxied prefix gets no objection.
  const bool is_announcement = message.sender.value == 0 || message.sender == message.target;
  const bool needs_reply = message.is_request && (is_own_address(message.target) ||
                                                  (is_proxied(message.target) && !is_announcement));
  if (message.sender.value != 0 && find_subnet(message.sender) != nullptr) {
    neighbors_.learn_address(message.sender, message.sender_mac, needs_reply, now);
    if (handle_binding_) {
      handle_binding_(message, needs_reply);
    }
  }
  if (needs_reply) {
    send_frame(make_neighbor_frame({false, message.target, config_.mac_address, message.sender},
                                   message.sender_mac));
  }
}

void RoutedInterface::send_request(const HostAddress& neighbor) {
  if (const Route* subnet = find_subnet(neighbor)) {
    send_frame(make_neighbor_frame(
        {true, {subnet->address, neighbor.is_ipv6}, config_.mac_address, neighbor},
        kBroadcastAddress));
  }
}

void RoutedInterface::send_frame(Bytes frame) {
  if (output_.size() < kMaxOutputSize) {
    append_record(output_, frame);
  } else {
    drops_.count_drop(proto::DROP_REASON_QUEUE_FULL);
  }
}

}  // namespace zinnia
