#include "planner/rebalance.h"

#include <algorithm>
#include <optional>

#include "base/sort_by_key.h"
#include "planner/home_return.h"

namespace zinnia::planner {
namespace {

// A move that frees a smaller share of the hot resource is made only if all moves suffice.
constexpr double kMinRelief = 0.01;

struct Relief {
  Move move;
  // The amount of the hot resource that the move frees.
  double amount = 0;
};

class Rebalance {
 public:
  explicit Rebalance(const Fleet& fleet)
      : fleet_(fleet), assignment_(fleet), vswitches_by_switch_(fleet.switches.size()) {
    for (Index index = 0; index < fleet.vswitches.size(); ++index) {
      const VSwitch& vswitch = fleet.vswitches[index];
      if (fleet.can_move(index) && !vswitch.is_in_cooldown) {
        for (const Index host : vswitch.replicas) {
          vswitches_by_switch_[host].push_back(index);
        }
      }
    }
  }

  Plan build_plan(double hot_utilization, Index site) {
    std::vector<Index> returned = return_replicas(fleet_, site, assignment_);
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
    return {.moves = assignment_.list_moves(),
            .remaining_hotspots = std::move(hotspots),
            .returned_vswitches = std::move(returned)};
  }

 private:
  // Exchanging roles with a backup copies no state, so it is preferred whenever it suffices.
  std::vector<Relief> list_reliefs(Index index, Index host, Resource resource) const {
    const VSwitch& vswitch = fleet_.vswitches[index];
    const std::vector<Index>& replicas = assignment_.get_replicas(index);
    const size_t replica_index = std::ranges::find(replicas, host) - replicas.begin();
    std::vector<Relief> reliefs;
    if (replica_index == replicas.size()) {
      return reliefs;
    }
    const Index site = fleet_.switches[host].site;
    const Load role_load = vswitch.primary_load - vswitch.backup_load;
    for (size_t backup_index = 1; replica_index == 0 && backup_index < replicas.size();
         ++backup_index) {
      const Index backup = replicas[backup_index];
      if (fleet_.switches[backup].accepts_replicas() && fleet_.switches[backup].site == site &&
          assignment_.has_capacity(backup, role_load, fleet_.max_utilization)) {
        std::vector<Index>& exchanged =
            reliefs.emplace_back(Relief{{index, replicas}, role_load[resource]}).move.replicas;
        std::swap(exchanged[0], exchanged[backup_index]);
      }
    }
    sort_by_key(reliefs, [&](const Relief& relief) {
      return assignment_.get_utilization(relief.move.replicas[0]);
    });
    const Index target =
        assignment_.find_target(index, replica_index, site, fleet_.max_utilization);
    if (target != kNoIndex) {
      reliefs.push_back({{index, replicas}, vswitch.get_load(replica_index)[resource]});
      reliefs.back().move.replicas[replica_index] = target;
    }
    return reliefs;
  }

  // Takes the smallest move that suffices, or else the largest one, and repeats.
  void relieve_switch(Index host, Resource resource) {
    const double capacity = fleet_.switches[host].capacity[resource];
    const double limit = fleet_.max_utilization[resource] * capacity;
    while (assignment_.get_usage(host)[resource] > limit) {
      const double excess = assignment_.get_usage(host)[resource] - limit;
      const auto get_rank = [excess](const Relief& relief) {
        return std::pair(relief.amount < excess, std::abs(relief.amount - excess));
      };
      std::optional<Relief> best;
      double total_amount = 0;
      for (const Index vswitch : vswitches_by_switch_[host]) {
        std::vector<Relief> reliefs = list_reliefs(vswitch, host, resource);
        total_amount += reliefs.empty() ? 0 : reliefs.back().amount;
        for (Relief& relief : reliefs) {
          if (relief.amount > 0 && (!best || get_rank(relief) < get_rank(*best))) {
            best = std::move(relief);
          }
        }
      }
      if (!best || (best->amount < kMinRelief * capacity && total_amount < excess)) {
        return;
      }
      assignment_.set_replicas(best->move.vswitch, std::move(best->move.replicas));
    }
  }

  const Fleet& fleet_;
  Assignment assignment_;
  // The vswitches that may move, by the switches that hold their replicas at first.
  std::vector<std::vector<Index>> vswitches_by_switch_;
};

}  // namespace

Plan plan_rebalance(const Fleet& fleet, double hot_utilization, Index site) {
  return Rebalance(fleet).build_plan(hot_utilization, site);
}

}  // namespace zinnia::planner
