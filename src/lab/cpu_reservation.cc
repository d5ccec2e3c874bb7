#include "lab/cpu_reservation.h"

#include <set>
#include <string>

namespace zinnia::lab {

void reserve_packet_cpus(Scenario& scenario, const std::vector<int>& allowed_cpus) {
  std::set<int> reserved_cpus(scenario.traffic_cpus.begin(), scenario.traffic_cpus.end());
  reserved_cpus.insert(scenario.network.cpus.begin(), scenario.network.cpus.end());
  std::multiset<int> named_cpus(reserved_cpus.begin(), reserved_cpus.end());
  for (const NodeSpec& node : scenario.nodes) {
    named_cpus.insert(node.cpus.begin(), node.cpus.end());
  }
  bool has_packet_cpu = false;
  for (NodeSpec& node : scenario.nodes) {
    if (node.kind != NodeSpec::Kind::kController && node.cpus.size() > 1 &&
        named_cpus.count(node.cpus.front()) == 1) {
      node.options.insert(node.options.end(), {"--packet-cpu", std::to_string(node.cpus.front())});
      reserved_cpus.insert(node.cpus.front());
      has_packet_cpu = true;
    }
  }
  if (!has_packet_cpu) {
    return;
  }
  scenario.shared_cpus = allowed_cpus;
  std::erase_if(scenario.shared_cpus, [&](int cpu) { return reserved_cpus.contains(cpu); });
  for (NodeSpec& node : scenario.nodes) {
    if (node.cpus.empty()) {
      node.cpus = scenario.shared_cpus;
    }
  }
}

}  // namespace zinnia::lab
