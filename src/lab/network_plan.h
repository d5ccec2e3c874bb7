#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "lab/network_model.h"
#include "lab/topology.h"

namespace zinnia::lab {

// The network emulation that a scenario needs from its start.
struct NetworkPlan {
  // By channel, the nodes whose traffic a link or an event can affect: the switches for tunnels and
  // controller connections, and the controllers for the store. All other traffic is direct.
  std::map<proto::Channel, NodeNames> proxied_nodes;
  // One for each pair of sites that has a link.
  std::vector<NetworkRule> rules;
  // The rate of each pair of sites whose link is `declared`.
  std::map<std::pair<std::string, std::string>, uint64_t> declared_bits_per_s;
  std::vector<int> cpus;
  uint64_t seed = 0;
};

// Error messages start with the path of the field at fault.
absl::StatusOr<NetworkPlan> plan_network(const proto::Scenario& file,
                                         const std::vector<NodeSpec>& nodes);
absl::Status validate_impairment(const std::string& path, const proto::Impairment& impairment);

// The channels that a `partition` or `impair` event affects.
std::set<proto::Channel> get_channels(const proto::Event::Fault& fault);

}  // namespace zinnia::lab
