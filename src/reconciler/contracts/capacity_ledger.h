#pragma once

#include "reconciler/contracts/slice_commitments.h"

namespace zinnia::reconciler {

// What the contracts of all slices reserve of each link and switch. It is derived from the cached
// records, keeps no reference to them, and may be copied to another thread.
class CapacityLedger {
 public:
  enum class Limit {
    // For a new commitment. The rest of a switch is headroom for moves and failovers.
    kReservable,
    // For a move. Beyond it, the contracts are at risk.
    kGuaranteed,
  };

  explicit CapacityLedger(const ClusterState& state);

  const std::map<std::string, SliceCommitments>& get_slices() const { return slices_; }
  // The declared links are included even if they have no commitment.
  const CommittedRates& get_totals() const { return totals_; }
  uint64_t get_total(const CapacityKey& key) const;
  // Zero for a link that is not declared.
  uint64_t get_capacity(const CapacityKey& key) const;
  uint64_t get_limit(const CapacityKey& key, Limit limit) const;
  // `link`, `gateway` or `switch`.
  std::string_view get_kind(const CapacityKey& key) const;

  // Refuses `changed`, a version of one slice, if it raises a total above `limit`. Otherwise
  // returns whether it raises any.
  absl::StatusOr<bool> check_slice(const SliceCommitments& changed, Limit limit) const;
  void replace_slice(SliceCommitments changed);

  // Compares `total` with `limit`, in a sentence that names the resource.
  std::string describe_shortage(const CapacityKey& key, uint64_t total, Limit limit) const;

 private:
  CommittedRates sum_slice_rates(const std::string& name) const;

  double max_utilization_;
  CommittedRates capacities_;
  std::set<std::string> gateway_names_;
  std::map<std::string, SliceCommitments> slices_;
  CommittedRates totals_;
};

// A switch's name, or FROM->TO.
std::string format_capacity_key(const CapacityKey& key);

}  // namespace zinnia::reconciler
