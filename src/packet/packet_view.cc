#include "packet/packet_view.h"

#include <algorithm>

#include "packet/ip_options.h"

namespace zinnia {
namespace {

constexpr size_t kVlanTagSize = 4;
constexpr size_t kIcmpHeaderSize = 8;

constexpr uint16_t kEtherTypeIpv4 = 0x0800;
constexpr uint16_t kEtherTypeIpv6 = 0x86dd;

constexpr size_t kMinQuotedTransportSize = 8;

constexpr int kMaxExtensionHeaderCount = 8;

bool is_vlan_type(uint16_t ether_type) {
  return ether_type == 0x8100 || ether_type == 0x88a8 || ether_type == 0x9100;
}

bool is_extension_header(uint8_t protocol) {
  return protocol == kIpv6HopByHop || protocol == kIpv6Routing || protocol == kIpv6Fragment ||
         protocol == kIpv6DestinationOptions;
}

[[gnu::noinline]] bool has_source_route_option(MutableBytes options) {
  bool is_found = false;
  visit_options(options,
                [&](Bytes option) { is_found = is_found || is_source_route_option(option); });
  return is_found;
}

}  // namespace

[[gnu::flatten]] ParseResult PacketView::parse_ethernet(MutableBytes frame) {
  *this = PacketView();
  data_ = frame.data();
  frame_size_ = frame.size();
  network_offset_ = kEthernetHeaderSize;
  if (frame_size_ < network_offset_) {
    return ParseResult::kMalformed;
  }
  uint16_t ether_type = load_be16(get_network_header() - 2);
  if (is_vlan_type(ether_type)) {
    network_offset_ += kVlanTagSize;
    if (frame_size_ < network_offset_) {
      return ParseResult::kMalformed;
    }
    vlan_id_ = load_be16(data_ + kEthernetHeaderSize) & 0x0fff;
    ether_type = load_be16(get_network_header() - 2);
  }
  if (ether_type == kEtherTypeIpv4) {
    return parse_ipv4<false>();
  }
  if (ether_type == kEtherTypeIpv6) {
    return parse_ipv6<false>();
  }
  // Reporting a second tag as "not IP" would let the packet behind it bypass a firewall.
  return is_vlan_type(ether_type) ? ParseResult::kUnsupported : ParseResult::kOk;
}

ParseResult PacketView::parse_quoted_packet(const PacketView& error) {
  *this = PacketView();
  const MutableBytes quoted = error.get_transport_bytes().subspan(kIcmpHeaderSize);
  data_ = quoted.data();
  frame_size_ = quoted.size();
  vlan_id_ = error.vlan_id_;
  const ParseResult result = error.is_ipv4() ? parse_ipv4<true>() : parse_ipv6<true>();
  if (result != ParseResult::kOk) {
    return result;
  }
  const bool is_addressed_to_source =
      std::equal(get_source_address(), get_destination_address(), error.get_destination_address());
  return is_addressed_to_source && !is_fragment_ && transport_size_ >= kMinQuotedTransportSize
             ? ParseResult::kOk
             : ParseResult::kMalformed;
}

template <bool kIsQuoted>
ParseResult PacketView::parse_ipv4() {
  const uint8_t* header = get_network_header();
  const size_t available = frame_size_ - network_offset_;
  if (available < kIpv4HeaderSize || header[0] >> 4 != 4) {
    return ParseResult::kMalformed;
  }
  const size_t header_size = (header[0] & 0x0f) * 4;
  const size_t declared_size = load_be16(header + 2);
  const size_t total_size = kIsQuoted ? std::min(declared_size, available) : declared_size;
  if (header_size < kIpv4HeaderSize || total_size < header_size || total_size > available) {
    return ParseResult::kMalformed;
  }
  Checksum checksum;
  checksum.add_bytes({header, header_size});
  if (!checksum.is_valid()) {
    return ParseResult::kBadHeaderChecksum;
  }
  is_source_routed_ = header_size > kIpv4HeaderSize &&
                      has_source_route_option(
                          {get_network_header() + kIpv4HeaderSize, header_size - kIpv4HeaderSize});
  network_protocol_ = NetworkProtocol::kIpv4;
  protocol_ = header[9];
  is_fragment_ = (load_be16(header + 6) & (kIsQuoted ? 0x1fff : 0x3fff)) != 0;
  transport_offset_ = network_offset_ + header_size;
  transport_size_ = total_size - header_size;
  return parse_transport<kIsQuoted>();
}

template <bool kIsQuoted>
ParseResult PacketView::parse_ipv6() {
  const uint8_t* header = get_network_header();
  const size_t available = frame_size_ - network_offset_;
  if (available < kIpv6HeaderSize || header[0] >> 4 != 6 ||
      (!kIsQuoted && load_be16(header + 4) > available - kIpv6HeaderSize)) {
    return ParseResult::kMalformed;
  }
  network_protocol_ = NetworkProtocol::kIpv6;
  protocol_ = header[6];
  transport_offset_ = network_offset_ + kIpv6HeaderSize;
  transport_size_ = std::min<size_t>(load_be16(header + 4), available - kIpv6HeaderSize);
  for (int count = 0; !is_fragment_ && is_extension_header(protocol_); ++count) {
    if (count == kMaxExtensionHeaderCount) {
      return ParseResult::kUnsupported;
    }
    const uint8_t* extension = data_ + transport_offset_;
    size_t size = 8;
    if (transport_size_ >= size && protocol_ != kIpv6Fragment) {
      size += extension[1] * 8;
    }
    if (transport_size_ < size) {
      return ParseResult::kMalformed;
    }
    // With offset 0 and no further fragments, the packet is whole (RFC 6946).
    is_fragment_ = protocol_ == kIpv6Fragment &&
                   (load_be16(extension + 2) & (kIsQuoted ? 0xfff8 : 0xfff9)) != 0;
    is_source_routed_ = is_source_routed_ || (protocol_ == kIpv6Routing && extension[3] != 0);
    protocol_ = extension[0];
    transport_offset_ += size;
    transport_size_ -= size;
  }
  return parse_transport<kIsQuoted>();
}

template <bool kIsQuoted>
ParseResult PacketView::parse_transport() {
  tcp_mask_ = make_tcp_mask(protocol_);
  has_ports_ = !is_fragment_ && is_port_protocol(protocol_);
  if (kIsQuoted) {
    return ParseResult::kOk;
  }
  if (!has_ports_) [[unlikely]] {
    return is_icmp() && transport_size_ < kIcmpHeaderSize ? ParseResult::kMalformed
                                                          : ParseResult::kOk;
  }
  return transport_size_ >= get_min_header_size() && is_declared_size_valid(transport_size_)
             ? ParseResult::kOk
             : ParseResult::kMalformed;
}

IcmpKind PacketView::get_icmp_kind() const {
  const uint8_t type = data_[transport_offset_];
  if (type == (is_ipv4() ? 8 : 128)) {
    return IcmpKind::kQuery;
  }
  if (type == (is_ipv4() ? 0 : 129)) {
    return IcmpKind::kReply;
  }
  // Destination unreachable, time exceeded, parameter problem and ICMPv6's packet too big.
  if (is_ipv4() ? type == 3 || type == 11 || type == 12 : type >= 1 && type <= 4) {
    return IcmpKind::kError;
  }
  if (is_ipv4()) {
    return IcmpKind::kOther;
  }
  // The hop limits are those that RFC 4861 and RFC 3810 require of on-link senders.
  const uint8_t hop_limit = get_network_header()[7];
  const bool is_neighbor_discovery = type >= 133 && type <= 137 && hop_limit == 255;
  if (is_neighbor_discovery && (type == 134 || type == 137)) {
    return IcmpKind::kRouteControl;
  }
  const bool is_listener_message = ((type >= 130 && type <= 132) || type == 143) &&
                                   hop_limit == 1 && get_destination_address()[0] == 0xff;
  return is_neighbor_discovery || is_listener_message ? IcmpKind::kLinkLocalControl
                                                      : IcmpKind::kOther;
}

}  // namespace zinnia
