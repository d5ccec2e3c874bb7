#include "function/common/connection_filter.h"

#include <algorithm>
#include "packet/reply.h"

#include "function/verdict.h"

namespace zinnia {
namespace {

static_assert(sizeof(TableEntry<FlowKey<4>, TrackedConnection>) == 32);

size_t get_timeout_index(bool has_ports, bool is_icmp, ConnectionState state) {
  constexpr size_t kStateCount = 8;
  if (has_ports) {
    return static_cast<size_t>(state) % kStateCount;
  }
  return is_icmp ? kStateCount : kStateCount + 1;
}

template <size_t kAddressSize>
size_t get_timeout_index(const uint8_t* bytes) {
  const auto entry = load<TableEntry<FlowKey<kAddressSize>, TrackedConnection>>(bytes);
  const uint8_t protocol = entry.key.get_protocol();
  return get_timeout_index(protocol == kProtocolTcp || protocol == kProtocolUdp,
                           protocol == (kAddressSize == 4 ? kProtocolIcmp : kProtocolIcmpv6),
                           entry.value.state);
}

}  // namespace

std::array<Duration, 10> ConnectionFilter::list_timeouts() const {
  return {settings_.tcp_opening_timeout,
          settings_.tcp_opening_timeout,
          settings_.tcp_established_timeout,
          settings_.tcp_closing_timeout,
          settings_.tcp_closing_timeout,
          settings_.tcp_reset_timeout,
          settings_.udp_timeout,
          settings_.udp_stream_timeout,
          settings_.icmp_timeout,
          settings_.other_timeout};
}

std::optional<size_t> ConnectionFilter::find_timeout_index(int table_offset, const uint8_t* entry) {
  if (table_offset == 0) {
    return get_timeout_index<4>(entry);
  }
  return table_offset == 1 ? std::optional(get_timeout_index<16>(entry)) : std::nullopt;
}

template <IpVersions kVersions>
void ConnectionFilter::filter_batch(PacketBatch& batch, size_t other_flow_count) {
  deadlines_.set_clock(batch.get_clock());
  flows_.set_other_flow_count(other_flow_count);
  const size_t ip_packet_count =
      flows_.visit_flows<kVersions>(batch, [&](Packet& packet, auto& lookup) {
        if (!lookup.has_entry() || !packet.view.visit_specialized([&](const PacketView& view) {
              return is_steady(view, lookup.get_side(), lookup.get_value(), lookup.get_deadline());
            })) [[unlikely]] {
          process_packet(batch, packet, lookup);
        }
      });
  if (ip_packet_count == batch.get_packets().size()) {
    return;
  }
  // Any other frame, such as MPLS, PPPoE or SNAP, could carry IP past the policy.
  for (Packet& packet : batch.get_packets()) {
    if (packet.view.get_network_protocol() == NetworkProtocol::kOther &&
        packet.view.get_ether_type() != kEtherTypeArp) {
      batch.drop_packet(packet, proto::DROP_REASON_NOT_IP);
    }
  }
}

inline bool ConnectionFilter::can_open_connection(uint8_t flags) const {
  // A SYN-ACK comes first only on a path that the SYN bypassed.
  const int refused_flags = kTcpFin | kTcpRst | (settings_.has_liberal_window ? 0 : kTcpSyn);
  return is_initial_syn(flags) || (settings_.has_midstream_pickup && (flags & refused_flags) == 0);
}

inline const DeadlineRange& ConnectionFilter::get_deadlines(const PacketView& view,
                                                            ConnectionState state) const {
  return deadlines_[get_timeout_index(view.has_ports(), view.is_icmp(), state)];
}

inline bool ConnectionFilter::is_steady(const PacketView& view, Side side,
                                        const TrackedConnection& connection, Tick deadline) const {
  return !view.is_source_routed() &&
         ((view.has_ports() ? is_steady_packet(connection, view, side)
                            : connection.state == ConnectionState::kReplied) ||
          (connection.state == ConnectionState::kUnreplied && connection.originator == side)) &&
         get_deadlines(view, connection.state).contains(deadline);
}

template <typename Lookup>
void ConnectionFilter::process_packet(PacketBatch& batch, Packet& packet, Lookup lookup) {
  const proto::DropReason reason = packet.view.visit_specialized(
      [&](const PacketView& view) { return filter_packet(batch, packet, view, lookup); });
  if (reason != kForward) {
    batch.drop_packet(packet, reason);
  }
}

template <typename Lookup>
proto::DropReason ConnectionFilter::filter_packet(PacketBatch& batch, const Packet& packet,
                                                  const PacketView& view, Lookup& lookup) {
  if (view.is_source_routed()) {
    return proto::DROP_REASON_UNSUPPORTED_HEADER;
  }
  if (view.get_protocol() == kProtocolTcp && !are_tcp_flags_valid(view.get_tcp_flags())) {
    return proto::DROP_REASON_INVALID_TCP;
  }
  return lookup.has_entry() ? update_flow(batch, packet, view, lookup)
                            : open_flow(batch, packet, view, lookup);
}

template <typename Lookup>
proto::DropReason ConnectionFilter::update_flow(PacketBatch& batch, const Packet& packet,
                                                const PacketView& view, Lookup& lookup) {
  const TrackedConnection& current = lookup.get_value();
  TrackedConnection next = current;
  if (view.get_protocol() == kProtocolTcp) {
    const bool is_syn = is_initial_syn(view.get_tcp_flags());
    const bool is_from_originator = lookup.get_side() == current.originator;
    // The responder's SYN of a simultaneous open, or a copy of it.
    const bool is_simultaneous_syn =
        !is_from_originator &&
        (current.state == ConnectionState::kSynSent ||
         (current.state == ConnectionState::kSynReceived &&
          current.get_window(current.originator).base == get_tcp_sequence(packet.view) + 1));
    if (is_syn && !is_simultaneous_syn &&
        (current.state == ConnectionState::kTimeWait || current.state == ConnectionState::kReset ||
         (!is_from_originator && current.was_established == 0))) {
      return open_flow(batch, packet, view, lookup);
    }
    if (current.state == ConnectionState::kSynSent && lookup.get_side() == current.originator &&
        (view.get_tcp_flags() & (kTcpSyn | kTcpRst)) == 0 &&
        (settings_.has_midstream_pickup || settings_.has_liberal_window)) {
      // The SYN-ACK bypassed the filter.
      next = start_tcp_connection(packet.view, lookup.get_side());
    }
    // This SYN may become a new connection.
    proto::DropReason reason = is_syn && !is_simultaneous_syn ? policy_(batch, packet) : kForward;
    if (reason == kForward) {
      reason = tcp_tracker_.track_segment(next, packet.view, lookup.get_side(), batch.get_clock());
    }
    if (reason != kForward) {
      const bool is_tolerated = settings_.has_liberal_window &&
                                reason == proto::DROP_REASON_OUT_OF_WINDOW &&
                                (view.get_tcp_flags() & kTcpRst) == 0;
      return is_tolerated ? kForward : reason;
    }
  } else if (lookup.get_side() != current.originator) {
    next.state = ConnectionState::kReplied;
  }
  const DeadlineRange& deadlines = get_deadlines(view, next.state);
  if (next == current && deadlines.contains(lookup.get_deadline())) {
    return kForward;
  }
  // Only a packet that changes state pays for reading its payload.
  if (!view.has_valid_transport_checksum()) {
    return proto::DROP_REASON_BAD_CHECKSUM;
  }
  const Tick deadline = next.state == current.state ? deadlines.get_staggered(lookup.get_slot())
                                                    : deadlines.get_latest();
  lookup.write_entry(next, deadline);
  return kForward;
}

template <typename Lookup>
proto::DropReason ConnectionFilter::open_flow(PacketBatch& batch, const Packet& packet,
                                              const PacketView& view, Lookup& lookup) {
  if (view.get_protocol() == kProtocolTcp) {
    return can_open_connection(view.get_tcp_flags())
               ? admit_flow(batch, packet, view, lookup,
                            start_tcp_connection(packet.view, lookup.get_side()))
               : proto::DROP_REASON_NO_STATE;
  }
  if (view.is_icmp() && view.get_icmp_kind() != IcmpKind::kQuery) {
    return filter_icmp(batch, packet);
  }
  static constexpr TrackedConnection kUnreplied{.originator = Lookup::get_side()};
  return admit_flow(batch, packet, view, lookup, kUnreplied);
}

template <typename Lookup>
proto::DropReason ConnectionFilter::admit_flow(PacketBatch& batch, const Packet& packet,
                                               const PacketView& view, Lookup& lookup,
                                               const TrackedConnection& connection) {
  if (!view.has_valid_transport_checksum()) {
    return proto::DROP_REASON_BAD_CHECKSUM;
  }
  if (const proto::DropReason reason = policy_(batch, packet); reason != kForward) {
    return reason;
  }
  if (!lookup.write_entry(connection, get_deadlines(view, connection.state).get_latest())) {
    return flows_.get_refusal_reason();
  }
  ++created_flow_count_;
  return kForward;
}

[[gnu::noinline]] proto::DropReason ConnectionFilter::filter_icmp(PacketBatch& batch,
                                                                  const Packet& packet) {
  const IcmpKind kind = packet.view.get_icmp_kind();
  if (kind == IcmpKind::kLinkLocalControl || kind == IcmpKind::kRouteControl) {
    // RFC 6980 forbids fragmented neighbor discovery.
    if (packet.max_fragment_size != 0) {
      return proto::DROP_REASON_FRAGMENT;
    }
    return kind == IcmpKind::kRouteControl ? policy_(batch, packet) : kForward;
  }
  if (kind != IcmpKind::kError) {
    return proto::DROP_REASON_NO_STATE;
  }
  if (!packet.view.has_valid_transport_checksum()) {
    return proto::DROP_REASON_BAD_CHECKSUM;
  }
  PacketView quoted;
  if (quoted.parse_quoted_packet(packet.view) != ParseResult::kOk) {
    return proto::DROP_REASON_MALFORMED;
  }
  // An error neither refreshes nor ends its flow.
  return flows_.find_flow(quoted, get_opposite_side(batch.get_side()), batch.get_expiry_clock()) !=
                 nullptr
             ? kForward
             : proto::DROP_REASON_NO_STATE;
}

void ConnectionFilter::describe_entry(uint8_t table_offset, const uint8_t* entry,
                                      proto::Flow& flow) {
  const TrackedConnection connection =
      FlowTable<TrackedConnection>::describe_entry(table_offset, entry, flow);
  flow.set_state(std::string(get_state_name(connection.state)));
}

template void ConnectionFilter::filter_batch<IpVersions::kBoth>(PacketBatch&, size_t);
template void ConnectionFilter::filter_batch<IpVersions::kIpv6>(PacketBatch&, size_t);

}  // namespace zinnia
