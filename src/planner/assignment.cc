#include "planner/assignment.h"

#include <algorithm>

namespace zinnia::planner {
namespace {

// In a cost, replicas and primaries count as resources with this capacity, so idle ones spread too.
constexpr double kNominalReplicaCapacity = 2000;
// What each sibling's primary on the same switch, or else on its machine, adds to a cost's factor.
constexpr double kSiblingSwitchWeight = 16;
constexpr double kSiblingMachineWeight = 2;

}  // namespace

Assignment::Assignment(const Fleet& fleet)
    : fleet_(fleet),
      replicas_(fleet.vswitches.size()),
      primary_counts_(fleet.switches.size()),
      replica_counts_(fleet.switches.size()),
      hosts_by_site_(fleet.site_rtts_ms.size()) {
  for (Index host = 0; host < fleet.switches.size(); ++host) {
    usages_.push_back(fleet.switches[host].background);
    for (const Resource resource : kResources) {
      if (const double capacity = fleet.switches[host].capacity[resource]; capacity != kInfinity) {
        largest_capacity_[resource] = std::max(largest_capacity_[resource], capacity);
      }
    }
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
    primary_counts_[current] -= replica_index == 0 ? 1 : 0;
    --replica_counts_[current];
  }
  if (host != kNoIndex) {
    usages_[host] = usages_[host] + load;
    primary_counts_[host] += replica_index == 0 ? 1 : 0;
    ++replica_counts_[host];
  }
  current = host;
}

void Assignment::promote_backup(Index vswitch, size_t replica_index) {
  const Index primary = replicas_[vswitch].front();
  set_replica(vswitch, 0, replicas_[vswitch][replica_index]);
  set_replica(vswitch, replica_index, primary);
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

double Assignment::compute_cost(Index vswitch, size_t replica_index, Index host) const {
  Load usage = usages_[host];
  int primary_count = primary_counts_[host];
  int replica_count = replica_counts_[host];
  const std::vector<Index>& replicas = replicas_[vswitch];
  if (const auto own = std::ranges::find(replicas, host); own != replicas.end()) {
    usage = usage - fleet_.vswitches[vswitch].get_load(own - replicas.begin());
    primary_count -= own == replicas.begin() ? 1 : 0;
    --replica_count;
  }
  double cost = (2 * replica_count + 1 + (replica_index == 0 ? 2 * primary_count + 1 : 0)) /
                (kNominalReplicaCapacity * kNominalReplicaCapacity);
  const Load& load = fleet_.vswitches[vswitch].get_load(replica_index);
  for (const Resource resource : kResources) {
    cost += (2 * usage[resource] + load[resource]) * load[resource] /
            (fleet_.switches[host].capacity[resource] * largest_capacity_[resource]);
  }
  double factor = 1;
  for (const Index sibling : fleet_.vswitches[vswitch].siblings) {
    const Index primary = replicas_[sibling].front();
    if (replica_index == 0 && primary != kNoIndex &&
        fleet_.switches[primary].machine == fleet_.switches[host].machine) {
      factor += primary == host ? kSiblingSwitchWeight : kSiblingMachineWeight;
    }
  }
  return cost * factor;
}

Index Assignment::find_target(Index vswitch, size_t replica_index, Index site,
                              const Load& max_utilization, std::span<const Index> excluded_hosts,
                              const std::function<double(Index)>& get_cost_factor) const {
  const Load& load = fleet_.vswitches[vswitch].get_load(replica_index);
  Index target = kNoIndex;
  std::pair lowest_rank(true, kInfinity);
  for (const Index host : hosts_by_site_[site]) {
    const std::pair rank(
        fleet_.switches[host].is_standby && replica_counts_[host] == 0,
        compute_cost(vswitch, replica_index, host) * (get_cost_factor ? get_cost_factor(host) : 1));
    if (rank < lowest_rank && host != replicas_[vswitch][replica_index] &&
        has_capacity(host, load, max_utilization) &&
        is_machine_free(vswitch, replica_index, host) &&
        std::ranges::count(excluded_hosts, host) == 0) {
      target = host;
      lowest_rank = rank;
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
