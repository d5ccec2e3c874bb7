#include "planner/machine_loss.h"

#include <algorithm>
#include <map>
#include <set>

namespace zinnia::planner {
namespace {

// A replacement goes to the best of this many switches, and further only if none has capacity.
constexpr size_t kReplacementSampleSize = 32;

bool fails_over_to_other_site(const Fleet& fleet, const Assignment& assignment, Index vswitch) {
  const std::vector<Index>& replicas = assignment.get_replicas(vswitch);
  const auto get_site = [&](Index host) { return fleet.switches[host].site; };
  return fleet.vswitches[vswitch].site_diversity && replicas.size() > 1 &&
         std::ranges::count(replicas, get_site(replicas.front()), get_site) == 1;
}

// Simulates the repairs that follow the loss of one machine.
class MachineLoss {
 public:
  MachineLoss(const Fleet& fleet, const Assignment& assignment, std::span<const Index> hosts,
              Index machine)
      : fleet_(fleet), assignment_(assignment), hosts_(hosts), machine_(machine) {}

  // Returns false if the new replica or the primary role overloads every possible switch.
  bool repair_vswitch(Index index) {
    const VSwitch& vswitch = fleet_.vswitches[index];
    std::vector<Index> replicas = assignment_.get_replicas(index);
    const auto is_lost = [&](Index host) { return fleet_.switches[host].machine == machine_; };
    const bool needs_primary = is_lost(replicas.front());
    if (needs_primary && fails_over_to_other_site(fleet_, assignment_, index)) {
      return get_site(replicas.front()) == get_site(hosts_.front()) ? replace_backups(index)
                                                                    : promote_backup(index);
    }
    std::erase_if(replicas, is_lost);
    Index replacement = choose_replacement(index, vswitch.get_load(needs_primary ? 0 : 1));
    if (needs_primary && replacement != kNoIndex &&
        predict_utilization(replacement, vswitch.primary_load) > 1) {
      replacement = choose_replacement(index, vswitch.backup_load);
    }
    if (replacement != kNoIndex) {
      replicas.push_back(replacement);
      if (!add_load(replacement, vswitch.backup_load)) {
        return false;
      }
    }
    return !needs_primary || add_primary_role(vswitch, replicas);
  }

 private:
  Index get_site(Index host) const { return fleet_.switches[host].site; }

  bool add_primary_role(const VSwitch& vswitch, const std::vector<Index>& backups) {
    const Load role_load = vswitch.primary_load - vswitch.backup_load;
    const auto get_rank = [&](Index host) { return predict_utilization(host, role_load); };
    return backups.empty() || add_load(std::ranges::min(backups, {}, get_rank), role_load);
  }

  // The lost primary's site gets all backups, and later the primary role again.
  bool replace_backups(Index index) {
    const VSwitch& vswitch = fleet_.vswitches[index];
    std::vector<Index> backups;
    while (backups.size() + 1 < vswitch.replicas.size()) {
      const Index host = choose_replacement(index, vswitch.get_load(backups.size()), backups);
      if (host == kNoIndex) {
        break;
      }
      backups.push_back(host);
      if (!add_load(host, vswitch.backup_load)) {
        return false;
      }
    }
    return add_primary_role(vswitch, backups);
  }

  // The backups' site gets the primary role.
  bool promote_backup(Index index) {
    std::vector<Index> backups = assignment_.get_replicas(index);
    std::erase_if(backups, [&](Index host) { return get_site(host) != get_site(hosts_.front()); });
    return add_primary_role(fleet_.vswitches[index], backups);
  }

  // Relative to kFullUtilization, among the resources that `load` increases.
  double predict_utilization(Index host, const Load& load) const {
    Load usage = assignment_.get_usage(host) + load;
    if (const auto added = added_loads_.find(host); added != added_loads_.end()) {
      usage = usage + added->second;
    }
    for (const Resource resource : kResources) {
      usage[resource] = load[resource] > 0 ? usage[resource] / kFullUtilization[resource] : 0;
    }
    return compute_utilization(usage, fleet_.switches[host].capacity);
  }

  bool add_load(Index host, const Load& load) {
    const bool fits = predict_utilization(host, load) <= 1;
    added_loads_[host] = added_loads_[host] + load;
    return fits;
  }

  Index choose_replacement(Index vswitch, const Load& load,
                           const std::vector<Index>& earlier_replacements = {}) {
    const auto get_machine = [&](Index host) { return fleet_.switches[host].machine; };
    std::pair best(kInfinity, kNoIndex);
    for (size_t count = 0;
         count < hosts_.size() && (count < kReplacementSampleSize || best.first > 1); ++count) {
      const Index host = hosts_[next_host_index_++ % hosts_.size()];
      if (assignment_.is_machine_free(vswitch, kNoIndex, host) &&
          std::ranges::count(earlier_replacements, get_machine(host), get_machine) == 0) {
        best = std::min(best, {predict_utilization(host, load), host});
      }
    }
    return best.second;
  }

  const Fleet& fleet_;
  const Assignment& assignment_;
  std::span<const Index> hosts_;
  Index machine_;
  std::map<Index, Load> added_loads_;
  size_t next_host_index_ = 0;
};

size_t count_domains(const Fleet& fleet, std::span<const Index> hosts, Index Switch::* domain) {
  std::set<Index> domains;
  for (const Index host : hosts) {
    domains.insert(fleet.switches[host].*domain);
  }
  return domains.size() - domains.count(kNoIndex);
}

bool has_reserve(const Fleet& fleet, std::span<const Index> hosts, const Load& total,
                 const Load& max_utilization, Index Switch::* domain) {
  return std::ranges::all_of(kResources, [&](Resource resource) {
    std::map<Index, double> limits_by_domain;
    double sum = 0;
    double largest = 0;
    for (const Index host : hosts) {
      // The bound keeps the sums finite.
      const double limit =
          std::min(max_utilization[resource] * fleet.switches[host].capacity[resource],
                   2 * std::max(total[resource], 0.0));
      sum += limit;
      if (const Index index = fleet.switches[host].*domain; index != kNoIndex) {
        largest = std::max(largest, limits_by_domain[index] += limit);
      }
    }
    return total[resource] <= sum - largest;
  });
}

}  // namespace

size_t count_machines(const Fleet& fleet, std::span<const Index> hosts) {
  return count_domains(fleet, hosts, &Switch::machine);
}

size_t count_racks(const Fleet& fleet, std::span<const Index> hosts) {
  return count_domains(fleet, hosts, &Switch::rack);
}

bool has_machine_reserve(const Fleet& fleet, std::span<const Index> hosts, const Load& total,
                         const Load& max_utilization) {
  return has_reserve(fleet, hosts, total, max_utilization, &Switch::machine);
}

bool has_rack_reserve(const Fleet& fleet, std::span<const Index> hosts, const Load& total,
                      const Load& max_utilization) {
  return has_reserve(fleet, hosts, total, max_utilization, &Switch::rack);
}

Index find_critical_machine(const Fleet& fleet, const Assignment& assignment,
                            std::span<const Index> hosts) {
  std::vector<bool> is_listed(fleet.switches.size());
  for (const Index host : hosts) {
    is_listed[host] = true;
  }
  std::map<Index, std::vector<Index>> vswitches_by_machine;
  for (Index vswitch = 0; vswitch < fleet.vswitches.size(); ++vswitch) {
    bool has_listed_replica = false;
    for (const Index host : assignment.get_replicas(vswitch)) {
      if (is_listed[host]) {
        vswitches_by_machine[fleet.switches[host].machine].push_back(vswitch);
        has_listed_replica = true;
      }
    }
    const Switch& primary = fleet.switches[assignment.get_replicas(vswitch).front()];
    if (has_listed_replica && primary.site != fleet.switches[hosts.front()].site &&
        fails_over_to_other_site(fleet, assignment, vswitch)) {
      vswitches_by_machine[primary.machine].push_back(vswitch);
    }
  }
  for (auto& [machine, vswitches] : vswitches_by_machine) {
    sort_largest_first(fleet, vswitches,
                       [&](Index host) { return fleet.switches[host].machine == machine; });
    MachineLoss loss(fleet, assignment, hosts, machine);
    if (!std::ranges::all_of(vswitches, [&](Index index) { return loss.repair_vswitch(index); })) {
      return machine;
    }
  }
  return kNoIndex;
}

}  // namespace zinnia::planner
