#include "gateway/protocol/neighbor_message.h"

#include <algorithm>

#include "gateway/protocol/records.h"
#include "packet/rewrite.h"

namespace zinnia {
namespace {

// The EtherType, then Ethernet and IPv4 with their address sizes, then the opcode's high byte.
constexpr std::array<uint8_t, 9> kArpPreamble = {0x08, 0x06, 0, 1, 0x08, 0, 6, 4, 0};
constexpr size_t kArpFrameSize = 42;
constexpr uint8_t kSolicitation = 135;
constexpr uint8_t kAdvertisement = 136;
constexpr size_t kDiscoveryHeaderSize = 24;
constexpr uint8_t kSourceLinkOption = 1;
constexpr uint8_t kTargetLinkOption = 2;
constexpr uint8_t kRouterFlag = 0x80;
constexpr uint8_t kSolicitedFlag = 0x40;
constexpr uint8_t kOverrideFlag = 0x20;
constexpr uint8_t kListenerQuery = 130;
constexpr uint8_t kListenerReport = 131;
constexpr size_t kListenerMessageSize = 24;
constexpr uint8_t kMulticastRouterAdvertisement = 151;
constexpr uint64_t kAllNodesGroup = 1;
constexpr uint64_t kAllSnoopersGroup = 0x6a;

uint64_t get_solicited_node_group(const HostAddress& address) {
  return 0x1ff000000 | (absl::Uint128Low64(address.value) & 0xffffff);
}

HostAddress make_group_address(uint64_t group) {
  return {absl::MakeUint128(uint64_t{0xff02} << 48, group), true};
}

MacAddress make_group_mac_address(uint64_t group) {
  MacAddress address = {0x33, 0x33};
  store_be32(&address[2], group);
  return address;
}

void set_checksum(ByteVector& frame) {
  PacketView view;
  view.parse_frame(frame);
  recompute_transport_checksum(view);
}

// The ICMPv6 `message` goes from the link-local address of `source`, with a router alert.
ByteVector make_group_management_frame(const MacAddress& source, uint64_t group, Bytes message) {
  constexpr auto kHopByHopHeader = std::to_array<uint8_t>({kProtocolIcmpv6, 0, 5, 2, 0, 0, 1, 0});
  const auto payload_size = static_cast<uint8_t>(kHopByHopHeader.size() + message.size());
  ByteVector frame;
  append_object(frame, make_group_mac_address(group));
  append_object(frame, source);
  append_object(frame, std::to_array<uint8_t>({0x86, 0xdd, 0x60, 0, 0, 0, 0, payload_size, 0, 1}));
  append_object(frame, std::to_array<uint8_t>(
                           {0xfe, 0x80, 0, 0, 0, 0, 0, 0, static_cast<uint8_t>(source[0] ^ 2),
                            source[1], source[2], 0xff, 0xfe, source[3], source[4], source[5]}));
  append_address(frame, make_group_address(group));
  append_object(frame, kHopByHopHeader);
  append_bytes(frame, message);
  set_checksum(frame);
  return frame;
}

std::optional<NeighborMessage> parse_arp(Bytes frame) {
  if (frame.size() < kArpFrameSize ||
      !std::ranges::equal(frame.subspan(12, kArpPreamble.size()), kArpPreamble) ||
      (frame[21] != 1 && frame[21] != 2)) {
    return std::nullopt;
  }
  return NeighborMessage{frame[21] == 1, load_host_address(&frame[28], 4),
                         load<MacAddress>(&frame[22]), load_host_address(&frame[38], 4)};
}

std::optional<NeighborMessage> parse_discovery(const PacketView& view) {
  const Bytes body = view.get_transport_bytes();
  if (!view.is_icmp() || body.size() < kDiscoveryHeaderSize ||
      (body[0] != kSolicitation && body[0] != kAdvertisement) || body[1] != 0 ||
      get_hop_limit(view) != 255 || !view.has_valid_transport_checksum()) {
    return std::nullopt;
  }
  const bool is_request = body[0] == kSolicitation;
  NeighborMessage message{
      is_request, load_host_address(is_request ? view.get_source_address() : &body[8], 16),
      load<MacAddress>(&view.get_frame()[6]),
      load_host_address(is_request ? &body[8] : view.get_destination_address(), 16)};
  for (Bytes options = body.subspan(kDiscoveryHeaderSize); !options.empty();) {
    const size_t size = options.size() < 8 ? 0 : options[1] * 8;
    if (size == 0 || size > options.size()) {
      return std::nullopt;
    }
    if (options[0] == (is_request ? kSourceLinkOption : kTargetLinkOption)) {
      message.sender_mac = load<MacAddress>(&options[2]);
    }
    options = options.subspan(size);
  }
  return message;
}

ByteVector make_arp_frame(const NeighborMessage& message, const MacAddress& destination) {
  ByteVector frame(destination.begin(), destination.end());
  append_object(frame, message.sender_mac);
  append_object(frame, kArpPreamble);
  frame.push_back(message.is_request ? 1 : 2);
  append_object(frame, message.sender_mac);
  append_address(frame, message.sender);
  append_object(frame, message.is_request ? MacAddress{} : destination);
  append_address(frame, message.target);
  return frame;
}

ByteVector make_discovery_frame(const NeighborMessage& message, MacAddress destination) {
  HostAddress destination_ip = message.target;
  const bool is_solicited = message.target.value != 0;
  if (message.is_request ? destination == kBroadcastAddress : !is_solicited) {
    const uint64_t group =
        message.is_request ? get_solicited_node_group(message.target) : kAllNodesGroup;
    destination_ip = make_group_address(group);
    destination = make_group_mac_address(group);
  }
  ByteVector frame(destination.begin(), destination.end());
  append_object(frame, message.sender_mac);
  append_object(frame, std::to_array<uint8_t>({0x86, 0xdd, 0x60, 0, 0, 0, 0,
                                               kDiscoveryHeaderSize + 8, kProtocolIcmpv6, 255}));
  append_address(frame, message.sender);
  append_address(frame, destination_ip);
  std::array<uint8_t, 8> header = {message.is_request ? kSolicitation : kAdvertisement};
  if (!message.is_request) {
    header[4] = kRouterFlag | kOverrideFlag | (is_solicited ? kSolicitedFlag : 0);
  }
  append_object(frame, header);
  append_address(frame, message.is_request ? message.target : message.sender);
  frame.push_back(message.is_request ? kSourceLinkOption : kTargetLinkOption);
  frame.push_back(1);
  append_object(frame, message.sender_mac);
  set_checksum(frame);
  return frame;
}

}  // namespace

std::optional<NeighborMessage> parse_neighbor_message(const PacketView& view) {
  std::optional<NeighborMessage> message;
  if (view.get_network_protocol() == NetworkProtocol::kOther) {
    message = parse_arp(view.get_frame().subspan(get_priority_tag_size(view.get_frame())));
  } else if (view.get_network_protocol() == NetworkProtocol::kIpv6) {
    message = parse_discovery(view);
  }
  return message.has_value() && (message->sender_mac[0] & 1) == 0 ? message : std::nullopt;
}

ByteVector make_neighbor_frame(const NeighborMessage& message, const MacAddress& destination) {
  return message.sender.is_ipv6 ? make_discovery_frame(message, destination)
                                : make_arp_frame(message, destination);
}

bool is_listener_query(const PacketView& view) {
  return view.get_network_protocol() == NetworkProtocol::kIpv6 && view.is_icmp() &&
         view.get_transport_bytes().size() >= kListenerMessageSize &&
         view.get_transport_bytes()[0] == kListenerQuery;
}

ByteVector make_listener_report(const MacAddress& source, const HostAddress& address) {
  const uint64_t group = get_solicited_node_group(address);
  ByteVector message;
  append_object(message, std::array<uint8_t, 8>{kListenerReport});
  append_address(message, make_group_address(group));
  return make_group_management_frame(source, group, message);
}

ByteVector make_multicast_router_advertisement(const MacAddress& source) {
  // It follows each query, so this is the greatest interval that the RFC permits, in seconds.
  constexpr uint8_t kInterval = 180;
  return make_group_management_frame(
      source, kAllSnoopersGroup, std::array<uint8_t, 8>{kMulticastRouterAdvertisement, kInterval});
}

}  // namespace zinnia
