#include "function/nat/nat.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "function/common/connection.h"
#include "function/common/prefetch_trigger.h"
#include "function/settings_memory.h"
#include "function/sharding/shard.h"
#include "function/verdict.h"
#include "packet/rewrite.h"

namespace zinnia {
namespace {

// Further unsolicited SYNs are dropped without an answer.
constexpr size_t kMaxPendingErrorCount = 1024;
constexpr Duration kSweepStepInterval = 250us;

// Indexes into list_timeouts(), which begins with those of NatTcpState::Phase.
enum TimeoutIndex : uint8_t { kUdpTimeout = 3, kIcmpTimeout, kPortHold, kFirstFilterTimeout };

NatEndpoint get_remote_mask(proto::NatSpec::Filtering filtering) {
  return {filtering == proto::NatSpec::FILTERING_ENDPOINT_INDEPENDENT ? 0 : ~uint32_t{0},
          static_cast<uint16_t>(
              filtering == proto::NatSpec::FILTERING_ADDRESS_AND_PORT_DEPENDENT ? 0xffff : 0),
          0xff};
}

// The end of a packet from `side` that the NAT rewrites.
PacketEnd get_local_end(Side side) {
  return side == Side::kInside ? PacketEnd::kSource : PacketEnd::kDestination;
}

// The identifier of an ICMP echo is the port of its local end.
[[gnu::always_inline]] inline NatSessionKey read_endpoints(const PacketView& view, Side side) {
  // Each has the local end in its high half.
  uint64_t addresses = __builtin_bswap64(load<uint64_t>(view.get_network_header() + 12));
  addresses = side == Side::kInside ? addresses : std::rotl(addresses, 32);
  uint32_t ports = 0;
  if (view.has_ports()) {
    ports = load_be32(view.get_transport_bytes().data());
    ports = side == Side::kInside ? ports : std::rotl(ports, 16);
  } else if (view.is_icmp()) {
    ports = uint32_t{view.get_icmp_identifier()} << 16;
  }
  return {NatEndpoint(addresses >> 32, ports >> 16, view.get_protocol()),
          NatEndpoint(addresses, ports, view.get_protocol())};
}

// Echo requests leave and echo replies return. A source route would reveal inside addresses
// (RFC 5508, section 7.3).
[[gnu::always_inline]] inline bool can_have_session(const PacketView& view, Side side) {
  return !view.is_source_routed() &&
         (view.has_ports() ||
          (view.is_icmp() &&
           view.get_icmp_kind() == (side == Side::kInside ? IcmpKind::kQuery : IcmpKind::kReply)));
}

bool is_icmp_error(const PacketView& view) {
  return view.is_icmp() && view.get_icmp_kind() == IcmpKind::kError;
}

std::array<uint8_t, 4> get_address_bytes(const NatSession& session) {
  return NatEndpoint(session.address, 0, 0).get_address_bytes();
}

// For DeadlineRange::get_initial(). It is the same in every shard.
uint32_t get_deadline_phase(const NatMapping& mapping) {
  return mapping.inside.get_address() + mapping.inside.get_port();
}

void rewrite_packet(const PacketView& view, Side side, const NatSession& session) {
  rewrite_endpoint(view, get_local_end(side), get_address_bytes(session), session.port);
}

proto::DropReason admit_outbound_packet(const PacketBatch& batch, const Packet& /*packet*/) {
  return batch.get_side() == Side::kInside ? kForward : proto::DROP_REASON_NAT_FILTERED;
}

}  // namespace

Nat::Nat(StateStore& store, uint64_t id)
    : store_(store),
      id_(id),
      mappings_(store, id, settings_),
      sessions_(store, id, mappings_),
      pending_errors_(store, {id, kNatPendingErrors}),
      identifications_(store, {id, kNatIdentifications}),
      ipv6_filter_(store, {id, kNatFilterFlows}, admit_outbound_packet) {
  pending_errors_.set_expiry_handler([this](const auto& entry, Tick) {
    const auto& frame = entry.value.frame;
    due_errors_.emplace_back(frame.begin(),
                             frame.begin() + std::min<size_t>(entry.value.size, frame.size()));
  });
}

void Nat::configure(const proto::FunctionSpec& /*spec*/, const proto::VSwitchConfig& config) {
  ipv6_filter_.get_limiter().set_limits(config.limits(), config.has_shard());
  ipv6_filter_.set_settings(settings_.make_filter_settings());
  mappings_.get_log().set_growth_limit(
      compute_max_log_records(config.limits(), config.functions()));
  deadlines_.set_timeouts({settings_.tcp_opening_timeout, settings_.tcp_established_timeout,
                           settings_.tcp_closing_timeout, settings_.udp_timeout,
                           settings_.icmp_timeout});
  remote_masks_ = {get_remote_mask(settings_.filtering),
                   get_remote_mask(proto::NatSpec::FILTERING_ADDRESS_AND_PORT_DEPENDENT)};
  sweep_cursor_ = 0;
  has_updated_static_ports_ = false;
  if (!config.has_shard()) {
    mappings_.clear_sibling_held_ports();
  }
  identifications_.use_shard(shard_, [this](uint32_t source) {
    return settings_.static_mappings.has_outside_address(source);
  });
}

IdleTimeouts Nat::list_timeouts() const {
  std::vector timeouts = {settings_.tcp_opening_timeout, settings_.tcp_established_timeout,
                          settings_.tcp_closing_timeout, settings_.udp_timeout,
                          settings_.icmp_timeout,        settings_.port_hold};
  std::ranges::copy(ipv6_filter_.list_timeouts(), std::back_inserter(timeouts));
  return index_timeouts(timeouts);
}

std::optional<uint64_t> Nat::find_timeout_id(uint8_t table_index, const uint8_t* entry) const {
  if (table_index == kNatInsideSessions || table_index == kNatOutsideSessions) {
    const auto session = load<NatSessions::Entry>(entry);
    const uint8_t protocol = session.key.local.get_protocol();
    if (protocol == kProtocolTcp) {
      return static_cast<size_t>(session.value.tcp_state.get_phase());
    }
    return protocol == kProtocolUdp ? kUdpTimeout : kIcmpTimeout;
  }
  if (table_index == kNatPorts) {
    return kPortHold;
  }
  const auto index = ConnectionFilter::find_timeout_index(table_index - kNatFilterFlows, entry);
  return index ? std::optional(kFirstFilterTimeout + *index) : std::nullopt;
}

void Nat::share_values(SharedValues& values, Time clock) {
  ipv6_filter_.get_limiter().share_limits(values, get_flow_count(), clock);
  mappings_.share_held_ports(values, {id_, FlowLimiter::kSharedValueCount});
}

std::optional<uint32_t> Nat::find_bucket_address(const PacketView& view, Side side) const {
  PacketView subject = view;
  if (view.get_network_protocol() != NetworkProtocol::kIpv4) {
    return std::nullopt;
  }
  if (is_icmp_error(view)) {
    if (subject.parse_quoted_packet(view) != ParseResult::kOk) {
      return std::nullopt;
    }
    side = get_opposite_side(side);
  }
  const NatEndpoint outside = read_endpoints(subject, side).local;
  return find_bucket_address(outside.get_address(), outside.get_port(), outside.get_protocol());
}

std::optional<uint32_t> Nat::find_bucket_address(uint32_t address, uint16_t port,
                                                 uint8_t protocol) const {
  const NatEndpoint outside(address, port, protocol);
  const std::optional<NatEndpoint> inside =
      settings_.static_mappings.uses_port(outside.get_port())
          ? settings_.static_mappings.find_translation(Side::kOutside, outside)
          : std::nullopt;
  return inside ? std::optional(inside->get_address()) : std::nullopt;
}

[[gnu::always_inline]] inline NatEndpoint Nat::add_vlan_id(NatEndpoint endpoint,
                                                           const PacketView& view) const {
  if (settings_.separates_vlans) [[unlikely]] {
    return endpoint.replace_vlan_id(view.get_vlan_id());
  }
  return endpoint;
}

[[gnu::always_inline]] inline NatSessionKey Nat::make_key(const PacketView& view, Side side) const {
  const NatSessionKey key = read_endpoints(view, side);
  return {key.local,
          add_vlan_id(key.remote.apply_mask(remote_masks_[view.get_tcp_mask() & 1]), view)};
}

inline const DeadlineRange& Nat::get_deadlines(uint8_t protocol, NatTcpState state) const {
  if (protocol == kProtocolTcp) {
    return deadlines_[static_cast<size_t>(state.get_phase())];
  }
  return deadlines_[protocol == kProtocolUdp ? kUdpTimeout : kIcmpTimeout];
}

[[gnu::always_inline]] inline bool Nat::is_steady(const PacketView& view, Side side,
                                                  const NatSessions::Entry& entry) const {
  const uint32_t tcp_mask = view.get_tcp_mask();
  const uint32_t tcp_changes =
      get_unusual_tcp_flags(view) | entry.value.tcp_state.get_unestablished_bits() |
      (get_tcp_sequence(view) - entry.value.tcp_sequence) / NatTcpConnection::kSequenceStep;
  constexpr auto kEstablishedTimeout = static_cast<uint32_t>(NatTcpState::Phase::kEstablished);
  const uint32_t port_timeout = kUdpTimeout ^ ((kUdpTimeout ^ kEstablishedTimeout) & tcp_mask);
  const DeadlineRange& deadlines =
      deadlines_[view.has_ports() ? port_timeout : uint32_t{kIcmpTimeout}];
  // Inbound UDP and ICMP do not refresh, so a remote host cannot keep a mapping alive.
  const uint32_t refresh_mask = side == Side::kInside ? 1 : tcp_mask;
  return ((tcp_changes & tcp_mask) |
          (static_cast<uint32_t>(!deadlines.contains(entry.deadline)) & refresh_mask)) == 0;
}

[[gnu::noinline]] bool Nat::is_current(Side side, const NatSessions::Entry& entry) const {
  return mappings_.is_current(NatSessions::get_mapping(side, entry));
}

void Nat::update_static_ports(Time clock) {
  if (!has_updated_static_ports_) [[unlikely]] {
    has_updated_static_ports_ = true;
    mappings_.update_static_ports(clock);
  }
}

void Nat::process_batch(PacketBatch& batch) {
  update_static_ports(batch.get_clock());
  batch_ = &batch;
  clock_ = batch.get_clock();
  mappings_.start_batch(clock_);
  deadlines_.set_clock(clock_);
  size_t ipv4_count = 0;
  batch.visit_chunks(kMaxProbeCount, [&](std::span<Packet> packets) {
    ipv4_count += batch.get_side() == Side::kInside
                      ? process_packets<Side::kInside>(batch, packets)
                      : process_packets<Side::kOutside>(batch, packets);
  });
  if (ipv4_count < batch.get_packets().size() && !settings_.passes_non_ipv4) {
    ipv6_filter_.filter_batch<IpVersions::kIpv6>(batch, sessions_.get_session_count());
  }
}

bool Nat::list_hot_memory(WorkingSet& set) const {
  set.add_range(this, 1);
  settings_.list_hot_memory(set);
  set.add_members(remote_masks_, clock_);
  mappings_.get_allocator().list_hot_memory(set);
  set.add_members(sessions_, due_errors_);
  set.add_members(sweep_cursor_, batch_);
  deadlines_.list_hot_memory(set);
  sessions_.list_lookup_memory(set);
  return true;
}

template <Side kSide>
size_t Nat::process_packets(PacketBatch& batch, std::span<Packet> packets) {
  BatchLookup lookups(sessions_.get_table(kSide));
  std::array<Packet*, kMaxProbeCount> members;
  const bool has_exemptions = !settings_.exemptions.empty();
  for (Packet& packet : packets) {
    if (has_exemptions && packet.view.get_network_protocol() == NetworkProtocol::kIpv4 &&
        is_exempt(packet.view, kSide)) [[unlikely]] {
      continue;
    }
    packet.view.visit_specialized([&](const PacketView& view) {
      if (view.get_network_protocol() == NetworkProtocol::kIpv4) {
        members[lookups.get_count()] = &packet;
        lookups.add_key(make_key(view, kSide));
      }
    });
  }
  lookups.probe_entries();
  const size_t count = lookups.get_count();
  const Tick now = get_tick(batch_->get_expiry_clock());
  const bool has_static_mappings = !settings_.static_mappings.is_empty();
  PrefetchTrigger trigger;
  bool has_prefetched_tables = false;
  for (size_t index = 0; index < count; ++index) {
    Packet& packet = *members[index];
    const Reference session = lookups.find_entry(index, now);
    packet.view.visit_specialized([&](const PacketView& view) {
      if (session && can_have_session(view, kSide) && is_steady(view, kSide, *session.entry) &&
          ((!has_static_mappings && session->value.is_static == 0) ||
           is_current(kSide, *session.entry))) [[likely]] {
        batch.translate_endpoint(packet, view, get_local_end(kSide),
                                 get_address_bytes(session->value), session->value.port);
      } else {
        // A new session writes most of the tables.
        if (!session && !std::exchange(has_prefetched_tables, true)) {
          store_.prefetch_tables();
        }
        if (trigger.count_slow_packet(index)) {
          prefetch_slow_path(kSide, lookups, members.data(), index);
        }
        process_packet(batch, packet);
        if (packet.is_removed) {
          return;
        }
      }
      if (kSide == Side::kInside) {
        identifications_.update_packet(batch, packet, PacketEnd::kSource);
        if (settings_.own_addresses.contains_address(load_be32(view.get_network_header() + 16))) {
          hairpin_packet(batch, packet);
        }
      }
    });
  }
  return count;
}

[[gnu::noinline]] void Nat::prefetch_slow_path(Side side, const NatSessions::Lookups& lookups,
                                               Packet* const* packets, size_t first_index) {
  NatSessions::SessionTable& opposite_table = sessions_.get_table(get_opposite_side(side));
  BatchLookup opposite_lookups(opposite_table);
  std::array<NatEndpoint, kMaxProbeCount> new_endpoints;
  std::array<NatEndpoint, kMaxProbeCount> remote_endpoints;
  size_t new_count = 0;
  for (size_t index = first_index; index < lookups.get_count(); ++index) {
    const PacketView& view = packets[index]->view;
    const NatSessions::Entry* entry = lookups.peek_entry(index);
    if (entry == nullptr && side == Side::kInside) {
      new_endpoints[new_count] = lookups.get_key(index).local;
      remote_endpoints[new_count++] = lookups.get_key(index).remote;
    } else if (entry != nullptr && can_have_session(view, side) && !is_steady(view, side, *entry)) {
      sessions_.has_equal_slots()
          ? opposite_table.prefetch_slot(lookups.get_slot(index))
          : opposite_lookups.add_key(NatSessions::make_opposite_key(*entry));
    }
  }
  mappings_.prefetch_mappings(std::span(new_endpoints).first(new_count));
  for (size_t index = 0; index < new_count; ++index) {
    opposite_lookups.add_key({new_endpoints[index], remote_endpoints[index]});
  }
  opposite_lookups.probe_entries();
}

[[gnu::noinline]] bool Nat::is_exempt(const PacketView& view, Side side) const {
  // A packet to an outside address is always translated, whatever its source port is.
  if (settings_.own_addresses.contains_address(load_be32(view.get_destination_address()))) {
    return false;
  }
  PacketView quoted;
  if (is_icmp_error(view) && quoted.parse_quoted_packet(view) == ParseResult::kOk) {
    return settings_.is_exempt(read_endpoints(quoted, get_opposite_side(side)).remote);
  }
  return settings_.is_exempt(read_endpoints(view, side).remote);
}

[[gnu::noinline]] void Nat::process_packet(PacketBatch& batch, Packet& packet) {
  batch.report_edit(packet);
  if (batch.get_side() == Side::kOutside && is_own_echo_request(packet.view)) {
    batch.answer_packet(packet, make_echo_reply(packet.view));
    return;
  }
  const proto::DropReason reason = translate_packet(packet.view, batch.get_side());
  if (reason == kForward) {
    return;
  }
  if (batch.get_side() == Side::kInside && is_resource_refusal(reason)) {
    // Host unreachable (RFC 6888 REQ-11) is a soft error, so a TCP sender tries again.
    const NatEndpoint source(settings_.pool.get_address(0), 0, 0);
    icmp_sender_.send_error(batch, packet, IcmpError::kHostUnreachable, source.get_address_bytes());
  }
  batch.drop_packet(packet, reason);
}

[[gnu::noinline]] void Nat::hairpin_packet(PacketBatch& batch, Packet& packet) {
  batch.report_edit(packet);
  PacketView inbound = packet.view;
  ByteVector reply;
  if (is_own_echo_request(packet.view)) {
    reply = make_echo_reply(packet.view);
    inbound.parse_frame(reply);
  } else if (shard_ != nullptr) {
    batch.reenter_packet(packet);
    return;
  }
  if (const proto::DropReason reason = translate_packet(inbound, Side::kOutside)) {
    batch.drop_packet(packet, reason);
  } else if (reply.empty()) {
    batch.reverse_packet(packet);
  } else {
    batch.answer_packet(packet, std::move(reply));
  }
}

bool Nat::is_own_echo_request(const PacketView& view) const {
  return view.is_icmp() && view.get_icmp_kind() == IcmpKind::kQuery &&
         settings_.own_addresses.contains_address(load_be32(view.get_destination_address())) &&
         can_answer_with_error(view) && view.has_valid_transport_checksum();
}

Nat::Reference Nat::find_session(Side side, const NatSessionKey& key) {
  NatSessions::SessionTable& table = sessions_.get_table(side);
  const Reference session =
      table.find_entry(key, table.compute_hash(key), get_tick(batch_->get_expiry_clock()));
  if (session && !is_current(side, *session.entry)) {
    sessions_.erase_session(side, session, clock_);
    return {};
  }
  return session;
}

Nat::Reference Nat::find_former_session(const PacketView& view, Side side) {
  const NatSessionKey key = read_endpoints(view, side);
  if (view.get_protocol() == kProtocolTcp ||
      !mappings_.find_mapping(side,
                              side == Side::kInside ? add_vlan_id(key.local, view) : key.local)) {
    return {};
  }
  for (const auto filtering : {proto::NatSpec::FILTERING_ADDRESS_AND_PORT_DEPENDENT,
                               proto::NatSpec::FILTERING_ADDRESS_DEPENDENT,
                               proto::NatSpec::FILTERING_ENDPOINT_INDEPENDENT}) {
    if (const Reference session = find_session(
            side,
            {key.local, add_vlan_id(key.remote.apply_mask(get_remote_mask(filtering)), view)})) {
      return session;
    }
  }
  return {};
}

bool Nat::is_mapping_overdue(const NatMapping& mapping) {
  const std::optional<NatEndpoint> remote = mappings_.find_sole_remote(mapping);
  const NatSessions::SessionTable& table = sessions_.get_table(Side::kOutside);
  const Reference session =
      remote ? table.find_stored_entry({mapping.outside, *remote}) : Reference();
  return session &&
         table.get_extended_deadline(*session.entry) <= get_tick(batch_->get_expiry_clock());
}

proto::DropReason Nat::translate_packet(const PacketView& view, Side side) {
  if (view.is_source_routed()) {
    return proto::DROP_REASON_UNSUPPORTED_HEADER;
  }
  if (is_icmp_error(view)) {
    return translate_error(view, side);
  }
  if (!can_have_session(view, side)) {
    return can_have_session(view, get_opposite_side(side))
               ? proto::DROP_REASON_NAT_NO_MAPPING
               : proto::DROP_REASON_NAT_UNSUPPORTED_PROTOCOL;
  }
  if (view.get_protocol() == kProtocolTcp && !are_tcp_flags_valid(view.get_tcp_flags())) {
    return proto::DROP_REASON_INVALID_TCP;
  }
  const NatSessionKey key = make_key(view, side);
  Reference session = find_session(side, key);
  const proto::DropReason reason =
      session ? track_packet(view, side, session) : open_session(view, side, key, session);
  if (reason == kForward) {
    rewrite_packet(view, side, session->value);
  }
  return reason;
}

proto::DropReason Nat::track_packet(const PacketView& view, Side side, Reference session) {
  if (is_steady(view, side, *session.entry)) {
    return kForward;
  }
  NatTcpConnection connection;
  if (view.get_protocol() == kProtocolTcp) {
    const NatTcpConnection previous = sessions_.read_connection(side, session);
    connection = previous;
    // The receiver validates a segment that does not seem to belong to the connection. A repeated
    // RST does not refresh the session (RFC 7857, section 7.1).
    if (!connection.track_segment(view, side) ||
        (connection == previous &&
         ((view.get_tcp_flags() & kTcpRst) != 0 ||
          get_deadlines(kProtocolTcp, previous.state).contains(session->deadline)))) {
      return kForward;
    }
  }
  if (!view.has_valid_transport_checksum()) {
    return proto::DROP_REASON_BAD_CHECKSUM;
  }
  const DeadlineRange& deadlines = get_deadlines(view.get_protocol(), connection.state);
  sessions_.update_session(side, session, connection,
                           connection.state == session->value.tcp_state
                               ? deadlines.get_latest()
                               : deadlines.get_initial(get_deadline_phase(
                                     NatSessions::get_mapping(side, *session.entry))));
  return kForward;
}

proto::DropReason Nat::open_session(const PacketView& view, Side side, const NatSessionKey& key,
                                    Reference& session) {
  const bool is_tcp = view.get_protocol() == kProtocolTcp;
  if (is_tcp && !is_initial_syn(view.get_tcp_flags())) {
    return proto::DROP_REASON_NO_STATE;
  }
  if (!view.has_valid_transport_checksum()) {
    return proto::DROP_REASON_BAD_CHECKSUM;
  }
  // A session that replaces another is no new flow.
  const Reference former = find_former_session(view, side);
  NatEndpoint inside = add_vlan_id(key.local, view);
  if (side == Side::kOutside) {
    std::optional<NatMapping> mapping = mappings_.find_mapping(side, key.local);
    if (is_tcp && mapping && !mapping->is_static && is_mapping_overdue(*mapping)) {
      mapping.reset();
    }
    if (!mapping || (!mapping->is_static &&
                     (settings_.filtering != proto::NatSpec::FILTERING_ENDPOINT_INDEPENDENT ||
                      mapping->inside.get_vlan_id() != key.remote.get_vlan_id()))) {
      if (is_tcp) {
        defer_error(view, key);
      }
      return mapping ? proto::DROP_REASON_NAT_FILTERED : proto::DROP_REASON_NAT_NO_MAPPING;
    }
    // An expired session that is kept for waiting packets must not keep its mapping open.
    if (!mapping->is_static && !is_tcp && !former &&
        sessions_.get_table(side).find_stored_entry(key)) {
      return proto::DROP_REASON_NAT_NO_MAPPING;
    }
    inside = add_vlan_id(mapping->inside, view);
  }
  const auto count_flows = [&] { return get_flow_count(); };
  if (const proto::DropReason reason =
          former ? kForward : ipv6_filter_.get_limiter().admit_flow(count_flows, *batch_)) {
    return reason;
  }
  NatMapping mapping;
  if (const proto::DropReason reason =
          former ? mappings_.acquire_mapping(inside, clock_, true, mapping)
                 : acquire_mapping(side, key.local, inside, mapping)) {
    return reason;
  }
  if (former) {
    sessions_.erase_session(side, former, clock_);
  }
  NatTcpConnection connection;
  if (is_tcp) {
    connection.track_segment(view, side);
    if (const auto error = pending_errors_.find_stored_entry({mapping.outside, key.remote})) {
      pending_errors_.erase_entry(error);
    }
  }
  const Tick deadline =
      get_deadlines(view.get_protocol(), connection.state).get_initial(get_deadline_phase(mapping));
  session = sessions_.insert_session(side, mapping, key.remote, connection, deadline, clock_);
  if (session && is_tcp && !mapping.is_static) {
    mappings_.record_latest_remote(mapping, key.remote);
  }
  created_session_count_ += session ? 1 : 0;
  return session ? kForward : proto::DROP_REASON_TABLE_FULL;
}

proto::DropReason Nat::acquire_mapping(Side side, NatEndpoint local, NatEndpoint inside,
                                       NatMapping& mapping) {
  while (side == Side::kInside || mappings_.find_mapping(side, local)) {
    const proto::DropReason reason = mappings_.acquire_mapping(inside, clock_, false, mapping);
    if (reason == kForward || !store_.reclaim_flows(id_)) {
      return reason;
    }
  }
  // Its last session has been reclaimed.
  return proto::DROP_REASON_NAT_NO_MAPPING;
}

proto::DropReason Nat::translate_error(const PacketView& view, Side side) {
  if (!view.has_valid_transport_checksum()) {
    return proto::DROP_REASON_BAD_CHECKSUM;
  }
  PacketView quoted;
  if (const ParseResult result = quoted.parse_quoted_packet(view); result != ParseResult::kOk) {
    return result == ParseResult::kBadHeaderChecksum ? proto::DROP_REASON_BAD_CHECKSUM
                                                     : proto::DROP_REASON_MALFORMED;
  }
  // The quoted packet came from the other side, and the NAT translated it for `side`.
  const Side quoted_side = get_opposite_side(side);
  const Reference session = can_have_session(quoted, quoted_side)
                                ? find_session(side, make_key(quoted, quoted_side))
                                : Reference();
  if (!session) {
    return proto::DROP_REASON_NAT_NO_MAPPING;
  }
  rewrite_packet(quoted, quoted_side, session->value);
  rewrite_packet(view, side, session->value);
  recompute_transport_checksum(view);
  return kForward;
}

// RFC 5382 REQ-4: an immediate answer would abort a simultaneous open.
void Nat::defer_error(const PacketView& syn, const NatSessionKey& key) {
  if (!settings_.own_addresses.contains_address(key.local.get_address()) ||
      settings_.own_addresses.contains_address(key.remote.get_address()) ||
      pending_errors_.get_entry_count() >= kMaxPendingErrorCount ||
      pending_errors_.find_stored_entry(key) || !can_answer_with_error(syn)) {
    return;
  }
  const ByteVector frame = make_icmp_error(syn, IcmpError::kPortUnreachable);
  PendingError error{static_cast<uint32_t>(frame.size()), {}};
  if (frame.size() <= error.frame.size()) {
    std::ranges::copy(frame, error.frame.begin());
    pending_errors_.write_entry({}, key, error,
                                get_tick(clock_ + settings_.unsolicited_syn_timeout) + 1);
  }
}

Time Nat::get_next_timer() const {
  if (!due_errors_.empty() || !has_updated_static_ports_) {
    return Time::min();
  }
  return std::min(sweep_cursor_ == kNoSlot ? kNever : next_sweep_step_,
                  mappings_.get_allocator().get_claim().get_next_step());
}

void Nat::run_timer(PacketBatch& batch) {
  update_static_ports(batch.get_clock());
  if (NatPortClaim& claim = mappings_.get_allocator().get_claim();
      claim.get_next_step() <= batch.get_clock()) {
    claim.run_step(batch.get_clock());
  }
  if (sweep_cursor_ != kNoSlot) {
    sweep_cursor_ = sessions_.erase_obsolete_sessions(sweep_cursor_, batch.get_clock());
    next_sweep_step_ = batch.get_clock() + kSweepStepInterval;
  }
  for (ByteVector& frame : std::exchange(due_errors_, {})) {
    batch.originate_packet(std::move(frame), Side::kInside);
  }
}

}  // namespace zinnia
