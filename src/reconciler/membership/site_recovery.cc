#include "reconciler/membership/site_recovery.h"

#include "reconciler/fleet/name_checks.h"
#include "reconciler/membership/adoption.h"
#include "reconciler/membership/recovery.h"
#include "reconciler/membership/site_check.h"
#include "reconciler/slices/slice_adoption.h"
#include "reconciler/slices/slice_reports.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

constexpr int kMaxVSwitchesPerRequest = 256;

// Returns the name of a switch that gets answers from `address`, or nothing.
std::string find_reaching_switch(const ClusterState& state, uint64_t address) {
  for (const auto& [incarnation, session] : state.observations.get_sessions()) {
    if (session.reachable && !session.suspicions.contains(address) &&
        std::ranges::count(session.peer_addresses, address) != 0) {
      return session.identity.name();
    }
  }
  return "";
}

absl::Status check_switch_lost(Step& step, const std::string& site, const proto::Member& process) {
  const ClusterState& state = step.state;
  if (state.is_reachable(process) || state.is_reachable_only_elsewhere({&process})) {
    return refuse_site_recovery(site, "a controller", process.switch_name());
  }
  if (const std::string name = find_reaching_switch(state, process.address()); !name.empty()) {
    return refuse_site_recovery(site, "switch " + name, process.switch_name());
  }
  // Until then, neither that switch nor those that reach it need have connected.
  return step.has_elapsed(state.generation_loaded_at, kSilenceTimeout) && !state.has_partial_view
             ? absl::OkStatus()
             : absl::UnavailableError("this controller may lack the reports of some switches");
}

// After a restore, the switches' placements and the neighbors' links outrank the stored placement.
bool may_wait_for_site(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                       const std::string& site) {
  const proto::Placement* placement = &vswitch.placement();
  if (!is_confirmed(state.store, *placement)) {
    placement = &find_newest_placement(state, *placement);
    const proto::LinkStatus& link =
        find_latest_link(state, state.store.get_slice_of(vswitch), placement->vswitch_id());
    if (link.peer_epoch() > placement->current().epoch()) {
      return state.get_identity(state.describe_address(link.peer_address())).site() == site;
    }
    if (is_reported_by_majority(state, *placement)) {
      return false;
    }
  }
  return std::ranges::any_of(list_replicas(*placement), [&](const proto::Member* member) {
    return state.get_identity(member->switch_name()).site() == site;
  });
}

}  // namespace

absl::StatusOr<proto::RecoverSiteReply> recover_site(Step& step,
                                                     const proto::RecoverRequest& request) {
  if (absl::Status status = check_site_name(step.store, request.site()); !status.ok()) {
    return status;
  }
  if (!request.accept_state_loss()) {
    return refuse_unconfirmed_recovery();
  }
  const StoreIndexes& indexes = step.store.get_indexes();
  std::set<EndpointId> ids;
  for (const auto* index : {&indexes.switches_by_site, &indexes.gateways_by_site}) {
    for (const std::string& name : index->get_values(request.site())) {
      const proto::Member process = step.state.make_member(name);
      if (absl::Status status = check_switch_lost(step, request.site(), process); !status.ok()) {
        return status;
      }
      const auto& held_ids = indexes.vswitches_by_incarnation.get_values(process.incarnation());
      ids.insert(held_ids.begin(), held_ids.end());
    }
  }
  for (const proto::StoreRecord* record : step.store.list_records(kVSwitchPrefix)) {
    if (const proto::Placement& placement = record->vswitch().placement();
        !is_confirmed(step.store, placement)) {
      ids.insert(placement.vswitch_id());
    }
  }
  proto::RecoverSiteReply reply;
  // A slice that cannot recover must not hold up the others.
  absl::Status refusal;
  for (const EndpointId id : ids) {
    const proto::VSwitchRecord* vswitch = step.store.find_vswitch(id);
    const proto::Placement& placement = vswitch->placement();
    // A survivor that has yet to report its role is not waiting for the site.
    const bool has_survivor =
        placement.survivor_id() != 0 && step.state.is_reachable(get_primary(placement.current()));
    if (reply.vswitches_size() == kMaxVSwitchesPerRequest || has_survivor ||
        is_state_loss_accepted(step.store, *vswitch) ||
        !is_waiting_for_replica(step.state, placement) ||
        !may_wait_for_site(step.state, *vswitch, request.site())) {
      continue;
    }
    proto::RecoverRequest slice_request = request;
    slice_request.set_slice(vswitch->slice_name());
    absl::Status status = check_recovery_order(step, vswitch->slice_name());
    if (status.ok()) {
      status = force_recovery(step, {&vswitch, 1}, slice_request);
    }
    if (status.ok()) {
      reply.add_vswitches(step.store.get_full_name(*vswitch));
    }
    refusal.Update(status);
  }
  if (reply.vswitches().empty() && !refusal.ok()) {
    return refusal;
  }
  return reply;
}

}  // namespace zinnia::reconciler
