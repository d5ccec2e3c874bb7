#include "reconciler/membership/site_recovery.h"

#include <fmt/format.h>

#include "reconciler/fleet/name_checks.h"
#include "reconciler/membership/recovery.h"
#include "reconciler/membership/site_check.h"
#include "reconciler/replicas/majority_reports.h"
#include "reconciler/restore/adoption.h"
#include "reconciler/restore/slice_adoption.h"
#include "reconciler/state/deletions.h"
#include "reconciler/state/slice_reports.h"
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

enum class Dependence { kNone, kUnknown, kWaiting };

// A switch that joined after the backup has no known site until it connects.
Dependence get_dependence(const ClusterState& state, const std::string& switch_name,
                          const std::string& site) {
  if (state.store.find_switch(switch_name) == nullptr) {
    return Dependence::kUnknown;
  }
  return state.get_identity(switch_name).site() == site ? Dependence::kWaiting : Dependence::kNone;
}

Dependence get_dependence(const ClusterState& state, const proto::Placement& placement,
                          const std::string& site) {
  Dependence dependence = Dependence::kNone;
  for (const proto::Member* member : list_replicas(placement)) {
    dependence = std::max(dependence, get_dependence(state, member->switch_name(), site));
  }
  return dependence;
}

// After a restore, the switches' placements and a neighbor's `link` outrank the `stored` placement.
Dependence get_reported_dependence(const ClusterState& state, const proto::Placement& stored,
                                   const proto::LinkStatus& link, const std::string& site) {
  const proto::Placement& newest = find_newest_placement(state, stored);
  if (link.peer_epoch() > newest.current().epoch()) {
    return get_dependence(state, state.describe_address(link.peer_address()), site);
  }
  return is_reported_by_majority(state, newest) ? Dependence::kNone
                                                : get_dependence(state, newest, site);
}

Dependence get_dependence(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                          const std::string& site) {
  const proto::Placement& placement = vswitch.placement();
  if (is_confirmed(state.store, placement)) {
    return get_dependence(state, placement, site) == Dependence::kWaiting ? Dependence::kWaiting
                                                                          : Dependence::kNone;
  }
  return get_reported_dependence(
      state, placement,
      find_latest_link(state, state.store.get_slice_of(vswitch), placement.vswitch_id()), site);
}

// Returns the slices with a vswitch that the store lacks, and that may wait for `site`.
std::set<std::string> list_unrecorded_slices(const ClusterState& state, const std::string& site) {
  const StoreCache& store = state.store;
  std::set<std::string> names;
  const auto check_vswitch = [&](const std::string& slice_name, SliceId slice_id, EndpointId id,
                                 const proto::LinkStatus& link) {
    if (id == 0 || store.is_current(id) || store.find_vswitch(id) != nullptr ||
        is_deleted(store, slice_id, id)) {
      return;
    }
    proto::Placement unknown;
    unknown.set_slice_id(slice_id);
    unknown.set_vswitch_id(id);
    if (get_reported_dependence(state, unknown, link, site) != Dependence::kNone) {
      names.insert(slice_name);
    }
  };
  for (const auto& [incarnation, session] : state.observations.get_sessions()) {
    if (!session.reachable) {
      continue;
    }
    for (const auto& [id, placement] : session.placements) {
      if (session.vswitches.contains(id)) {
        check_vswitch(placement.outline().slice_name(), placement.slice_id(), id, {});
      }
    }
    for (const auto& [id, status] : session.attachments) {
      check_vswitch(status.slice_name(), status.slice_id(), status.link().peer_id(), status.link());
      for (const proto::LinkStatus& link : status.shard_links()) {
        check_vswitch(status.slice_name(), status.slice_id(), link.peer_id(), link);
      }
    }
  }
  return names;
}

absl::Status check_skipped_slices(const std::set<std::string>& names, std::string_view cause) {
  constexpr size_t kMaxListedSlices = 8;
  if (names.empty()) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      fmt::format("{}{} may wait for that site, but {}",
                  fmt::join(names.begin(),
                            std::ranges::next(names.begin(), kMaxListedSlices, names.end()), ", "),
                  names.size() > kMaxListedSlices
                      ? fmt::format(" and {} more slices", names.size() - kMaxListedSlices)
                      : "",
                  cause));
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
  std::set<std::string> unlocated_names;
  for (const EndpointId id : ids) {
    const proto::VSwitchRecord* vswitch = step.store.find_vswitch(id);
    const proto::Placement& placement = vswitch->placement();
    // A survivor that has yet to report its role is not waiting for the site.
    const bool has_survivor =
        placement.survivor_id() != 0 && step.state.is_reachable(get_primary(placement.current()));
    if (reply.vswitches_size() == kMaxVSwitchesPerRequest || has_survivor ||
        is_state_loss_accepted(step.store, *vswitch) ||
        !is_waiting_for_replica(step.state, placement)) {
      continue;
    }
    if (const Dependence dependence = get_dependence(step.state, *vswitch, request.site());
        dependence != Dependence::kWaiting) {
      if (dependence == Dependence::kUnknown) {
        unlocated_names.insert(vswitch->slice_name());
      }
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
  // The client repeats the request until it recovers nothing.
  if (!reply.vswitches().empty()) {
    return reply;
  }
  refusal.Update(check_skipped_slices(
      list_unrecorded_slices(step.state, request.site()),
      "the restored store lacks the vswitches; apply each slice, and repeat the command"));
  refusal.Update(check_skipped_slices(
      unlocated_names,
      "the restored store lacks the switches of the missing replicas; if those are lost, run "
      "`zinnia recover SLICE --accept-state-loss`"));
  if (!refusal.ok()) {
    return refusal;
  }
  return reply;
}

}  // namespace zinnia::reconciler
