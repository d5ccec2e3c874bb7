#pragma once

#include <memory>

#include "planner/slice_filter.h"
#include "reconciler/contracts/tentative_ledger.h"

namespace zinnia::reconciler {

// The planner's SliceFilter for contracts. A slice needs room for its present and its planned
// locations at once, and the slices before it only for their planned ones: its moves wait until
// theirs have released the rest. It reads no cluster state.
class ContractFilter {
 public:
  // Shared by all copies of the filter.
  struct Context {
    CapacityLedger ledger;
    // By the planner's indexes.
    std::vector<std::string> slice_names;
    std::vector<Location> locations;
    // The switches that a drain empties.
    std::set<std::string> vacated_switches;
    SliceCommitments::RttLookup get_rtt_ms;
    // The first refusal of each slice.
    std::map<planner::Index, std::string> refusals;
  };

  explicit ContractFilter(std::shared_ptr<Context> context)
      : context_(std::move(context)), ledger_(context_->ledger) {}

  bool operator()(planner::Index slice, std::span<const planner::EndpointPlacement> placements);

 private:
  absl::Status check_delays(const SliceCommitments& original, SliceCommitments changed) const;

  std::shared_ptr<Context> context_;
  // With the placements that this copy has accepted.
  TentativeLedger ledger_;
};

}  // namespace zinnia::reconciler
