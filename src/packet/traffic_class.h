#pragma once

// The traffic class of an IP packet: a DSCP (RFC 2474) in the high six bits, and the ECN field
// (RFC 3168) in the low two.

#include "packet/rewrite.h"

namespace zinnia {

inline constexpr uint8_t kEcnMask = 3;
inline constexpr uint8_t kEcnCongestionExperienced = 3;

// In these, `view` is an IP packet.
inline uint8_t get_traffic_class(const PacketView& view) {
  const uint16_t word = load_be16(view.get_network_header());
  return view.get_network_protocol() == NetworkProtocol::kIpv4 ? word : word >> 4;
}

inline void set_traffic_class(const PacketView& view, uint8_t traffic_class) {
  uint8_t* header = view.get_network_header();
  if (view.get_network_protocol() == NetworkProtocol::kIpv4) {
    const std::array before{header[0], header[1]};
    header[1] = traffic_class;
    update_checksum(header + 10, before, {header, before.size()});
  } else {
    store_be16(header, (load_be16(header) & 0xf00f) | traffic_class << 4);
  }
}

// Returns false, and changes nothing, unless `frame` is an ECN-capable IP packet.
inline bool mark_congestion(MutableBytes frame) {
  PacketView view;
  if (view.parse_frame(frame) != ParseResult::kOk ||
      view.get_network_protocol() == NetworkProtocol::kOther ||
      (get_traffic_class(view) & kEcnMask) == 0) {
    return false;
  }
  set_traffic_class(view, get_traffic_class(view) | kEcnCongestionExperienced);
  return true;
}

}  // namespace zinnia
