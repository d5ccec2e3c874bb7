#include "planner/rebalance.h"

#include <algorithm>
#include <optional>

#include "base/sort_by_key.h"
#include "planner/chains.h"
#include "planner/home_return.h"

namespace zinnia::planner {
namespace {

// A move that frees a smaller share of the hot resource is made only if all moves suffice.
constexpr double kMinLoadReduction = 0.01;

struct LoadReduction {
  Endpoint endpoint;
  // Its new replicas or gateway.
  std::vector<Index> switches;
  // The amount of the hot resource that the move frees.
  double amount = 0;
  bool is_in_cooldown = false;
};

class Rebalance {
 public:
  explicit Rebalance(const Fleet& fleet)
      : fleet_(fleet), assignment_(fleet), endpoints_by_switch_(fleet.switches.size()) {
    for (Index index = 0; index < fleet.vswitches.size(); ++index) {
      if (fleet.can_move(index)) {
        for (const Index host : fleet.vswitches[index].replicas) {
          endpoints_by_switch_[host].push_back({false, index});
        }
      }
    }
    for (Index index = 0; index < fleet.attachments.size(); ++index) {
      endpoints_by_switch_[fleet.attachments[index].gateways.front()].push_back({true, index});
    }
  }

  Plan build_plan(double hot_utilization, Index site) {
    Plan plan;
    return_endpoints(fleet_, site, assignment_, plan);
    std::vector<Index> hotspots;
    for (Index host = 0; host < fleet_.switches.size(); ++host) {
      if (fleet_.switches[host].is_available &&
          (site == kNoIndex || fleet_.switches[host].site == site) &&
          assignment_.get_utilization(host) > hot_utilization) {
        hotspots.push_back(host);
      }
    }
    sort_by_key(hotspots, [&](Index host) { return -assignment_.get_utilization(host); });
    for (const Index host : hotspots) {
      const Load usage = assignment_.get_usage(host);
      for (const Resource resource : kResources) {
        if (usage[resource] > hot_utilization * fleet_.switches[host].capacity[resource]) {
          relieve_switch(host, resource);
        }
      }
    }
    std::erase_if(hotspots,
                  [&](Index host) { return assignment_.get_utilization(host) <= hot_utilization; });
    plan.remaining_hotspots = std::move(hotspots);
    assignment_.export_moves(plan);
    return plan;
  }

 private:
  // Exchanging roles with a backup copies no state, so it is preferred whenever it suffices.
  std::vector<LoadReduction> list_replica_reductions(Index index, Index host,
                                                     Resource resource) const {
    const VSwitch& vswitch = fleet_.vswitches[index];
    const std::vector<Index>& replicas = assignment_.get_replicas(index);
    const size_t replica_index = std::ranges::find(replicas, host) - replicas.begin();
    std::vector<LoadReduction> reductions;
    if (replica_index == replicas.size()) {
      return reductions;
    }
    const Index site = fleet_.switches[host].site;
    const Load role_load = vswitch.primary_load - vswitch.backup_load;
    for (size_t backup_index = 1; replica_index == 0 && backup_index < replicas.size();
         ++backup_index) {
      const Index backup = replicas[backup_index];
      if (fleet_.switches[backup].accepts_replicas() && fleet_.switches[backup].site == site &&
          assignment_.has_capacity(backup, role_load, fleet_.max_utilization) &&
          assignment_.preserves_racks(index, 0, backup)) {
        reductions.push_back(
            {{false, index}, replicas, role_load[resource], vswitch.is_in_cooldown});
        std::swap(reductions.back().switches[0], reductions.back().switches[backup_index]);
      }
    }
    sort_by_key(reductions, [&](const LoadReduction& reduction) {
      return assignment_.get_utilization(reduction.switches[0]);
    });
    const Index target =
        assignment_.find_target(index, replica_index, site, fleet_.max_utilization);
    if (target != kNoIndex) {
      reductions.push_back({{false, index},
                            replicas,
                            vswitch.get_load(replica_index)[resource],
                            vswitch.is_in_cooldown});
      reductions.back().switches[replica_index] = target;
    }
    return reductions;
  }

  std::vector<LoadReduction> list_attachment_reductions(Index index, Index host,
                                                        Resource resource) const {
    const Attachment& attachment = fleet_.attachments[index];
    const Index target = assignment_.find_gateway(index, fleet_.switches[host].site);
    if (target == kNoIndex || assignment_.get_gateways(index).front() != host) {
      return {};
    }
    return {{{true, index}, {target}, attachment.load[resource], attachment.is_in_cooldown}};
  }

  // Takes the smallest move that suffices, or else the largest one, and repeats. Endpoints in their
  // cooldown come last, and move only if the switch is overloaded.
  void relieve_switch(Index host, Resource resource) {
    const double capacity = fleet_.switches[host].capacity[resource];
    const double limit = fleet_.max_utilization[resource] * capacity;
    const bool is_overloaded =
        assignment_.get_usage(host)[resource] > kFullUtilization[resource] * capacity;
    while (assignment_.get_usage(host)[resource] > limit) {
      const double excess = assignment_.get_usage(host)[resource] - limit;
      const auto get_rank = [&](const LoadReduction& reduction) {
        return std::tuple(reduction.amount < std::min(excess, kMinLoadReduction * capacity),
                          reduction.is_in_cooldown, reduction.amount < excess,
                          std::abs(reduction.amount - excess));
      };
      std::optional<LoadReduction> best;
      double total_amount = 0;
      for (const Endpoint endpoint : endpoints_by_switch_[host]) {
        std::vector<LoadReduction> reductions =
            endpoint.is_attachment ? list_attachment_reductions(endpoint.index, host, resource)
                                   : list_replica_reductions(endpoint.index, host, resource);
        std::erase_if(reductions, [&](const LoadReduction& reduction) {
          return reduction.is_in_cooldown && !is_overloaded;
        });
        total_amount += reductions.empty() ? 0 : reductions.back().amount;
        for (LoadReduction& reduction : reductions) {
          if (reduction.amount > 0 && (!best || get_rank(reduction) < get_rank(*best))) {
            best = std::move(reduction);
          }
        }
      }
      if (!best || (best->amount < kMinLoadReduction * capacity && total_amount < excess)) {
        return;
      }
      if (best->endpoint.is_attachment) {
        assignment_.set_gateways(best->endpoint.index, std::move(best->switches));
      } else {
        assignment_.set_replicas(best->endpoint.index, std::move(best->switches));
      }
    }
  }

  const Fleet& fleet_;
  Assignment assignment_;
  // The endpoints that may move, by the switches that hold them at first.
  std::vector<std::vector<Endpoint>> endpoints_by_switch_;
};

}  // namespace

Plan plan_rebalance(const Fleet& fleet, double hot_utilization, Index site) {
  return plan_with_chains(
      fleet, [&](const Fleet& input) { return Rebalance(input).build_plan(hot_utilization, site); },
      [](const Plan& plan) {
        return static_cast<double>(plan.remaining_hotspots.size() +
                                   plan.rack_majority_vswitches.size());
      });
}

}  // namespace zinnia::planner
