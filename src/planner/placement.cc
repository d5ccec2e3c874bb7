#include "planner/placement.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <tuple>

namespace zinnia {
namespace {

using Selection = std::vector<const Candidate*>;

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
  const Candidate* primary = find_best(
      candidates,
      [&](const Candidate& candidate) {
        return (request.site.empty() || candidate.site == request.site) &&
               find_on_machine(selection, candidate.machine) == nullptr &&
               check_capacity(candidate, request.demand).ok();
      },
      [](const Candidate& candidate) {
        return std::tie(candidate.primary_count, candidate.usage.packets_per_s,
                        candidate.replica_count, candidate.name);
      });
  if (primary == nullptr) {
    return absl::ResourceExhaustedError(
        fmt::format("no connected switch{} can host the primary",
                    request.site.empty() ? "" : " in site " + request.site));
  }
  selection.insert(selection.begin(), primary);
  return absl::OkStatus();
}

const Candidate* choose_backup(const PlacementRequest& request,
                               std::span<const Candidate> candidates, const Selection& selection) {
  const std::string& primary_site = selection.front()->site;
  return find_best(
      candidates,
      [&](const Candidate& candidate) {
        return !(request.site_diversity && candidate.site == primary_site) &&
               find_on_machine(selection, candidate.machine) == nullptr &&
               check_capacity(candidate, get_backup_demand(request.demand)).ok();
      },
      [&](const Candidate& candidate) {
        return std::tuple<bool, bool, bool, double, size_t, uint64_t, const std::string&>(
            candidate.site != primary_site, !candidate.holds_replica, candidate.is_primary,
            // Whole milliseconds, so that jitter does not decide between equally distant sites.
            std::floor(candidate.rtt_ms), candidate.replica_count, candidate.usage.flows,
            candidate.name);
      });
}

}  // namespace

Resources& Resources::operator+=(const Resources& other) {
  flows += other.flows;
  packets_per_s += other.packets_per_s;
  memory_bytes += other.memory_bytes;
  return *this;
}

void Resources::raise_to(const Resources& other) {
  flows = std::max(flows, other.flows);
  packets_per_s = std::max(packets_per_s, other.packets_per_s);
  memory_bytes = std::max(memory_bytes, other.memory_bytes);
}

Resources get_backup_demand(Resources demand) {
  demand.packets_per_s = 0;
  return demand;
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
  std::vector<std::string> names;
  for (const Candidate* candidate : selection) {
    names.push_back(candidate->name);
  }
  return names;
}

}  // namespace zinnia
