#include "reconciler/contracts/admission.h"

#include <fmt/format.h>

#include <algorithm>

namespace zinnia::reconciler {
namespace {

absl::Status reserve_capacity(Step& step, const TentativeLedger& ledger,
                              const SliceCommitments& changed, CapacityLedger::Limit limit) {
  const absl::StatusOr<bool> raises_total = ledger.check_slice(changed, limit);
  if (raises_total.value_or(false)) {
    // Concurrent reservations conflict, and the loser checks again. So does a change of a link.
    step.edit_record(kContractsKey);
    step.require_unchanged(kFleetKey);
  }
  return raises_total.status();
}

absl::Status check_measured_delays(const ClusterState& state, const SliceCommitments& slice) {
  bool awaits_rtt = false;
  const absl::Status status =
      slice.check_delays([&](const std::string& first, const std::string& second) {
        const double rtt_ms = state.load_history.get_site_rtt_ms(state.store, first, second);
        awaits_rtt |= rtt_ms == planner::kInfinity && state.load_history.has_pending_rtt(first);
        return rtt_ms;
      });
  return !status.ok() && awaits_rtt
             ? absl::AbortedError("the RTTs between sites are being measured")
             : status;
}

// Whether an update keeps everything on which the delays and their bounds depend.
bool has_same_paths(const SliceCommitments& first, const SliceCommitments& second) {
  const auto get_endpoint_key = [](const SliceCommitments::Endpoint& endpoint) {
    return std::tie(endpoint.id, endpoint.max_delay_ms, endpoint.present.front().site);
  };
  const auto get_link_key = [](const SliceCommitments::Link& link) {
    return std::pair(link.first, link.second);
  };
  return std::ranges::equal(first.endpoints, second.endpoints, {}, get_endpoint_key,
                            get_endpoint_key) &&
         std::ranges::equal(first.links, second.links, {}, get_link_key, get_link_key);
}

}  // namespace

absl::Status admit_slice(Step& step, const std::string& slice_name) {
  const SliceCommitments slice = read_slice_commitments(step.state, slice_name, &step);
  if (slice.endpoints.empty()) {
    return absl::OkStatus();
  }
  absl::Status status = reserve_capacity(step, TentativeLedger(step.state.get_ledger()), slice,
                                         CapacityLedger::Limit::kReservable);
  // A delay that has risen by itself must not prevent a change of a firewall's rules.
  if (!has_same_paths(slice, read_slice_commitments(step.state, slice_name))) {
    status.Update(check_measured_delays(step.state, slice));
  }
  return status;
}

std::optional<SliceCommitments> MoveAdmission::plan_move(
    const std::string& slice_name, EndpointId id, std::span<const std::string> switch_names) {
  const SliceCommitments* slice = is_exempt_ ? nullptr : ledger_.find_slice(slice_name);
  if (slice == nullptr) {
    return std::nullopt;
  }
  SliceCommitments changed = *slice;
  changed.plan_move(id, list_locations(step_.state, switch_names));
  return changed;
}

absl::Status MoveAdmission::check_move(const std::string& slice_name, EndpointId id,
                                       std::span<const std::string> switch_names) {
  const std::optional<SliceCommitments> changed = plan_move(slice_name, id, switch_names);
  return changed ? ledger_.check_slice(*changed, CapacityLedger::Limit::kGuaranteed).status()
                 : absl::OkStatus();
}

absl::Status MoveAdmission::admit_move(const std::string& slice_name, EndpointId id,
                                       std::span<const std::string> switch_names) {
  std::optional<SliceCommitments> changed = plan_move(slice_name, id, switch_names);
  if (!changed) {
    return absl::OkStatus();
  }
  const absl::Status status =
      reserve_capacity(step_, ledger_, *changed, CapacityLedger::Limit::kGuaranteed);
  if (status.ok()) {
    ledger_.replace_slice(*std::move(changed));
  }
  return status;
}

absl::Status MoveAdmission::check_delays(const std::string& slice_name) const {
  const SliceCommitments* slice = ledger_.find_slice(slice_name);
  // A slice beyond its bound may need several moves to return within it.
  if (slice == nullptr ||
      !check_measured_delays(step_.state, read_slice_commitments(step_.state, slice_name)).ok()) {
    return absl::OkStatus();
  }
  const absl::Status status = check_measured_delays(step_.state, *slice);
  return {status.code(), fmt::format("after the move, {}", std::string(status.message()))};
}

}  // namespace zinnia::reconciler
