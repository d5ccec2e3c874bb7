#include "function/nat/nat_sessions.h"

namespace zinnia {
namespace {

constexpr std::array kSides = {Side::kInside, Side::kOutside};
constexpr size_t kSessionsPerSweepStep = 256;

NatSession apply_connection(NatSession session, const NatTcpConnection& connection, Side side) {
  session.tcp_state = connection.state;
  session.tcp_sequence = connection.sequences[static_cast<size_t>(side)];
  return session;
}

}  // namespace

NatSessions::NatSessions(StateStore& store, uint64_t function_id, NatMappings& mappings)
    : mappings_(mappings),
      tables_{SessionTable(store, {function_id, kNatInsideSessions}),
              SessionTable(store, {function_id, kNatOutsideSessions})} {
  for (const Side side : kSides) {
    get_table(side).set_expiry_handler([this, side, &store](const Entry& entry, Tick) {
      const ExpiryTimes& times = store.get_times();
      // A reclaimed session frees its port as early as if it had not been kept for waiting packets.
      const Tick deadline = get_table(side).get_extended_deadline(entry);
      release_session(side, entry, times.clock,
                      deadline > times.watermark ? get_tick_time(deadline) : times.clock);
    });
    get_table(side).set_expiry_prefetcher([this, side](std::span<const uint8_t* const> entries) {
      prefetch_releases(side, entries);
    });
  }
}

void NatSessions::prefetch_releases(Side side, std::span<const uint8_t* const> entries) {
  Lookups opposite_lookups(get_table(get_opposite_side(side)));
  std::array<NatMapping, kMaxProbeCount> mappings;
  for (size_t index = 0; index < entries.size(); ++index) {
    const auto entry = load<Entry>(entries[index]);
    opposite_lookups.add_key(make_opposite_key(entry));
    mappings[index] = get_mapping(side, entry);
  }
  opposite_lookups.probe_entries();
  mappings_.prefetch_releases(std::span(mappings).first(entries.size()));
}

NatSessions::Reference NatSessions::find_opposite_entry(Side side, Reference session) {
  const SessionTable& table = get_table(get_opposite_side(side));
  const NatSessionKey key = make_opposite_key(*session.entry);
  const Reference opposite =
      has_equal_slots_ ? table.find_stored_entry(key, session.slot) : table.find_stored_entry(key);
  has_equal_slots_ &= !opposite || opposite.slot == session.slot;
  return opposite;
}

NatTcpConnection NatSessions::read_connection(Side side, Reference session) {
  NatTcpConnection connection{session->value.tcp_state};
  const auto index = static_cast<size_t>(side);
  connection.sequences[index] = session->value.tcp_sequence;
  if (const Reference opposite = find_opposite_entry(side, session)) {
    connection.sequences[1 - index] = opposite->value.tcp_sequence;
  }
  return connection;
}

void NatSessions::update_session(Side side, Reference session, const NatTcpConnection& connection,
                                 Tick deadline) {
  const Side opposite_side = get_opposite_side(side);
  const Reference opposite = find_opposite_entry(side, session);
  get_table(side).refresh_entry(session, apply_connection(session->value, connection, side),
                                deadline);
  if (opposite) {
    get_table(opposite_side)
        .refresh_entry(opposite, apply_connection(opposite->value, connection, opposite_side),
                       deadline);
  }
}

void NatSessions::release_session(Side side, const Entry& entry, Time clock, Time hold_begin) {
  SessionTable& opposite_table = get_table(get_opposite_side(side));
  if (const Reference opposite = opposite_table.find_stored_entry(make_opposite_key(entry))) {
    opposite_table.erase_entry(opposite);
  }
  mappings_.release_mapping(get_mapping(side, entry), clock, hold_begin);
}

void NatSessions::erase_session(Side side, Reference session, Time clock) {
  release_session(side, *session.entry, clock, clock);
  get_table(side).erase_entry(session);
}

Slot NatSessions::erase_obsolete_sessions(Slot cursor, Time clock) {
  SessionTable& table = get_table(Side::kInside);
  std::vector<NatSessionKey> keys;
  const Slot next = table.scan_entries(cursor, kSessionsPerSweepStep, [&](const Entry& entry) {
    if (!mappings_.is_current(get_mapping(Side::kInside, entry))) {
      keys.push_back(entry.key);
    }
  });
  for (const NatSessionKey& key : keys) {
    if (const Reference session = table.find_stored_entry(key)) {
      erase_session(Side::kInside, session, clock);
    }
  }
  return next;
}

NatSessions::Reference NatSessions::insert_session(Side side, const NatMapping& mapping,
                                                   NatEndpoint remote,
                                                   const NatTcpConnection& connection,
                                                   Tick deadline, Time clock) {
  const std::array endpoints = {mapping.inside.replace_vlan_id(0), mapping.outside};
  for (size_t index = 0; index < kSides.size(); ++index) {
    if (const Reference obsolete = tables_[index].find_stored_entry({endpoints[index], remote})) {
      erase_session(kSides[index], obsolete, clock);
    }
  }
  std::array<Reference, 2> entries;
  for (size_t index = 0; index < kSides.size(); ++index) {
    const NatEndpoint translation = endpoints[1 - index];
    const NatSession session{translation.get_address(), translation.get_port(),
                             static_cast<uint8_t>(mapping.is_static)};
    entries[index] =
        tables_[index].write_entry({}, {endpoints[index], remote},
                                   apply_connection(session, connection, kSides[index]), deadline);
  }
  // The tables have equal sizes, so they are full together.
  if (!entries[0]) {
    mappings_.release_mapping(mapping, clock, clock);
  }
  return entries[static_cast<size_t>(side)];
}

}  // namespace zinnia
