#include "lab/cpu_reservation.h"

#include <array>
#include <set>
#include <string>

namespace zinnia::lab {

void reserve_packet_cpus(Scenario& scenario, const std::vector<int>& allowed_cpus) {
  constexpr std::array kOptions{"--packet-cpu", "--send-cpu"};
  std::set<int> reserved_cpus(scenario.traffic_cpus.begin(), scenario.traffic_cpus.end());
  reserved_cpus.insert(scenario.network.cpus.begin(), scenario.network.cpus.end());
  std::multiset<int> named_cpus(reserved_cpus.begin(), reserved_cpus.end());
  for (const NodeSpec& node : scenario.nodes) {
    named_cpus.insert(node.cpus.begin(), node.cpus.end());
  }
  bool has_packet_cpu = false;
  for (NodeSpec& node : scenario.nodes) {
    // One CPU is left for the control thread.
    for (size_t index = 0; node.kind != NodeSpec::Kind::kController && index < kOptions.size() &&
                           index + 1 < node.cpus.size() && named_cpus.count(node.cpus[index]) == 1;
         ++index) {
      node.options.insert(node.options.end(), {kOptions[index], std::to_string(node.cpus[index])});
      reserved_cpus.insert(node.cpus[index]);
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
