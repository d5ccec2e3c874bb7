#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace zinnia {

inline constexpr uint8_t kProtocolIcmp = 1;
inline constexpr uint8_t kProtocolTcp = 6;
inline constexpr uint8_t kProtocolUdp = 17;
inline constexpr uint8_t kProtocolIcmpv6 = 58;

inline constexpr uint8_t kIpv6HopByHop = 0;
inline constexpr uint8_t kIpv6Routing = 43;
inline constexpr uint8_t kIpv6Fragment = 44;
inline constexpr uint8_t kIpv6DestinationOptions = 60;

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
  // Neighbor discovery and multicast listener messages, which do for IPv6 what ARP does for IPv4.
  kLinkLocalControl,
  // An error that quotes the packet that caused it. Redirects are not included.
  kError,
  kOther,
};

// The headers of an Ethernet frame. After parse_frame() succeeds, every accessor that applies to
// the frame's protocols stays within the frame.
class PacketView {
 public:
  // Checks all lengths and the IPv4 header checksum. A frame that is not IP parses as kOther.
  ParseResult parse_frame(MutableBytes frame);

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
  uint32_t get_tcp_mask() const { return -static_cast<uint32_t>(protocol_ == kProtocolTcp); }
  // The transport header of a fragment, even the first, is not parsed.
  bool is_fragment() const { return is_fragment_; }
  // True if an IPv4 option or an IPv6 routing header names further destinations.
  bool is_source_routed() const { return is_source_routed_; }
  // Excludes Ethernet padding.
  MutableBytes get_transport_bytes() const { return {data_ + transport_offset_, transport_size_}; }
  // True for TCP and UDP.
  bool has_ports() const { return has_ports_; }
  bool is_icmp() const {
    return !is_fragment_ && protocol_ == (is_ipv4() ? kProtocolIcmp : kProtocolIcmpv6);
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
  bool is_ipv4() const { return network_protocol_ == NetworkProtocol::kIpv4; }
  ParseResult parse_ethernet();
  template <bool kIsQuoted>
  ParseResult parse_ipv4();
  template <bool kIsQuoted>
  ParseResult parse_ipv6();
  template <bool kIsQuoted>
  ParseResult parse_transport();

  uint8_t* data_ = nullptr;
  uint32_t frame_size_ = 0;
  uint32_t transport_offset_ = 0;
  uint16_t transport_size_ = 0;
  uint16_t vlan_id_ = 0;
  uint8_t network_offset_ = 0;
  NetworkProtocol network_protocol_ = NetworkProtocol::kOther;
  uint8_t protocol_ = 0;
  bool has_ports_ = false;
  bool is_fragment_ = false;
  bool is_source_routed_ = false;
};

}  // namespace zinnia
