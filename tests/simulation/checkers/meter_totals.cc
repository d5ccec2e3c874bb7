#include "simulation/checkers/meter_totals.h"

#include "packet/ip_address.h"
#include "spec/shard_names.h"

namespace zinnia::simulation {
namespace {

// Returns the source and the counts of an entry of scenarios/programs/flow_meter.c.
proto::Flow decode_metered_entry(const proto::Flow& entry) {
  const Bytes key = view_string(entry.key());
  const Bytes value = view_string(entry.value());
  proto::Flow flow;
  flow.set_source(format_ip_address(key.first(4)));
  flow.set_source_port(load_be16(&key[8]));
  flow.set_packets(load<uint64_t>(value.data()));
  flow.set_bytes(load<uint64_t>(&value[8]));
  return flow;
}

}  // namespace

std::vector<proto::Flow> list_function_flows(Cluster& cluster, const proto::VSwitchView& vswitch,
                                             std::string_view function_name) {
  std::vector<proto::Flow> flows;
  proto::Query query;
  query.mutable_flows()->set_vswitch_id(vswitch.id());
  query.mutable_flows()->set_limit(256);
  do {
    const proto::QueryReply reply = cluster.get_switch(vswitch.primary()).answer_query(query);
    for (const proto::Flow& flow : reply.flows()) {
      if (flow.function() == function_name && flow.table().empty()) {
        flows.push_back(flow);
      } else if (flow.function() == function_name && flow.table() == "metered_ipv4") {
        flows.push_back(decode_metered_entry(flow));
      }
    }
    query.mutable_flows()->set_cursor(reply.next_cursor());
  } while (query.flows().cursor() != 0);
  return flows;
}

PacketCountBounds& get_flow_bounds(FlowBounds& bounds, const FlowTuple& tuple) {
  return bounds[{format_address(Address::from_parts(tuple.source, tuple.source_port)),
                 format_address(Address::from_parts(tuple.destination, tuple.destination_port))}];
}

void check_meters(Cluster& cluster, const Slice& slice, std::string_view meter_name,
                  const FlowBounds& bounds,
                  const std::function<bool(std::string_view vswitch_name,
                                           const FlowBounds::key_type&)>& is_required) {
  std::map<std::string_view, std::map<FlowBounds::key_type, uint64_t>> counts_by_vswitch;
  for (const proto::VSwitchView* shard : list_shard_views(slice.view)) {
    auto& counts = counts_by_vswitch[strip_shard_index(shard->name())];
    for (const proto::Flow& flow : list_function_flows(cluster, *shard, meter_name)) {
      FlowBounds::key_type key{fmt::format("{}:{}", flow.source(), flow.source_port()),
                               fmt::format("{}:{}", flow.destination(), flow.destination_port())};
      if (!bounds.contains(key)) {
        std::swap(key.first, key.second);
      }
      counts[key] += flow.packets();
    }
  }
  for (auto& [name, counts] : counts_by_vswitch) {
    for (const auto& [key, expected] : bounds) {
      if (!counts.contains(key) && !is_required(name, key)) {
        continue;
      }
      ++cluster.environment.counters["meters.checked"];
      const uint64_t count = counts[key];
      if (count < expected.delivered_count || count > expected.sent_count) {
        cluster.environment.report_violation(
            count < expected.delivered_count ? "P1.missing_state" : "P3.repeated_processing",
            "{}/{} metered {} packets from {} to {}; expected {} to {}", slice.spec.name(), name,
            count, key.first, key.second, expected.delivered_count, expected.sent_count);
      }
    }
  }
}

}  // namespace zinnia::simulation
