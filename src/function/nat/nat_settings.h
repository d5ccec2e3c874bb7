#pragma once

#include <array>
#include <bitset>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/time.h"
#include "function/common/connection_filter.h"
#include "function/common/settings.h"
#include "function/nat/nat_endpoint.h"

namespace zinnia {

class ShardedPool;

// The outside addresses of dynamic mappings. They need not be contiguous.
class AddressPool {
 public:
  static constexpr uint32_t kMaxAddressCount = 65536;

  // Returns false, and adds nothing, if the range overlaps the pool.
  bool add_range(uint32_t first, uint32_t last);

  uint32_t get_address_count() const { return address_count_; }
  // `index` is below get_address_count().
  uint32_t get_address(uint32_t index) const;
  bool contains_address(uint32_t address) const {
    // The bounds decide for nearly every destination, without a search.
    return !ranges_.empty() && ranges_.front().first <= address && address <= ranges_.back().last &&
           search_ranges(address);
  }
  bool overlaps_pool(const AddressPool& other) const;
  void list_hot_memory(WorkingSet& set) const {
    set.add_object(ranges_);
    set.add_storage(ranges_);
  }
  // The first and the last address of each range.
  google::protobuf::RepeatedField<uint32_t> list_bounds() const;

 private:
  struct Range {
    uint32_t first;
    uint32_t last;
    // The number of addresses in earlier ranges.
    uint32_t first_index;
  };

  bool search_ranges(uint32_t address) const;

  // Ascending.
  std::vector<Range> ranges_;
  uint32_t address_count_ = 0;
};

// Outside ports are tracked in aligned blocks of this many.
inline constexpr uint32_t kPortsPerBlock = 512;
inline constexpr uint32_t kWordsPerBlock = kPortsPerBlock / 64;
using PortBitmap = std::array<uint64_t, kWordsPerBlock>;

// `ports` is within one block.
PortBitmap make_port_bitmap(PortRange ports);

// Returns the first endpoint in the block of `outside`.
inline NatEndpoint get_block_key(NatEndpoint outside) {
  return {outside.get_address(), static_cast<uint16_t>(outside.get_port() & -kPortsPerBlock),
          outside.get_protocol()};
}

class StaticMappings {
 public:
  // Returns false, and adds nothing, if either endpoint is mapped already.
  bool add_mapping(NatEndpoint inside, NatEndpoint outside);

  // Returns the endpoint on the other side of `endpoint`, which is on `side`. A static mapping
  // applies in every VLAN, and the result has no VLAN ID.
  std::optional<NatEndpoint> find_translation(Side side, NatEndpoint endpoint) const;
  // By the endpoint on `side`.
  const std::map<NatEndpoint, NatEndpoint>& get_translations(Side side) const {
    return translations_[static_cast<size_t>(side)];
  }
  // The mapped outside ports of a block.
  PortBitmap get_reserved_ports(NatEndpoint block_key) const;
  bool has_outside_address(uint32_t address) const { return outside_addresses_.contains(address); }
  bool is_empty() const { return translations_[0].empty(); }
  // False if no mapping has `port` on either side.
  bool uses_port(uint16_t port) const { return ports_[port]; }

 private:
  // Indexed by Side.
  std::array<std::map<NatEndpoint, NatEndpoint>, 2> translations_;
  std::map<NatEndpoint, PortBitmap> reserved_ports_;
  std::set<uint32_t> outside_addresses_;
  std::bitset<65536> ports_;
};

inline constexpr uint32_t kDefaultLogRecordCount = 262144;

// A parsed NatSpec.
struct NatSettings {
  struct Exemption {
    uint32_t first_address = 0;
    uint32_t last_address = ~uint32_t{0};
    std::optional<PortRange> ports;
  };

  bool is_exempt(NatEndpoint remote) const;
  // How long after a state loss an unknown mapping of `protocol` may exist or hold its port.
  Duration get_recovery_period(uint8_t protocol) const;
  // The ports to allocate after `loss_count` state losses within each other's recovery periods.
  // With `reserves_recovery_ports`, the ranges of different counts are disjoint: each loss takes
  // seven eighths of the recovery ports that are left. Returns nothing once none are left.
  std::optional<PortRange> get_allocatable_ports(uint32_t loss_count) const;
  // The number of ports that an address without a quarantine has open at first.
  uint32_t get_first_tier_size() const {
    return (ports.last - ports.first + 2 - recovery_port_count) / 2;
  }
  // For the filter of IPv6 flows.
  ConnectionFilter::Settings make_filter_settings() const;
  // What the packets of established sessions read.
  void list_hot_memory(WorkingSet& set) const {
    own_addresses.list_hot_memory(set);
    set.add_object(static_mappings.get_translations(Side::kInside));
    set.add_members(exemptions, separates_vlans);
  }

  AddressPool pool;
  // Null unless the NAT is in a shard.
  std::shared_ptr<const ShardedPool> sharded_pool;
  // The pool and the outside addresses of static mappings.
  AddressPool own_addresses;
  PortRange ports{1024, 65535};
  // At the end of `ports`, and fewer than those. Zero also disables the quarantines.
  uint32_t recovery_port_count = 0;
  // The vswitch has a remote replica.
  bool reserves_recovery_ports = false;
  proto::NatSpec::Filtering filtering = proto::NatSpec::FILTERING_ENDPOINT_INDEPENDENT;
  uint32_t ports_per_subscriber = ~uint32_t{0};
  uint32_t sessions_per_subscriber = ~uint32_t{0};
  uint32_t max_held_port_count = ~uint32_t{0};
  StaticMappings static_mappings;
  std::vector<Exemption> exemptions;
  uint32_t log_record_count = kDefaultLogRecordCount;
  bool passes_non_ipv4 = false;
  bool separates_vlans = false;
  Duration tcp_opening_timeout{};
  Duration tcp_established_timeout{};
  Duration tcp_closing_timeout{};
  Duration udp_timeout{};
  Duration icmp_timeout{};
  Duration port_hold{};
  Duration unsolicited_syn_timeout{};
};

// Fills default-constructed `settings`, or returns the first error. The timeouts of `spec` must be
// valid.
std::optional<FunctionError> parse_nat_settings(const proto::NatSpec& spec, NatSettings& settings);

}  // namespace zinnia
