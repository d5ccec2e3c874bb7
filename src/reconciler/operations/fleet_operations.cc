#include "reconciler/operations/fleet_operations.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/attachments/attachment_moves.h"
#include "reconciler/contracts/site_links.h"
#include "reconciler/fleet/candidates.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/fleet/name_checks.h"
#include "reconciler/health/blockers.h"
#include "reconciler/operations/dispatch.h"
#include "reconciler/operations/switch_stop.h"
#include "reconciler/sharding/scaling.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/settings.h"
#include "reconciler/switches/registration.h"
#include "spec/request_text.h"

namespace zinnia::reconciler {
namespace {

using proto::OperationRequest;
using proto::OperationView;

// Keeps the plan within the store's transaction size. The rest is planned in the next round.
constexpr int kMaxPlanSize = 20'000;

void estimate_cost(const ClusterState& state, proto::OperationRecord& operation) {
  const proto::PlannerSettings settings = get_settings(state.store);
  std::vector<MoveCost> costs;
  uint64_t byte_count = 0;
  for (const proto::PlannedMove& move : operation.plan()) {
    if (move.attachment_id() == 0) {
      byte_count +=
          costs.emplace_back(predict_move_cost(state, settings, operation, move)).byte_count;
    }
  }
  operation.mutable_view()->set_estimated_bytes(byte_count);
  operation.mutable_view()->set_estimated_duration_s(estimate_duration_s(settings, costs));
}

void exclude_site(Step& step, const proto::OperationRecord& operation, const std::string& site) {
  proto::OperationRecord& edited = step.edit_operation(operation);
  edited.add_excluded_sites(site);
  edited.clear_vacated_switches();
  for (const std::string& name : operation.vacated_switches()) {
    if (step.state.get_identity(name).site() != site) {
      edited.add_vacated_switches(name);
    }
  }
}

// Two operations that optimize the same switches would undo each other's moves. One on all sites
// may be stuck elsewhere, so it gives up a site in which it has no move left to a spread.
absl::Status claim_sites(Step& step, const proto::OperationRecord& operation) {
  const OperationRequest& request = operation.view().request();
  const std::string& site = get_site_scope(request);
  const auto check_name = request.has_consolidate() ? check_host_site_name : check_site_name;
  if (absl::Status status = site.empty() ? absl::OkStatus() : check_name(step.store, site);
      !status.ok()) {
    return status;
  }
  for (const uint64_t id : step.store.get_indexes().running_planned_operation_ids) {
    const proto::OperationRecord& other = *step.store.find_operation(id);
    const std::string& other_site = get_site_scope(other.view().request());
    if (request.dry_run() || other.view().request().has_drain() ||
        other.view().request().primaries_only() ||
        (!site.empty() && !other_site.empty() && site != other_site) ||
        std::ranges::count(other.excluded_sites(), site) != 0 ||
        std::ranges::count(operation.excluded_sites(), other_site) != 0) {
      continue;
    }
    if (!request.has_spread() || site.empty() || !other_site.empty() ||
        has_unfinished_move_in_site(step.state, other, site)) {
      return absl::FailedPreconditionError(
          fmt::format("operation {} is already rebalancing, consolidating or spreading; wait for "
                      "it or cancel it",
                      id));
    }
    exclude_site(step, other, site);
  }
  return absl::OkStatus();
}

// Makes the plan of `operation` cover the running switches that earlier consolidations emptied.
void adopt_standby_switches(const ClusterState& state, proto::OperationRecord& operation) {
  const std::string& site = get_site_scope(operation.view().request());
  for (const proto::FleetRecord::Standby& entry : state.store.get_fleet().standby()) {
    const proto::Hello& identity = state.get_identity(entry.switch_name());
    if ((site.empty() || identity.site() == site) && is_on_standby(state.store, identity) &&
        !is_cordoned(state.store, identity) &&
        state.get_liveness(state.make_member(identity.name())) == Liveness::kAlive) {
      operation.add_vacated_switches(identity.name());
    }
  }
}

absl::Status start_planned_operation(Step& step, proto::OperationRecord& operation) {
  OperationView& view = *operation.mutable_view();
  const OperationRequest& request = view.request();
  // The executor plans a drain again until the switches are empty. Other plans are final.
  if (request.has_drain() && !request.dry_run() ? step.state.has_partial_view
                                                : step.state.may_have_partial_view) {
    return absl::UnavailableError(
        "this controller cannot plan, because another one reaches more switches; nothing was "
        "changed");
  }
  if (absl::Status status = step.state.observations.check_rates_known(); !status.ok()) {
    return status;
  }
  std::vector<std::string> blockers;
  if (request.has_drain()) {
    const auto names = is_stop_drain(request) ? select_switches(step.store, request.drain().of())
                                              : cordon_switches(step, request.drain().of());
    if (!names.ok()) {
      return names.status();
    }
    operation.mutable_vacated_switches()->Assign(names->begin(), names->end());
    if (absl::Status status = record_evacuation(step, request.drain()); !status.ok()) {
      return status;
    }
    for (const std::string& name : *names) {
      add_unreported_blocker(step.state, name, blockers);
      // A real drain waits for these to end.
      if (request.dry_run()) {
        add_predicted_blockers(step.state, name, request.drain().allow_packet_loss(), blockers);
      }
    }
  } else if (absl::Status status = claim_sites(step, operation); !status.ok()) {
    return status;
  }
  if (request.consolidate().cordon()) {
    adopt_standby_switches(step.state, operation);
  }
  if (request.has_consolidate()) {
    set_missed_spread(step, false, [&](const std::string& name) {
      const std::string& site = step.state.get_identity(name).site();
      return request.consolidate().site().empty()
                 ? std::ranges::count(operation.excluded_sites(), site) == 0
                 : request.consolidate().site() == site;
    });
  }
  // The write makes concurrent requests conflict, so that each sees the others.
  step.edit_record(kFleetKey).mutable_fleet();
  OperationPlan plan = plan_operation(step, operation);
  if (step.awaits_plan) {
    return absl::AbortedError("the plan is still being computed; nothing was changed");
  }
  // A drain that cannot fit moves nothing. The executor plans it again for a few seconds.
  if (request.has_drain() && !is_stop_drain(request) && !plan.blockers.empty()) {
    plan.moves.Clear();
    plan.warnings.clear();
  } else if (request.dry_run()) {
    *view.mutable_delay_changes() = std::move(plan.delay_changes);
  }
  blockers.insert(blockers.begin(), plan.attachment_blockers.begin(),
                  plan.attachment_blockers.end());
  view.mutable_warnings()->Assign(plan.warnings.begin(), plan.warnings.end());
  std::ranges::move(plan.blockers, std::back_inserter(blockers));
  set_blockers(view, blockers);
  install_plan(step, operation, std::move(plan));
  estimate_cost(step.state, operation);
  operation.set_is_merging(!list_planned_merges(step, operation).empty());
  if (request.dry_run() && blockers.empty()) {
    set_emptied_switches(step.state,
                         {operation.vacated_switches().begin(), operation.vacated_switches().end()},
                         view);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status start_fleet_operation(Step& step, proto::OperationRecord& operation) {
  OperationView& view = *operation.mutable_view();
  const OperationRequest& request = view.request();
  if (is_planned(operation)) {
    return start_planned_operation(step, operation);
  }
  view.set_state(OperationView::STATE_SUCCEEDED);
  if (request.has_configure()) {
    const absl::Status status = update_settings(step, request.configure());
    return status.ok()
               ? merge_site_links(step.state, request.configure(),
                                  *step.edit_record(kFleetKey).mutable_fleet()->mutable_settings())
               : status;
  }
  if (request.kind_case() == OperationRequest::kDeleteSwitch) {
    view.set_detail(fmt::format("deletes switch {}", request.delete_switch()));
    const absl::Status status = delete_switch(step, request.delete_switch());
    return status.ok() ? check_connection(step.state, request.delete_switch()) : status;
  }
  const auto names = request.has_cordon() ? cordon_switches(step, request.cordon())
                     : request.keeps_switch_cordons()
                         ? lift_machine_cordon(step, request.uncordon())
                         : uncordon_switches(step, request.uncordon());
  if (names.ok()) {
    view.set_detail(fmt::format("switches {}: {}", request.has_cordon() ? "cordoned" : "uncordoned",
                                names->size()));
  }
  return names.status();
}

void install_plan(Step& step, proto::OperationRecord& operation, OperationPlan plan) {
  if (operation.view().request().has_consolidate()) {
    const std::vector<std::string> former(operation.vacated_switches().begin(),
                                          operation.vacated_switches().end());
    update_standby(step, former, plan.vacated_switches);
  }
  if (!plan.activated_switches.empty()) {
    update_standby(step, plan.activated_switches, {});
  }
  if (!plan.missed_switches.empty()) {
    set_missed_spread(step, true, [&](const std::string& name) {
      return std::ranges::binary_search(plan.missed_switches, name);
    });
  }
  if (plan.moves.size() > kMaxPlanSize) {
    plan.moves.DeleteSubrange(kMaxPlanSize, plan.moves.size() - kMaxPlanSize);
  }
  *operation.mutable_plan() = std::move(plan.moves);
  operation.mutable_vacated_switches()->Assign(plan.vacated_switches.begin(),
                                               plan.vacated_switches.end());
  step.events.push_back(
      fmt::format("operation {} plans {} moves", operation.view().id(), operation.plan_size()));
}

void add_planned_moves(const ClusterState& state, const proto::OperationRecord& operation,
                       proto::OperationView& view) {
  for (const proto::PlannedMove& planned : operation.plan()) {
    if (planned.attachment_id() != 0) {
      if (const auto* attachment = state.store.find_attachment(planned.attachment_id())) {
        proto::MoveView& move = *view.add_moves() =
            build_attachment_move(*attachment, planned.source_gateway(),
                                  fmt::to_string(fmt::join(planned.switches(), ",")));
        move.set_reason(planned.reason());
      }
      continue;
    }
    const proto::VSwitchRecord& vswitch = *state.store.find_vswitch(planned.vswitch_id());
    const proto::ReplicaSet& current = vswitch.placement().current();
    proto::MoveView& move = *view.add_moves();
    move.set_slice(vswitch.slice_name());
    move.set_vswitch(get_shard_name(state.store, vswitch));
    move.set_source(get_primary(current).switch_name());
    move.set_target(planned.switches(0));
    move.mutable_backups()->Assign(planned.switches().begin() + 1, planned.switches().end());
    for (const proto::Member* backup : list_backups(current)) {
      move.add_former_backups(backup->switch_name());
    }
    move.set_state(proto::MoveView::STATE_QUEUED);
    move.set_reason(planned.reason());
    if (std::ranges::any_of(planned.switches(), [&](const std::string& name) {
          return std::ranges::count(current.members(), name, &proto::Member::switch_name) == 0;
        })) {
      move.set_entries_total(state.get_demand(vswitch.placement()).flows);
    }
  }
}

}  // namespace zinnia::reconciler
