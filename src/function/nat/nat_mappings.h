#pragma once

#include <optional>

#include "function/nat/nat_log.h"
#include "function/nat/nat_port_allocator.h"

namespace zinnia {

class Shard;

struct NatMapping {
  NatEndpoint inside;
  NatEndpoint outside;
  bool is_static;
};

// Mappings, subscriber quotas, address pairing and port holds. A dynamic mapping has no timer: it
// counts its sessions and ends with the last one, in the same change set.
class NatMappings {
 public:
  NatMappings(StateStore& store, uint64_t function_id, const NatSettings& settings);

  // Returns the mapping that has `endpoint` on `side`. Static mappings take precedence.
  std::optional<NatMapping> find_mapping(Side side, NatEndpoint endpoint) const;

  // False if the static mappings changed so that `mapping` must no longer be used.
  bool is_current(const NatMapping& mapping) const {
    const StaticMappings& statics = settings_.static_mappings;
    if (statics.is_empty()) {
      return !mapping.is_static;
    }
    if (mapping.is_static) {
      return statics.find_translation(Side::kInside, mapping.inside) == mapping.outside;
    }
    return !(statics.uses_port(mapping.inside.get_port()) &&
             statics.find_translation(Side::kInside, mapping.inside)) &&
           !(statics.uses_port(mapping.outside.get_port()) &&
             statics.find_translation(Side::kOutside, mapping.outside));
  }

  void use_shard(const Shard* shard) { shard_ = shard; }
  NatPortAllocator& get_allocator() { return allocator_; }
  const NatPortAllocator& get_allocator() const { return allocator_; }
  void start_batch(Time clock) { allocator_.start_batch(clock); }
  // Starts loading what acquire_mapping() reads for at most kMaxProbeCount inside `endpoints`, and
  // replaces each with the outside endpoint that it will probably get.
  void prefetch_mappings(std::span<NatEndpoint> endpoints);
  // Counts a new session of `inside`, and stores its mapping, which it creates if necessary, in
  // `mapping`. Returns the reason for a refusal, which changes nothing.
  proto::DropReason acquire_mapping(NatEndpoint inside, Time clock, bool replaces_session,
                                    NatMapping& mapping);
  // Follows the creation of a TCP session of the dynamic `mapping`.
  void record_latest_remote(const NatMapping& mapping, NatEndpoint remote);
  // The last `remote` of that call, if `mapping` has one session. That may be an earlier session.
  std::optional<NatEndpoint> find_sole_remote(const NatMapping& mapping) const;
  // Starts loading what release_mapping() reads for at most kMaxProbeCount `mappings`.
  void prefetch_releases(std::span<const NatMapping> mappings);
  // Reverts acquire_mapping(). The last session starts the port's hold, at `hold_begin`.
  void release_mapping(const NatMapping& mapping, Time clock, Time hold_begin);

  // Records the ports of the static mappings, and holds those of removed ones. It must follow each
  // configuration and change of buckets, before any allocation.
  void update_static_ports(Time clock);

  void share_held_ports(SharedValues& values, const SharedValueKey& key) {
    sibling_held_port_count_ =
        values.share_count(key, get_held_port_count(), settings_.max_held_port_count);
  }
  void clear_sibling_held_ports() { sibling_held_port_count_ = 0; }

  NatLog& get_log() { return log_; }
  const NatLog& get_log() const { return log_; }
  void read_counters(google::protobuf::Map<std::string, uint64_t>& counters) const;

 private:
  // The owner of an outside port. Without sessions, the port is held until the entry's deadline.
  struct [[gnu::packed]] Port {
    uint64_t inside_bits;
    uint32_t session_count;
  };
  struct OutsideEndpoint {
    uint32_t address;
    uint16_t port;
    // The remote endpoint of a TCP mapping's latest session.
    uint16_t remote_port = 0;
    uint32_t remote_address = 0;
  };
  struct Subscriber {
    // The paired address. It applies while the subscriber has a port.
    uint32_t outside_address;
    uint32_t session_count;
    // TCP, UDP and ICMP.
    std::array<uint32_t, 3> port_counts;
  };

  static uint64_t get_subscriber_key(NatEndpoint inside) {
    return inside.get_address() | uint64_t{inside.get_vlan_id()} << 32;
  }
  static uint32_t& get_port_count(Subscriber& subscriber, uint8_t protocol);
  size_t get_held_port_count() const {
    return ports_.get_entry_count() - outside_endpoints_.get_entry_count();
  }
  NatPortAllocator::Request make_request(NatEndpoint inside, const Subscriber& subscriber) const;
  // Holds `outside` until `deadline`, unless it is mapped or this shard cannot allocate it.
  void hold_port(NatEndpoint outside, Tick deadline);
  bool owns_address(uint32_t address) const;
  proto::DropReason create_mapping(NatEndpoint inside, Subscriber& subscriber, Time clock,
                                   NatMapping& mapping);

  const NatSettings& settings_;
  const Shard* shard_ = nullptr;
  Table<NatEndpoint, OutsideEndpoint> outside_endpoints_;
  Table<NatEndpoint, Port> ports_;
  // By get_subscriber_key().
  Table<uint64_t, Subscriber> subscribers_;
  // The outside endpoints of static mappings, in every shard. That of a removed one has the
  // deadline of its hold. The value is unused.
  Table<NatEndpoint, uint32_t> static_ports_;
  NatPortAllocator allocator_;
  NatLog log_;
  uint64_t sibling_held_port_count_ = 0;
};

}  // namespace zinnia
