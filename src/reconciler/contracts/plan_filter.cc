#include "reconciler/contracts/plan_filter.h"

namespace zinnia::reconciler {

bool ContractFilter::operator()(planner::Index slice,
                                std::span<const planner::EndpointPlacement> placements) {
  const SliceCommitments* original = context_->ledger.find_slice(context_->slice_names[slice]);
  if (original == nullptr) {
    return true;
  }
  SliceCommitments changed = *original;
  for (const planner::EndpointPlacement& placement : placements) {
    Locations locations;
    for (const planner::Index host : placement.switches) {
      locations.push_back(context_->locations[host]);
    }
    changed.plan_move(placement.id, std::move(locations));
  }
  SliceCommitments accepted = *ledger_.find_slice(original->name);
  ledger_.replace_slice(*original);
  absl::Status status = ledger_.check_slice(changed, CapacityLedger::Limit::kGuaranteed).status();
  status.Update(check_delays(*original, changed));
  if (status.ok()) {
    accepted = std::move(changed);
    for (SliceCommitments::Endpoint& endpoint : accepted.endpoints) {
      endpoint.present = Locations(endpoint.get_final_locations());
      endpoint.planned.clear();
    }
  } else {
    context_->refusals.try_emplace(slice, status.message());
  }
  ledger_.replace_slice(std::move(accepted));
  return status.ok();
}

absl::Status ContractFilter::check_delays(const SliceCommitments& original,
                                          SliceCommitments changed) const {
  // The planner has yet to choose the sites of these endpoints.
  for (SliceCommitments::Endpoint& endpoint : changed.endpoints) {
    if (context_->vacated_switches.contains(endpoint.get_final_locations().front().switch_name)) {
      endpoint.planned = {Location()};
    }
  }
  // A slice beyond its bound may need several moves to return within it.
  return original.check_delays(context_->get_rtt_ms).ok()
             ? changed.check_delays(context_->get_rtt_ms)
             : absl::OkStatus();
}

}  // namespace zinnia::reconciler
