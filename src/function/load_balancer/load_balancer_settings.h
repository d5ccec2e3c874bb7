#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "function/common/settings.h"

namespace zinnia {

// These bound the time for which a reconfiguration occupies the packet thread.
inline constexpr int kMaxServiceCount = 64;
// Of all services of one load balancer together.
inline constexpr int kMaxBackendCount = 256;

// The replacements for the client's port of a UDP flow. They are below the usual ephemeral ports.
inline constexpr PortRange kUdpConflictPorts{24576, 32767};
// How long such a port is held after its flow. A NAT with default settings protects the port of an
// idle UDP mapping for 420 s.
inline constexpr Duration kReplacedPortHold = 3600s;
// A hold lasts up to this much longer, so that few refreshes of a flow write it.
inline constexpr Duration kPortHoldSlack = 60s;

// An address and a port. It is part of the state format.
struct SocketAddress {
  // In network order. An IPv4 address is followed by zeros.
  std::array<uint8_t, 16> bytes{};
  uint16_t port = 0;
  uint16_t address_size = 0;

  SocketAddress() = default;
  SocketAddress(Bytes address, uint16_t port_number);

  Bytes get_address() const { return Bytes(bytes).first(address_size == 4 ? 4 : 16); }
  bool has_address(Bytes address) const { return std::ranges::equal(get_address(), address); }
  // ADDRESS:PORT, or [ADDRESS]:PORT for IPv6.
  std::string format_text() const;
  auto operator<=>(const SocketAddress&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const SocketAddress& address) {
    return Hash::combine(std::move(hash), address.bytes, address.port);
  }
};

struct BackendSettings {
  // A hash of the service's and the backend's addresses, so it is the same in every configuration.
  uint64_t id = 0;
  SocketAddress address;
  uint32_t weight = 1;
  bool is_draining = false;
};

struct HealthCheckSettings {
  bool is_tcp = true;
  // Zero selects the backend's port.
  uint16_t port = 0;
  Duration interval{};
  uint8_t rise = 0;
  uint8_t fall = 0;
};

struct ServiceSettings {
  // A hash of `address` and `protocol`.
  uint64_t id = 0;
  std::string name;
  uint8_t protocol = 0;
  SocketAddress address;
  uint16_t vlan_id = 0;
  // Sorted by ID, so that the order in the slice file has no effect.
  std::vector<BackendSettings> backends;
  std::optional<HealthCheckSettings> health_check;
  bool rejects_when_all_down = false;
  Duration drain_timeout{};
  // Zero disables client affinity. Services that share an affinity have their longest timeout.
  Duration affinity_timeout{};
  // With the other services of `address` that have it.
  bool shares_affinity = false;

  bool shares_affinity_with(const ServiceSettings& other) const {
    return shares_affinity && other.shares_affinity &&
           address.has_address(other.address.get_address());
  }
};

inline Duration get_udp_timeout(const proto::LoadBalancerSpec& spec) {
  return get_timeout(spec.timeouts().udp_s(), 120s);
}

// Fills `services`, or returns the first error with a path relative to the FunctionSpec.
std::optional<FunctionError> parse_services(const proto::LoadBalancerSpec& spec,
                                            std::vector<ServiceSettings>& services);

}  // namespace zinnia
