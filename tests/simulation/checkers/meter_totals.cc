#include "simulation/checkers/meter_totals.h"

#include "spec/shard_names.h"

namespace zinnia::simulation {

std::vector<proto::Flow> list_function_flows(Cluster& cluster, const proto::VSwitchView& vswitch,
                                             std::string_view function_name) {
  std::vector<proto::Flow> flows;
  proto::Query query;
  query.mutable_flows()->set_vswitch_id(vswitch.id());
  query.mutable_flows()->set_limit(256);
  do {
    const proto::QueryReply reply = cluster.get_switch(vswitch.primary()).answer_query(query);
    std::ranges::copy_if(reply.flows(), std::back_inserter(flows),
                         [&](const proto::Flow& flow) { return flow.function() == function_name; });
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
