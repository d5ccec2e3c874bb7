#include "planner/assignment.h"

#include <algorithm>

namespace zinnia::planner {

double compute_utilization(const Load& usage, const Load& capacity) {
  double utilization = 0;
  for (const Resource resource : kResources) {
    utilization = std::max(utilization, usage[resource] / capacity[resource]);
  }
  return utilization;
}

Assignment::Assignment(const Fleet& fleet)
    : fleet_(fleet), replicas_(fleet.vswitches.size()), hosts_by_site_(fleet.site_rtts_ms.size()) {
  for (Index host = 0; host < fleet.switches.size(); ++host) {
    usages_.push_back(fleet.switches[host].background);
    if (fleet.switches[host].accepts_replicas()) {
      hosts_by_site_[fleet.switches[host].site].push_back(host);
    }
  }
  for (Index vswitch = 0; vswitch < fleet.vswitches.size(); ++vswitch) {
    set_replicas(vswitch, fleet.vswitches[vswitch].replicas);
  }
}

double Assignment::get_utilization(Index host) const {
  return compute_utilization(usages_[host], fleet_.switches[host].capacity);
}

void Assignment::set_replicas(Index vswitch, std::vector<Index> replicas) {
  for (size_t index = 0; index < replicas_[vswitch].size(); ++index) {
    set_replica(vswitch, index, kNoIndex);
  }
  replicas_[vswitch].resize(replicas.size(), kNoIndex);
  for (size_t index = 0; index < replicas.size(); ++index) {
    set_replica(vswitch, index, replicas[index]);
  }
}

void Assignment::set_replica(Index vswitch, size_t replica_index, Index host) {
  const Load& load = fleet_.vswitches[vswitch].get_load(replica_index);
  Index& current = replicas_[vswitch][replica_index];
  if (current != kNoIndex) {
    usages_[current] = usages_[current] - load;
  }
  if (host != kNoIndex) {
    usages_[host] = usages_[host] + load;
  }
  current = host;
}

bool Assignment::is_machine_free(Index vswitch, size_t replica_index, Index host) const {
  const std::vector<Index>& replicas = replicas_[vswitch];
  for (size_t index = 0; index < replicas.size(); ++index) {
    if (index != replica_index && replicas[index] != kNoIndex &&
        fleet_.switches[replicas[index]].machine == fleet_.switches[host].machine) {
      return false;
    }
  }
  return true;
}

bool Assignment::has_capacity(Index host, const Load& load, const Load& max_utilization) const {
  return std::ranges::all_of(kResources, [&](Resource resource) {
    return load[resource] <= 0 ||
           usages_[host][resource] + load[resource] <=
               max_utilization[resource] * fleet_.switches[host].capacity[resource];
  });
}

Index Assignment::find_target(Index vswitch, size_t replica_index, Index site,
                              const Load& max_utilization,
                              std::span<const Index> excluded_hosts) const {
  const Load& load = fleet_.vswitches[vswitch].get_load(replica_index);
  Index target = kNoIndex;
  double lowest_utilization = kInfinity;
  for (const Index host : hosts_by_site_[site]) {
    const double utilization =
        compute_utilization(usages_[host] + load, fleet_.switches[host].capacity);
    if (utilization < lowest_utilization && host != replicas_[vswitch][replica_index] &&
        has_capacity(host, load, max_utilization) &&
        is_machine_free(vswitch, replica_index, host) &&
        std::ranges::count(excluded_hosts, host) == 0) {
      target = host;
      lowest_utilization = utilization;
    }
  }
  return target;
}

std::vector<Move> Assignment::list_moves() const {
  std::vector<size_t> move_counts_by_site(hosts_by_site_.size());
  std::vector<std::pair<size_t, Index>> order;
  for (Index vswitch = 0; vswitch < replicas_.size(); ++vswitch) {
    const std::vector<Index>& before = fleet_.vswitches[vswitch].replicas;
    const std::vector<Index>& after = replicas_[vswitch];
    if (before.front() != after.front() || !std::ranges::is_permutation(before, after)) {
      order.emplace_back(move_counts_by_site[fleet_.switches[after.front()].site]++, vswitch);
    }
  }
  std::ranges::sort(order);
  std::vector<Move> moves;
  moves.reserve(order.size());
  for (const auto& [rank, vswitch] : order) {
    moves.push_back({vswitch, replicas_[vswitch]});
  }
  return moves;
}

}  // namespace zinnia::planner
