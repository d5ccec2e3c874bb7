#include "function/load_balancer/balanced_flows.h"

#include <algorithm>
#include <bit>

#include "function/common/prefetch_trigger.h"
#include "function/common/protocol_names.h"
#include "function/verdict.h"
#include "packet/ip_address.h"
#include "packet/rewrite.h"

namespace zinnia {
namespace {

constexpr Side kClient = Side::kOutside;
constexpr Side kBackend = Side::kInside;
constexpr size_t kEntriesPerSweepStep = 256;

// Translated source ports end where those of health checks begin.
constexpr uint32_t kFirstSourcePort = 1024;
constexpr uint32_t kSourcePortCount = 61440 - kFirstSourcePort;
constexpr uint32_t kSourcePortAttemptCount = 64;

bool is_closed(ConnectionState state) {
  return state == ConnectionState::kTimeWait || state == ConnectionState::kReset;
}

BalancerContext::TimeoutKind get_timeout_kind(ConnectionState state) {
  if (state == ConnectionState::kEstablished) {
    return BalancerContext::kTcpEstablished;
  }
  if (state == ConnectionState::kUnreplied || state == ConnectionState::kReplied) {
    return BalancerContext::kUdp;
  }
  return state == ConnectionState::kClosing || is_closed(state) ? BalancerContext::kTcpClosing
                                                                : BalancerContext::kTcpOpening;
}

}  // namespace

template <size_t kAddressSize>
inline auto BalancedFlows<kAddressSize>::make_key(const PacketView& view, Side side) -> Key {
  const uint64_t ports = view.has_ports() ? load_be32(view.get_transport_bytes().data()) : 0;
  return {load<IpAddress>(view.get_source_address()),
          load<IpAddress>(view.get_source_address() + kAddressSize),
          ports | uint64_t{view.get_protocol()} << 32 | uint64_t{static_cast<uint8_t>(side)} << 40 |
              uint64_t{view.get_vlan_id()} << 48};
}

template <size_t kAddressSize>
size_t BalancedFlows<kAddressSize>::process_packets(PacketBatch& batch, std::span<Packet> packets,
                                                    size_t other_flow_count) {
  constexpr auto kFamily = kAddressSize == 4 ? NetworkProtocol::kIpv4 : NetworkProtocol::kIpv6;
  other_flow_count_ = other_flow_count;
  std::array<Packet*, kMaxProbeCount> members;
  BatchLookup lookups(table_);
  const Side side = batch.get_side();
  for (Packet& packet : packets) {
    packet.view.visit_specialized([&](const PacketView& view) {
      if (view.get_network_protocol() == kFamily) {
        members[lookups.get_count()] = &packet;
        lookups.add_key(make_key(view, side));
      }
    });
  }
  lookups.probe_entries();
  const size_t count = lookups.get_count();
  PrefetchTrigger trigger;
  for (size_t index = 0; index < count; ++index) {
    Packet& packet = *members[index];
    const Reference entry = lookups.find_entry(index, context_.now);
    if (!entry) [[unlikely]] {
      process_unknown_packet(batch, packet, lookups.get_key(index));
      continue;
    }
    const auto backend = context_.pool.find_record(entry->value.backend_id, context_.now);
    packet.view.visit_specialized([&](const PacketView& view) {
      if (is_steady(view, *entry.entry) && !has_ended(entry->value, backend)) [[likely]] {
        context_.pool.count_packet(backend, view.get_frame().size());
        translate_packet(batch, packet, view, entry->value);
        return;
      }
      if (trigger.count_slow_packet(index)) {
        prefetch_partners(lookups, members.data(), index);
      }
      process_known_packet(batch, packet, entry, backend);
    });
  }
  return count;
}

template <size_t kAddressSize>
inline bool BalancedFlows<kAddressSize>::is_steady(const PacketView& view,
                                                   const Entry& entry) const {
  const std::array kinds = {BalancerContext::kUdp, BalancerContext::kTcpEstablished};
  return is_steady_packet(entry.value.connection, view,
                          entry.value.is_from_client != 0 ? kClient : kBackend) &&
         context_.deadlines[kinds[view.get_tcp_mask() & 1]].contains(entry.deadline);
}

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::prefetch_partners(const Lookups& lookups, Packet* const* packets,
                                                    size_t first_index) {
  Lookups partner_lookups(table_);
  for (size_t index = first_index; index < lookups.get_count(); ++index) {
    const Entry* entry = lookups.peek_entry(index);
    if (entry != nullptr && !is_steady(packets[index]->view, *entry)) {
      partner_lookups.add_key(entry->value.get_partner());
    }
  }
  partner_lookups.probe_entries();
}

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::process_known_packet(PacketBatch& batch, Packet& packet,
                                                       Reference entry,
                                                       BackendPool::Records::Reference backend) {
  const PacketView& view = packet.view;
  const Value& value = entry->value;
  const bool is_tcp = view.get_protocol() == kProtocolTcp;
  const bool opens_flow =
      value.is_from_client != 0 && (!is_tcp || is_initial_syn(view.get_tcp_flags()));
  if (opens_flow && (has_ended(value, backend) || is_closed(value.connection.state)) &&
      view.has_valid_transport_checksum()) {
    const Key key = entry->key;
    erase_flow(entry);
    process_unknown_packet(batch, packet, key);
    return;
  }
  if (has_ended(value, backend)) {
    handle_ended_flow(batch, packet, entry);
    return;
  }
  if (update_flow(batch, packet, entry)) {
    context_.pool.count_packet(backend, view.get_frame().size());
    translate_packet(batch, packet, view, value);
  }
}

template <size_t kAddressSize>
bool BalancedFlows<kAddressSize>::update_flow(PacketBatch& batch, Packet& packet, Reference entry) {
  const PacketView& view = packet.view;
  Value next = entry->value;
  proto::DropReason reason = kForward;
  if (view.get_protocol() == kProtocolTcp) {
    reason = are_tcp_flags_valid(view.get_tcp_flags())
                 ? track_tcp_segment(next.connection, view,
                                     next.is_from_client != 0 ? kClient : kBackend)
                 : proto::DROP_REASON_INVALID_TCP;
  } else if (next.is_from_client == 0) {
    next.connection.state = ConnectionState::kReplied;
  }
  if (reason == kForward &&
      (next.connection != entry->value.connection ||
       !context_.deadlines[get_timeout_kind(next.connection.state)].contains(entry->deadline))) {
    if (view.has_valid_transport_checksum()) {
      write_flow(entry, next);
    } else {
      reason = proto::DROP_REASON_BAD_CHECKSUM;
    }
  }
  if (reason != kForward) {
    batch.drop_packet(packet, reason);
  }
  return reason == kForward;
}

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::handle_ended_flow(PacketBatch& batch, Packet& packet,
                                                    Reference entry) {
  end_flow(entry);
  context_.icmp_sender.refuse_port(batch, packet);
  batch.drop_packet(packet, proto::DROP_REASON_BACKEND_DOWN);
}

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::process_unknown_packet(PacketBatch& batch, Packet& packet,
                                                         const Key& key) {
  const PacketView& view = packet.view;
  const bool is_tcp = view.get_protocol() == kProtocolTcp;
  BackendPool& pool = context_.pool;
  BackendPool::Service* service =
      pool.find_service({key.destination, key.get_destination_port()}, key.get_protocol());
  if (view.is_icmp() && view.get_icmp_kind() == IcmpKind::kError &&
      translate_error(batch, packet)) {
    return;
  }
  // Neighbor discovery for a service address belongs to a gateway or a host.
  if (service == nullptr &&
      (!pool.is_service_address(key.destination) ||
       (view.is_icmp() && view.get_icmp_kind() == IcmpKind::kLinkLocalControl))) {
    return;
  }
  if (!view.has_valid_transport_checksum()) {
    batch.drop_packet(packet, proto::DROP_REASON_BAD_CHECKSUM);
  } else if (is_tcp && !are_tcp_flags_valid(view.get_tcp_flags())) {
    batch.drop_packet(packet, proto::DROP_REASON_INVALID_TCP);
  } else if (service != nullptr && (!is_tcp || is_initial_syn(view.get_tcp_flags()))) {
    open_flow(batch, packet, key, *service);
  } else if (view.is_icmp() && view.get_icmp_kind() == IcmpKind::kQuery &&
             can_answer_with_error(view)) {
    batch.answer_packet(packet, make_echo_reply(view));
  } else if (batch.get_side() != context_.backend_side || !pool.handle_check_reply(batch, packet)) {
    context_.icmp_sender.refuse_port(batch, packet);
    batch.drop_packet(
        packet, service != nullptr ? proto::DROP_REASON_NO_STATE : proto::DROP_REASON_NO_SERVICE);
  }
}

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::open_flow(PacketBatch& batch, Packet& packet, const Key& key,
                                            BackendPool::Service& service) {
  // The table's own hash differs between replicas.
  const uint32_t hash =
      KeyHasher(service.settings.id).compute_hash(view_object(key).data(), sizeof(key));
  const BackendSettings* backend =
      context_.affinity.find_backend(service.settings, key.source, context_.pool, context_.now);
  if (backend == nullptr) {
    backend = context_.pool.select_backend(service, hash, context_.now);
  }
  if (backend == nullptr) {
    context_.icmp_sender.refuse_port(batch, packet);
    batch.drop_packet(packet, proto::DROP_REASON_NO_BACKEND);
    return;
  }
  const std::optional<Key> partner = allocate_partner(key, *backend, hash);
  const proto::DropReason reason =
      partner ? context_.limiter.admit_flow(get_flow_count() + other_flow_count_, batch.get_clock())
              : proto::DROP_REASON_TABLE_FULL;
  if (reason != kForward) {
    batch.drop_packet(packet, reason);
    return;
  }
  Value value{.backend_id = backend->id, .is_from_client = 1};
  value.set_partner(*partner);
  value.connection = key.get_protocol() == kProtocolTcp ? start_tcp_connection(packet.view, kClient)
                                                        : TrackedConnection{.originator = kClient};
  // write_flow() sets the deadlines.
  const Tick deadline = context_.now + 1;
  const Reference entry = table_.insert_entry(key, table_.compute_hash(key), value, deadline);
  if (!entry || !table_.insert_entry(*partner, table_.compute_hash(*partner), value, deadline)) {
    if (entry) {
      table_.erase_entry(entry);
    }
    batch.drop_packet(packet, proto::DROP_REASON_TABLE_FULL);
    return;
  }
  write_flow(entry, value);
  context_.affinity.record_backend(service.settings, key.source, backend->id, batch.get_clock());
  ++context_.created_flow_count;
  context_.pool.count_packet(context_.pool.find_record(backend->id, context_.now),
                             packet.view.get_frame().size());
  translate_packet(batch, packet, packet.view, value);
}

template <size_t kAddressSize>
auto BalancedFlows<kAddressSize>::allocate_partner(const Key& key, const BackendSettings& backend,
                                                   uint32_t hash) -> std::optional<Key> {
  // A client among the backends appears as the service address, or the replies would bypass the
  // load balancer.
  const bool is_hairpin = key.get_side() == context_.backend_side;
  Key partner{load<IpAddress>(backend.address.bytes.data()),
              is_hairpin ? key.destination : key.source, key.transport};
  for (uint32_t attempt = 0; attempt < kSourcePortAttemptCount; ++attempt) {
    // The client keeps its port unless it reaches the same backend through another service.
    const uint16_t port = attempt == 0 && !is_hairpin
                              ? key.get_source_port()
                              : kFirstSourcePort + (hash + attempt * 7919) % kSourcePortCount;
    partner.set_ports(backend.address.port, port, context_.backend_side);
    if (partner != key && !find_flow(partner)) {
      return partner;
    }
  }
  return std::nullopt;
}

template <size_t kAddressSize>
inline void BalancedFlows<kAddressSize>::translate_packet(PacketBatch& batch, Packet& packet,
                                                          const PacketView& view,
                                                          const Value& value) {
  const Key partner = value.get_partner();
  const bool has_new_source = load<IpAddress>(view.get_source_address()) != partner.destination;
  if (has_new_source || view.get_source_port() != partner.get_destination_port()) {
    rewrite_endpoint(view, PacketEnd::kSource, partner.destination, partner.get_destination_port());
  }
  if (load<IpAddress>(view.get_destination_address()) != partner.source ||
      view.get_destination_port() != partner.get_source_port()) {
    rewrite_endpoint(view, PacketEnd::kDestination, partner.source, partner.get_source_port());
  }
  if (kAddressSize == 4 && has_new_source) {
    context_.identifications.update_packet(packet, batch.get_clock());
  }
  if (partner.get_side() == batch.get_side()) {
    batch.reverse_packet(packet);
  }
}

// Returns false if the error concerns no flow. An error changes no state (RFC 5508 REQ-6).
template <size_t kAddressSize>
bool BalancedFlows<kAddressSize>::translate_error(PacketBatch& batch, Packet& packet) {
  const PacketView& view = packet.view;
  PacketView quoted;
  if (quoted.parse_quoted_packet(view) != ParseResult::kOk || !quoted.has_ports()) {
    return false;
  }
  // The error travels like a reply to the quoted packet.
  Key key = make_key(quoted, batch.get_side());
  std::swap(key.source, key.destination);
  key.set_ports(key.get_destination_port(), key.get_source_port(), batch.get_side());
  const Reference entry = find_flow(key);
  if (!entry) {
    return false;
  }
  if (!view.has_valid_transport_checksum()) {
    batch.drop_packet(packet, proto::DROP_REASON_BAD_CHECKSUM);
    return true;
  }
  const Key partner = entry->value.get_partner();
  rewrite_endpoint(quoted, PacketEnd::kSource, partner.source, partner.get_source_port());
  rewrite_endpoint(quoted, PacketEnd::kDestination, partner.destination,
                   partner.get_destination_port());
  rewrite_endpoint(view, PacketEnd::kDestination, partner.source, 0);
  // Clients never see addresses of the backends' side.
  if (batch.get_side() == context_.backend_side) {
    rewrite_endpoint(view, PacketEnd::kSource, partner.destination, 0);
  }
  recompute_transport_checksum(view);
  if (partner.get_side() == batch.get_side()) {
    batch.reverse_packet(packet);
  }
  return true;
}

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::write_flow(Reference entry, Value value) {
  const BalancerContext::TimeoutKind kind = get_timeout_kind(value.connection.state);
  const DeadlineRange& deadlines = context_.deadlines[kind];
  const Tick deadline = deadlines.get_latest();
  // Rounding up to 1/64 to 1/32 of the timeout bounds the number of counts per backend.
  const Tick rounding = std::bit_floor((deadline - context_.now) / 32 | 1) - 1;
  const bool is_open = value.has_ended == 0 && !is_closed(value.connection.state);
  const Tick count_deadline = is_open ? deadline | rounding : 0;
  if (count_deadline != value.count_deadline) {
    if (is_open) {
      context_.pool.count_flows(value.backend_id, count_deadline, 1, context_.now);
    }
    if (value.count_deadline != 0) {
      context_.pool.count_flows(value.backend_id, value.count_deadline, -1, context_.now);
    }
    value.count_deadline = count_deadline;
  }
  table_.update_entry(entry, value, deadline);
  if (const Reference partner = find_flow(value.get_partner())) {
    value.set_partner(entry->key);
    value.is_from_client ^= 1;
    table_.update_entry(partner, value, deadline);
  }
}

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::end_flow(Reference entry) {
  Value value = entry->value;
  if (value.has_ended != 0) {
    return;
  }
  context_.ended_flow_count += value.count_deadline != 0 ? 1 : 0;
  value.has_ended = 1;
  if (entry->key.get_protocol() == kProtocolTcp) {
    value.connection.state = ConnectionState::kReset;
  }
  write_flow(entry, value);
}

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::erase_flow(Reference entry) {
  const Value& value = entry->value;
  if (value.count_deadline != 0) {
    context_.pool.count_flows(value.backend_id, value.count_deadline, -1, context_.now);
  }
  if (const Reference partner = find_flow(value.get_partner());
      partner && partner.slot != entry.slot) {
    table_.erase_entry(partner);
  }
  table_.erase_entry(entry);
}

template <size_t kAddressSize>
Slot BalancedFlows<kAddressSize>::sweep_flows(PacketBatch& batch, Slot cursor) {
  std::vector<Key> keys;
  const Slot next = table_.scan_entries(cursor, kEntriesPerSweepStep, [&](const auto& entry) {
    if (entry.value.is_from_client != 0 && entry.value.count_deadline != 0) {
      const auto backend = context_.pool.find_record(entry.value.backend_id, context_.now);
      if (!backend || backend->value.has_ended_flows != 0) {
        keys.push_back(entry.key);
      }
    }
  });
  for (const Key& key : keys) {
    const Reference entry = find_flow(key);
    if (!entry) {
      continue;
    }
    const TrackedConnection connection = entry->value.connection;
    end_flow(entry);
    if (connection.was_established == 0) {
      continue;
    }
    // A client accepts a reset only at its exact sequence number (RFC 5961), which the entry does
    // not have. It answers this keep-alive with that number, and the answer gets the reset.
    batch.originate_packet(make_tcp_segment({key.destination, key.source, key.get_vlan_id()},
                                            {key.get_destination_port(), key.get_source_port(),
                                             connection.get_window(kClient).base - 1,
                                             connection.get_window(kBackend).base, kTcpAck}),
                           get_opposite_side(key.get_side()));
  }
  return next;
}

template <size_t kAddressSize>
bool BalancedFlows<kAddressSize>::describe_entry(const uint8_t* bytes, proto::Flow& flow) {
  const auto entry = load<typename Flows::Entry>(bytes);
  const Key partner = entry.value.get_partner();
  flow.set_protocol(get_protocol_name(entry.key.get_protocol()));
  flow.set_source(format_ip_address(entry.key.source));
  flow.set_source_port(entry.key.get_source_port());
  flow.set_destination(format_ip_address(entry.key.destination));
  flow.set_destination_port(entry.key.get_destination_port());
  flow.set_state(entry.value.has_ended != 0
                     ? "ended"
                     : std::string(get_state_name(entry.value.connection.state)));
  flow.set_backend(SocketAddress(partner.source, partner.get_source_port()).format_text());
  return entry.value.is_from_client != 0;
}

template class BalancedFlows<4>;
template class BalancedFlows<16>;

}  // namespace zinnia
