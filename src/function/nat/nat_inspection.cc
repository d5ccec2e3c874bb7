// The flow list and the statistics of a Nat.
#include <cmath>

#include "function/common/protocol_names.h"
#include "function/nat/nat.h"
#include "function/nat/sharded_pool.h"

namespace zinnia {

bool Nat::describe_entry(uint8_t table_index, const uint8_t* entry, proto::Flow& flow) const {
  if (table_index == kNatFilterIpv6Flows) {
    ConnectionFilter::describe_entry(table_index - kNatFilterFlows, entry, flow);
    return true;
  }
  if (table_index != kNatInsideSessions) {
    return false;
  }
  const auto session = load<NatSessions::Entry>(entry);
  const NatMapping mapping = NatSessions::get_mapping(Side::kInside, session);
  const NatEndpoint remote = session.key.remote;
  flow.set_protocol(get_protocol_name(mapping.inside.get_protocol()));
  flow.set_source(format_ip_address(mapping.inside.get_address_bytes()));
  flow.set_source_port(mapping.inside.get_port());
  flow.set_destination(format_ip_address(remote.get_address_bytes()));
  flow.set_destination_port(remote.get_port());
  flow.set_outside_address(format_ip_address(mapping.outside.get_address_bytes()));
  flow.set_outside_port(mapping.outside.get_port());
  constexpr std::array kPhaseNames = {"opening", "established", "closing"};
  flow.set_state(mapping.inside.get_protocol() == kProtocolTcp
                     ? kPhaseNames[static_cast<size_t>(session.value.tcp_state.get_phase())]
                     : "mapped");
  return mappings_.is_current(mapping);
}

void Nat::read_statistics(proto::FunctionStatistics& statistics) const {
  statistics.set_flow_count(get_flow_count());
  auto& counters = *statistics.mutable_counters();
  counters["flows_created"] = created_session_count_ + ipv6_filter_.get_created_flow_count();
  counters["icmp_errors_suppressed"] = icmp_sender_.get_suppressed_count();
  const uint64_t address_count = shard_ != nullptr
                                     ? settings_.sharded_pool->count_addresses(*shard_)
                                     : settings_.pool.get_address_count();
  counters["pool_ports"] =
      std::llround(static_cast<double>(address_count) *
                   mappings_.get_allocator().get_open_ports().get_usable_port_count());
  mappings_.read_counters(counters);
}

}  // namespace zinnia
