#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstdint>

#include "base/bytes.h"
#include "packet/packet_view.h"
#include "state/table_id.h"

namespace zinnia {

inline constexpr std::array<uint8_t, 3> kNatProtocols = {kProtocolTcp, kProtocolUdp, kProtocolIcmp};

// An IPv4 address, a port or ICMP identifier, and a protocol, all in host order. It is one word, so
// that the hash of a key reads it with the store that wrote it. Its top 16 bits are the protocol,
// or 1 plus the protocol's index in kNatProtocols followed by the 12 bits of a VLAN ID.
class NatEndpoint {
 public:
  NatEndpoint() = default;
  NatEndpoint(uint32_t address, uint16_t port, uint8_t protocol)
      : bits_(address | uint64_t{port} << 32 | uint64_t{protocol} << 48) {}

  uint32_t get_address() const { return static_cast<uint32_t>(bits_); }
  uint16_t get_port() const { return static_cast<uint16_t>(bits_ >> 32); }
  uint8_t get_protocol() const {
    return has_vlan_id() ? kNatProtocols[((bits_ >> 60) - 1) % kNatProtocols.size()]
                         : static_cast<uint8_t>(bits_ >> 48);
  }
  uint16_t get_vlan_id() const { return has_vlan_id() ? bits_ >> 48 & 0xfff : 0; }
  // Zero removes the VLAN ID. Only the protocols of kNatProtocols can have one.
  NatEndpoint replace_vlan_id(uint16_t vlan_id) const {
    NatEndpoint result(get_address(), get_port(), get_protocol());
    if (vlan_id != 0) {
      const uint64_t index =
          std::ranges::find(kNatProtocols, get_protocol()) - kNatProtocols.begin();
      result.bits_ = (bits_ << 16 >> 16) | uint64_t{vlan_id} << 48 | (index + 1) << 60;
    }
    return result;
  }
  // In network order.
  std::array<uint8_t, 4> get_address_bytes() const {
    return std::bit_cast<std::array<uint8_t, 4>>(__builtin_bswap32(get_address()));
  }

  NatEndpoint apply_mask(NatEndpoint mask) const {
    return std::bit_cast<NatEndpoint>(bits_ & mask.bits_);
  }

  auto operator<=>(const NatEndpoint&) const = default;

 private:
  bool has_vlan_id() const { return bits_ >> 60 != 0; }

  uint64_t bits_;
};

// The table indexes of a NAT. They are part of the state format.
enum NatTable : uint8_t {
  kNatInsideSessions,
  kNatOutsideSessions,
  kNatMappings,
  kNatPorts,
  kNatPortBlocks,
  kNatSubscribers,
  // The two tables of a ConnectionFilter. The first, for IPv4, stays empty.
  kNatFilterFlows,
  kNatFilterIpv6Flows,
  // These have their own bounds, so they do not count toward the memory limit.
  kNatLogRange = kFirstAuxiliaryTableIndex,
  kNatLogRecords,
  kNatPendingErrors,
  kNatIdentifications,
  kNatLogOrigins,
  kNatStaticPorts,
};

}  // namespace zinnia
