#include "reconciler/contracts/tentative_ledger.h"

#include <fmt/format.h>

namespace zinnia::reconciler {

const SliceCommitments* TentativeLedger::find_slice(const std::string& name) const {
  const SliceCommitments* slice = find_value(slices_, name);
  return slice != nullptr ? slice : base_->find_slice(name);
}

CommittedRates TentativeLedger::sum_slice_rates(const std::string& name) const {
  const SliceCommitments* slice = find_slice(name);
  return slice != nullptr ? slice->sum_rates() : CommittedRates();
}

absl::StatusOr<bool> TentativeLedger::check_slice(const SliceCommitments& changed,
                                                  CapacityLedger::Limit limit) const {
  CommittedRates former_rates = sum_slice_rates(changed.name);
  bool raises_total = false;
  for (const auto& [key, rate] : changed.sum_rates()) {
    if (rate <= former_rates[key]) {
      continue;
    }
    raises_total = true;
    const uint64_t* changed_total = find_value(totals_, key);
    const uint64_t total =
        (changed_total != nullptr ? *changed_total : base_->get_resource(key).total) -
        former_rates[key] + rate;
    if (total > base_->get_limit(key, limit)) {
      return absl::ResourceExhaustedError(fmt::format("the contracts of slice {} do not fit: {}",
                                                      changed.name,
                                                      base_->describe_shortage(key, total, limit)));
    }
  }
  return raises_total;
}

void TentativeLedger::replace_slice(SliceCommitments changed) {
  const auto edit_total = [&](const CapacityKey& key) -> uint64_t& {
    return totals_.try_emplace(key, base_->get_resource(key).total).first->second;
  };
  for (const auto& [key, rate] : sum_slice_rates(changed.name)) {
    edit_total(key) -= rate;
  }
  for (const auto& [key, rate] : changed.sum_rates()) {
    edit_total(key) += rate;
  }
  const std::string name = changed.name;
  slices_[name] = std::move(changed);
}

}  // namespace zinnia::reconciler
