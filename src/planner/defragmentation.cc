#include "planner/defragmentation.h"

#include <algorithm>
#include <tuple>

#include "base/sort_by_key.h"

namespace zinnia::planner {
namespace {

// Bounds the search in a site that is too full.
constexpr size_t kMaxDefragmentedHostCount = 16;

}  // namespace

double Defragmentation::compute_deficit(Index host, const Load& usage, const Load& load) const {
  double deficit = 0;
  for (const Resource resource : kResources) {
    if (load[resource] > 0) {
      const double share =
          (usage[resource] + load[resource]) / fleet_.switches[host].capacity[resource];
      deficit += std::max(share - max_utilization_[resource], 0.0);
    }
  }
  return deficit;
}

void Defragmentation::free_capacity(Index vswitch, size_t replica_index) {
  const Load& load = fleet_.vswitches[vswitch].get_load(replica_index);
  const Index site = fleet_.switches[assignment_.get_replicas(vswitch)[replica_index]].site;
  std::vector<Index> hosts = assignment_.get_hosts(site);
  std::erase_if(hosts, [&](Index host) {
    return !assignment_.is_machine_free(vswitch, replica_index, host) ||
           compute_deficit(host, {}, load) > 0;
  });
  sort_by_key(hosts, [&](Index host) {
    return std::tuple(std::ranges::count(fleet_.vswitches[vswitch].avoided_switches, host),
                      assignment_.predict_rack_risk(vswitch, replica_index, host),
                      compute_deficit(host, assignment_.get_usage(host), load));
  });
  hosts.resize(std::min(hosts.size(), kMaxDefragmentedHostCount));
  const size_t move_count = former_replicas_.size();
  for (const Index host : hosts) {
    while (!assignment_.has_capacity(host, load, max_utilization_) &&
           move_replica_off(host, load, vswitch)) {
    }
    if (assignment_.has_capacity(host, load, max_utilization_)) {
      assignment_.set_replica(vswitch, replica_index, host);
      return;
    }
    undo_moves(move_count);
  }
}

bool Defragmentation::move_replica_off(Index host, const Load& load, Index placed_vswitch) {
  const Load& usage = assignment_.get_usage(host);
  // The remaining deficit, the replica's size, its vswitch and its index.
  std::vector<std::tuple<double, double, Index, size_t>> candidates;
  for (Index index = 0; index < fleet_.vswitches.size(); ++index) {
    const std::vector<Index>& replicas = assignment_.get_replicas(index);
    const size_t replica_index = std::ranges::find(replicas, host) - replicas.begin();
    if (replica_index < replicas.size() && index != placed_vswitch && fleet_.can_move(index) &&
        may_move_vswitch_(index)) {
      const Load& freed = fleet_.vswitches[index].get_load(replica_index);
      candidates.emplace_back(compute_deficit(host, usage - freed, load),
                              compute_utilization(freed, fleet_.switches[host].capacity), index,
                              replica_index);
    }
  }
  std::ranges::sort(candidates);
  for (const auto& [deficit, size, index, replica_index] : candidates) {
    if (deficit >= compute_deficit(host, usage, load)) {
      break;
    }
    const Index target =
        assignment_.find_target(index, replica_index, fleet_.switches[host].site, max_utilization_,
                                fleet_.vswitches[index].avoided_switches);
    if (target != kNoIndex) {
      former_replicas_.push_back({index, assignment_.get_replicas(index)});
      assignment_.set_replica(index, replica_index, target);
      return true;
    }
  }
  return false;
}

void Defragmentation::undo_moves(size_t kept_count) {
  for (; former_replicas_.size() > kept_count; former_replicas_.pop_back()) {
    assignment_.set_replicas(former_replicas_.back().vswitch, former_replicas_.back().replicas);
  }
}

}  // namespace zinnia::planner
