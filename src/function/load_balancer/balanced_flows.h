#pragma once

#include <array>

#include "function/common/flow_key.h"
#include "function/common/flow_limiter.h"
#include "function/common/icmp_sender.h"
#include "function/common/identification_allocator.h"
#include "function/common/tcp_tracker.h"
#include "function/load_balancer/backend_pool.h"
#include "function/load_balancer/balancer_port_claim.h"
#include "function/load_balancer/client_affinity.h"
#include "function/load_balancer/client_mac_addresses.h"
#include "state/batch_lookup.h"

namespace zinnia {

// What the IPv4 and the IPv6 flows of a load balancer share.
struct BalancerContext {
  enum TimeoutKind : uint8_t { kTcpOpening, kTcpEstablished, kTcpClosing, kUdp, kTimeoutKindCount };

  BalancerContext(StateStore& store, uint64_t function_id)
      : pool(store, function_id),
        affinity(store, {function_id, kBalancerAffinities}),
        identifications(store, {function_id, kBalancerIdentifications}),
        mac_addresses(store, {function_id, kBalancerMacAddresses},
                      {function_id, kBalancerIdentifications}),
        tcp_tracker(store, function_id),
        limiter(store, function_id),
        port_claim(function_id) {}

  void set_clock(const BatchTime& time) {
    clock = time.clock;
    now = get_tick(time.clock);
    expiry_tick = get_tick(time.expiry_clock);
    for (size_t kind = 0; kind < kTimeoutKindCount; ++kind) {
      deadlines[kind] = DeadlineRange(time.clock, timeouts[kind]);
    }
  }

  BackendPool pool;
  ClientAffinity affinity;
  IdentificationAllocator identifications;
  ClientMacAddresses mac_addresses;
  TcpTracker tcp_tracker;
  FlowLimiter limiter;
  IcmpSender icmp_sender;
  Side backend_side = Side::kInside;
  std::array<Duration, kTimeoutKindCount> timeouts{};
  // For the current batch's clock.
  Time clock{};
  Tick now = 0;
  Tick expiry_tick = 0;
  std::array<DeadlineRange, kTimeoutKindCount> deadlines;
  // These count this replica's time as primary only.
  uint64_t created_flow_count = 0;
  uint64_t ended_flow_count = 0;
  BalancerPortClaim port_claim;
};

// The flows of one IP version. A flow has one entry per direction, with equal state and deadline,
// so that a packet needs one lookup. Each entry holds the key of the other, and a packet is
// translated to the reverse of that key.
//
// A direct flow joins a client and a backend's own address and port. It has entries too, because
// the backend could not tell it from a service's flow with the same client port. The later of the
// two gets another port. Behind a NAT, that port may belong to another subscriber, so it is *held*
// beyond the end of a UDP flow: the backend's datagrams to it need a flow.
template <size_t kAddressSize>
class BalancedFlows {
 public:
  BalancedFlows(BalancerContext& context, StateStore& store, TableId id, TableId port_holds_id)
      : context_(context), table_(store, id), store_(store), port_holds_(store, port_holds_id) {}

  size_t get_flow_count() const { return table_.get_entry_count() / 2; }

  // Processes those of at most kMaxProbeCount `packets` that have this IP version, and returns
  // their number. `other_flow_count` is the flow count of the other version.
  [[gnu::flatten]] size_t process_packets(PacketBatch& batch, std::span<Packet> packets,
                                          size_t other_flow_count);

  // Ends the flows of ended backends among a bounded number of entries from `cursor` on. Returns
  // the next cursor, or kNoSlot at the end.
  Slot sweep_flows(PacketBatch& batch, Slot cursor);

  // See TableOwner. The context is the client's MAC addresses.
  EntryScope get_entry_scope(const uint8_t* bytes, const EntrySteering& steering) const;
  void append_entry_context(const uint8_t* bytes, ByteVector& output) const;
  void import_entry(uint8_t* bytes, Bytes context, const ImportTime& time);
  // Adds `change` to the flow count of the entry's backend, if the entry is part of that.
  void count_entry(const uint8_t* bytes, int change);

  bool has_port_holds() const { return port_holds_.get_entry_count() != 0; }
  // For unknown flows that end by `flow_end`.
  void hold_conflict_ports(Time flow_end) { write_port_hold(Key{}, flow_end); }
  // Adds the backends of a bounded number of holds to the claim. Returns the next cursor.
  Slot scan_port_holds(Slot cursor) const;
  EntryScope get_hold_scope(const uint8_t* bytes, const EntrySteering& steering) const;
  // Returns false if this shard's hold with the same key ends later.
  bool import_hold(const uint8_t* bytes) const;

  // An index into BalancerContext::timeouts.
  static size_t get_timeout_index(const uint8_t* bytes);
  // Returns false for the backend's entry of a flow.
  static bool describe_entry(const uint8_t* bytes, proto::Flow& flow);

 private:
  // The sides in a TrackedConnection, wherever the client and the backend are.
  static constexpr Side kClient = Side::kOutside;
  static constexpr Side kBackend = Side::kInside;

  using IpAddress = std::array<uint8_t, kAddressSize>;

  // A packet's headers as they arrive, and the side from which they come.
  struct Key {
    IpAddress source;
    IpAddress destination;
    // One word, for the reason given in FlowKey.
    uint64_t transport;

    uint16_t get_source_port() const { return transport >> 16; }
    uint16_t get_destination_port() const { return transport; }
    uint8_t get_protocol() const { return transport >> 32; }
    Side get_side() const { return (transport >> 40 & 1) == 0 ? Side::kInside : Side::kOutside; }
    uint16_t get_vlan_id() const { return transport >> 48; }
    // Keeps the protocol and the VLAN.
    void set_ports(uint16_t source_port, uint16_t destination_port, Side side) {
      transport = (transport & 0xffff00ff00000000) | uint64_t{static_cast<uint8_t>(side)} << 40 |
                  uint32_t{source_port} << 16 | destination_port;
    }
    // The key of a reply that comes from `side`.
    Key make_reply(Side side) const {
      Key reply{destination, source, transport};
      reply.set_ports(get_destination_port(), get_source_port(), side);
      return reply;
    }
    // Converts between a client's key and that of its suspended flow, which no packet has.
    Key toggle_suspension() const { return {source, destination, transport ^ uint64_t{1} << 41}; }
    // For the key of a reply. See PortHolds.
    Key make_backend_hold() const { return {source, {}, uint64_t{get_source_port()} << 16}; }
    // Unlike the table's own hash, it is the same on all replicas.
    uint32_t compute_hash(uint64_t seed) const {
      return KeyHasher(seed).compute_hash(view_object(*this).data(), sizeof(Key));
    }
    // For DeadlineRange::get_initial().
    uint32_t get_deadline_phase() const {
      return source.back() + destination.back() + get_source_port() + get_destination_port();
    }
    bool operator==(const Key&) const = default;
  };

  // Aligned to 4 bytes, so that the deadline follows without padding and an IPv4 entry has 64.
  struct Value {
    std::array<uint8_t, sizeof(Key)> partner_bytes;
    [[gnu::packed, gnu::aligned(4)]] uint64_t backend_id;
    // The deadline under which BackendPool counts this flow, or zero if it is not open.
    Tick count_deadline;
    TrackedConnection connection;
    uint8_t is_from_client;
    // The load balancer ended the flow, and answers its packets with resets.
    uint8_t has_ended;
    // A direct flow has no `backend_id`.
    uint8_t is_direct;
    // From ClientMacAddresses, for a TCP flow of a service.
    uint8_t mac_index;

    Side get_sender() const { return is_from_client != 0 ? kClient : kBackend; }
    Key get_reverse_key() const { return load<Key>(partner_bytes.data()); }
    void set_partner(const Key& key) { store(partner_bytes.data(), key); }
  };

  using Flows = Table<Key, Value>;
  using Entry = typename Flows::Entry;
  using Reference = typename Flows::Reference;
  using Lookups = BatchLookup<Key, Value>;
  // By the key of the backend's replies. The value is unused. A key without a protocol stands for
  // the holds that the table lacks: those of one backend, or with Key{} those of all backends.
  using PortHolds = Table<Key, uint32_t>;

  static Key make_key(const PacketView& view, Side side);
  // The client's address, or the service's for a client among the backends.
  const IpAddress& get_steering_address(const Key& key) const {
    return key.get_side() == context_.backend_side ? key.destination : key.source;
  }
  Reference find_flow(const Key& key) {
    return table_.find_entry(key, table_.compute_hash(key), context_.expiry_tick);
  }

  static bool has_ended(const Value& value, BackendPool::Records::Reference backend) {
    return value.has_ended != 0 || !backend || backend->value.has_ended_flows != 0;
  }
  // True if the packet changes nothing in `entry`.
  bool is_steady(const PacketView& view, const Entry& entry) const;
  // Starts loading the partners that the packets from `first_index` on will write.
  [[gnu::noinline]] void prefetch_partners(const Lookups& lookups, Packet* const* packets,
                                           size_t first_index);

  // The slow path. `entry` is the result of a lookup of `key`.
  [[gnu::noinline]] void process_packet(PacketBatch& batch, Packet& packet, const Key& key,
                                        Reference entry);
  // Erases `entry` if it is overdue and its partner has been reclaimed or replaced.
  bool erase_if_orphaned(Reference entry);
  void process_known_packet(PacketBatch& batch, Packet& packet, Reference entry);
  void process_unknown_packet(PacketBatch& batch, Packet& packet, const Key& key);
  // True if `view`, a packet of the flow with `value`, starts a new flow in its place.
  bool replaces_flow(const PacketView& view, const Value& value,
                     BackendPool::Records::Reference backend);
  // Returns DROP_REASON_UNSPECIFIED if the packet is valid for the flow.
  proto::DropReason update_flow(const PacketView& view, Reference entry, Time clock);
  void handle_ended_flow(PacketBatch& batch, Packet& packet, Reference entry);
  // These two return the new flow's value, or nullopt if the packet is dropped or passes unchanged.
  std::optional<Value> open_flow(PacketBatch& batch, Packet& packet, const Key& key,
                                 const BackendPool::Service& service);
  // For a packet with ports that has no flow and is not for a service address.
  std::optional<Value> open_direct_flow(PacketBatch& batch, Packet& packet, const Key& key);
  // Creates both entries of the flow that `view`, with `key`, opens. Returns the limit that refuses
  // it, or DROP_REASON_UNSPECIFIED.
  proto::DropReason insert_flow(const PacketView& view, const Key& key, Value value,
                                const PacketBatch& batch);
  // Returns the key of the backend's replies, or nullopt if no source port is free.
  std::optional<Key> allocate_partner(const Key& key, const SocketAddress& backend, uint32_t hash);
  // `view` is that of `packet`, or its specialization.
  void translate_packet(PacketBatch& batch, Packet& packet, const PacketView& view,
                        const Value& value);
  bool translate_error(PacketBatch& batch, Packet& packet);

  // Holds the client's port in the flow of `entry`, if allocate_partner() has replaced it.
  void hold_replaced_port(const Entry& entry);
  void write_port_hold(const Key& key, Time flow_end);
  bool has_port_hold(const Key& key) const;
  // True if `key`, which has no flow, may be that of a reply to a replaced port.
  bool may_reply_to_replaced_port(const Key& key) const;

  // Suspends or resumes the flow of `entry`, a client's entry, and returns its new entry. It
  // replaces a flow with the new key.
  Reference toggle_suspension(Reference entry);
  // `entry` is the result of a lookup of `key`, that of `view`. Resumes and returns a suspended
  // flow instead if `view` belongs to it, and erases that flow if `view` establishes `entry`.
  Reference select_connection(const PacketView& view, const Key& key, Reference entry);

  // Writes both entries of a flow. `value` is that of `entry`.
  void write_flow(Reference entry, Value value, bool is_new = false);
  void end_flow(Reference entry);
  void erase_flow(Reference entry);

  BalancerContext& context_;
  Flows table_;
  size_t other_flow_count_ = 0;
  const StateStore& store_;
  PortHolds port_holds_;
};

}  // namespace zinnia
