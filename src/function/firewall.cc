#include "function/firewall.h"

#include <utility>

#include "function/timeout.h"

namespace zinnia {
namespace {

constexpr proto::DropReason kForward = proto::DROP_REASON_UNSPECIFIED;

static_assert(sizeof(TableEntry<FlowKey<4>, TrackedConnection>) == 32);

}  // namespace

void Firewall::configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) {
  flows_.set_limits(config.limits());
  std::string settings = spec.SerializeAsString();
  if (settings == settings_) {
    return;
  }
  settings_ = std::move(settings);

  std::vector<Rule> rules;
  parse_rules(spec.firewall(), rules);
  classifier_ = Classifier(rules);
  rule_allows_.clear();
  for (const Rule& rule : rules) {
    rule_allows_.push_back(rule.allows);
  }
  midstream_pickup_ = spec.firewall().midstream_pickup();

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
  for (size_t kind = 0; kind < kTimeoutKindCount; ++kind) {
    deadlines_[kind] = DeadlineRange(batch.get_clock(), timeouts_[kind]);
  }
  flows_.visit_flows(batch, false, [&](Packet& packet, auto& lookup) {
    const proto::DropReason reason = filter_packet(packet.view, batch.get_side(), lookup);
    if (reason != kForward) {
      batch.drop_packet(packet, reason);
    }
  });
}

inline const DeadlineRange& Firewall::get_deadlines(const PacketView& view,
                                                    ConnectionState state) const {
  constexpr std::array kStateTimeouts = {kTcpOpening, kTcpOpening, kTcpEstablished,
                                         kTcpClosing, kTcpClosing, kTcpReset,
                                         kUdp,        kUdpStream};
  if (view.has_ports()) {
    return deadlines_[kStateTimeouts[static_cast<size_t>(state) % kStateTimeouts.size()]];
  }
  return deadlines_[view.is_icmp() ? kIcmp : kOther];
}

template <typename Lookup>
proto::DropReason Firewall::filter_packet(const PacketView& view, Side side, Lookup& lookup) {
  const bool is_tcp = view.get_protocol() == kProtocolTcp;
  if (is_tcp && !are_tcp_flags_valid(view.get_tcp_flags())) {
    return proto::DROP_REASON_INVALID_TCP;
  }
  if (!lookup.has_entry()) {
    return open_flow(view, side, lookup);
  }

  const TrackedConnection& current = lookup.get_value();
  const uint8_t flags = is_tcp ? view.get_tcp_flags() : 0;
  const bool is_steady =
      is_tcp ? current.state == ConnectionState::kEstablished && (flags & (kTcpFin | kTcpRst)) == 0
             : current.state == ConnectionState::kReplied;
  if (is_steady && get_deadlines(view, current.state).contains(lookup.get_deadline())) {
    return kForward;
  }

  TrackedConnection next = current;
  if (!is_tcp) {
    if (side != current.originator) {
      next.state = ConnectionState::kReplied;
    }
  } else if (is_initial_syn(flags) && (current.state == ConnectionState::kTimeWait ||
                                       current.state == ConnectionState::kReset)) {
    return open_flow(view, side, lookup);
  } else if (!track_tcp_segment(next, flags, side)) {
    return proto::DROP_REASON_INVALID_TCP;
  }
  const DeadlineRange& deadlines = get_deadlines(view, next.state);
  if (next.state == current.state && deadlines.contains(lookup.get_deadline())) {
    return kForward;
  }
  // Only a packet that changes state pays for reading its payload.
  if (!view.has_valid_transport_checksum()) {
    return proto::DROP_REASON_BAD_CHECKSUM;
  }
  lookup.write_entry(next, deadlines.get_latest());
  return kForward;
}

template <typename Lookup>
proto::DropReason Firewall::open_flow(const PacketView& view, Side side, Lookup& lookup) {
  TrackedConnection connection{.originator = side};
  if (view.get_protocol() == kProtocolTcp) {
    if (is_initial_syn(view.get_tcp_flags())) {
      connection.state = ConnectionState::kSynSent;
    } else if (midstream_pickup_ && (view.get_tcp_flags() & (kTcpSyn | kTcpFin | kTcpRst)) == 0) {
      connection.state = ConnectionState::kEstablished;
    } else {
      return proto::DROP_REASON_NO_STATE;
    }
  } else if (view.is_icmp() && view.get_icmp_kind() != IcmpKind::kQuery) {
    return view.get_icmp_kind() == IcmpKind::kLinkLocalControl ? kForward
                                                               : proto::DROP_REASON_NO_STATE;
  }
  const std::optional<size_t> rule = classifier_.find_rule(view, side);
  if (!rule || !rule_allows_[*rule]) {
    return proto::DROP_REASON_POLICY;
  }
  if (!view.has_valid_transport_checksum()) {
    return proto::DROP_REASON_BAD_CHECKSUM;
  }
  if (!lookup.write_entry(connection, get_deadlines(view, connection.state).get_latest())) {
    return flows_.get_refusal_reason();
  }
  ++created_flow_count_;
  return kForward;
}

bool Firewall::describe_entry(uint8_t table_index, const uint8_t* entry, proto::Flow& flow) const {
  const TrackedConnection connection =
      FlowTable<TrackedConnection>::describe_entry(table_index, entry, flow);
  flow.set_state(std::string(get_state_name(connection.state)));
  return true;
}

void Firewall::read_statistics(proto::FunctionStatistics& statistics) const {
  statistics.set_flow_count(flows_.get_flow_count());
  (*statistics.mutable_counters())["flows_created"] = created_flow_count_;
}

}  // namespace zinnia
