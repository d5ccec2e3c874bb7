#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "packet/checksum.h"

namespace zinnia {

inline constexpr uint8_t kProtocolIcmp = 1;
inline constexpr uint8_t kProtocolTcp = 6;
inline constexpr uint8_t kProtocolUdp = 17;
inline constexpr uint8_t kProtocolIcmpv6 = 58;

inline constexpr uint8_t kIpv6HopByHop = 0;
inline constexpr uint8_t kIpv6Routing = 43;
inline constexpr uint8_t kIpv6Fragment = 44;
inline constexpr uint8_t kIpv6DestinationOptions = 60;

inline constexpr uint16_t kEtherTypeArp = 0x0806;

inline constexpr size_t kIpv4HeaderSize = 20;
inline constexpr size_t kIpv6HeaderSize = 40;
inline constexpr uint32_t kMinIpv6Mtu = 1280;

inline constexpr uint8_t kTcpFin = 0x01;
inline constexpr uint8_t kTcpSyn = 0x02;
inline constexpr uint8_t kTcpRst = 0x04;
inline constexpr uint8_t kTcpAck = 0x10;

enum class NetworkProtocol : uint8_t { kOther, kIpv4, kIpv6 };

enum class ParseResult : uint8_t {
  kOk,
  // Truncated, or with inconsistent lengths or versions.
  kMalformed,
  kBadHeaderChecksum,
  // More than one VLAN tag, or more than eight IPv6 extension headers.
  kUnsupported,
};

enum class IcmpKind : uint8_t {
  kQuery,
  kReply,
  // Solicitations, neighbor advertisements and multicast listener messages, which do for IPv6 what
  // ARP does for IPv4.
  kLinkLocalControl,
  // Router advertisements and ICMPv6 redirects, which change the routes of their receiver.
  kRouteControl,
  // An error that quotes the packet that caused it. Redirects are not included.
  kError,
  kOther,
};

// The headers of an Ethernet frame. After parse_frame() succeeds, every accessor that applies to
// the frame's protocols stays within the frame.
class PacketView {
 public:
  // Checks all lengths and the IPv4 header checksum. A frame that is not IP parses as kOther.
  [[gnu::always_inline]] ParseResult parse_frame(MutableBytes frame) {
    return parse_plain_frame(frame) ? ParseResult::kOk : parse_ethernet(frame);
  }

  // Returns `visit(view)` for a view that equals this one. Most frames are plain: TCP or UDP in
  // IPv4, without a VLAN tag, options or fragmentation, and of kMinPlainFrameSize bytes or more.
  // For those, the offsets and flags of `view` are constants, so the compiler specializes an
  // inlined `visit`.
  template <typename Visitor>
  [[gnu::always_inline]] auto visit_specialized(Visitor visit) const {
    if (is_plain_) [[likely]] {
      PacketView view;
      view.set_plain_layout(get_frame(), transport_size_, protocol_, tcp_mask_);
      return visit(view);
    }
    return visit(*this);
  }

  // Parses the packet that `error`, an ICMP packet of IcmpKind::kError, quotes. The view points
  // into the error's frame and inherits its VLAN ID. get_transport_bytes() has at least 8 bytes but
  // may be truncated: ports and the ICMP type and identifier are readable, TCP flags may not be,
  // and the transport checksum cannot be verified. A quoted first fragment counts as a whole
  // packet. Fails for other fragments, and unless the error is addressed to the quoted source.
  ParseResult parse_quoted_packet(const PacketView& error);

  MutableBytes get_frame() const { return {data_, frame_size_}; }
  NetworkProtocol get_network_protocol() const { return network_protocol_; }
  // Zero for an untagged frame.
  uint16_t get_vlan_id() const { return vlan_id_; }

  uint16_t get_ether_type() const { return load_be16(get_network_header() - 2); }

  // For IP packets.
  uint8_t* get_network_header() const { return data_ + network_offset_; }
  size_t get_address_size() const { return is_ipv4() ? 4 : 16; }
  // The destination address follows the source address.
  const uint8_t* get_source_address() const { return get_network_header() + (is_ipv4() ? 12 : 8); }
  const uint8_t* get_destination_address() const {
    return get_source_address() + get_address_size();
  }
  // The protocol after any IPv6 extension headers.
  uint8_t get_protocol() const { return protocol_; }
  // All ones for TCP, and otherwise zero. The packet path uses it instead of a branch, which a mix
  // of TCP and UDP would mispredict.
  uint32_t get_tcp_mask() const { return static_cast<uint32_t>(int32_t{tcp_mask_}); }
  // If has_ports() or is_icmp(). The address of `offset` in the TCP header, or for other protocols
  // that of 4 arbitrary bytes in the frame. `offset` is at most 16.
  const uint8_t* get_tcp_field(uint32_t offset) const {
    return data_ + transport_offset_ + (is_plain_ ? offset : offset & get_tcp_mask());
  }
  // The transport header of a fragment, even the first, is not parsed.
  bool is_fragment() const { return is_fragment_; }
  // True if an IPv4 option or an IPv6 routing header names further destinations.
  bool is_source_routed() const { return is_source_routed_; }
  // Excludes Ethernet padding.
  MutableBytes get_transport_bytes() const { return {data_ + transport_offset_, transport_size_}; }
  // True for TCP and UDP.
  bool has_ports() const { return has_ports_; }
  bool is_icmp() const {
    return !has_ports_ && !is_fragment_ &&
           protocol_ == (is_ipv4() ? kProtocolIcmp : kProtocolIcmpv6);
  }
  // True also for fragments, for IPv4 UDP without a checksum and for unknown protocols.
  bool has_valid_transport_checksum() const;
  // If has_ports() or is_icmp(). The sum includes the checksum field, so it is zero if that is
  // right.
  uint16_t compute_transport_checksum() const;

  // If has_ports().
  uint16_t get_source_port() const { return load_be16(data_ + transport_offset_); }
  uint16_t get_destination_port() const { return load_be16(data_ + transport_offset_ + 2); }
  // If has_ports() and the protocol is TCP.
  uint8_t get_tcp_flags() const { return data_[transport_offset_ + 13]; }

  // If is_icmp().
  IcmpKind get_icmp_kind() const;
  uint16_t get_icmp_identifier() const { return load_be16(data_ + transport_offset_ + 4); }

 private:
  static constexpr size_t kEthernetHeaderSize = 14;
  static constexpr size_t kTcpHeaderSize = 20;
  static constexpr size_t kUdpHeaderSize = 8;
  static constexpr size_t kMinPlainFrameSize =
      kEthernetHeaderSize + kIpv4HeaderSize + kTcpHeaderSize;

  static int8_t make_tcp_mask(uint8_t protocol) {
    return static_cast<int8_t>(-static_cast<int>(protocol == kProtocolTcp));
  }
  static bool is_port_protocol(uint8_t protocol) {
    return (protocol - kProtocolTcp) * (protocol - kProtocolUdp) == 0;
  }
  // True if the TCP or UDP header declares a size that is at least its own and at most `size`. The
  // frame must contain the header's first 8 bytes, or 13 for TCP.
  bool is_declared_size_valid(size_t size) const {
    const uint32_t tcp_mask = get_tcp_mask();
    const uint32_t udp_size = load_be16(data_ + transport_offset_ + 4);
    const uint32_t tcp_size = *get_tcp_field(12) >> 4 << 2;
    const uint32_t declared_size = udp_size ^ ((udp_size ^ tcp_size) & tcp_mask);
    return declared_size >= get_min_header_size() && declared_size <= size;
  }
  uint32_t get_min_header_size() const {
    return kUdpHeaderSize + (get_tcp_mask() & (kTcpHeaderSize - kUdpHeaderSize));
  }

  bool is_ipv4() const { return network_protocol_ == NetworkProtocol::kIpv4; }
  void set_plain_layout(MutableBytes frame, uint16_t transport_size, uint8_t protocol,
                        int8_t tcp_mask) {
    data_ = frame.data();
    frame_size_ = frame.size();
    transport_size_ = transport_size;
    protocol_ = protocol;
    tcp_mask_ = tcp_mask;
    transport_offset_ = kEthernetHeaderSize + kIpv4HeaderSize;
    vlan_id_ = 0;
    network_offset_ = kEthernetHeaderSize;
    network_protocol_ = NetworkProtocol::kIpv4;
    has_ports_ = true;
    is_fragment_ = false;
    is_source_routed_ = false;
    is_plain_ = true;
  }
  // Returns false, and changes nothing, unless `frame` is plain and well-formed.
  [[gnu::always_inline]] bool parse_plain_frame(MutableBytes frame) {
    // The EtherType 0x0800, then version 4 and a header of 5 words.
    constexpr uint32_t kSignature = 0x450008;
    // The MF flag and the fragment offset, in memory order.
    constexpr uint16_t kFragmentBits = 0xff3f;
    if (frame.size() < kMinPlainFrameSize) [[unlikely]] {
      return false;
    }
    const uint8_t* header = frame.data() + kEthernetHeaderSize;
    const uint8_t protocol = header[9];
    const size_t transport_size = load_be16(header + 2) - kIpv4HeaderSize;
    PacketView view;
    view.set_plain_layout(frame, transport_size, protocol, make_tcp_mask(protocol));
    Checksum checksum;
    checksum.add_words<kIpv4HeaderSize>(header);
    if ((load<uint32_t>(header - 2) & 0xffffff) == kSignature && checksum.is_valid() &&
        (load<uint16_t>(header + 6) & kFragmentBits) == 0 && is_port_protocol(protocol) &&
        transport_size <= frame.size() - kEthernetHeaderSize - kIpv4HeaderSize &&
        view.is_declared_size_valid(transport_size)) [[likely]] {
      set_plain_layout(frame, transport_size, protocol, view.tcp_mask_);
      return true;
    }
    return false;
  }
  ParseResult parse_ethernet(MutableBytes frame);
  template <bool kIsQuoted>
  ParseResult parse_ipv4();
  template <bool kIsQuoted>
  ParseResult parse_ipv6();
  template <bool kIsQuoted>
  ParseResult parse_transport();

  uint8_t* data_ = nullptr;
  uint32_t frame_size_ = 0;
  uint16_t transport_size_ = 0;
  uint8_t protocol_ = 0;
  int8_t tcp_mask_ = 0;
  // The remaining members are equal in all plain frames, so their stores merge.
  uint16_t transport_offset_ = 0;
  uint16_t vlan_id_ = 0;
  uint8_t network_offset_ = 0;
  NetworkProtocol network_protocol_ = NetworkProtocol::kOther;
  bool is_plain_ = false;
  bool has_ports_ = false;
  bool is_fragment_ = false;
  bool is_source_routed_ = false;
};

inline bool PacketView::has_valid_transport_checksum() const {
  if (!has_ports() && !is_icmp()) {
    return true;
  }
  if (protocol_ == kProtocolUdp && load_be16(&get_transport_bytes()[6]) == 0) {
    return is_ipv4();
  }
  return compute_transport_checksum() == 0;
}

inline uint16_t PacketView::compute_transport_checksum() const {
  Bytes segment = get_transport_bytes();
  if (protocol_ == kProtocolUdp) {
    segment = segment.first(load_be16(&segment[4]));
  }
  Checksum checksum;
  if (protocol_ != kProtocolIcmp) {
    if (is_ipv4()) {
      checksum.add_words<8>(get_source_address());
    } else {
      checksum.add_words<32>(get_source_address());
    }
    checksum.add_be16(protocol_);
    checksum.add_be16(segment.size());
  }
  checksum.add_bytes(segment);
  return checksum.get_result();
}

}  // namespace zinnia
