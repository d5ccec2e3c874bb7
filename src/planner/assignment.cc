#include "planner/assignment.h"

#include <algorithm>
#include <tuple>

#include "base/sort_by_key.h"
#include "planner/chains.h"
#include "planner/delay.h"

namespace zinnia::planner {
namespace {

// In a cost, replicas and primaries count as resources with this capacity, so idle ones spread too.
constexpr double kNominalReplicaCapacity = 2000;
// What each sibling's primary on the same switch, or else on its machine, adds to a cost's factor.
constexpr double kSiblingSwitchWeight = 16;
constexpr double kSiblingMachineWeight = 2;
// The factor of a cost on the switch where a linked vswitch has a replica in the same role.
constexpr double kChainCostFactor = 0.7;

}  // namespace

Assignment::Assignment(const Fleet& fleet)
    : fleet_(fleet),
      replicas_(fleet.vswitches.size()),
      gateways_(fleet.attachments.size()),
      primary_counts_(fleet.switches.size()),
      replica_counts_(fleet.switches.size()),
      hosts_by_site_(fleet.site_rtts_ms.size()) {
  for (Index host = 0; host < fleet.switches.size(); ++host) {
    usages_.push_back(fleet.switches[host].background);
    incoming_bytes_.resize(
        std::max<size_t>(incoming_bytes_.size(), fleet.switches[host].machine + 1));
    has_racks_ |= fleet.switches[host].rack != kNoIndex;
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
  for (Index attachment = 0; attachment < fleet.attachments.size(); ++attachment) {
    set_gateways(attachment, fleet.attachments[attachment].gateways);
  }
}

std::span<const Index> Assignment::get_active_switches(Endpoint endpoint) const {
  return endpoint.is_attachment ? std::span(gateways_[endpoint.index])
                                : std::span(replicas_[endpoint.index]).first(1);
}

double Assignment::predict_utilization(Index host, const Load& load) const {
  return compute_utilization(usages_[host] + load, fleet_.switches[host].capacity);
}

double Assignment::get_utilization(Index host) const {
  return compute_utilization(usages_[host], fleet_.switches[host].capacity);
}

double Assignment::count_network_bytes(Index vswitch, Index host) const {
  const std::vector<Index>& replicas = fleet_.vswitches[vswitch].replicas;
  const bool has_local_source =
      host == replicas.front() ||
      std::ranges::any_of(std::span(replicas).subspan(1), [&](Index backup) {
        return fleet_.switches[backup].machine == fleet_.switches[host].machine;
      });
  return has_local_source ? 0 : fleet_.vswitches[vswitch].get_copy_bytes();
}

bool Assignment::joins_chain(Index vswitch, size_t replica_index, Index host) const {
  const VSwitch& own = fleet_.vswitches[vswitch];
  return std::ranges::any_of(own.chain, [&](Index other) {
    const std::vector<Index>& replicas = replicas_[other];
    return std::ranges::count(replicas, host) != 0 &&
           (replica_index == 0) == (replicas.front() == host) &&
           does_chain_fit(fleet_, own.primary_load + fleet_.vswitches[other].primary_load, host);
  });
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
    incoming_bytes_[fleet_.switches[current].machine] -= count_network_bytes(vswitch, current);
  }
  if (host != kNoIndex) {
    usages_[host] = usages_[host] + load;
    primary_counts_[host] += replica_index == 0 ? 1 : 0;
    ++replica_counts_[host];
    incoming_bytes_[fleet_.switches[host].machine] += count_network_bytes(vswitch, host);
  }
  current = host;
}

void Assignment::promote_backup(Index vswitch, size_t replica_index) {
  const Index primary = replicas_[vswitch].front();
  set_replica(vswitch, 0, replicas_[vswitch][replica_index]);
  set_replica(vswitch, replica_index, primary);
}

void Assignment::set_gateways(Index attachment, std::vector<Index> gateways) {
  const Load& load = fleet_.attachments[attachment].load;
  for (const Index gateway : gateways_[attachment]) {
    usages_[gateway] = usages_[gateway] - load;
  }
  for (const Index gateway : gateways) {
    usages_[gateway] = usages_[gateway] + load;
  }
  gateways_[attachment] = std::move(gateways);
}

int Assignment::compute_rack_risk(std::span<const Index> replicas) const {
  const auto get_rack = [&](size_t index) {
    return replicas[index] == kNoIndex ? kNoIndex : fleet_.switches[replicas[index]].rack;
  };
  return planner::compute_rack_risk(replicas.size(), [&](size_t first, size_t second) {
    return get_rack(first) != kNoIndex && get_rack(first) == get_rack(second);
  });
}

int Assignment::predict_rack_risk(Index vswitch, size_t replica_index, Index host) const {
  if (!has_racks_) {
    return 0;
  }
  std::vector<Index> replicas = replicas_[vswitch];
  std::ranges::replace(replicas, host, replicas_[vswitch][replica_index]);
  replicas[replica_index] = host;
  return compute_rack_risk(replicas);
}

bool Assignment::preserves_racks(Index vswitch, size_t replica_index, Index host) const {
  const std::vector<Index>& replicas = replicas_[vswitch];
  return !has_racks_ || predict_rack_risk(vswitch, replica_index, host) <=
                            compute_rack_risk(std::ranges::count(replicas, kNoIndex) == 0
                                                  ? replicas
                                                  : fleet_.vswitches[vswitch].replicas);
}

Fit Assignment::classify_fit(Index host, const Load& load) const {
  return planner::classify_fit(usages_[host] + load, fleet_.switches[host].capacity,
                               fleet_.max_utilization, fleet_.switches[host].is_standby);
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
  return cost * factor * (joins_chain(vswitch, replica_index, host) ? kChainCostFactor : 1);
}

Index Assignment::find_target(Index vswitch, size_t replica_index, Index site,
                              const Load& max_utilization, std::span<const Index> excluded_hosts,
                              const CostAdjuster& adjust_cost) const {
  const Load& load = fleet_.vswitches[vswitch].get_load(replica_index);
  Index target = kNoIndex;
  const Index current = replicas_[vswitch][replica_index];
  const bool is_local = current != kNoIndex && fleet_.switches[current].site == site;
  std::tuple lowest_rank(true, std::numeric_limits<int>::max(), true, kInfinity);
  for (const Index host : hosts_by_site_[site]) {
    const double cost = compute_cost(vswitch, replica_index, host);
    const std::tuple rank(fleet_.switches[host].is_stalling,
                          predict_rack_risk(vswitch, replica_index, host),
                          fleet_.switches[host].is_standby && replica_counts_[host] == 0,
                          adjust_cost ? adjust_cost(host, cost) : cost);
    if (rank < lowest_rank && host != current &&
        (!is_local || preserves_racks(vswitch, replica_index, host)) &&
        has_capacity(host, load, max_utilization) &&
        is_machine_free(vswitch, replica_index, host) &&
        std::ranges::count(excluded_hosts, host) == 0) {
      target = host;
      lowest_rank = rank;
    }
  }
  return target;
}

Index Assignment::find_gateway(Index attachment, Index site) const {
  const Load& load = fleet_.attachments[attachment].load;
  std::pair best(kInfinity, kNoIndex);
  for (const Index gateway : fleet_.attachments[attachment].targets) {
    if (fleet_.switches[gateway].site == site && gateway != gateways_[attachment].front() &&
        classify_fit(gateway, load) == Fit::kWithHeadroom) {
      best = std::min(best, {predict_utilization(gateway, load), gateway});
    }
  }
  return best.second;
}

void Assignment::export_moves(Plan& plan) const {
  for (Index vswitch = 0; vswitch < replicas_.size(); ++vswitch) {
    const std::vector<Index>& before = fleet_.vswitches[vswitch].replicas;
    const std::vector<Index>& after = replicas_[vswitch];
    if (compute_rack_risk(after) > 0) {
      plan.rack_majority_vswitches.push_back(vswitch);
    }
    if (before.front() != after.front() || !std::ranges::is_permutation(before, after)) {
      plan.moves.push_back({vswitch, after});
    }
  }
  sort_by_key(plan.moves, [&](const Move& move) {
    const VSwitch& vswitch = fleet_.vswitches[move.vswitch];
    return std::ranges::is_permutation(vswitch.replicas, move.replicas) ? 0
                                                                        : -vswitch.get_copy_bytes();
  });
  std::vector<size_t> move_counts_by_site(hosts_by_site_.size());
  sort_by_key(plan.moves, [&](const Move& move) {
    return move_counts_by_site[fleet_.switches[move.replicas.front()].site]++;
  });
  for (Index attachment = 0; attachment < gateways_.size(); ++attachment) {
    const Index gateway = gateways_[attachment].front();
    if (std::ranges::count(fleet_.attachments[attachment].gateways, gateway) == 0) {
      plan.attachment_moves.push_back({attachment, gateway});
    }
  }
  plan.delay_changes = list_delay_changes(fleet_, *this);
}

}  // namespace zinnia::planner
