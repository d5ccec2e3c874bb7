#include "planner/fleet.h"

#include <algorithm>

#include "base/sort_by_key.h"

namespace zinnia::planner {

bool Fleet::can_move(Index vswitch) const {
  return !vswitches[vswitch].is_pinned &&
         std::ranges::all_of(vswitches[vswitch].replicas,
                             [&](Index host) { return switches[host].is_available; });
}

void sort_largest_first(const Fleet& fleet, std::vector<Index>& vswitches,
                        const std::function<bool(Index)>& is_vacated) {
  sort_by_key(vswitches, [&](Index index) {
    const VSwitch& vswitch = fleet.vswitches[index];
    return -compute_utilization(
        is_vacated(vswitch.replicas.front()) ? vswitch.primary_load : vswitch.backup_load,
        fleet.switches[vswitch.replicas.front()].capacity);
  });
}

double compute_utilization(const Load& usage, const Load& capacity) {
  double utilization = 0;
  for (const Resource resource : kResources) {
    utilization = std::max(utilization, usage[resource] / capacity[resource]);
  }
  return utilization;
}

bool exceeds_limit(const Load& usage, const Load& capacity, const Load& max_utilization) {
  return std::ranges::any_of(kResources, [&](Resource resource) {
    return usage[resource] > max_utilization[resource] * capacity[resource];
  });
}

void complete_site_rtts(std::vector<std::vector<double>>& site_rtts_ms) {
  const std::vector<std::vector<double>> known_rtts_ms = site_rtts_ms;
  for (size_t via = 0; via < site_rtts_ms.size(); ++via) {
    site_rtts_ms[via][via] = 0;
    for (std::vector<double>& row : site_rtts_ms) {
      for (size_t to = 0; row[via] != kInfinity && to < row.size(); ++to) {
        row[to] = std::min(row[to], row[via] + site_rtts_ms[via][to]);
      }
    }
  }
  // Tunnels are direct, so a shorter path through a third site does not lower a known RTT.
  for (size_t from = 0; from < known_rtts_ms.size(); ++from) {
    for (size_t to = 0; to < known_rtts_ms.size(); ++to) {
      if (from != to && known_rtts_ms[from][to] != kInfinity) {
        site_rtts_ms[from][to] = known_rtts_ms[from][to];
      }
    }
  }
}

}  // namespace zinnia::planner
