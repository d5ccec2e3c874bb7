#include "function/firewall/firewall.h"

#include <algorithm>
#include <utility>

#include "function/common/timeout.h"
#include "function/verdict.h"

namespace zinnia {
namespace {

constexpr uint16_t kEtherTypeArp = 0x0806;
constexpr Duration kCounterUpdateInterval = 100us;

static_assert(sizeof(TableEntry<FlowKey<4>, TrackedConnection>) == 32);

}  // namespace

void Firewall::configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) {
  flows_.set_limits(config.limits());
  std::vector<Rule> rules;
  parse_rules(spec.firewall(), &rules);
  if (rules != classifier_.get_rules()) {
    classifier_ = Classifier(std::move(rules));
    rule_counters_.invalidate_entries();
  }
  // One step completes a short list of rules.
  classifier_.run_build_step();
  midstream_pickup_ = spec.firewall().midstream_pickup();
  has_liberal_window_ = spec.firewall().liberal_window();

  // The defaults are those of Linux connection tracking.
  const proto::FirewallTimeouts& timeouts = spec.firewall().timeouts();
  timeouts_[kTcpOpening] = get_timeout(timeouts.tcp_opening_s(), 120s);
  timeouts_[kTcpEstablished] = get_timeout(timeouts.tcp_established_s(), 120h);
  timeouts_[kTcpClosing] = get_timeout(timeouts.tcp_closing_s(), 120s);
  timeouts_[kTcpReset] = get_timeout(timeouts.tcp_reset_s(), 10s);
  timeouts_[kUdp] = get_timeout(timeouts.udp_s(), 30s);
  timeouts_[kUdpStream] = get_timeout(timeouts.udp_stream_s(), 120s);
  timeouts_[kIcmp] = get_timeout(timeouts.icmp_s(), 30s);
  timeouts_[kOther] = get_timeout(timeouts.other_s(), 600s);
}

void Firewall::process_batch(PacketBatch& batch) {
  const auto make_range = [&](TimeoutKind kind) {
    return DeadlineRange(batch.get_clock(), timeouts_[kind]);
  };
  static constexpr std::array kStateTimeouts = {kTcpOpening, kTcpOpening, kTcpEstablished,
                                                kTcpClosing, kTcpClosing, kTcpReset,
                                                kUdp,        kUdpStream};
  std::ranges::transform(kStateTimeouts, state_deadlines_.begin(), make_range);
  icmp_deadlines_ = make_range(kIcmp);
  other_deadlines_ = make_range(kOther);
  const size_t ip_packet_count = flows_.visit_flows(batch, [&](Packet& packet, auto& lookup) {
    if (!lookup.has_entry() || !packet.view.visit_specialized([&](const PacketView& view) {
          return is_steady(view, lookup.get_side(), lookup.get_value(), lookup.get_deadline());
        })) [[unlikely]] {
      process_packet(batch, packet, lookup);
    }
  });
  rule_counters_.write_counts(classifier_.get_rules());
  if (ip_packet_count == batch.get_packets().size()) {
    return;
  }
  // Any other frame, such as MPLS, PPPoE or SNAP, could carry IP past the rules.
  for (Packet& packet : batch.get_packets()) {
    if (packet.view.get_network_protocol() == NetworkProtocol::kOther &&
        packet.view.get_ether_type() != kEtherTypeArp) {
      batch.drop_packet(packet, proto::DROP_REASON_NOT_IP);
    }
  }
}

void Firewall::run_timer(PacketBatch& batch) {
  rule_counters_.update_entries(classifier_.get_rules());
  next_counter_update_ = batch.get_clock() + kCounterUpdateInterval;
}

inline const DeadlineRange& Firewall::get_deadlines(const PacketView& view,
                                                    ConnectionState state) const {
  if (view.has_ports()) {
    return state_deadlines_[static_cast<size_t>(state) % state_deadlines_.size()];
  }
  return view.is_icmp() ? icmp_deadlines_ : other_deadlines_;
}

inline bool Firewall::is_steady(const PacketView& view, Side side,
                                const TrackedConnection& connection, Tick deadline) const {
  return !view.is_source_routed() &&
         ((view.has_ports() && is_steady_packet(connection, view, side)) ||
          (connection.state == ConnectionState::kUnreplied && connection.originator == side)) &&
         get_deadlines(view, connection.state).contains(deadline);
}

template <typename Lookup>
void Firewall::process_packet(PacketBatch& batch, Packet& packet, Lookup lookup) {
  const proto::DropReason reason = packet.view.visit_specialized(
      [&](const PacketView& view) { return filter_packet(batch, packet, view, lookup); });
  if (reason != kForward) {
    batch.drop_packet(packet, reason);
  }
}

template <typename Lookup>
proto::DropReason Firewall::filter_packet(PacketBatch& batch, const Packet& packet,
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
proto::DropReason Firewall::update_flow(PacketBatch& batch, const Packet& packet,
                                        const PacketView& view, Lookup& lookup) {
  const TrackedConnection& current = lookup.get_value();
  TrackedConnection next = current;
  if (view.get_protocol() == kProtocolTcp) {
    const bool is_syn = is_initial_syn(view.get_tcp_flags());
    if (is_syn &&
        (current.state == ConnectionState::kTimeWait || current.state == ConnectionState::kReset)) {
      return open_flow(batch, packet, view, lookup);
    }
    // This SYN may become a new connection.
    proto::DropReason reason =
        is_syn && current.was_established != 0 ? apply_rules(batch, packet) : kForward;
    if (reason == kForward) {
      reason = track_tcp_segment(next, packet.view, batch.get_side());
    }
    if (reason != kForward) {
      const bool is_tolerated = has_liberal_window_ && reason == proto::DROP_REASON_OUT_OF_WINDOW &&
                                (view.get_tcp_flags() & kTcpRst) == 0;
      return is_tolerated ? kForward : reason;
    }
  } else if (batch.get_side() != current.originator) {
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
  lookup.write_entry(next, next.state == current.state ? deadlines.get_staggered(lookup.get_slot())
                                                       : deadlines.get_latest());
  return kForward;
}

template <typename Lookup>
proto::DropReason Firewall::open_flow(PacketBatch& batch, const Packet& packet,
                                      const PacketView& view, Lookup& lookup) {
  TrackedConnection connection{.originator = batch.get_side()};
  if (view.get_protocol() == kProtocolTcp) {
    const uint8_t flags = view.get_tcp_flags();
    if (!is_initial_syn(flags) &&
        !(midstream_pickup_ && (flags & (kTcpSyn | kTcpFin | kTcpRst)) == 0)) {
      return proto::DROP_REASON_NO_STATE;
    }
    connection = start_tcp_connection(packet.view, batch.get_side());
  } else if (view.is_icmp() && view.get_icmp_kind() != IcmpKind::kQuery) {
    return filter_icmp(batch, packet);
  }
  if (!view.has_valid_transport_checksum()) {
    return proto::DROP_REASON_BAD_CHECKSUM;
  }
  if (const proto::DropReason reason = apply_rules(batch, packet); reason != kForward) {
    return reason;
  }
  if (!lookup.write_entry(connection, get_deadlines(view, connection.state).get_latest())) {
    return flows_.get_refusal_reason();
  }
  ++created_flow_count_;
  return kForward;
}

[[gnu::noinline]] proto::DropReason Firewall::filter_icmp(const PacketBatch& batch,
                                                          const Packet& packet) {
  const IcmpKind kind = packet.view.get_icmp_kind();
  if (kind == IcmpKind::kLinkLocalControl) {
    // RFC 6980 forbids fragmented neighbor discovery.
    return packet.max_fragment_size == 0 ? kForward : proto::DROP_REASON_FRAGMENT;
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
  return flows_.find_flow(quoted, get_opposite_side(batch.get_side()), batch.get_clock()) != nullptr
             ? kForward
             : proto::DROP_REASON_NO_STATE;
}

[[gnu::noinline]] proto::DropReason Firewall::apply_rules(PacketBatch& batch,
                                                          const Packet& packet) {
  const std::optional<size_t> index = classifier_.find_rule(packet.view, batch.get_side());
  if (!index) {
    return proto::DROP_REASON_POLICY;
  }
  const Rule& rule = classifier_.get_rules()[*index];
  rule_counters_.add_packet(*index);
  if (rule.action == proto::FirewallRule::ACTION_REJECT &&
      reply_limiter_.admit_error(packet.view, batch.get_clock())) {
    batch.originate_packet(packet.view.get_protocol() == kProtocolTcp
                               ? make_tcp_reset(packet.view)
                               : make_icmp_error(packet.view, IcmpError::kProhibited),
                           get_opposite_side(batch.get_side()));
  }
  return rule.action == proto::FirewallRule::ACTION_ALLOW ? kForward : proto::DROP_REASON_POLICY;
}

bool Firewall::describe_entry(uint8_t table_index, const uint8_t* entry, proto::Flow& flow) const {
  if (table_index >= kFirstAuxiliaryTableIndex) {
    return false;
  }
  const TrackedConnection connection =
      FlowTable<TrackedConnection>::describe_entry(table_index, entry, flow);
  flow.set_state(std::string(get_state_name(connection.state)));
  return true;
}

void Firewall::read_statistics(proto::FunctionStatistics& statistics) const {
  statistics.set_flow_count(flows_.get_flow_count());
  (*statistics.mutable_counters())["flows_created"] = created_flow_count_;
  rule_counters_.read_counts(classifier_.get_rules(), statistics);
}

}  // namespace zinnia
