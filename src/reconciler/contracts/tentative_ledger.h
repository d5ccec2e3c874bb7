#pragma once

#include <absl/status/statusor.h>

#include "reconciler/state/capacity_ledger.h"

namespace zinnia::reconciler {

// A ledger with the slices that one step or one plan has changed.
class TentativeLedger {
 public:
  explicit TentativeLedger(const CapacityLedger& base) : base_(&base) {}

  // Null if the slice has no contract.
  const SliceCommitments* find_slice(const std::string& name) const;
  // Refuses `changed`, a version of one slice, if it raises a total above `limit`. Otherwise
  // returns whether it raises any.
  absl::StatusOr<bool> check_slice(const SliceCommitments& changed,
                                   CapacityLedger::Limit limit) const;
  void replace_slice(SliceCommitments changed);

 private:
  CommittedRates sum_slice_rates(const std::string& name) const;

  const CapacityLedger* base_;
  std::map<std::string, SliceCommitments> slices_;
  // The totals that differ from those of `base_`.
  CommittedRates totals_;
};

}  // namespace zinnia::reconciler
