#include "planner/consolidation.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>
#include <utility>

#include "base/sort_by_key.h"
#include "planner/chains.h"
#include "planner/machine_loss.h"
#include "planner/site_packer.h"

namespace zinnia::planner {
namespace {

constexpr size_t kMaxSpareCount = 2;
// Chains are divided if that keeps fewer than this share of the switches in service.
constexpr double kDividedChainSwitchShare = 0.98;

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
        limits_(fleet.switches.size()),
        state_bytes_(fleet.switches.size()) {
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
      if (selected_site != kNoIndex && site != selected_site) {
        continue;
      }
      std::vector<Index> kept = consolidate_site(site);
      std::ranges::sort(kept);
      for (const Index host : assignment_.get_hosts(site)) {
        const Switch& candidate = fleet_.switches[host];
        const bool is_kept = std::ranges::binary_search(kept, host);
        if (is_kept && (candidate.is_standby || candidate.was_vacated)) {
          plan_.activated_switches.push_back(host);
        } else if (!is_kept && !candidate.is_standby) {
          plan_.vacated_switches.push_back(host);
        }
      }
    }
    std::ranges::sort(plan_.vacated_switches);
    assignment_.export_moves(plan_);
    return plan_;
  }

 private:
  // A replica stays if its vswitch cannot move, if its switch is cordoned, or if it alone exceeds
  // the switch's usable capacity.
  void classify_replicas(Index index, std::vector<Load>& fixed_loads) {
    const VSwitch& vswitch = fleet_.vswitches[index];
    const bool can_move = fleet_.can_move(index);
    for (Index replica_index = 0; replica_index < vswitch.replicas.size(); ++replica_index) {
      const Index host = vswitch.replicas[replica_index];
      const Load& load = vswitch.get_load(replica_index);
      SiteReplicas& site = sites_[fleet_.switches[host].site];
      is_occupied_[host] = true;
      state_bytes_[host] += vswitch.get_copy_bytes();
      if (!can_move || fleet_.switches[host].is_cordoned ||
          compute_utilization(load, limits_[host]) > 1) {
        is_required_[host] = true;
        fixed_loads[host] = fixed_loads[host] + load;
      } else {
        site.movable.push_back({index, replica_index, host, load, vswitch.get_copy_bytes()});
      }
      site.machine_count = std::max<size_t>(
          site.machine_count, std::ranges::count_if(vswitch.replicas, [&](Index other) {
            return fleet_.switches[other].site == fleet_.switches[host].site &&
                   fleet_.switches[other].accepts_replicas();
          }));
      // A replica on a cordoned switch needs a replacement too, if its machine is lost.
      if (!assignment_.get_hosts(fleet_.switches[host].site).empty()) {
        site.machine_count = std::max<size_t>(site.machine_count, 1);
      }
      // After a failover to the backups' site, the primary's site has to hold the backups.
      if (vswitch.site_diversity && fleet_.switches[host].accepts_replicas()) {
        site.machine_count = std::max(site.machine_count, vswitch.replicas.size() - 1);
      }
    }
  }

  // The order in which switches are kept: the required ones, and then the machines and racks take
  // turns. Each holds one replica of each vswitch, and the reserve must cover the largest machine.
  std::vector<Index> rank_hosts(Index site, const Load& total, const Load& largest_limit) const {
    std::vector<Index> hosts = assignment_.get_hosts(site);
    sort_by_key(hosts, [&](Index host) {
      return std::tuple(!is_required_[host], compute_utilization(total, limits_[host]),
                        !is_occupied_[host], fleet_.switches[host].is_standby, -state_bytes_[host],
                        -compute_utilization(assignment_.get_usage(host), largest_limit));
    });
    interleave_machines(
        hosts, std::ranges::count_if(hosts, [&](Index host) { return is_required_[host]; }));
    return hosts;
  }

  // Leaves the first `fixed_count` of `hosts` in front.
  void interleave_machines(std::vector<Index>& hosts, size_t fixed_count) const {
    std::map<Index, size_t> counts_by_machine;
    std::map<std::pair<Index, size_t>, size_t> counts_by_rack_and_position;
    std::map<Index, std::pair<size_t, size_t>> ranks;
    for (size_t index = 0; index < hosts.size(); ++index) {
      const Switch& host = fleet_.switches[hosts[index]];
      const size_t position = ++counts_by_machine[host.machine];
      const size_t rack_position =
          host.rack == kNoIndex ? 1 : ++counts_by_rack_and_position[{host.rack, position}];
      if (index >= fixed_count) {
        ranks[hosts[index]] = {position, rack_position};
      }
    }
    sort_by_key(hosts, [&](Index host) { return ranks[host]; });
  }

  // Steps of 1% bound the number of attempts.
  static size_t get_next_count(size_t count) { return count + 1 + count / 100; }

  // The shortest prefix of `hosts` with enough machines and summed capacity to lose one machine,
  // or one rack if the site has a rack for each replica.
  size_t compute_min_count(Index site, std::span<const Index> hosts, const Load& total) const {
    const size_t machine_count =
        std::min(sites_[site].machine_count + 1, count_machines(fleet_, hosts));
    const bool needs_rack_reserve =
        count_racks(fleet_, hosts) >= std::max<size_t>(sites_[site].machine_count, 2);
    const auto is_needed = [&](const Index& host) {
      const std::span earlier(hosts.data(), &host);
      return earlier.empty() || is_required_[host] ||
             count_machines(fleet_, earlier) < machine_count ||
             (needs_rack_reserve && !has_rack_reserve(fleet_, earlier, total, kFullUtilization)) ||
             (machine_count > 1 &&
              !has_machine_reserve(fleet_, earlier, total, fleet_.max_utilization));
    };
    return std::ranges::partition_point(hosts, is_needed) - hosts.begin();
  }

  // Packs onto the shortest possible prefix of `hosts` from `count` on, or onto the occupied
  // switches if they are fewer, which it moves to the front. Returns its length, or else zero.
  size_t pack_prefix(SitePacker& packer, std::vector<Index>& hosts, size_t count) const {
    std::vector<Index> occupied_first = hosts;
    sort_by_key(occupied_first, [&](Index host) { return !is_occupied_[host]; });
    const size_t occupied_count =
        std::ranges::count_if(hosts, [&](Index host) { return is_occupied_[host]; });
    // In a large site the last 1% would cost most of the time.
    count = std::min(count + count / 100, hosts.size());
    for (bool has_tried_occupied = false; count <= hosts.size(); count = get_next_count(count)) {
      if (count > occupied_count && !std::exchange(has_tried_occupied, true) &&
          packer.pack_replicas(std::span(occupied_first).first(occupied_count))) {
        hosts = std::move(occupied_first);
        interleave_machines(hosts, occupied_count);
        return occupied_count;
      }
      if (packer.pack_replicas(std::span(hosts).first(count))) {
        return count;
      }
    }
    return 0;
  }

  // An even packing may leave no gap for a large replica, so up to kMaxSpareCount of the first
  // `packed_count` of `hosts` are emptied.
  bool pack_for_machine_loss(SitePacker& packer, std::span<const Index> hosts,
                             size_t packed_count) {
    for (size_t spare_count = 0; spare_count <= std::min(kMaxSpareCount, packed_count - 1);
         ++spare_count) {
      packer.restore_origins();
      if (packer.pack_replicas(hosts.first(packed_count - spare_count)) &&
          find_critical_machine(fleet_, assignment_, hosts) == kNoIndex) {
        return true;
      }
    }
    return false;
  }

  // Returns the switches that stay in service. Spare ones among them are empty.
  std::vector<Index> consolidate_site(Index site) {
    if (sites_[site].machine_count == 0) {
      return {};
    }
    Load total{};
    Load largest_limit{};
    for (const Index host : assignment_.get_hosts(site)) {
      total = total + assignment_.get_usage(host);
      for (const Resource resource : kResources) {
        largest_limit[resource] = std::max(largest_limit[resource], limits_[host][resource]);
      }
    }
    std::vector<Index> hosts = rank_hosts(site, total, largest_limit);
    SitePacker packer(fleet_, assignment_, limits_, std::move(sites_[site].movable), largest_limit);
    const size_t packed_count = pack_prefix(packer, hosts, compute_min_count(site, hosts, total));
    size_t count = packed_count == 0
                       ? hosts.size()
                       : std::max(packed_count, compute_min_count(site, hosts, total));
    if (find_critical_machine(fleet_, assignment_, std::span(hosts).first(count)) != kNoIndex) {
      while (count < hosts.size() &&
             !pack_for_machine_loss(packer, std::span(hosts).first(count), packed_count)) {
        count = get_next_count(count);
      }
    }
    if (count < hosts.size()) {
      hosts.resize(count);
      return hosts;
    }
    packer.restore_origins();
    if (const Index machine = find_critical_machine(fleet_, assignment_, hosts);
        machine != kNoIndex) {
      plan_.critical_machines.push_back(machine);
    }
    return hosts;
  }

  const Fleet& fleet_;
  Assignment assignment_;
  std::vector<SiteReplicas> sites_;
  // By switch: holds any replica; holds one that cannot move; its usable capacity.
  std::vector<bool> is_occupied_;
  std::vector<bool> is_required_;
  std::vector<Load> limits_;
  // By switch: what emptying it would copy.
  std::vector<double> state_bytes_;
  Plan plan_;
};

}  // namespace

Plan plan_consolidation(const Fleet& fleet, Index site) {
  const MergedFleet merged(fleet);
  Plan plan = merged.expand_plan(Consolidation(merged.get_fleet()).build_plan(site));
  if (!merged.has_merged_chains()) {
    return plan;
  }
  const auto count_kept_switches = [&](const Plan& result) {
    const size_t former_count = std::ranges::count_if(fleet.switches, [&](const Switch& host) {
      return host.is_in_service() && (site == kNoIndex || host.site == site);
    });
    return static_cast<double>(former_count - result.vacated_switches.size() +
                               std::ranges::count_if(result.activated_switches, [&](Index host) {
                                 return fleet.switches[host].is_standby;
                               }));
  };
  Plan divided = Consolidation(fleet).build_plan(site);
  return count_kept_switches(divided) < kDividedChainSwitchShare * count_kept_switches(plan)
             ? divided
             : plan;
}

}  // namespace zinnia::planner
