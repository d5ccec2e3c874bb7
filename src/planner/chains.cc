#include "planner/chains.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace zinnia::planner {
namespace {

bool has_same_primary_and_backups(const std::vector<Index>& first,
                                  const std::vector<Index>& second) {
  return std::ranges::is_permutation(first, second) &&
         (first.empty() || first.front() == second.front());
}

bool can_merge(const Fleet& fleet, const VSwitch& merged, const VSwitch& added) {
  const auto get_constraints = [](const VSwitch& vswitch) {
    return std::tie(vswitch.is_pinned, vswitch.is_in_cooldown, vswitch.site_diversity,
                    vswitch.required_site, vswitch.is_displaced_from_site, vswitch.avoided_switches,
                    vswitch.has_requested_primary);
  };
  return get_constraints(merged) == get_constraints(added) &&
         has_same_primary_and_backups(merged.replicas, added.replicas) &&
         has_same_primary_and_backups(merged.home, added.home) &&
         does_chain_fit(fleet, merged.primary_load + added.primary_load, merged.replicas.front());
}

// Replaces each of `indexes` by its entry of `merged_indexes`, without `own_index` and duplicates.
void convert_indexes(std::vector<Index>& indexes, const std::vector<Index>& merged_indexes,
                     Index own_index) {
  for (Index& index : indexes) {
    index = merged_indexes[index];
  }
  std::erase(indexes, own_index);
  std::ranges::sort(indexes);
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
}

void convert_neighbors(std::vector<Endpoint>& neighbors, const std::vector<Index>& merged_indexes,
                       Endpoint own_endpoint) {
  for (Endpoint& neighbor : neighbors) {
    neighbor.index = neighbor.is_attachment ? neighbor.index : merged_indexes[neighbor.index];
  }
  std::erase(neighbors, own_endpoint);
}

}  // namespace

bool does_chain_fit(const Fleet& fleet, const Load& load, Index host) {
  return std::ranges::all_of(kResources, [&](Resource resource) {
    return load[resource] <= kMaxChainShare * fleet.max_utilization[resource] *
                                 fleet.switches[host].capacity[resource];
  });
}

MergedFleet::MergedFleet(const Fleet& fleet)
    : merged_(fleet), vswitch_count_(fleet.vswitches.size()) {
  merged_.vswitches.clear();
  std::vector<Index> merged_indexes(vswitch_count_, kNoIndex);
  for (Index index = 0; index < vswitch_count_; ++index) {
    const VSwitch& vswitch = fleet.vswitches[index];
    const auto partner = std::ranges::find_if(vswitch.chain, [&](Index other) {
      return other < index && members_[merged_indexes[other]].size() < kMaxChainLength &&
             can_merge(fleet, merged_.vswitches[merged_indexes[other]], vswitch);
    });
    if (partner == vswitch.chain.end()) {
      merged_indexes[index] = members_.size();
      members_.push_back({index});
      merged_.vswitches.push_back(vswitch);
      continue;
    }
    merged_indexes[index] = merged_indexes[*partner];
    members_[merged_indexes[index]].push_back(index);
    VSwitch& merged = merged_.vswitches[merged_indexes[index]];
    merged.primary_load = merged.primary_load + vswitch.primary_load;
    merged.backup_load = merged.backup_load + vswitch.backup_load;
    std::ranges::copy(vswitch.ids, std::back_inserter(merged.ids));
    std::ranges::copy(vswitch.chain, std::back_inserter(merged.chain));
    std::ranges::copy(vswitch.neighbors, std::back_inserter(merged.neighbors));
  }
  for (Index index = 0; index < merged_.vswitches.size(); ++index) {
    VSwitch& vswitch = merged_.vswitches[index];
    convert_indexes(vswitch.siblings, merged_indexes, index);
    convert_indexes(vswitch.chain, merged_indexes, index);
    convert_neighbors(vswitch.neighbors, merged_indexes, {false, index});
  }
  for (Index index = 0; index < merged_.attachments.size(); ++index) {
    convert_neighbors(merged_.attachments[index].neighbors, merged_indexes, {true, index});
  }
  for (Slice& slice : merged_.slices) {
    convert_indexes(slice.vswitches, merged_indexes, kNoIndex);
  }
}

void MergedFleet::expand_indexes(std::vector<Index>& indexes) const {
  for (const Index index : std::exchange(indexes, {})) {
    std::ranges::copy(members_[index], std::back_inserter(indexes));
  }
  std::ranges::sort(indexes);
}

Plan MergedFleet::expand_plan(Plan plan) const {
  for (const Move& move : std::exchange(plan.moves, {})) {
    for (const Index index : members_[move.vswitch]) {
      plan.moves.push_back({index, move.replicas});
    }
  }
  for (std::vector<Index>* indexes : {&plan.unplaced_vswitches, &plan.returned_vswitches,
                                      &plan.separated_vswitches, &plan.rack_majority_vswitches}) {
    expand_indexes(*indexes);
  }
  return plan;
}

Plan plan_with_chains(const Fleet& fleet, const std::function<Plan(const Fleet&)>& build_plan,
                      const std::function<double(const Plan&)>& measure_defect) {
  const MergedFleet merged(fleet);
  Plan plan = merged.expand_plan(build_plan(merged.get_fleet()));
  if (merged.has_merged_chains() && measure_defect(plan) > 0) {
    if (Plan divided = build_plan(fleet); measure_defect(divided) < measure_defect(plan)) {
      return divided;
    }
  }
  return plan;
}

}  // namespace zinnia::planner
