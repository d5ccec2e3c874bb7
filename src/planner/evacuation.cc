#include "planner/evacuation.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/sort_by_key.h"
#include "planner/machine_loss.h"

namespace zinnia::planner {
namespace {

// A backup's tables are already in use, so it is promoted at up to this multiple of the lowest
// cost.
constexpr double kPromotionCostRatio = 1.05;

class Evacuation {
 public:
  Evacuation(const Fleet& fleet, std::span<const Index> evacuated_switches,
             const EvacuationOptions& options)
      : fleet_(fleet),
        allow_degraded_(options.allow_degraded),
        full_utilization_(options.allow_overload ? kOverloadUtilization : kFullUtilization),
        assignment_(fleet),
        is_evacuated_(fleet.switches.size()),
        sites_by_distance_(fleet.site_rtts_ms.size()) {
    for (const Index host : evacuated_switches) {
      is_evacuated_[host] = true;
    }
  }

  Plan build_plan() {
    Plan plan;
    for (const Index vswitch : list_affected_vswitches()) {
      const std::vector<Index>& replicas = fleet_.vswitches[vswitch].replicas;
      const size_t replica_count = std::max<size_t>(replicas.size(), 2);
      if (!place_vswitch(vswitch, replica_count) &&
          !(allow_degraded_ && replica_count > 2 && place_vswitch(vswitch, 2))) {
        assignment_.set_replicas(vswitch, replicas);
        plan.unplaced_vswitches.push_back(vswitch);
      }
    }
    plan.moves = assignment_.list_moves();
    // A pinned vswitch has only reserved its capacity, and moves in a later plan.
    std::erase_if(plan.moves,
                  [&](const Move& move) { return fleet_.vswitches[move.vswitch].is_pinned; });
    std::set<Index> sites;
    for (const Move& move : plan.moves) {
      sites.insert(fleet_.switches[move.replicas.front()].site);
    }
    for (const Index site : sites) {
      const Index machine = find_critical_machine(fleet_, assignment_, assignment_.get_hosts(site));
      if (machine != kNoIndex) {
        plan.critical_machines.push_back(machine);
      }
    }
    return plan;
  }

 private:
  std::vector<Index> list_affected_vswitches() const {
    std::vector<Index> affected;
    for (Index index = 0; index < fleet_.vswitches.size(); ++index) {
      const VSwitch& vswitch = fleet_.vswitches[index];
      if (std::ranges::any_of(vswitch.replicas, [&](Index host) { return is_evacuated_[host]; })) {
        affected.push_back(index);
      }
    }
    sort_largest_first(fleet_, affected, [&](Index host) { return is_evacuated_[host]; });
    return affected;
  }

  const std::vector<Index>& get_sites_by_distance(Index origin) {
    std::vector<Index>& sites = sites_by_distance_[origin];
    if (sites.empty()) {
      sites.resize(fleet_.site_rtts_ms.size());
      std::iota(sites.begin(), sites.end(), 0);
      sort_by_key(sites, [&](Index site) {
        return std::pair(site != origin, fleet_.site_rtts_ms[origin][site]);
      });
    }
    return sites;
  }

  bool is_within_bounds(const VSwitch& vswitch, Index site) const {
    return (vswitch.required_site == kNoIndex || vswitch.required_site == site) &&
           std::ranges::all_of(vswitch.gateway_sites, [&](Index gateway_site) {
             return fleet_.site_rtts_ms[gateway_site][site] <= vswitch.max_rtt_ms;
           });
  }

  // Tries the primary's sites in order of distance, each first with and then without headroom.
  bool place_vswitch(Index index, size_t replica_count) {
    const VSwitch& vswitch = fleet_.vswitches[index];
    const Index origin = fleet_.switches[vswitch.replicas.front()].site;
    const bool moves_primary = is_evacuated_[vswitch.replicas.front()];
    const bool may_stay =
        !moves_primary || vswitch.required_site == kNoIndex || vswitch.required_site == origin;
    const auto place_in_site = [&](Index site) {
      return place_replicas(index, replica_count, site, fleet_.max_utilization,
                            vswitch.avoided_switches) ||
             place_without_headroom(index, replica_count, site);
    };
    const bool is_placed = std::ranges::any_of(get_sites_by_distance(origin), [&](Index site) {
      return (site == origin ? may_stay : moves_primary && is_within_bounds(vswitch, site)) &&
             place_in_site(site);
    });
    // A primary that is already outside `required_site` stays in its site as the last choice.
    return is_placed || (!may_stay && place_in_site(origin));
  }

  // Admits avoided switches as needed, those with the fewest failures first.
  bool place_without_headroom(Index index, size_t replica_count, Index site) {
    const std::vector<Index>& failures = fleet_.vswitches[index].avoided_switches;
    std::vector<Index> avoided = failures;
    for (int count = 1; !place_replicas(index, replica_count, site, full_utilization_, avoided);
         ++count) {
      if (avoided.empty()) {
        return false;
      }
      std::erase_if(avoided,
                    [&](Index host) { return std::ranges::count(failures, host) == count; });
    }
    return true;
  }

  Index choose_promoted_backup(Index index, Index site, const Load& max_utilization,
                               std::span<const Index> avoided) const {
    const VSwitch& vswitch = fleet_.vswitches[index];
    Index best = kNoIndex;
    for (const Index host : vswitch.replicas) {
      if (fleet_.switches[host].accepts_replicas() && fleet_.switches[host].site == site &&
          std::ranges::count(avoided, host) == 0 &&
          assignment_.has_capacity(host, vswitch.primary_load, max_utilization) &&
          (best == kNoIndex ||
           assignment_.compute_cost(index, 0, host) < assignment_.compute_cost(index, 0, best))) {
        best = host;
      }
    }
    return best;
  }

  // Assigns `primary` and the backups that can stay. Returns the index of the first missing backup.
  size_t keep_replicas(Index index, size_t replica_count, Index site, Index primary,
                       std::span<const Index> avoided) {
    const VSwitch& vswitch = fleet_.vswitches[index];
    std::vector<Index> replicas{primary};
    std::ranges::copy_if(vswitch.replicas, std::back_inserter(replicas), [&](Index host) {
      return host != primary && !is_evacuated_[host] && fleet_.switches[host].is_available &&
             std::ranges::count(avoided, host) == 0 &&
             !(vswitch.site_diversity && fleet_.switches[host].site == site);
    });
    const size_t kept_count = std::min(replicas.size(), replica_count);
    replicas.resize(replica_count, kNoIndex);
    assignment_.set_replicas(index, std::move(replicas));
    return kept_count;
  }

  // A promotion needs a new backup, so it copies as much as a primary on a new switch.
  Index choose_primary(Index index, size_t replica_count, Index site, const Load& max_utilization,
                       std::span<const Index> avoided) {
    assignment_.set_replicas(index, std::vector(replica_count, kNoIndex));
    const Index backup = choose_promoted_backup(index, site, max_utilization, avoided);
    keep_replicas(index, replica_count, site, kNoIndex, avoided);
    const Index other = assignment_.find_target(index, 0, site, max_utilization, avoided);
    if (backup == kNoIndex || other == kNoIndex) {
      return std::min(backup, other);
    }
    const bool is_promoted = fleet_.switches[other].is_standby ||
                             assignment_.compute_cost(index, 0, backup) <=
                                 kPromotionCostRatio * assignment_.compute_cost(index, 0, other);
    return is_promoted ? backup : other;
  }

  bool place_replicas(Index index, size_t replica_count, Index site, const Load& max_utilization,
                      std::span<const Index> avoided) {
    const VSwitch& vswitch = fleet_.vswitches[index];
    Index primary = vswitch.replicas.front();
    if (is_evacuated_[primary]) {
      primary = choose_primary(index, replica_count, site, max_utilization, avoided);
    }
    size_t next_index = keep_replicas(index, replica_count, site, primary, avoided);
    for (const Index backup_site : get_sites_by_distance(site)) {
      while (primary != kNoIndex && next_index < replica_count &&
             !(vswitch.site_diversity && backup_site == site)) {
        Index host =
            assignment_.find_target(index, next_index, backup_site, max_utilization, avoided);
        if (host == kNoIndex) {
          // A remote backup would add a WAN round trip to commits, which costs more than headroom.
          host =
              assignment_.find_target(index, next_index, backup_site, full_utilization_, avoided);
        }
        if (host == kNoIndex) {
          break;
        }
        assignment_.set_replica(index, next_index++, host);
      }
    }
    return primary != kNoIndex && next_index == replica_count;
  }

  const Fleet& fleet_;
  bool allow_degraded_;
  Load full_utilization_;
  Assignment assignment_;
  std::vector<bool> is_evacuated_;
  // Each is filled on first use.
  std::vector<std::vector<Index>> sites_by_distance_;
};

}  // namespace

Plan plan_evacuation(const Fleet& fleet, std::span<const Index> evacuated_switches,
                     const EvacuationOptions& options) {
  return Evacuation(fleet, evacuated_switches, options).build_plan();
}

}  // namespace zinnia::planner
