#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstdint>

#include "base/bytes.h"
#include "packet/packet_view.h"
#include "state/table_id.h"

namespace zinnia {

// An IPv4 address, a port or ICMP identifier, and a protocol, all in host order. It is one word, so
// that the hash of a key reads it with the store that wrote it.
class NatEndpoint {
 public:
  NatEndpoint() = default;
  NatEndpoint(uint32_t address, uint16_t port, uint8_t protocol)
      : bits_(address | uint64_t{port} << 32 | uint64_t{protocol} << 48) {}

  uint32_t get_address() const { return static_cast<uint32_t>(bits_); }
  uint16_t get_port() const { return static_cast<uint16_t>(bits_ >> 32); }
  uint8_t get_protocol() const {
    return has_vlan() ? kMappedProtocols[bits_ >> 60 & 3] : static_cast<uint8_t>(bits_ >> 48);
  }
  // In network order.
  std::array<uint8_t, 4> get_address_bytes() const {
    return std::bit_cast<std::array<uint8_t, 4>>(__builtin_bswap32(get_address()));
  }

  // An inside endpoint has a VLAN only if a host of another VLAN had the mapping of the plain one,
  // because release 0.2.0 finds only plain ones. The VLAN ID replaces the protocol's byte.
  NatEndpoint add_vlan(uint16_t vlan_id) const {
    const uint64_t protocol_index =
        std::ranges::find(kMappedProtocols, get_protocol()) - kMappedProtocols.begin();
    return std::bit_cast<NatEndpoint>(NatEndpoint(get_address(), get_port(), 0).bits_ |
                                      uint64_t{vlan_id} << 48 | protocol_index << 60 | kVlanFlag);
  }
  NatEndpoint remove_vlan() const { return {get_address(), get_port(), get_protocol()}; }
  bool has_vlan() const { return (bits_ & kVlanFlag) != 0; }

  NatEndpoint apply_mask(NatEndpoint mask) const {
    return std::bit_cast<NatEndpoint>(bits_ & mask.bits_);
  }

  auto operator<=>(const NatEndpoint&) const = default;

 private:
  static constexpr uint64_t kVlanFlag = uint64_t{1} << 63;
  static constexpr std::array<uint8_t, 4> kMappedProtocols = {kProtocolTcp, kProtocolUdp,
                                                              kProtocolIcmp};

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
};

}  // namespace zinnia
