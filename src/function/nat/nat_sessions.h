#pragma once

#include <array>

#include "function/nat/nat_mappings.h"
#include "function/nat/nat_tcp.h"
#include "state/batch_lookup.h"

namespace zinnia {

// How the packets from one side identify a session.
struct NatSessionKey {
  // The inside endpoint for packets from the inside, and the outside endpoint for the others.
  NatEndpoint local;
  // For UDP and ICMP, only the parts that the filtering mode compares. It alone has the VLAN ID of
  // the mapping's inside endpoint, so that the packets of both sides need that ID.
  NatEndpoint remote;
};

struct NatSession {
  // The replacement of the key's local endpoint.
  uint32_t address;
  uint16_t port;
  uint8_t is_static;
  NatTcpState tcp_state;
  // That of the side from which the key's packets come.
  uint32_t tcp_sequence;
};

// Each session has one entry per side, with equal deadlines, so that a packet from either side
// needs a single lookup. The expiry of either entry deletes both and releases the mapping.
class NatSessions {
 public:
  using SessionTable = Table<NatSessionKey, NatSession>;
  using Entry = SessionTable::Entry;
  using Reference = SessionTable::Reference;
  using Lookups = BatchLookup<NatSessionKey, NatSession>;
  static_assert(sizeof(Entry) == 32);

  NatSessions(StateStore& store, uint64_t function_id, NatMappings& mappings);

  SessionTable& get_table(Side side) { return tables_[static_cast<size_t>(side)]; }
  size_t get_session_count() const { return tables_[0].get_entry_count(); }
  // The tables gain and lose their entries together, so a session has the same slot in both, until
  // a bucket transfer inserts entries one table at a time. It only selects prefetches.
  bool has_equal_slots() const { return has_equal_slots_; }

  // In these functions, `entry` and `session` are from the table of `side`.
  static NatEndpoint get_translation(const Entry& entry) {
    return {entry.value.address, entry.value.port, entry.key.local.get_protocol()};
  }
  static NatSessionKey make_opposite_key(const Entry& entry) {
    return {get_translation(entry), entry.key.remote};
  }
  static NatMapping get_mapping(Side side, const Entry& entry) {
    const NatEndpoint inside = side == Side::kInside ? entry.key.local : get_translation(entry);
    return {inside.replace_vlan_id(entry.key.remote.get_vlan_id()),
            side == Side::kInside ? get_translation(entry) : entry.key.local,
            entry.value.is_static != 0};
  }
  NatTcpConnection read_connection(Side side, Reference session);
  void update_session(Side side, Reference session, const NatTcpConnection& connection,
                      Tick deadline);
  void erase_session(Side side, Reference session, Time clock);

  // Erases those of a bounded number of sessions from `cursor` on that a change of the static
  // mappings has ended. Returns the next cursor, or kNoSlot at the end.
  Slot erase_obsolete_sessions(Slot cursor, Time clock);

  // Takes over the caller's count of `mapping`, and replaces obsolete sessions with the same keys.
  // Returns the entry of `side`, or none if a table is full.
  Reference insert_session(Side side, const NatMapping& mapping, NatEndpoint remote,
                           const NatTcpConnection& connection, Tick deadline, Time clock);

  void list_lookup_memory(WorkingSet& set) const {
    for (const SessionTable& table : tables_) {
      table.list_lookup_memory(set);
    }
  }

 private:
  Reference find_opposite_entry(Side side, Reference session);
  void prefetch_releases(Side side, std::span<const uint8_t* const> entries);
  void release_session(Side side, const Entry& entry, Time clock, Time hold_begin);

  NatMappings& mappings_;
  // Indexed by Side.
  std::array<SessionTable, 2> tables_;
  bool has_equal_slots_ = true;
};

}  // namespace zinnia
