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

constexpr size_t kEntriesPerSweepStep = 256;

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
    const Reference entry = lookups.find_entry(index, context_.expiry_tick);
    if (!entry) [[unlikely]] {
      process_packet(batch, packet, lookups.get_key(index), entry);
      continue;
    }
    const auto backend = context_.pool.find_record(entry->value.backend_id, context_.now);
    packet.view.visit_specialized([&](const PacketView& view) {
      if (is_steady(view, *entry.entry) && !has_ended(entry->value, backend) &&
          backend->value.is_removed == 0) [[likely]] {
        context_.pool.count_packet(backend, view.get_frame().size());
        translate_packet(batch, packet, view, entry->value);
        return;
      }
      if (trigger.count_slow_packet(index)) {
        prefetch_partners(lookups, members.data(), index);
      }
      process_packet(batch, packet, lookups.get_key(index), entry);
    });
  }
  return count;
}

template <size_t kAddressSize>
inline bool BalancedFlows<kAddressSize>::is_steady(const PacketView& view,
                                                   const Entry& entry) const {
  const std::array kinds = {BalancerContext::kUdp, BalancerContext::kTcpEstablished};
  return is_steady_packet(entry.value.connection, view, entry.value.get_sender()) &&
         context_.deadlines[kinds[view.get_tcp_mask() & 1]].contains(entry.deadline);
}

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::prefetch_partners(const Lookups& lookups, Packet* const* packets,
                                                    size_t first_index) {
  Lookups partner_lookups(table_);
  for (size_t index = first_index; index < lookups.get_count(); ++index) {
    const Entry* entry = lookups.peek_entry(index);
    if (entry != nullptr && !is_steady(packets[index]->view, *entry)) {
      partner_lookups.add_key(entry->value.get_reverse_key());
    }
  }
  partner_lookups.probe_entries();
}

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::process_packet(PacketBatch& batch, Packet& packet, const Key& key,
                                                 Reference entry) {
  if (entry && erase_if_orphaned(entry)) {
    entry = {};
  }
  if (const Reference selected = select_connection(packet.view, key, entry)) {
    process_known_packet(batch, packet, selected);
  } else {
    process_unknown_packet(batch, packet, key);
  }
}

template <size_t kAddressSize>
bool BalancedFlows<kAddressSize>::erase_if_orphaned(Reference entry) {
  if (entry->deadline > context_.now) {
    return false;
  }
  const Reference partner = table_.find_stored_entry(entry->value.get_reverse_key());
  if (partner && partner->value.get_reverse_key() == entry->key) {
    return false;
  }
  table_.erase_entry(entry);
  return true;
}

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::process_known_packet(PacketBatch& batch, Packet& packet,
                                                       Reference entry) {
  const auto backend = context_.pool.find_record(entry->value.backend_id, context_.now);
  const PacketView& view = packet.view;
  const Value& value = entry->value;
  if (replaces_flow(view, value, backend) && view.has_valid_transport_checksum()) {
    const Key key = entry->key;
    if (value.connection.was_established != 0 && !is_closed(value.connection.state) &&
        !has_ended(value, backend)) {
      toggle_suspension(entry);
    } else {
      erase_flow(entry);
    }
    process_unknown_packet(batch, packet, key);
  } else if (value.is_direct != 0) {
    // Tracking only selects the timeout of a direct flow.
    update_flow(view, entry, batch.get_clock());
    translate_packet(batch, packet, view, value);
  } else if (has_ended(value, backend)) {
    handle_ended_flow(batch, packet, entry);
  } else if (const proto::DropReason reason = update_flow(view, entry, batch.get_clock())) {
    batch.drop_packet(packet, reason);
  } else {
    context_.pool.count_packet(backend, view.get_frame().size());
    translate_packet(batch, packet, view, value);
  }
}

template <size_t kAddressSize>
bool BalancedFlows<kAddressSize>::replaces_flow(const PacketView& view, const Value& value,
                                                BackendPool::Records::Reference backend) {
  const bool is_from_client = value.is_from_client != 0;
  const bool is_over = value.is_direct == 0 && has_ended(value, backend);
  if (view.get_protocol() != kProtocolTcp) {
    const bool is_silent =
        backend && backend->value.is_removed != 0 &&
        context_.pool.track_silence(backend, is_from_client, context_.now, context_.expiry_tick);
    return is_from_client && (is_over || is_silent);
  }
  if (!is_from_client || !is_initial_syn(view.get_tcp_flags())) {
    return false;
  }
  const TrackedConnection& connection = value.connection;
  // A draining backend gets no SYN but a copy of one that it has answered.
  const bool is_answered = connection.state != ConnectionState::kSynSent &&
                           connection.get_window(kBackend).base == get_tcp_sequence(view) + 1;
  return is_over || is_closed(connection.state) ||
         (backend && backend->value.drain_deadline != kNoDeadline && !is_answered);
}

template <size_t kAddressSize>
proto::DropReason BalancedFlows<kAddressSize>::update_flow(const PacketView& view, Reference entry,
                                                           Time clock) {
  Value next = entry->value;
  if (view.get_protocol() == kProtocolTcp) {
    if (!are_tcp_flags_valid(view.get_tcp_flags())) {
      return proto::DROP_REASON_INVALID_TCP;
    }
    if (const proto::DropReason reason =
            context_.tcp_tracker.track_segment(next.connection, view, next.get_sender(), clock)) {
      return reason;
    }
  } else if (next.is_from_client == 0) {
    next.connection.state = ConnectionState::kReplied;
  }
  if (next.connection != entry->value.connection ||
      !context_.deadlines[get_timeout_kind(next.connection.state)].contains(entry->deadline)) {
    if (!view.has_valid_transport_checksum()) {
      return proto::DROP_REASON_BAD_CHECKSUM;
    }
    write_flow(entry, next);
  }
  return kForward;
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
  const BackendPool::Service* service =
      pool.find_service({key.destination, key.get_destination_port()}, key.get_protocol());
  if (view.is_icmp() && view.get_icmp_kind() == IcmpKind::kError &&
      translate_error(batch, packet)) {
    return;
  }
  const auto translate_first_packet = [&](const std::optional<Value>& value) {
    if (value) {
      translate_packet(batch, packet, view, *value);
    }
  };
  if (service == nullptr && !pool.is_service_address(key.destination)) {
    if (view.has_ports()) {
      translate_first_packet(open_direct_flow(batch, packet, key));
    }
    return;
  }
  // Neighbor discovery for a service address belongs to a gateway or a host.
  if (view.is_icmp() && view.get_icmp_kind() == IcmpKind::kLinkLocalControl) {
    return;
  }
  if (!view.has_valid_transport_checksum()) {
    batch.drop_packet(packet, proto::DROP_REASON_BAD_CHECKSUM);
  } else if (is_tcp && !are_tcp_flags_valid(view.get_tcp_flags())) {
    batch.drop_packet(packet, proto::DROP_REASON_INVALID_TCP);
  } else if (service != nullptr && (!is_tcp || is_initial_syn(view.get_tcp_flags()))) {
    translate_first_packet(open_flow(batch, packet, key, *service));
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
inline void BalancedFlows<kAddressSize>::translate_packet(PacketBatch& batch, Packet& packet,
                                                          const PacketView& view,
                                                          const Value& value) {
  const Key partner = value.get_reverse_key();
  const bool has_new_source = load<IpAddress>(view.get_source_address()) != partner.destination;
  if (has_new_source || view.get_source_port() != partner.get_destination_port()) {
    batch.translate_endpoint(packet, view, PacketEnd::kSource, partner.destination,
                             partner.get_destination_port());
  }
  if (load<IpAddress>(view.get_destination_address()) != partner.source ||
      view.get_destination_port() != partner.get_source_port()) {
    batch.translate_endpoint(packet, view, PacketEnd::kDestination, partner.source,
                             partner.get_source_port());
  }
  if (kAddressSize == 4 && has_new_source) {
    context_.identifications.update_packet(
        batch, packet,
        partner.get_side() == context_.backend_side ? PacketEnd::kSource : PacketEnd::kDestination);
  }
  if (partner.get_side() == batch.get_side()) {
    batch.reverse_packet(packet);
  }
}

// Returns false if the error cannot concern a flow. An error changes no state (RFC 5508 REQ-6).
template <size_t kAddressSize>
bool BalancedFlows<kAddressSize>::translate_error(PacketBatch& batch, Packet& packet) {
  const PacketView& view = packet.view;
  PacketView quoted;
  if (quoted.parse_quoted_packet(view) != ParseResult::kOk || !quoted.has_ports()) {
    return false;
  }
  // The error travels like a reply to the quoted packet.
  const Key key = make_key(quoted, batch.get_side()).make_reply(batch.get_side());
  Reference entry = find_flow(key.toggle_suspension());
  entry = entry ? entry : find_flow(key);
  if (!entry && may_reply_to_replaced_port(key)) {
    batch.drop_packet(packet, proto::DROP_REASON_NO_STATE);
    return true;
  }
  if (!entry) {
    return false;
  }
  if (!view.has_valid_transport_checksum()) {
    batch.drop_packet(packet, proto::DROP_REASON_BAD_CHECKSUM);
    return true;
  }
  const Key partner = entry->value.get_reverse_key();
  batch.report_edit(packet);
  rewrite_endpoint(quoted, PacketEnd::kSource, partner.source, partner.get_source_port());
  rewrite_endpoint(quoted, PacketEnd::kDestination, partner.destination,
                   partner.get_destination_port());
  rewrite_endpoint(view, PacketEnd::kDestination, partner.source, 0);
  // A service's clients never see addresses of the backends' side.
  if (batch.get_side() == context_.backend_side && entry->value.is_direct == 0) {
    rewrite_endpoint(view, PacketEnd::kSource, partner.destination, 0);
  }
  recompute_transport_checksum(view);
  if (partner.get_side() == batch.get_side()) {
    batch.reverse_packet(packet);
  }
  return true;
}

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::write_flow(Reference entry, Value value, bool is_new) {
  const DeadlineRange& deadlines = context_.deadlines[get_timeout_kind(value.connection.state)];
  const Tick deadline = is_new || value.connection.state != entry->value.connection.state
                            ? deadlines.get_initial(entry->key.get_deadline_phase())
                            : deadlines.get_latest();
  // Rounding up to 1/64 to 1/32 of the timeout bounds the number of counts per backend.
  const Tick rounding = std::bit_floor((deadline - context_.now) / 32 | 1) - 1;
  const bool is_open =
      value.has_ended == 0 && value.is_direct == 0 && !is_closed(value.connection.state);
  const Tick count_deadline = is_open ? deadlines.get_latest() | rounding : 0;
  if (value.count_deadline > count_deadline || (is_open && value.count_deadline < deadline)) {
    if (is_open) {
      context_.pool.count_flows(value.backend_id, count_deadline, 1, context_.expiry_tick);
    }
    if (value.count_deadline != 0) {
      context_.pool.count_flows(value.backend_id, value.count_deadline, -1, context_.expiry_tick);
    }
    value.count_deadline = count_deadline;
  }
  table_.refresh_entry(entry, value, deadline);
  hold_replaced_port(*entry.entry);
  if (const Reference partner = find_flow(value.get_reverse_key())) {
    value.set_partner(entry->key);
    value.is_from_client ^= 1;
    table_.refresh_entry(partner, value, deadline);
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
    context_.pool.count_flows(value.backend_id, value.count_deadline, -1, context_.expiry_tick);
  }
  if (const Reference partner = find_flow(value.get_reverse_key());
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
    ByteVector keep_alive = make_tcp_segment(
        {key.destination, key.source, key.get_vlan_id()},
        {key.get_destination_port(), key.get_source_port(), connection.get_window(kClient).base - 1,
         connection.get_window(kBackend).base, kTcpAck});
    context_.mac_addresses.write_reply_addresses(entry->value.mac_index, keep_alive);
    batch.originate_packet(std::move(keep_alive), get_opposite_side(key.get_side()));
  }
  return next;
}

template <size_t kAddressSize>
size_t BalancedFlows<kAddressSize>::get_timeout_index(const uint8_t* bytes) {
  return get_timeout_kind(load<Entry>(bytes).value.connection.state);
}

template <size_t kAddressSize>
bool BalancedFlows<kAddressSize>::describe_entry(const uint8_t* bytes, proto::Flow& flow) {
  const auto entry = load<typename Flows::Entry>(bytes);
  const Key partner = entry.value.get_reverse_key();
  flow.set_protocol(get_protocol_name(entry.key.get_protocol()));
  flow.set_source(format_ip_address(entry.key.source));
  flow.set_source_port(entry.key.get_source_port());
  flow.set_destination(format_ip_address(entry.key.destination));
  flow.set_destination_port(entry.key.get_destination_port());
  if (entry.value.is_direct != 0) {
    flow.set_state("direct");
    return entry.value.is_from_client != 0;
  }
  flow.set_state(entry.value.has_ended != 0
                     ? "ended"
                     : std::string(get_state_name(entry.value.connection.state)));
  flow.set_backend(SocketAddress(partner.source, partner.get_source_port()).format_text());
  return entry.value.is_from_client != 0;
}

template class BalancedFlows<4>;
template class BalancedFlows<16>;

}  // namespace zinnia
