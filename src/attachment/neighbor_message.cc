#include "attachment/neighbor_message.h"

#include <algorithm>

#include "attachment/records.h"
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
    // The target's solicited-node group, or all nodes.
    const uint64_t group = message.is_request
                               ? 0x1ff000000 | (absl::Uint128Low64(message.target.value) & 0xffffff)
                               : 1;
    destination_ip.value = absl::MakeUint128(uint64_t{0xff02} << 48, group);
    destination = {0x33, 0x33};
    store_be32(&destination[2], group);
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
  PacketView view;
  view.parse_frame(frame);
  recompute_transport_checksum(view);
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

}  // namespace zinnia
