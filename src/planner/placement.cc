#include "planner/placement.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <tuple>

#include "planner/policy.h"

namespace zinnia {
namespace {

using Selection = std::vector<const Candidate*>;

// Among switches whose CPU loads are this close, the replica counts decide.
constexpr double kCpuLevelWidth = 0.1;
constexpr double kMinCpuDemand = 0.005;
// A backup peer is preferred until it has this multiple of another switch's replicas, plus a slack.
constexpr double kPeerReplicaRatio = 1.5;
constexpr double kPeerReplicaSlack = 4;

absl::Status check_capacity(const Candidate& candidate, Resources demand) {
  if (candidate.holds_replica) {
    demand.flows = 0;
    demand.memory_bytes = 0;
  }
  if (candidate.is_primary) {
    demand.packets_per_s = 0;
  }
  for (const auto& [field, unit] :
       {std::pair{&Resources::flows, "flows"}, std::pair{&Resources::packets_per_s, "packets/s"},
        std::pair{&Resources::memory_bytes, "bytes of memory"}}) {
    const uint64_t capacity = candidate.capacity.*field;
    const uint64_t usage = candidate.usage.*field;
    if (capacity != 0 && demand.*field != 0 && usage + demand.*field > capacity) {
      return absl::ResourceExhaustedError(fmt::format(
          "switch {} is full: the vswitch needs {} {}, and {} of a capacity of {} are in use",
          candidate.name, demand.*field, unit, usage, capacity));
    }
  }
  return absl::OkStatus();
}

planner::Fit classify_fit(const Candidate& candidate, const Resources& demand,
                          const planner::Load& max_utilization) {
  return planner::classify_fit(convert_usage(candidate.usage) + convert_usage(demand),
                               convert_capacity(candidate.capacity), max_utilization,
                               candidate.is_standby);
}

// With `candidate` inserted into `selection` at `index`.
int predict_rack_risk(const Selection& selection, size_t index, const Candidate& candidate) {
  const auto get_replica = [&](size_t position) {
    return position == index ? &candidate : selection[position - (position > index ? 1 : 0)];
  };
  return planner::compute_rack_risk(selection.size() + 1, [&](size_t first, size_t second) {
    return !get_replica(first)->rack.empty() &&
           get_replica(first)->rack == get_replica(second)->rack &&
           get_replica(first)->site == get_replica(second)->site;
  });
}

// Zero for a vswitch without CPU load, such as a new one: all of them would go to the same switch.
double get_cpu_level(const Candidate& candidate, const Resources& demand) {
  return demand.cpu < kMinCpuDemand ? 0 : std::floor(candidate.usage.cpu / kCpuLevelWidth);
}

const Candidate* find_on_machine(const Selection& selection, const std::string& machine) {
  const auto found = std::ranges::find(selection, machine, &Candidate::machine);
  return found == selection.end() ? nullptr : *found;
}

// Returns the candidate with the lowest `get_rank` among those that satisfy `is_eligible`.
const Candidate* find_best(std::span<const Candidate> candidates, const auto& is_eligible,
                           const auto& get_rank) {
  const Candidate* best = nullptr;
  for (const Candidate& candidate : candidates) {
    if (is_eligible(candidate) && (best == nullptr || get_rank(candidate) < get_rank(*best))) {
      best = &candidate;
    }
  }
  return best;
}

absl::Status select_named(const std::string& name, const Resources& demand,
                          std::span<const Candidate> candidates, Selection& selection) {
  const auto found = std::ranges::find(candidates, name, &Candidate::name);
  if (found == candidates.end()) {
    return absl::FailedPreconditionError(fmt::format("switch {} is not available", name));
  }
  if (const Candidate* other = find_on_machine(selection, found->machine)) {
    return absl::FailedPreconditionError(
        fmt::format("switches {} and {} are both on machine {}; replicas need distinct machines",
                    other->name, name, found->machine));
  }
  selection.push_back(&*found);
  return check_capacity(*found, demand);
}

// Inserts a primary before the backups in `selection`.
absl::Status choose_primary(const PlacementRequest& request, std::span<const Candidate> candidates,
                            Selection& selection) {
  Selection siblings;
  for (const Candidate& candidate : candidates) {
    siblings.insert(siblings.end(), std::ranges::count(request.sibling_primaries, candidate.name),
                    &candidate);
  }
  const Candidate* primary = find_best(
      candidates,
      [&](const Candidate& candidate) {
        return (request.site.empty() || candidate.site == request.site) &&
               find_on_machine(selection, candidate.machine) == nullptr &&
               check_capacity(candidate, request.demand).ok();
      },
      [&](const Candidate& candidate) {
        return std::tuple(
            candidate.is_machine_suspected,
            planner::rank_switch(classify_fit(candidate, request.demand, request.max_utilization),
                                 predict_rack_risk(selection, 0, candidate)),
            std::ranges::count(siblings, &candidate),
            std::ranges::count(siblings, candidate.machine, &Candidate::machine),
            request.chain_replicas.empty() || candidate.name != request.chain_replicas.front(),
            candidate.primary_count, candidate.usage.cpu, candidate.usage.packets_per_s,
            candidate.replica_count, std::string_view(candidate.name));
      });
  if (primary == nullptr) {
    return absl::ResourceExhaustedError(
        fmt::format("no connected switch{} can host the primary",
                    request.site.empty() ? "" : " in site " + request.site));
  }
  selection.insert(selection.begin(), primary);
  return absl::OkStatus();
}

BackupPeer get_backup_peer(const Candidate& primary, const Candidate& backup) {
  const auto entry = primary.backup_peers.find(backup.name);
  return entry != primary.backup_peers.end() ? entry->second : BackupPeer();
}

// The primary's own backups count twice, which spreads them over its peers.
double weigh_replica_count(const Candidate& primary, const Candidate& backup) {
  const size_t shared_count = get_backup_peer(primary, backup).backup_count;
  const auto count = static_cast<double>(backup.replica_count + shared_count);
  return shared_count > 0 || primary.backup_peers.size() < planner::kPreferredPeerCount
             ? count
             : kPeerReplicaRatio * count + kPeerReplicaSlack;
}

const Candidate* choose_backup(const PlacementRequest& request,
                               std::span<const Candidate> candidates, const Selection& selection) {
  const std::string& primary_site = selection.front()->site;
  const Resources demand = get_backup_demand(request.demand);
  const auto is_eligible = [&](const Candidate& candidate) {
    return !(request.site_diversity && candidate.site == primary_site) &&
           find_on_machine(selection, candidate.machine) == nullptr &&
           check_capacity(candidate, demand).ok();
  };
  std::map<std::string_view, int> lowest_risks_by_site;
  for (const Candidate& candidate : candidates) {
    if (is_eligible(candidate) &&
        (candidate.holds_replica ||
         classify_fit(candidate, demand, request.max_utilization) != planner::Fit::kOverloaded)) {
      const int risk = predict_rack_risk(selection, selection.size(), candidate);
      int& lowest_risk = lowest_risks_by_site.try_emplace(candidate.site, risk).first->second;
      lowest_risk = std::min(lowest_risk, risk);
    }
  }
  return find_best(candidates, is_eligible, [&](const Candidate& candidate) {
    const int rack_risk = predict_rack_risk(selection, selection.size(), candidate);
    // A copy is reused unless a new one in its site lowers the rack risk.
    const bool is_reused =
        candidate.holds_replica && rack_risk == lowest_risks_by_site.at(candidate.site);
    return std::tuple(
        candidate.failure_rank, candidate.site != primary_site, !is_reused,
        is_reused && candidate.is_primary,
        // Whole milliseconds, so that jitter does not decide between equally distant sites.
        std::floor(candidate.rtt_ms), candidate.is_machine_suspected,
        planner::rank_switch(classify_fit(candidate, demand, request.max_utilization), rack_risk),
        std::ranges::find(request.chain_replicas, candidate.name) - request.chain_replicas.begin(),
        get_cpu_level(candidate, request.demand),
        weigh_replica_count(*selection.front(), candidate), candidate.usage.flows,
        std::string_view(candidate.name));
  });
}

}  // namespace

Resources& Resources::operator+=(const Resources& other) {
  flows += other.flows;
  packets_per_s += other.packets_per_s;
  memory_bytes += other.memory_bytes;
  cpu += other.cpu;
  return *this;
}

Resources& Resources::operator-=(const Resources& other) {
  flows -= other.flows;
  packets_per_s -= other.packets_per_s;
  memory_bytes -= other.memory_bytes;
  cpu -= other.cpu;
  return *this;
}

void Resources::raise_to(const Resources& other) {
  flows = std::max(flows, other.flows);
  packets_per_s = std::max(packets_per_s, other.packets_per_s);
  memory_bytes = std::max(memory_bytes, other.memory_bytes);
  cpu = std::max(cpu, other.cpu);
}

Resources get_backup_demand(Resources demand) {
  demand.packets_per_s = 0;
  demand.cpu *= kBackupCpuShare;
  return demand;
}

planner::Load convert_usage(const Resources& usage) {
  return {{static_cast<double>(usage.flows), static_cast<double>(usage.packets_per_s),
           static_cast<double>(usage.memory_bytes), usage.cpu}};
}

planner::Load convert_capacity(const Resources& capacity) {
  planner::Load load = convert_usage(capacity);
  std::ranges::replace(load, 0.0, planner::kInfinity);
  load[planner::kCpu] = 1;
  return load;
}

absl::StatusOr<std::vector<std::string>> plan_placement(const PlacementRequest& request,
                                                        std::span<const Candidate> candidates) {
  Selection selection;
  absl::Status status;
  if (!request.primary.empty()) {
    status.Update(select_named(request.primary, request.demand, candidates, selection));
  }
  for (const std::string& name : request.required_backups) {
    status.Update(select_named(name, get_backup_demand(request.demand), candidates, selection));
  }
  if (request.primary.empty()) {
    status.Update(choose_primary(request, candidates, selection));
  }
  if (!status.ok()) {
    return status;
  }
  while (selection.size() <= request.backup_count) {
    const Candidate* backup = choose_backup(request, candidates, selection);
    if (backup == nullptr) {
      break;
    }
    selection.push_back(backup);
  }
  if (selection.size() < 2) {
    const Candidate& primary = *selection.front();
    return absl::ResourceExhaustedError(
        fmt::format("no connected switch outside {} has capacity for a backup of primary {}",
                    request.site_diversity ? "site " + primary.site : "machine " + primary.machine,
                    primary.name));
  }
  // The first backup of a new vswitch is its successor. Otherwise one switch could inherit all.
  if (selection.size() == 3 && request.required_backups.empty() &&
      !std::ranges::equal(selection, request.chain_replicas, {}, &Candidate::name) &&
      get_backup_peer(*selection[0], *selection[2]).successor_count <
          get_backup_peer(*selection[0], *selection[1]).successor_count &&
      selection[1]->site == selection[2]->site) {
    std::swap(selection[1], selection[2]);
  }
  std::vector<std::string> names;
  for (const Candidate* candidate : selection) {
    names.push_back(candidate->name);
  }
  return names;
}

}  // namespace zinnia
