#include "planner/evacuation.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "base/sort_by_key.h"
#include "planner/chains.h"
#include "planner/defragmentation.h"
#include "planner/delay.h"
#include "planner/machine_loss.h"
#include "planner/slice_filter.h"

namespace zinnia::planner {
namespace {

// A backup's tables are already in use, so it is promoted at up to this multiple of the lowest
// cost.
constexpr double kPromotionCostRatio = 1.05;
// Among gateways whose utilizations are this close, the attachment counts decide.
constexpr double kLevelWidth = 0.1;
// In a cost, the bytes that a machine receives count as a resource with this capacity.
constexpr double kNominalIncomingBytes = 1e9;

struct SetShape {
  size_t replica_count = 0;
  bool site_diversity = false;
};

class Evacuation {
 public:
  Evacuation(const Fleet& fleet, std::span<const Index> evacuated_switches,
             const EvacuationOptions& options)
      : fleet_(fleet),
        allow_degraded_(options.allow_degraded),
        target_sites_(options.target_sites),
        full_utilization_(options.allow_overload ? kOverloadUtilization : kFullUtilization),
        assignment_(fleet),
        slice_filter_(fleet.slice_filter),
        is_evacuated_(fleet.switches.size()),
        sites_by_distance_(fleet.site_rtts_ms.size()) {
    for (const Index host : evacuated_switches) {
      is_evacuated_[host] = true;
    }
  }

  Plan build_plan() {
    Plan plan;
    remove_lanes();
    std::set<Index> failed_slices;
    for (const Index vswitch : list_affected_vswitches()) {
      if (!place_vswitch(vswitch, kNoIndex) && !place_after_defragmentation(vswitch)) {
        plan.unplaced_vswitches.push_back(vswitch);
        if (has_rtt_bound(vswitch)) {
          failed_slices.insert(fleet_.vswitches[vswitch].slice);
        }
      }
    }
    for (const Index slice : failed_slices) {
      if (place_in_one_site(fleet_.slices[slice])) {
        std::erase_if(plan.unplaced_vswitches,
                      [&](Index vswitch) { return fleet_.vswitches[vswitch].slice == slice; });
      }
    }
    place_attachments(plan);
    assignment_.export_moves(plan);
    // The moves that free capacity come first, because others wait for them.
    sort_by_key(plan.moves, [&](const Move& move) { return is_affected(move.vswitch); });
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
  bool is_affected(Index index) const {
    return std::ranges::any_of(fleet_.vswitches[index].replicas,
                               [&](Index host) { return is_evacuated_[host]; });
  }

  std::vector<Index> list_affected_vswitches() const {
    std::vector<Index> affected;
    for (Index index = 0; index < fleet_.vswitches.size(); ++index) {
      if (is_affected(index)) {
        affected.push_back(index);
      }
    }
    sort_largest_first(fleet_, affected, [&](Index host) { return is_evacuated_[host]; });
    if (!target_sites_.empty()) {
      // A slice without a bound must not take the only site that another one can use.
      sort_by_key(affected, [&](Index index) { return !has_rtt_bound(index); });
    }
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

  Index get_site(Index host) const { return fleet_.switches[host].site; }

  bool is_target_site(Index site) const {
    return target_sites_.empty() || std::ranges::count(target_sites_, site) != 0;
  }

  bool has_rtt_bound(Index vswitch) const {
    const Index slice = fleet_.vswitches[vswitch].slice;
    return slice != kNoIndex && fleet_.slices[slice].max_rtt_ms != kInfinity;
  }

  bool is_unplaced(Endpoint endpoint) const {
    const Index host = assignment_.get_active_switches(endpoint).front();
    return host == kNoIndex || is_evacuated_[host];
  }

  void remove_lanes() {
    for (Index index = 0; index < fleet_.attachments.size(); ++index) {
      std::vector<Index> gateways = fleet_.attachments[index].gateways;
      if (std::erase_if(gateways, [&](Index host) { return is_evacuated_[host]; }) != 0 &&
          !gateways.empty()) {
        assignment_.set_gateways(index, std::move(gateways));
      }
    }
  }

  // The targets that keep the RTT bound of every primary whose site is decided.
  std::vector<Index> list_valid_gateways(Index index) const {
    const Attachment& attachment = fleet_.attachments[index];
    std::vector<Index> gateways;
    std::ranges::copy_if(attachment.targets, std::back_inserter(gateways), [&](Index gateway) {
      return !is_evacuated_[gateway] && is_target_site(get_site(gateway)) &&
             std::ranges::all_of(fleet_.slices[attachment.slice].vswitches, [&](Index vswitch) {
               return is_unplaced({false, vswitch}) ||
                      keeps_rtt_bound(fleet_, vswitch,
                                      get_site(assignment_.get_replicas(vswitch).front()), index,
                                      gateway);
             });
    });
    return gateways;
  }

  void place_attachments(Plan& plan) {
    std::vector<Index> indexes;
    std::vector<size_t> counts(fleet_.switches.size());
    for (Index index = 0; index < fleet_.attachments.size(); ++index) {
      for (const Index gateway : assignment_.get_gateways(index)) {
        ++counts[gateway];
      }
      if (is_unplaced({true, index}) && !fleet_.attachments[index].targets.empty()) {
        indexes.push_back(index);
      }
    }
    sort_by_key(indexes, [&](Index index) { return -fleet_.attachments[index].load[kPackets]; });
    for (const Index index : indexes) {
      const Attachment& attachment = fleet_.attachments[index];
      std::vector<Index> gateways = list_valid_gateways(index);
      const Index origin = get_site(attachment.gateways.front());
      sort_by_key(gateways, [&](Index gateway) {
        const Index site = get_site(gateway);
        const Fit fit = assignment_.classify_fit(gateway, attachment.load);
        return std::tuple(
            fit == Fit::kOverloaded, site != origin, sum_link_rtts_ms(attachment.neighbors, site),
            fit,
            std::floor(assignment_.predict_utilization(gateway, attachment.load) / kLevelWidth),
            counts[gateway]);
      });
      const auto target = std::ranges::find_if(gateways, [&](Index gateway) {
        assignment_.set_gateways(index, {gateway});
        return admit_slice(fleet_, assignment_, attachment.slice, slice_filter_);
      });
      if (target != gateways.end()) {
        ++counts[*target];
      } else {
        assignment_.set_gateways(index, attachment.gateways);
        plan.unplaced_attachments.push_back(index);
      }
    }
  }

  // Whole milliseconds, so that jitter does not decide between equally distant sites. An unplaced
  // attachment counts with its nearest valid gateway, and an unplaced vswitch does not count.
  double sum_link_rtts_ms(const std::vector<Endpoint>& neighbors, Index site) const {
    double sum_ms = 0;
    for (const Endpoint neighbor : neighbors) {
      if (!is_unplaced(neighbor)) {
        sum_ms += find_max_rtt_ms(fleet_, site, assignment_.get_active_switches(neighbor));
      } else if (neighbor.is_attachment) {
        double rtt_ms = kInfinity;
        for (const Index gateway : list_valid_gateways(neighbor.index)) {
          rtt_ms = std::min(rtt_ms, fleet_.site_rtts_ms[site][get_site(gateway)]);
        }
        sum_ms += rtt_ms;
      }
    }
    return std::floor(sum_ms);
  }

  // Adjacent unplaced vswitches will follow the first one, so their neighbors count as its own.
  std::vector<Endpoint> list_group_neighbors(Index index) const {
    std::set<Endpoint> visited{{false, index}};
    std::vector<Endpoint> endpoints{{false, index}};
    for (size_t next = 0; next < endpoints.size(); ++next) {
      if (const Endpoint endpoint = endpoints[next];
          !endpoint.is_attachment && is_unplaced(endpoint)) {
        std::ranges::copy_if(fleet_.vswitches[endpoint.index].neighbors,
                             std::back_inserter(endpoints),
                             [&](Endpoint neighbor) { return visited.insert(neighbor).second; });
      }
    }
    return endpoints;
  }

  // Whether each attachment of the slice has, or can get, a gateway within the bound of `site`.
  bool is_within_rtt_bound(Index index, Index site) const {
    return !has_rtt_bound(index) ||
           std::ranges::all_of(
               fleet_.slices[fleet_.vswitches[index].slice].attachments, [&](Index attachment) {
                 const auto is_valid = [&](Index gateway) {
                   return keeps_rtt_bound(fleet_, index, site, attachment, gateway);
                 };
                 const std::vector<Index> targets = is_unplaced({true, attachment})
                                                        ? list_valid_gateways(attachment)
                                                        : std::vector<Index>();
                 return targets.empty()
                            ? std::ranges::all_of(assignment_.get_gateways(attachment), is_valid)
                            : std::ranges::any_of(targets, is_valid);
               });
  }

  // The other sites to which an unplaced primary may move, best first.
  std::vector<Index> list_remote_sites(Index index, Index preferred_site) {
    const VSwitch& vswitch = fleet_.vswitches[index];
    const Index origin = get_site(vswitch.replicas.front());
    const Index required_site = target_sites_.empty() ? vswitch.required_site : kNoIndex;
    std::vector<Index> sites = get_sites_by_distance(origin);
    std::erase_if(sites, [&](Index site) {
      return site == origin || !is_target_site(site) ||
             (required_site != kNoIndex && site != required_site) ||
             !is_within_rtt_bound(index, site);
    });
    const std::vector<Endpoint> neighbors = list_group_neighbors(index);
    sort_by_key(sites, [&](Index site) {
      return std::pair(site != preferred_site, sum_link_rtts_ms(neighbors, site));
    });
    return sites;
  }

  // The first primary of a slice restricts its gateways, and those restrict the other primaries.
  // This tries each site as the preferred one of all, and changes nothing if none works.
  bool place_in_one_site(const Slice& slice) {
    std::vector<Move> former;
    for (const Index index : slice.vswitches) {
      if (is_affected(index)) {
        former.push_back({index, assignment_.get_replicas(index)});
      }
    }
    for (Index site = 0; site < fleet_.site_rtts_ms.size() && former.size() > 1; ++site) {
      for (const Move& move : former) {
        assignment_.set_replicas(move.vswitch, fleet_.vswitches[move.vswitch].replicas);
      }
      if (is_target_site(site) && std::ranges::all_of(former, [&](const Move& move) {
            return place_vswitch(move.vswitch, site);
          })) {
        return true;
      }
    }
    for (const Move& move : former) {
      assignment_.set_replicas(move.vswitch, move.replicas);
    }
    return false;
  }

  // Frees capacity for each evacuated replica in its site, by moving smaller ones of vswitches that
  // the evacuation does not affect. Changes nothing if it fails.
  bool place_after_defragmentation(Index index) {
    for (const Load& max_utilization : {fleet_.max_utilization, full_utilization_}) {
      Defragmentation defragmentation(fleet_, assignment_, max_utilization,
                                      [&](Index other) { return !is_affected(other); });
      const std::vector<Index>& replicas = fleet_.vswitches[index].replicas;
      for (size_t replica_index = 0; replica_index < replicas.size(); ++replica_index) {
        if (is_evacuated_[replicas[replica_index]]) {
          defragmentation.free_capacity(index, replica_index);
        }
      }
      assignment_.set_replicas(index, replicas);
      if (defragmentation.has_moves() && place_vswitch(index, kNoIndex)) {
        return true;
      }
      defragmentation.undo_moves();
    }
    return false;
  }

  Index find_target(Index index, size_t replica_index, Index site, const Load& max_utilization,
                    std::span<const Index> avoided) const {
    return assignment_.find_target(
        index, replica_index, site, max_utilization, avoided, [&](Index host, double cost) {
          const double bytes = assignment_.count_network_bytes(index, host);
          return cost + (2 * assignment_.get_incoming_bytes(host) + bytes) * bytes /
                            (kNominalIncomingBytes * kNominalIncomingBytes);
        });
  }

  // Restores the present replicas if it fails.
  bool place_vswitch(Index index, Index preferred_site) {
    const VSwitch& vswitch = fleet_.vswitches[index];
    const size_t replica_count = std::max<size_t>(vswitch.replicas.size(), 2);
    const auto place_any_count = [&](bool site_diversity) {
      return place_set(index, {replica_count, site_diversity}, preferred_site) ||
             (allow_degraded_ && replica_count > 2 &&
              place_set(index, {2, site_diversity}, preferred_site));
    };
    return place_any_count(vswitch.site_diversity) ||
           (allow_degraded_ && vswitch.site_diversity && place_any_count(false));
  }

  bool place_set(Index index, SetShape shape, Index preferred_site) {
    const VSwitch& vswitch = fleet_.vswitches[index];
    const Index origin = get_site(vswitch.replicas.front());
    if (!is_evacuated_[vswitch.replicas.front()]) {
      return place_in_site(index, shape, origin);
    }
    const bool may_stay = (vswitch.required_site == kNoIndex || vswitch.required_site == origin) &&
                          is_within_rtt_bound(index, origin);
    // A primary whose own site is outside its bounds stays there as the last choice.
    return (may_stay && place_in_site(index, shape, origin)) ||
           std::ranges::any_of(list_remote_sites(index, preferred_site),
                               [&](Index site) { return place_in_site(index, shape, site); }) ||
           (!may_stay && place_in_site(index, shape, origin));
  }

  // Restores the present replicas if it fails.
  bool place_in_site(Index index, SetShape shape, Index site) {
    if (choose_switches(index, shape, site) &&
        admit_slice(fleet_, assignment_, fleet_.vswitches[index].slice, slice_filter_)) {
      return true;
    }
    assignment_.set_replicas(index, fleet_.vswitches[index].replicas);
    return false;
  }

  // Gives up headroom if nothing else fits, or if that lowers the rack risk.
  bool choose_switches(Index index, SetShape shape, Index site) {
    const VSwitch& vswitch = fleet_.vswitches[index];
    if (place_replicas(index, shape, site, fleet_.max_utilization, vswitch.avoided_switches)) {
      const std::vector<Index> replicas = assignment_.get_replicas(index);
      const int risk = assignment_.compute_rack_risk(replicas);
      if (risk > 0 &&
          !(place_replicas(index, shape, site, full_utilization_, vswitch.avoided_switches) &&
            assignment_.compute_rack_risk(assignment_.get_replicas(index)) < risk)) {
        assignment_.set_replicas(index, replicas);
      }
      return true;
    }
    return place_without_headroom(index, shape, site);
  }

  // Admits avoided switches as needed, those with the fewest failures first.
  bool place_without_headroom(Index index, SetShape shape, Index site) {
    const std::vector<Index>& failures = fleet_.vswitches[index].avoided_switches;
    std::vector<Index> avoided = failures;
    for (int count = 1; !place_replicas(index, shape, site, full_utilization_, avoided); ++count) {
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
      if (fleet_.switches[host].accepts_replicas() && !fleet_.switches[host].is_stalling &&
          fleet_.switches[host].site == site && std::ranges::count(avoided, host) == 0 &&
          assignment_.has_capacity(host, vswitch.primary_load, max_utilization) &&
          (best == kNoIndex ||
           assignment_.compute_cost(index, 0, host) < assignment_.compute_cost(index, 0, best))) {
        best = host;
      }
    }
    return best;
  }

  // Assigns `primary` and the backups that can stay. Returns the index of the first missing backup.
  size_t keep_replicas(Index index, SetShape shape, Index site, Index primary,
                       std::span<const Index> avoided) {
    const VSwitch& vswitch = fleet_.vswitches[index];
    std::vector<Index> replicas{primary};
    std::ranges::copy_if(vswitch.replicas, std::back_inserter(replicas), [&](Index host) {
      return host != primary && !is_evacuated_[host] && fleet_.switches[host].is_available &&
             std::ranges::count(avoided, host) == 0 &&
             !(shape.site_diversity && fleet_.switches[host].site == site);
    });
    const size_t kept_count = std::min(replicas.size(), shape.replica_count);
    replicas.resize(shape.replica_count, kNoIndex);
    assignment_.set_replicas(index, std::move(replicas));
    return kept_count;
  }

  // A promotion needs a new backup, so it copies as much as a primary on a new switch.
  Index choose_primary(Index index, SetShape shape, Index site, const Load& max_utilization,
                       std::span<const Index> avoided) {
    assignment_.set_replicas(index, std::vector(shape.replica_count, kNoIndex));
    const Index backup = choose_promoted_backup(index, site, max_utilization, avoided);
    keep_replicas(index, shape, site, kNoIndex, avoided);
    const Index other = find_target(index, 0, site, max_utilization, avoided);
    if (backup == kNoIndex || other == kNoIndex) {
      return std::min(backup, other);
    }
    const bool shares_rack = assignment_.predict_rack_risk(index, 0, other) >
                             assignment_.compute_rack_risk(assignment_.get_replicas(index));
    // Of two backups in one rack, neither should become the primary.
    if (!shares_rack && assignment_.compute_rack_risk(assignment_.get_replicas(index)) > 0) {
      return other;
    }
    const bool is_promoted = fleet_.switches[other].is_standby || shares_rack ||
                             assignment_.compute_cost(index, 0, backup) <=
                                 kPromotionCostRatio * assignment_.compute_cost(index, 0, other);
    return is_promoted ? backup : other;
  }

  bool place_replicas(Index index, SetShape shape, Index site, const Load& max_utilization,
                      std::span<const Index> avoided) {
    const VSwitch& vswitch = fleet_.vswitches[index];
    Index primary = vswitch.replicas.front();
    if (is_evacuated_[primary]) {
      primary = choose_primary(index, shape, site, max_utilization, avoided);
    }
    size_t next_index = keep_replicas(index, shape, site, primary, avoided);
    for (const Index backup_site : get_sites_by_distance(site)) {
      while (primary != kNoIndex && next_index < shape.replica_count &&
             (backup_site == site ? !shape.site_diversity : is_target_site(backup_site))) {
        Index host = find_target(index, next_index, backup_site, max_utilization, avoided);
        if (host == kNoIndex) {
          // A remote backup would add a WAN round trip to commits, which costs more than headroom.
          host = find_target(index, next_index, backup_site, full_utilization_, avoided);
        }
        if (host == kNoIndex) {
          break;
        }
        assignment_.set_replica(index, next_index++, host);
      }
    }
    return primary != kNoIndex && next_index == shape.replica_count;
  }

  const Fleet& fleet_;
  bool allow_degraded_;
  std::vector<Index> target_sites_;
  Load full_utilization_;
  Assignment assignment_;
  SliceFilter slice_filter_;
  std::vector<bool> is_evacuated_;
  // Each is filled on first use.
  std::vector<std::vector<Index>> sites_by_distance_;
};

// An unplaced vswitch outweighs any number that change their sites or share a rack.
double measure_evacuation_defect(const Fleet& fleet, const Plan& plan) {
  const auto get_site = [&](Index host) { return fleet.switches[host].site; };
  return static_cast<double>(2 * plan.unplaced_vswitches.size() * fleet.vswitches.size() +
                             plan.rack_majority_vswitches.size() +
                             std::ranges::count_if(plan.moves, [&](const Move& move) {
                               return !std::ranges::is_permutation(
                                   fleet.vswitches[move.vswitch].replicas, move.replicas, {},
                                   get_site, get_site);
                             }));
}

}  // namespace

Plan plan_evacuation(const Fleet& fleet, std::span<const Index> evacuated_switches,
                     const EvacuationOptions& options) {
  return plan_with_chains(
      fleet,
      [&](const Fleet& input) {
        return Evacuation(input, evacuated_switches, options).build_plan();
      },
      std::bind_front(measure_evacuation_defect, std::cref(fleet)));
}

}  // namespace zinnia::planner
