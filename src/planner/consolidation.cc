#include "planner/consolidation.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>
#include <utility>

#include "base/sort_by_key.h"
#include "planner/site_packer.h"

namespace zinnia::planner {
namespace {

struct SiteReplicas {
  std::vector<Replica> movable;
  // The most replicas that one vswitch has in the site.
  size_t machine_count = 0;
};

class Consolidation {
 public:
  explicit Consolidation(const Fleet& fleet)
      : fleet_(fleet),
        assignment_(fleet),
        sites_(fleet.site_rtts_ms.size()),
        is_occupied_(fleet.switches.size()),
        is_required_(fleet.switches.size()),
        limits_(fleet.switches.size()) {
    for (Index host = 0; host < fleet.switches.size(); ++host) {
      for (const Resource resource : kResources) {
        limits_[host][resource] =
            fleet.max_utilization[resource] * fleet.switches[host].capacity[resource];
      }
    }
    std::vector<Load> fixed_loads(fleet.switches.size());
    for (Index vswitch = 0; vswitch < fleet.vswitches.size(); ++vswitch) {
      classify_replicas(vswitch, fixed_loads);
    }
    for (Index host = 0; host < fleet.switches.size(); ++host) {
      for (const Resource resource : kResources) {
        limits_[host][resource] = std::max(limits_[host][resource], fixed_loads[host][resource]);
      }
    }
  }

  Plan build_plan(Index selected_site) {
    for (Index site = 0; site < sites_.size(); ++site) {
      if (selected_site == kNoIndex || site == selected_site) {
        pack_site(site);
      }
    }
    Plan plan{.moves = assignment_.list_moves()};
    std::vector<bool> is_used(fleet_.switches.size());
    for (Index vswitch = 0; vswitch < fleet_.vswitches.size(); ++vswitch) {
      for (const Index host : assignment_.get_replicas(vswitch)) {
        is_used[host] = true;
      }
    }
    for (Index host = 0; host < fleet_.switches.size(); ++host) {
      if (!is_used[host] && fleet_.switches[host].accepts_replicas() &&
          (selected_site == kNoIndex || fleet_.switches[host].site == selected_site)) {
        plan.vacated_switches.push_back(host);
      }
    }
    return plan;
  }

 private:
  // A replica stays if its vswitch cannot move, if its switch is cordoned, or if it alone exceeds
  // the switch's usable capacity.
  void classify_replicas(Index index, std::vector<Load>& fixed_loads) {
    const VSwitch& vswitch = fleet_.vswitches[index];
    const bool can_move =
        !vswitch.is_pinned && std::ranges::all_of(vswitch.replicas, [&](Index host) {
          return fleet_.switches[host].is_available;
        });
    for (Index replica_index = 0; replica_index < vswitch.replicas.size(); ++replica_index) {
      const Index host = vswitch.replicas[replica_index];
      const Load& load = vswitch.get_load(replica_index);
      is_occupied_[host] = true;
      if (!can_move || fleet_.switches[host].is_cordoned ||
          compute_utilization(load, limits_[host]) > 1) {
        is_required_[host] = true;
        fixed_loads[host] = fixed_loads[host] + load;
        continue;
      }
      SiteReplicas& site = sites_[fleet_.switches[host].site];
      site.movable.push_back({index, replica_index, host, load});
      site.machine_count = std::max<size_t>(
          site.machine_count, std::ranges::count_if(vswitch.replicas, [&](Index other) {
            return fleet_.switches[other].site == fleet_.switches[host].site &&
                   fleet_.switches[other].accepts_replicas();
          }));
    }
  }

  // Returns `count` of `hosts`, the earliest first, with at most `machine_limit` on each machine.
  // The limit rises if too few switches qualify.
  std::vector<Index> select_hosts(std::vector<Index> hosts, size_t count,
                                  size_t machine_limit) const {
    std::map<Index, size_t> counts_by_machine;
    std::map<Index, size_t> ranks;
    for (const Index host : hosts) {
      const size_t position = ++counts_by_machine[fleet_.switches[host].machine];
      ranks[host] = is_required_[host] ? 0 : std::max(position, machine_limit);
    }
    sort_by_key(hosts, [&](Index host) { return ranks[host]; });
    hosts.resize(count);
    return hosts;
  }

  void pack_site(Index site) {
    std::vector<Index> hosts = assignment_.get_hosts(site);
    if (sites_[site].movable.empty()) {
      return;
    }
    Load total{};
    Load largest_limit{};
    for (const Index host : hosts) {
      total = total + assignment_.get_usage(host);
      for (const Resource resource : kResources) {
        largest_limit[resource] = std::max(largest_limit[resource], limits_[host][resource]);
      }
    }
    sort_by_key(hosts, [&](Index host) {
      return std::tuple(!is_required_[host], compute_utilization(total, limits_[host]),
                        !is_occupied_[host],
                        -compute_utilization(assignment_.get_usage(host), largest_limit));
    });
    std::vector<Index> occupied_hosts;
    std::ranges::copy_if(hosts, std::back_inserter(occupied_hosts),
                         [&](Index host) { return is_occupied_[host]; });
    const size_t machine_count = sites_[site].machine_count;
    const size_t lower_bound = std::max(
        {machine_count, static_cast<size_t>(std::ceil(compute_utilization(total, largest_limit))),
         static_cast<size_t>(
             std::ranges::count_if(hosts, [&](Index host) { return is_required_[host]; }))});

    SitePacker packer(assignment_, limits_, std::move(sites_[site].movable), largest_limit);
    bool has_tried_occupied_hosts = false;
    // In a large site the last 1% would cost most of the time, and steps of 1% bound the attempts.
    for (size_t count = std::min(lower_bound + lower_bound / 100, hosts.size());
         count <= hosts.size(); count += 1 + count / 100) {
      if (count >= occupied_hosts.size() && !std::exchange(has_tried_occupied_hosts, true) &&
          packer.pack_replicas(occupied_hosts)) {
        return;
      }
      // A machine holds one replica of each vswitch, so further switches on it would be idle. The
      // second attempt moves more, and has the fewest anti-affinity conflicts.
      const size_t machine_limit = std::max<size_t>(count / machine_count, 1);
      if (packer.pack_replicas(select_hosts(hosts, count, machine_limit)) ||
          (machine_limit > 1 && packer.pack_replicas(select_hosts(hosts, count, 1)))) {
        return;
      }
    }
  }

  const Fleet& fleet_;
  Assignment assignment_;
  std::vector<SiteReplicas> sites_;
  // By switch: holds any replica; holds one that cannot move; its usable capacity.
  std::vector<bool> is_occupied_;
  std::vector<bool> is_required_;
  std::vector<Load> limits_;
};

}  // namespace

Plan plan_consolidation(const Fleet& fleet, Index site) {
  return Consolidation(fleet).build_plan(site);
}

}  // namespace zinnia::planner
