#include "planner/spread.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <tuple>

#include "base/sort_by_key.h"
#include "planner/chains.h"
#include "planner/home_return.h"
#include "planner/machine_loss.h"

namespace zinnia::planner {
namespace {

// A replica moves only if that lowers its cost below this share, so that noise moves nothing.
constexpr double kMaxCostRatio = 0.9;
// A site counts as nearer only if its RTT is lower by this share and by this time.
constexpr double kMaxRttRatio = 0.7;
constexpr double kMinRttGainMs = 1;
// The share by which each excess backup peer raises the cost of a target.
constexpr double kExcessPeerPenalty = 0.3;
// A tenant notices the move of an attachment, so gateways this close in utilization count as even.
constexpr double kMinGatewayImbalance = 0.1;
// An attachment that takes a smaller share of its gateway stays.
constexpr double kMinAttachmentUtilization = 0.0001;
constexpr int kMaxPassCount = 16;

class Spread {
 public:
  Spread(const Fleet& fleet, Index site)
      : fleet_(fleet), assignment_(fleet), site_(site), peer_counts_(fleet.switches.size()) {}

  Plan build_plan() {
    Plan plan;
    return_endpoints(fleet_, site_, assignment_, plan);
    std::vector<Index> vswitches;
    for (Index index = 0; index < fleet_.vswitches.size(); ++index) {
      if (fleet_.can_move(index)) {
        vswitches.push_back(index);
        move_backups_nearer(index);
      }
    }
    std::map<Index, std::vector<Index>> returned_replicas;
    for (const Index index : plan.returned_vswitches) {
      returned_replicas[index] = assignment_.get_replicas(index);
    }
    sort_largest_first(fleet_, vswitches, [](Index) { return true; });
    for (Index index = 0; index < fleet_.vswitches.size(); ++index) {
      count_peers(index, 1);
    }
    bool has_changed = true;
    for (int pass = 0; pass < kMaxPassCount && has_changed; ++pass) {
      has_changed = false;
      for (const Index index : vswitches) {
        count_peers(index, -1);
        has_changed |= relocate_replica(index) || exchange_roles(index);
        count_peers(index, 1);
      }
    }
    // A return that the spread has undone is none, unless the primary changes its site.
    std::erase_if(plan.returned_vswitches, [&](Index index) {
      const std::vector<Index>& replicas = assignment_.get_replicas(index);
      return replicas != returned_replicas.at(index) &&
             get_site(replicas.front()) == get_site(fleet_.vswitches[index].replicas.front());
    });
    spread_attachments();
    assignment_.export_moves(plan);
    return plan;
  }

 private:
  Index get_site(Index host) const { return fleet_.switches[host].site; }
  bool is_selected(Index host) const { return site_ == kNoIndex || get_site(host) == site_; }

  void count_peers(Index index, int change) {
    const std::vector<Index>& replicas = assignment_.get_replicas(index);
    std::map<Index, int>& counts = peer_counts_[replicas.front()];
    for (size_t backup = 1; backup < replicas.size(); ++backup) {
      counts[replicas[backup]] += change;
    }
    std::erase_if(counts, [](const auto& entry) { return entry.second == 0; });
  }

  // The peers beyond kPreferredPeerCount that the primary's switch gains with `replica` on `host`.
  int count_excess_peers(Index index, size_t replica, Index host) const {
    const std::vector<Index>& replicas = assignment_.get_replicas(index);
    const std::map<Index, int>& counts = peer_counts_[replica == 0 ? host : replicas.front()];
    int excess = 0;
    for (size_t backup = 1; backup < replicas.size() && counts.size() >= kPreferredPeerCount;
         ++backup) {
      excess += counts.contains(backup == replica ? host : replicas[backup]) ? 0 : 1;
    }
    return excess;
  }

  Index find_target(Index index, size_t replica, Index site, const Load& max_utilization) const {
    return assignment_.find_target(
        index, replica, site, max_utilization, fleet_.vswitches[index].avoided_switches,
        [&](Index host, double cost) {
          return cost * (1 + kExcessPeerPenalty * count_excess_peers(index, replica, host));
        });
  }

  void move_backups_nearer(Index index) {
    const std::vector<Index>& replicas = assignment_.get_replicas(index);
    const Index origin = get_site(replicas.front());
    const std::vector<double>& rtts_ms = fleet_.site_rtts_ms[origin];
    for (size_t backup = 1; backup < replicas.size() && is_selected(replicas.front()); ++backup) {
      for (Index site = 0; site < rtts_ms.size() && get_site(replicas[backup]) != origin; ++site) {
        const double rtt_ms = rtts_ms[get_site(replicas[backup])];
        const bool is_nearer = site == origin
                                   ? !fleet_.vswitches[index].site_diversity
                                   : rtt_ms != kInfinity && rtts_ms[site] < kMaxRttRatio * rtt_ms &&
                                         rtts_ms[site] < rtt_ms - kMinRttGainMs;
        const Index target =
            is_nearer ? find_target(index, backup, site, fleet_.max_utilization) : kNoIndex;
        if (target != kNoIndex) {
          assignment_.set_replica(index, backup, target);
        }
      }
    }
  }

  // Moves the replica that gains most, and returns whether there is one.
  bool relocate_replica(Index index) {
    const std::vector<Index>& replicas = assignment_.get_replicas(index);
    std::tuple<double, size_t, Index> best{0, 0, kNoIndex};
    for (size_t replica = 0; replica < replicas.size(); ++replica) {
      const Index host = replicas[replica];
      const Index target = is_selected(host)
                               ? find_target(index, replica, get_site(host), kOverloadUtilization)
                               : kNoIndex;
      if (target != kNoIndex) {
        const double gain = kMaxCostRatio * assignment_.compute_cost(index, replica, host) -
                            assignment_.compute_cost(index, replica, target);
        best = std::max(best, {gain, replica, target});
      }
    }
    const auto [gain, replica, target] = best;
    if (target != kNoIndex) {
      assignment_.set_replica(index, replica, target);
    }
    return target != kNoIndex;
  }

  bool exchange_roles(Index index) {
    const VSwitch& vswitch = fleet_.vswitches[index];
    const std::vector<Index>& replicas = assignment_.get_replicas(index);
    const Index primary = replicas.front();
    const auto compute_role_cost = [&](Index host) {
      return assignment_.compute_cost(index, 0, host) - assignment_.compute_cost(index, 1, host);
    };
    for (size_t backup = 1; backup < replicas.size() && is_selected(primary); ++backup) {
      const Index host = replicas[backup];
      if (fleet_.switches[host].accepts_replicas() && get_site(host) == get_site(primary) &&
          compute_role_cost(host) < kMaxCostRatio * compute_role_cost(primary) &&
          assignment_.preserves_racks(index, 0, host) &&
          assignment_.has_capacity(host, vswitch.primary_load - vswitch.backup_load,
                                   kOverloadUtilization)) {
        assignment_.promote_backup(index, backup);
        return true;
      }
    }
    return false;
  }

  // Largest first, each moves if that lowers the higher utilization of the two gateways.
  void spread_attachments() {
    std::vector<Index> indexes(fleet_.attachments.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    const auto get_share = [&](Index index) {
      const Attachment& attachment = fleet_.attachments[index];
      return compute_utilization(attachment.load,
                                 fleet_.switches[attachment.gateways.front()].capacity);
    };
    sort_by_key(indexes, [&](Index index) { return -get_share(index); });
    for (const Index index : indexes) {
      const Index source = assignment_.get_gateways(index).front();
      const Index target = assignment_.find_gateway(index, get_site(source));
      const double utilization = assignment_.get_utilization(source);
      if (is_selected(source) && target != kNoIndex &&
          get_share(index) >= kMinAttachmentUtilization &&
          assignment_.get_utilization(target) < utilization - kMinGatewayImbalance &&
          assignment_.predict_utilization(target, fleet_.attachments[index].load) <
              kMaxCostRatio * utilization) {
        assignment_.set_gateways(index, {target});
      }
    }
  }

  const Fleet& fleet_;
  Assignment assignment_;
  Index site_;
  // By the switches of primary and backup, the number of vswitches.
  std::vector<std::map<Index, int>> peer_counts_;
};

}  // namespace

Plan plan_spread(const Fleet& fleet, Index site) {
  return plan_with_chains(
      fleet, [&](const Fleet& input) { return Spread(input, site).build_plan(); },
      [](const Plan& plan) { return static_cast<double>(plan.rack_majority_vswitches.size()); });
}

std::vector<Index> list_sites_to_spread(const Fleet& fleet, const Load& max_utilization) {
  // Without the replicas that alone exceed a switch's headroom, which no spread relieves.
  std::vector<Load> movable_loads(fleet.switches.size());
  for (const VSwitch& vswitch : fleet.vswitches) {
    for (size_t index = 0; index < vswitch.replicas.size(); ++index) {
      const Index host = vswitch.replicas[index];
      if (!exceeds_limit(vswitch.get_load(index), fleet.switches[host].capacity,
                         fleet.max_utilization)) {
        movable_loads[host] = movable_loads[host] + vswitch.get_load(index);
      }
    }
  }
  std::set<Index> consolidated_sites;
  for (const Switch& host : fleet.switches) {
    if (host.was_vacated && !host.is_cordoned) {
      consolidated_sites.insert(host.site);
    }
  }
  const Assignment assignment(fleet);
  std::vector<Index> sites;
  for (const Index site : consolidated_sites) {
    std::vector<Index> hosts = assignment.get_hosts(site);
    Load total{};
    bool has_hotspot = false;
    for (const Index host : hosts) {
      total = total + assignment.get_usage(host);
      for (const Resource resource : kResources) {
        has_hotspot |= movable_loads[host][resource] > 0 &&
                       assignment.get_usage(host)[resource] >
                           max_utilization[resource] * fleet.switches[host].capacity[resource];
      }
    }
    const bool can_add_reserve =
        count_machines(fleet, hosts) > 1 &&
        std::erase_if(hosts, [&](Index host) { return fleet.switches[host].was_vacated; }) > 0;
    if (has_hotspot ||
        (can_add_reserve && !has_machine_reserve(fleet, hosts, total, max_utilization))) {
      sites.push_back(site);
    }
  }
  return sites;
}

}  // namespace zinnia::planner
