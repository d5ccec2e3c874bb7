#include "planner/primary_balance.h"

#include <algorithm>
#include <map>

#include "base/sort_by_key.h"
#include "planner/assignment.h"
#include "planner/chains.h"

namespace zinnia::planner {
namespace {

// A thread's CPU load says little, because its batches shrink until it is busy. Work is therefore
// counted in packets. A log record costs as much as several, and a vswitch writes one for each
// packet up to a rate.
constexpr double kPacketsPerRecordCost = 4;
constexpr double kMaxRecordsPerS = 1000;
// A backup applies a busy primary's log in batches, and sees none of its packets.
constexpr double kBackupWorkShare = 0.1;
// Roles change only if a switch this share above the mean work loses the second share of its work.
constexpr double kMinImbalance = 0.1;
constexpr double kMinRelief = 0.07;
// An exchange must lower the higher work of its two switches, and they must differ by this share of
// the mean.
constexpr double kMinExchangeGain = 0.05;
// Near a thread's capacity, a few percent of work decide its delay. Above this mean work, those
// three thresholds therefore shrink in proportion, to at least this share.
constexpr double kMaxTolerantWork = 500'000;
constexpr double kMinThresholdShare = 0.3;
// A switch gains a primary up to this much CPU load above that of the former one.
constexpr double kCpuTolerance = 0.1;
// Whatever its CPU load, a chain stays on one switch if its roles are at most this share of the
// mean work. Roles are half of all work, so such a chain alone is an even share of them.
constexpr double kMaxChainWorkShare = 0.5;
constexpr int kMaxBalancePassCount = 8;

double compute_work(const VSwitch& vswitch) {
  const double packets_per_s = vswitch.primary_load[kPackets];
  return packets_per_s + kPacketsPerRecordCost * std::min(packets_per_s, kMaxRecordsPerS);
}

// The balance of one site.
class PrimaryBalance {
 public:
  // `vswitches` have their primary in the site. `work` is by switch.
  PrimaryBalance(const Fleet& fleet, Assignment& assignment, std::vector<double>& work, Index site,
                 std::vector<Index> vswitches)
      : fleet_(fleet),
        assignment_(assignment),
        work_(work),
        hosts_(assignment.get_hosts(site)),
        vswitches_(std::move(vswitches)) {
    // A switch without a replica can take no role.
    std::erase_if(hosts_, [&](Index host) { return work_[host] == 0; });
    for (const Index host : hosts_) {
      mean_work_ += work_[host] / static_cast<double>(hosts_.size());
      cpu_loads_[host] = assignment.get_usage(host)[kCpu];
    }
  }

  void exchange_roles() {
    if (std::ranges::none_of(hosts_, [&](Index host) {
          return assignment_.get_usage(host)[kPackets] >= kMinBusyPacketsPerS;
        })) {
      return;
    }
    std::ranges::for_each(vswitches_, [&](Index index) { join_chain(index); });
    std::vector<Move> joined;
    joined.reserve(vswitches_.size());
    for (const Index index : vswitches_) {
      joined.push_back({index, assignment_.get_replicas(index)});
    }
    const std::vector<double> joined_work = work_;
    std::ranges::for_each(vswitches_, [&](Index index) { divide_chain(index); });
    even_out_work();
    const auto find_max_work = [&](const std::vector<double>& work) {
      return work[std::ranges::max(hosts_, {}, [&](Index host) { return work[host]; })];
    };
    if (find_max_work(work_) > find_max_work(joined_work) ||
        std::ranges::none_of(hosts_, [&](Index host) {
          return joined_work[host] > (1 + scale_threshold(kMinImbalance)) * mean_work_ &&
                 work_[host] < (1 - scale_threshold(kMinRelief)) * joined_work[host];
        })) {
      for (const Move& move : joined) {
        assignment_.set_replicas(move.vswitch, move.replicas);
      }
    }
  }

 private:
  using Group = std::vector<Index>;

  double scale_threshold(double threshold) const {
    return threshold * std::clamp(kMaxTolerantWork / mean_work_, kMinThresholdShare, 1.0);
  }

  Index get_primary(Index index) const { return assignment_.get_replicas(index).front(); }

  Load sum_primary_loads(const Group& group) const {
    Load load{};
    for (const Index index : group) {
      load = load + fleet_.vswitches[index].primary_load;
    }
    return load;
  }

  // What an exchange of roles transfers.
  double compute_role_work(const Group& group) const {
    double work = 0;
    for (const Index index : group) {
      work += (1 - kBackupWorkShare) * compute_work(fleet_.vswitches[index]);
    }
    return work;
  }

  bool does_group_fit(const Group& group, Index host) const {
    return group.size() <= kMaxChainLength &&
           (compute_role_work(group) <= kMaxChainWorkShare * mean_work_ ||
            does_chain_fit(fleet_, sum_primary_loads(group), host));
  }

  bool can_promote(const Group& group, Index host) const {
    const Index primary = get_primary(group.front());
    Load role_load{};
    role_load[kPackets] = sum_primary_loads(group)[kPackets];
    return host != primary && cpu_loads_.contains(host) && cpu_loads_.contains(primary) &&
           !fleet_.switches[host].is_standby &&
           cpu_loads_.at(host) <=
               std::max(fleet_.max_utilization[kCpu], cpu_loads_.at(primary) + kCpuTolerance) &&
           assignment_.has_capacity(host, role_load, fleet_.max_utilization) &&
           std::ranges::all_of(group, [&](Index index) {
             const VSwitch& vswitch = fleet_.vswitches[index];
             return fleet_.can_move(index) && !vswitch.has_requested_primary &&
                    !vswitch.is_in_cooldown && std::ranges::count(vswitch.replicas, host) != 0 &&
                    assignment_.preserves_racks(index, 0, host) &&
                    std::ranges::none_of(vswitch.siblings, [&](Index sibling) {
                      return get_primary(sibling) == host;
                    });
           });
  }

  void promote_backups(const Group& group, Index host) {
    work_[get_primary(group.front())] -= compute_role_work(group);
    work_[host] += compute_role_work(group);
    for (const Index index : group) {
      const std::vector<Index>& replicas = assignment_.get_replicas(index);
      assignment_.promote_backup(index, std::ranges::find(replicas, host) - replicas.begin());
    }
  }

  // The vswitches that are linked to `first` through primaries on its switch, as far as they fit.
  Group collect_group(Index first, const std::function<bool(Index)>& is_available) const {
    Group group{first};
    for (size_t next = 0; next < group.size(); ++next) {
      for (const Index other : fleet_.vswitches[group[next]].chain) {
        if (get_primary(other) == get_primary(first) && std::ranges::count(group, other) == 0 &&
            is_available(other)) {
          group.push_back(other);
          if (!does_group_fit(group, get_primary(first))) {
            group.pop_back();
          }
        }
      }
    }
    return group;
  }

  // Only a displaced vswitch joins, so that a chain that was divided by choice stays so.
  void join_chain(Index index) {
    const auto is_any = [](Index) { return true; };
    for (const Index other : fleet_.vswitches[index].chain) {
      const Index host = get_primary(other);
      if (fleet_.vswitches[index].home.empty() || host == get_primary(index)) {
        continue;
      }
      const Group group = collect_group(index, is_any);
      Group joined = collect_group(other, is_any);
      joined.insert(joined.end(), group.begin(), group.end());
      if (can_promote(group, host) && does_group_fit(joined, host)) {
        promote_backups(group, host);
      }
    }
  }

  // Its new switch may be the busiest one until it has given up smaller roles.
  void divide_chain(Index index) {
    const Index primary = get_primary(index);
    if (std::ranges::any_of(fleet_.vswitches[index].chain, [&](Index other) {
          return get_primary(other) == primary && !does_group_fit({index, other}, primary);
        })) {
      move_role({index}, kInfinity);
    }
  }

  void even_out_work() {
    std::vector<Group> groups;
    std::vector<bool> is_grouped(fleet_.vswitches.size());
    for (const Index index : vswitches_) {
      if (!is_grouped[index]) {
        groups.push_back(collect_group(index, [&](Index other) { return !is_grouped[other]; }));
        std::ranges::for_each(groups.back(), [&](Index member) { is_grouped[member] = true; });
      }
    }
    sort_by_key(groups, [&](const Group& group) { return -compute_role_work(group); });
    bool has_changed = true;
    for (int pass = 0; pass < kMaxBalancePassCount && has_changed; ++pass) {
      has_changed = false;
      for (const Group& group : groups) {
        has_changed |=
            move_role(group, work_[get_primary(group.front())] - compute_role_work(group) -
                                 scale_threshold(kMinExchangeGain) * mean_work_);
      }
    }
  }

  // Promotes the backup with the least work, if that is below `max_work`.
  bool move_role(const Group& group, double max_work) {
    const Index primary = get_primary(group.front());
    std::pair best(max_work, kNoIndex);
    for (const Index host : assignment_.get_replicas(group.front())) {
      if (compute_role_work(group) > 0 && work_[primary] > mean_work_ && can_promote(group, host)) {
        best = std::min(best, {work_[host], host});
      }
    }
    if (best.second != kNoIndex) {
      promote_backups(group, best.second);
    }
    return best.second != kNoIndex;
  }

  const Fleet& fleet_;
  Assignment& assignment_;
  std::vector<double>& work_;
  std::vector<Index> hosts_;
  std::vector<Index> vswitches_;
  // Of `hosts_`, before any exchange.
  std::map<Index, double> cpu_loads_;
  double mean_work_ = 0;
};

}  // namespace

Plan plan_primary_balance(const Fleet& fleet, Index site) {
  std::vector<double> work(fleet.switches.size());
  std::map<Index, std::vector<Index>> vswitches_by_site;
  for (Index index = 0; index < fleet.vswitches.size(); ++index) {
    const VSwitch& vswitch = fleet.vswitches[index];
    for (const Index host : vswitch.replicas) {
      work[host] +=
          compute_work(vswitch) * (host == vswitch.replicas.front() ? 1 : kBackupWorkShare);
    }
    vswitches_by_site[fleet.switches[vswitch.replicas.front()].site].push_back(index);
  }
  Assignment assignment(fleet);
  for (auto& [vswitch_site, vswitches] : vswitches_by_site) {
    if (site == kNoIndex || site == vswitch_site) {
      PrimaryBalance(fleet, assignment, work, vswitch_site, std::move(vswitches)).exchange_roles();
    }
  }
  Plan plan;
  assignment.export_moves(plan);
  return plan;
}

}  // namespace zinnia::planner
