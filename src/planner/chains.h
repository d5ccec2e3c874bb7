#pragma once

// A chain is a set of linked vswitches. Packets between primaries on one switch pass in memory, so
// plans keep a chain's replicas on the same switches while it fits. See journal/chain-affinity.md.

#include "planner/fleet.h"

namespace zinnia::planner {

// A chain that uses more of a switch's usable capacity would leave a packing little choice.
inline constexpr double kMaxChainShare = 0.5;
// A longer chain is placed in sections. The load of a new one is unknown, and any may rise.
inline constexpr size_t kMaxChainLength = 4;

// Whether the primaries of a chain, whose loads add up to `load`, should share `host`.
bool does_chain_fit(const Fleet& fleet, const Load& load, Index host);

// A fleet in which the vswitches of a chain that have the same replicas and constraints count as
// one, so that any plan moves them together.
class MergedFleet {
 public:
  explicit MergedFleet(const Fleet& fleet);

  const Fleet& get_fleet() const { return merged_; }
  bool has_merged_chains() const { return merged_.vswitches.size() != vswitch_count_; }
  // Converts a plan of get_fleet() to one of the original fleet.
  Plan expand_plan(Plan plan) const;

 private:
  void expand_indexes(std::vector<Index>& indexes) const;

  Fleet merged_;
  size_t vswitch_count_;
  // The original vswitches of each merged one.
  std::vector<std::vector<Index>> members_;
};

// Returns the result of `build_plan` for the merged fleet, unless that has a defect and the plan
// that may divide chains has a smaller one. `measure_defect` returns zero for none.
Plan plan_with_chains(const Fleet& fleet, const std::function<Plan(const Fleet&)>& build_plan,
                      const std::function<double(const Plan&)>& measure_defect);

}  // namespace zinnia::planner
