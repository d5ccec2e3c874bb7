#pragma once

#include "simulation/cluster.h"
#include "simulation/tenant_frame.h"

namespace zinnia::simulation {

// The entries of one function, as the primary of `vswitch` lists them.
std::vector<proto::Flow> list_function_flows(Cluster& cluster, const proto::VSwitchView& vswitch,
                                             std::string_view function_name);

// A lost packet may or may not have passed a meter.
struct PacketCountBounds {
  uint64_t delivered_count = 0;
  uint64_t sent_count = 0;
};
// By the flow's source and destination, each as ADDRESS:PORT.
using FlowBounds = std::map<std::pair<std::string, std::string>, PacketCountBounds>;
PacketCountBounds& get_flow_bounds(FlowBounds& bounds, const FlowTuple& tuple);

// P1 and P3: the meter of each vswitch, summed over its shards, has counted every delivered packet
// of a flow, and no packet twice. `is_required` says whether a flow must have an entry there.
void check_meters(Cluster& cluster, const Slice& slice, std::string_view meter_name,
                  const FlowBounds& bounds,
                  const std::function<bool(std::string_view vswitch_name,
                                           const FlowBounds::key_type&)>& is_required);

}  // namespace zinnia::simulation
