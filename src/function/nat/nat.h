#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "function/common/connection_filter.h"
#include "function/common/icmp_sender.h"
#include "function/common/identification_allocator.h"
#include "function/function.h"
#include "function/nat/nat_sessions.h"

namespace zinnia {

// Carrier NAT44 (RFC 4787, 5382, 5508, 6888 and 7857). A packet of an established session costs one
// prefetched lookup and an incremental checksum update.
class Nat final : public Function {
 public:
  Nat(StateStore& store, uint64_t id);

  void use_compiled(const std::any& compiled) override {
    settings_ = std::any_cast<const NatSettings&>(compiled);
  }
  void configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) override;
  void use_shard(Shard* shard) override {
    shard_ = shard;
    mappings_.use_shard(shard);
  }
  void use_port_ledger(const PortLedger& ledger) override {
    mappings_.get_allocator().get_claim().use_ledger(ledger);
  }
  const proto::PortClaim* find_port_claim() const override {
    return mappings_.get_allocator().get_claim().find_claim();
  }
  IdleTimeouts list_timeouts() const override;
  std::optional<uint64_t> find_timeout_id(uint8_t table_index, const uint8_t* entry) const override;
  void share_values(SharedValues& values, Time clock) override;
  bool has_bucket_addresses() const override { return !settings_.static_mappings.is_empty(); }
  // The sessions of a static mapping are in the bucket of its inside host.
  std::optional<uint32_t> find_bucket_address(const PacketView& view, Side side) const override;
  std::optional<uint32_t> find_bucket_address(uint32_t address, uint16_t port,
                                              uint8_t protocol) const override;
  EntryScope get_entry_scope(uint8_t table_index, const uint8_t* entry,
                             const EntrySteering& steering) const override;
  bool import_entry(uint8_t table_index, uint8_t* /*entry*/, Bytes /*context*/,
                    const ImportTime& /*time*/) override {
    return ipv6_filter_.has_room_in(table_index);
  }
  Slot take_unsharded_state(Slot cursor, ResidueSink emit) override;
  void add_residue(Bytes record, const ImportTime& time) override;
  // The source may not have finished its search for obsolete sessions.
  void handle_cut_over() override {
    sweep_cursor_ = 0;
    has_updated_static_ports_ = false;
    mappings_.get_allocator().get_claim().discard_claim();
  }
  bool reports_edits() const override { return true; }
  void process_batch(PacketBatch& batch) override;
  bool list_hot_memory(WorkingSet& set) const override;
  void run_timer(PacketBatch& batch) override;
  Time get_next_timer() const override;
  bool describe_entry(uint8_t table_index, const uint8_t* entry, proto::Flow& flow) const override;
  void read_statistics(proto::FunctionStatistics& statistics) const override;

  const NatLog& get_log() const { return mappings_.get_log(); }

 private:
  using Reference = NatSessions::Reference;

  // The ICMP error that answers an unsolicited SYN when its entry expires.
  struct PendingError {
    uint32_t size;
    std::array<uint8_t, 168> frame;
  };

  // `view` came from `side`, or is a quoted packet that went to the side opposite to `side`.
  NatSessionKey make_key(const PacketView& view, Side side) const;
  // Adds the VLAN ID of `view`, if the NAT separates VLANs.
  NatEndpoint add_vlan_id(NatEndpoint endpoint, const PacketView& view) const;
  const DeadlineRange& get_deadlines(uint8_t protocol, NatTcpState state) const;
  // True if the packet needs no check beyond these, and changes nothing.
  bool is_steady(const PacketView& view, Side side, const NatSessions::Entry& entry) const;
  // False if a change of the static mappings made the session obsolete.
  bool is_current(Side side, const NatSessions::Entry& entry) const;

  // Does nothing if `has_updated_static_ports_`.
  void update_static_ports(Time clock);

  size_t get_flow_count() const {
    return sessions_.get_session_count() + ipv6_filter_.get_flow_count();
  }

  // Returns the number of IPv4 packets that are not exempt.
  template <Side kSide>
  [[gnu::noinline, gnu::flatten]] size_t process_packets(PacketBatch& batch,
                                                         std::span<Packet> packets);
  // Starts loading the entries that the slow path will need for the packets from `first_index` on.
  void prefetch_slow_path(Side side, const NatSessions::Lookups& lookups, Packet* const* packets,
                          size_t first_index);
  // The slow path, which handles every IPv4 packet.
  void process_packet(PacketBatch& batch, Packet& packet);
  void hairpin_packet(PacketBatch& batch, Packet& packet);
  // True if `view` is a valid echo request to an outside address, which the NAT answers itself.
  bool is_own_echo_request(const PacketView& view) const;
  bool is_exempt(const PacketView& view, Side side) const;

  // Each of these returns DROP_REASON_UNSPECIFIED to forward the packet.
  proto::DropReason translate_packet(const PacketView& view, Side side);
  // Counts a new session of `inside`, whose endpoint on `side` is `local`. Reclaims overdue
  // sessions and ports before it refuses.
  proto::DropReason acquire_mapping(Side side, NatEndpoint local, NatEndpoint inside,
                                    NatMapping& mapping);
  proto::DropReason translate_error(const PacketView& view, Side side);
  proto::DropReason open_session(const PacketView& view, Side side, const NatSessionKey& key,
                                 Reference& session);
  proto::DropReason track_packet(const PacketView& view, Side side, Reference session);

  // Erases a session that is expired, or that a change of the static mappings made obsolete.
  Reference find_session(Side side, const NatSessionKey& key);
  // The session that `view` would belong to under another filtering mode.
  Reference find_former_session(const PacketView& view, Side side);
  // True if the dynamic TCP `mapping` is known to have only an expired session.
  bool is_mapping_overdue(const NatMapping& mapping);
  void defer_error(const PacketView& syn, const NatSessionKey& key);

  StateStore& store_;
  uint64_t id_;
  const Shard* shard_ = nullptr;
  NatSettings settings_;
  // The parts of a remote endpoint that belong to the session's key: for UDP and ICMP, and for TCP.
  std::array<NatEndpoint, 2> remote_masks_{};
  bool has_updated_static_ports_ = false;
  // Of the current batch or sweep.
  Time clock_{};
  NatMappings mappings_;
  NatSessions sessions_;
  Table<NatSessionKey, PendingError> pending_errors_;
  // Filled by the expiry sweep and emptied by run_timer(), which follows it immediately.
  std::vector<ByteVector> due_errors_;
  IdentificationAllocator identifications_;
  IcmpSender icmp_sender_;
  // The search for obsolete sessions that follows each configuration, on every new primary too.
  Slot sweep_cursor_ = kNoSlot;
  Time next_sweep_step_{};

  // For the current batch.
  const PacketBatch* batch_ = nullptr;
  // Those of NatTcpState::Phase, of UDP and of ICMP.
  DeadlineRanges<5> deadlines_;
  // Counts this replica's time as primary only.
  uint64_t created_session_count_ = 0;
  // Its limiter also admits the sessions. Last, because established IPv4 packets do not read it.
  ConnectionFilter ipv6_filter_;
};

}  // namespace zinnia
