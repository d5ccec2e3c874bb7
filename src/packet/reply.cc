#include "packet/reply.h"

#include <algorithm>
#include <array>

#include "packet/checksum.h"
#include "packet/fragment.h"
#include "packet/rewrite.h"

namespace zinnia {
namespace {

constexpr size_t kMacAddressSize = 6;
constexpr uint8_t kInitialHopLimit = 64;

// Everything in front of the IP header.
ByteVector make_link_header(const PacketAddresses& addresses) {
  const bool is_tagged = addresses.vlan_id != 0;
  ByteVector header(is_tagged ? 18 : 14);
  if (is_tagged) {
    store_be16(&header[12], 0x8100);
    store_be16(&header[14], addresses.vlan_id);
  }
  store_be16(&header[header.size() - 2], addresses.source.size() == 4 ? 0x0800 : 0x86dd);
  return header;
}

ByteVector make_reply_link_header(const PacketView& cause) {
  ByteVector header(cause.get_frame().data(), cause.get_network_header());
  std::swap_ranges(header.data(), &header[kMacAddressSize], &header[kMacAddressSize]);
  return header;
}

PacketAddresses get_reply_addresses(const PacketView& cause) {
  return {{cause.get_destination_address(), cause.get_address_size()},
          {cause.get_source_address(), cause.get_address_size()}};
}

// Appends an IP packet to the link header `frame`. kProtocolIcmp selects ICMPv6 for IPv6.
ByteVector append_ip_packet(ByteVector frame, const PacketAddresses& addresses, uint8_t protocol,
                            Bytes transport_header, Bytes payload = {}) {
  const bool is_ipv4 = addresses.source.size() == 4;
  const size_t transport_size = transport_header.size() + payload.size();
  const size_t offset = frame.size();
  frame.reserve(offset + 40 + transport_size);
  frame.resize(offset + (is_ipv4 ? 12 : 8));
  append_bytes(frame, addresses.source);
  append_bytes(frame, addresses.destination);
  append_bytes(frame, transport_header);
  append_bytes(frame, payload);
  uint8_t* header = &frame[offset];
  if (is_ipv4) {
    header[0] = 0x45;
    store_be16(header + 2, 20 + transport_size);
    // With DF, the identification may be zero (RFC 6864).
    header[6] = 0x40;
    header[8] = kInitialHopLimit;
    header[9] = protocol;
    Checksum checksum;
    checksum.add_bytes({header, 20});
    store(header + 10, checksum.get_result());
  } else {
    header[0] = 0x60;
    store_be16(header + 4, transport_size);
    header[6] = protocol == kProtocolIcmp ? kProtocolIcmpv6 : protocol;
    header[7] = kInitialHopLimit;
  }
  PacketView view;
  view.parse_frame(frame);
  recompute_transport_checksum(view);
  return frame;
}

std::array<uint8_t, 20> make_tcp_header(const TcpFields& fields) {
  std::array<uint8_t, 20> header{};
  store_be16(header.data(), fields.source_port);
  store_be16(&header[2], fields.destination_port);
  store_be32(&header[4], fields.sequence);
  store_be32(&header[8], fields.acknowledgement);
  header[12] = 5 << 4;
  header[13] = fields.flags;
  store_be16(&header[14], (fields.flags & kTcpRst) != 0 ? 0 : 0xffff);
  return header;
}

}  // namespace

bool is_unicast_address(Bytes address) {
  if (address.size() == 4) {
    return address[0] != 0 && address[0] != 127 && address[0] < 224;
  }
  return address[0] != 0xff && (load<uint64_t>(address.data()) != 0 ||
                                __builtin_bswap64(load<uint64_t>(&address[8])) > 1);
}

bool can_answer_with_error(const PacketView& view) {
  const PacketAddresses addresses = get_reply_addresses(view);
  if ((view.is_fragment() && read_fragment_header(view).offset != 0) ||
      !is_unicast_address(addresses.source) || !is_unicast_address(addresses.destination)) {
    return false;
  }
  return !view.is_icmp() || view.get_icmp_kind() == IcmpKind::kQuery ||
         view.get_icmp_kind() == IcmpKind::kReply;
}

ByteVector make_icmp_error(const PacketView& cause, IcmpError error, Bytes source, uint32_t mtu) {
  // Indexed by IcmpError: the type and the code for IPv4, then those for IPv6.
  constexpr std::array<std::array<uint8_t, 4>, 6> kCodes = {
      {{3, 0, 1, 0}, {3, 1, 1, 3}, {3, 3, 1, 4}, {3, 13, 1, 1}, {3, 4, 2, 0}, {11, 0, 3, 0}}};
  const bool is_ipv4 = cause.get_address_size() == 4;
  const auto& codes = kCodes[static_cast<size_t>(error)];
  std::array<uint8_t, 8> header = {codes[is_ipv4 ? 0 : 2], codes[is_ipv4 ? 1 : 3]};
  if (error == IcmpError::kTooBig) {
    store_be32(&header[4], mtu);
  }
  PacketAddresses addresses = get_reply_addresses(cause);
  if (!source.empty()) {
    addresses.source = source;
  }
  const size_t max_quote_size = (is_ipv4 ? 576 - 20 : kMinIpv6Mtu - 40) - header.size();
  return append_ip_packet(
      make_reply_link_header(cause), addresses, kProtocolIcmp, header,
      {cause.get_network_header(), std::min(get_ip_packet_size(cause), max_quote_size)});
}

ByteVector make_tcp_reset(const PacketView& cause) {
  TcpFields fields{cause.get_destination_port(), cause.get_source_port(), 0, 0, kTcpRst};
  if ((cause.get_tcp_flags() & kTcpAck) != 0) {
    fields.sequence = get_tcp_acknowledgement(cause);
  } else {
    fields.acknowledgement = get_tcp_sequence_end(cause);
    fields.flags |= kTcpAck;
  }
  return append_ip_packet(make_reply_link_header(cause), get_reply_addresses(cause), kProtocolTcp,
                          make_tcp_header(fields));
}

ByteVector make_echo_reply(const PacketView& cause) {
  const std::array<uint8_t, 4> header = {
      static_cast<uint8_t>(cause.get_address_size() == 4 ? 0 : 129)};
  return append_ip_packet(make_reply_link_header(cause), get_reply_addresses(cause), kProtocolIcmp,
                          header, cause.get_transport_bytes().subspan(header.size()));
}

ByteVector make_tcp_segment(const PacketAddresses& addresses, const TcpFields& fields) {
  return append_ip_packet(make_link_header(addresses), addresses, kProtocolTcp,
                          make_tcp_header(fields));
}

ByteVector make_udp_datagram(const PacketAddresses& addresses, uint16_t source_port,
                             uint16_t destination_port) {
  std::array<uint8_t, 8> header{};
  store_be16(header.data(), source_port);
  store_be16(&header[2], destination_port);
  store_be16(&header[4], header.size());
  return append_ip_packet(make_link_header(addresses), addresses, kProtocolUdp, header);
}

ByteVector make_echo_request(const PacketAddresses& addresses, uint16_t identifier,
                             uint16_t sequence) {
  std::array<uint8_t, 8> header = {static_cast<uint8_t>(addresses.source.size() == 4 ? 8 : 128)};
  store_be16(&header[4], identifier);
  store_be16(&header[6], sequence);
  return append_ip_packet(make_link_header(addresses), addresses, kProtocolIcmp, header);
}

}  // namespace zinnia
