#pragma once

#include <arpa/inet.h>

#include <string>
#include <utility>

#include "packet/packet_view.h"

namespace zinnia {

// Builds frames without the product's parser or checksum code.
struct FrameSpec {
  uint8_t protocol = kProtocolUdp;
  std::string source = "10.0.0.1";
  std::string destination = "192.0.2.1";
  // For ICMP, source_port is the identifier.
  uint16_t source_port = 1000;
  uint16_t destination_port = 80;
  // TCP flags or the ICMP type.
  uint8_t flags = 0;
  size_t payload_size = 11;
  uint16_t vlan_id = 0;
  uint8_t hop_limit = 64;
  // The IPv4 flags and fragment offset.
  uint16_t fragment_field = 0;
  // IPv6 extension headers, each of 8 bytes, as pairs of a type and the value of bytes 2 and 3.
  std::vector<std::pair<uint8_t, uint16_t>> extensions;

  FrameSpec set_flags(uint8_t value) const {
    FrameSpec result = *this;
    result.flags = value;
    return result;
  }

  FrameSpec make_reply(uint8_t reply_flags = 0) const {
    FrameSpec result = set_flags(reply_flags);
    std::swap(result.source, result.destination);
    if (protocol == kProtocolTcp || protocol == kProtocolUdp) {
      std::swap(result.source_port, result.destination_port);
    }
    return result;
  }
};

inline uint16_t compute_reference_checksum(Bytes bytes, uint32_t sum = 0) {
  for (size_t index = 0; index < bytes.size(); ++index) {
    sum += index % 2 == 0 ? bytes[index] << 8 : bytes[index];
    sum = (sum & 0xffff) + (sum >> 16);
  }
  return ~sum;
}

inline ByteVector build_segment(const FrameSpec& spec, Bytes addresses) {
  ByteVector segment(spec.protocol == kProtocolTcp ? 20 : 8);
  segment.resize(segment.size() + spec.payload_size, 0xa7);
  size_t checksum_offset = 2;
  if (spec.protocol == kProtocolTcp || spec.protocol == kProtocolUdp) {
    store_be16(&segment[0], spec.source_port);
    store_be16(&segment[2], spec.destination_port);
    checksum_offset = spec.protocol == kProtocolTcp ? 16 : 6;
    if (spec.protocol == kProtocolTcp) {
      segment[12] = 0x50;
      segment[13] = spec.flags;
    } else {
      store_be16(&segment[4], segment.size());
    }
  } else {
    segment[0] = spec.flags;
    store_be16(&segment[4], spec.source_port);
  }
  const uint16_t pseudo_header_sum =
      spec.protocol == kProtocolIcmp
          ? 0
          : ~compute_reference_checksum(addresses, spec.protocol + segment.size());
  const uint16_t checksum = compute_reference_checksum(segment, pseudo_header_sum);
  store_be16(&segment[checksum_offset], checksum == 0 ? 0xffff : checksum);
  return segment;
}

inline ByteVector build_frame(const FrameSpec& spec) {
  const bool is_ipv6 = spec.source.find(':') != std::string::npos;
  ByteVector header(is_ipv6 ? 40 : 20);
  const MutableBytes addresses = MutableBytes(header).subspan(is_ipv6 ? 8 : 12);
  const int family = is_ipv6 ? AF_INET6 : AF_INET;
  inet_pton(family, spec.source.c_str(), &addresses[0]);
  inet_pton(family, spec.destination.c_str(), &addresses[addresses.size() / 2]);
  const ByteVector segment = build_segment(spec, addresses);
  if (is_ipv6) {
    header[0] = 0x60;
    store_be16(&header[4], spec.extensions.size() * 8 + segment.size());
    header[7] = spec.hop_limit;
    size_t next_header_offset = 6;
    for (const auto& [type, value] : spec.extensions) {
      header[next_header_offset] = type;
      next_header_offset = header.size();
      header.resize(header.size() + 8);
      store_be16(&header[next_header_offset + 2], value);
    }
    header[next_header_offset] = spec.protocol;
  } else {
    header[0] = 0x45;
    store_be16(&header[2], header.size() + segment.size());
    store_be16(&header[6], spec.fragment_field);
    header[8] = spec.hop_limit;
    header[9] = spec.protocol;
    store_be16(&header[10], compute_reference_checksum(header));
  }
  ByteVector frame(spec.vlan_id == 0 ? 14 : 18, 0x02);
  if (spec.vlan_id != 0) {
    store_be32(&frame[12], 0x81000000 | spec.vlan_id);
  }
  store_be16(&frame[frame.size() - 2], is_ipv6 ? 0x86dd : 0x0800);
  append_bytes(frame, header);
  append_bytes(frame, segment);
  return frame;
}

}  // namespace zinnia
