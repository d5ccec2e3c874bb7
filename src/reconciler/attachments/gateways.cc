#include "reconciler/attachments/gateways.h"

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include "planner/policy.h"
#include "reconciler/attachments/attachment_adoption.h"
#include "reconciler/attachments/gateway_groups.h"
#include "reconciler/attachments/lanes.h"
#include "reconciler/attachments/takeovers.h"
#include "reconciler/claims/claim_releases.h"
#include "reconciler/claims/claims.h"
#include "reconciler/claims/reservations.h"
#include "reconciler/claims/unknown_claims.h"
#include "reconciler/fleet/candidates.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/fleet/name_checks.h"
#include "reconciler/fleet/written_levels.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/committed_packets.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/settings.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/timeouts.h"
#include "spec/attachment_spec.h"
#include "spec/contract.h"
#include "spec/router_proxy.h"

namespace zinnia::reconciler {
namespace {

using google::protobuf::util::MessageDifferencer;

// Each takeover adds one to the epoch and the generation. The controller skips this many values, to
// supersede the takeovers that it has not observed.
constexpr uint32_t kUnobservedTakeoverLimit = 1024;
constexpr FeatureLevel kMemifLevel = 5;
constexpr Duration kClaimRetryInterval = 1s;
constexpr Duration kMemberRetryInterval = 50ms;

absl::Status check_attachment(const ClusterState& state, const proto::SliceRecord& slice,
                              int index) {
  const StoreCache& store = state.store;
  const proto::AttachmentSpec& spec = slice.spec().attachments(index);
  if (spec.stream().memif() && state.get_feature_level() < kMemifLevel) {
    return absl::FailedPreconditionError(
        fmt::format("attachments[{}].stream.memif: needs feature level {}, but the cluster runs at "
                    "level {}; run `zinnia upgrade finalize`",
                    index, kMemifLevel, state.get_feature_level()));
  }
  const std::vector<std::string> names = list_allowed_gateways(store, spec);
  if (names.empty()) {
    absl::Status status = check_site_name(store, spec.site());
    status.Update(absl::NotFoundError(fmt::format("no gateway is in site \"{}\"", spec.site())));
    return absl::InvalidArgumentError(
        fmt::format("attachments[{}].site: {}", index, std::string(status.message())));
  }
  const std::string path =
      fmt::format("attachments[{}].{}", index, is_movable(spec) ? "gateways" : "gateway");
  for (const std::string& name : names) {
    const proto::SwitchRecord* gateway = store.find_switch(name);
    if (gateway == nullptr) {
      return absl::InvalidArgumentError(
          fmt::format("{}: {}", path, std::string(check_switch_name(store, name).message())));
    }
    if (!gateway->identity().gateway()) {
      return absl::InvalidArgumentError(fmt::format("{}: switch {} is not a gateway", path, name));
    }
  }
  // A conflict between stored slices must not prevent their other changes.
  const proto::AttachmentRecord* stored = store.find_attachment(slice.attachment_ids(index));
  absl::Status status = check_claims(
      state, slice, spec,
      stored != nullptr && is_confirmed(store, *stored) && stored->unconfirmed_gateways().empty()
          ? subtract_claims(store, spec, stored->update().spec())
          : names);
  const std::vector<std::string> new_names =
      list_new_claims(state, slice, slice.attachment_ids(index), spec);
  for (const std::string& name : new_names) {
    if (const absl::Status level = check_written_level(state, name); !level.ok()) {
      return {level.code(), fmt::format("{}: {}", path, std::string(level.message()))};
    }
  }
  if (status.ok() && !spec.has_vxlan()) {
    status = check_held_claims(
        state, slice, spec,
        build_requested_claims(state, spec, slice.id(), new_names, /*is_new=*/true));
  }
  // A reservation outlasts the wait for a gateway.
  if (absl::Status reservation = check_reservations(state, slice, spec, new_names);
      !reservation.ok() && !absl::IsFailedPrecondition(status)) {
    status = std::move(reservation);
  }
  status.Update(check_unknown_claims(state, slice, slice.attachment_ids(index), spec));
  status.Update(check_lanes(state, slice.id(), slice.attachment_ids(index), spec));
  status.Update(check_gateway_group(state, slice, index));
  return {status.code(), fmt::format("attachments[{}].{}", index, std::string(status.message()))};
}

planner::Fit classify_gateway(const ClusterState& state, const std::string& name) {
  const proto::Hello& identity = state.get_identity(name);
  const Session* session = state.observations.find_session(identity.incarnation());
  uint64_t committed_packets_per_s = 0;
  if (!state.store.get_indexes().contract_slice_ids.empty()) {
    for (const proto::AttachmentRecord* attachment : list_active_attachments(state.store, name)) {
      committed_packets_per_s += sum_committed_packets(attachment->update());
    }
  }
  Resources usage = session != nullptr ? sum_usage(*session) : Resources();
  usage.raise_to(get_committed_demand(state.store, committed_packets_per_s, identity));
  return planner::classify_fit(convert_usage(usage), convert_capacity(get_capacity(identity)),
                               get_utilization_limits(get_settings(state.store)));
}

// Absent if no allowed gateway may open the address. `previous` is the attachment's last update.
std::optional<std::string> choose_first_gateway(const ClusterState& state,
                                                const proto::SliceRecord& slice,
                                                proto::AttachmentSpec spec,
                                                const proto::AttachmentUpdate& previous) {
  std::vector<std::string> names = list_allowed_gateways(state.store, spec);
  // may_open_address() exempts the active gateway.
  spec.clear_gateway();
  // No `apply` has checked a gateway that joined the site later.
  std::erase_if(names, [&](const std::string& name) {
    const proto::Hello& gateway = state.get_identity(name);
    return !spec.site().empty() && !spec.has_vxlan() && !is_claim_granted(previous, gateway) &&
           !may_open_address(state, slice, spec, gateway);
  });
  if (names.empty()) {
    return std::nullopt;
  }
  const auto& active_ids = state.store.get_indexes().attachments_by_active_gateway;
  return std::ranges::min(names, {}, [&](const auto& name) {
    return std::tuple(!is_in_service(state.store, state.get_identity(name)),
                      !state.is_reachable(state.make_member(name)),
                      spec.site().empty() ? planner::Fit() : classify_gateway(state, name),
                      spec.site().empty() ? 0 : active_ids.get_values(name).size());
  });
}

// The gateway with `update.incarnation` starts the new view.
void start_epoch(const StoreCache& store, uint32_t skipped_count, proto::AttachmentUpdate& update) {
  update.set_epoch(store.get_successor(update.epoch()) + skipped_count);
  update.set_generation(store.get_next_link_generation(update.generation()) + skipped_count);
  update.clear_term();
  update.clear_is_observed();
}

// Starts a new epoch and generation on the registered process of the gateway.
void bind_attachment(Step& step, const proto::SliceRecord& slice,
                     proto::AttachmentRecord& attachment) {
  const ClusterState& state = step.state;
  proto::AttachmentUpdate& update = *attachment.mutable_update();
  // The gateway opens the link in the peer's cached generation. If that were stale, the link would
  // be reset later and drop the packets admitted until then.
  for (const EndpointId id : list_member_ids(slice, update.port().peer_id())) {
    for (const std::string_view prefix : {kVSwitchPrefix, kAttachmentPrefix}) {
      if (const std::string key = make_key(prefix, id); state.store.find_record(key) != nullptr) {
        step.require_unchanged(key);
      }
    }
  }
  const proto::Hello& gateway = state.get_identity(update.spec().gateway());
  update.set_incarnation(gateway.incarnation());
  start_epoch(state.store, update.members().empty() ? 0 : kUnobservedTakeoverLimit, update);
  attachment.set_address(gateway.address());
}

// Does nothing if no allowed gateway may open the address.
void bind_first_gateway(Step& step, const proto::AttachmentRecord& attachment) {
  const proto::AttachmentUpdate& update = attachment.update();
  const proto::SliceRecord& slice = *step.store.find_slice(attachment.slice_name());
  if (const auto name = choose_first_gateway(step.state, slice, update.spec(), update)) {
    proto::AttachmentRecord& edited = step.edit_attachment(update.attachment_id());
    edited.mutable_update()->mutable_spec()->set_gateway(*name);
    bind_attachment(step, slice, edited);
  }
}

// A gateway that is out of service stays only while it is active or takes part in a move.
std::vector<proto::Member> select_members(Step& step, const proto::SliceRecord& slice,
                                          const proto::AttachmentUpdate& update) {
  const ClusterState& state = step.state;
  if (!is_movable(update.spec())) {
    return {};
  }
  const proto::MoveRecord* move = state.store.find_move(update.move().id());
  std::vector<proto::Member> members;
  for (const std::string& name : list_allowed_gateways(state.store, update.spec())) {
    const proto::Hello& identity = state.get_identity(name);
    const bool is_needed =
        name == update.spec().gateway() ||
        (move != nullptr && (name == move->view().source() || name == move->view().target()));
    if (!identity.gateway() || !(is_needed || is_in_service(state.store, identity))) {
      continue;
    }
    if (std::ranges::count(update.members(), name, &proto::Member::switch_name) != 0 ||
        may_open_address(state, slice, update.spec(), identity)) {
      members.push_back(state.make_member(name));
    } else {
      step.schedule_retry(kClaimRetryInterval);
    }
  }
  return members;
}

void set_members(Step& step, proto::AttachmentUpdate& update,
                 const std::vector<proto::Member>& members) {
  for (const proto::Member& member : members) {
    if (std::ranges::count(update.members(), member.switch_name(), &proto::Member::switch_name) ==
        0) {
      step.require_unchanged(kFleetKey);
      step.require_unchanged(make_key(kSwitchPrefix, member.switch_name()));
    }
  }
  update.mutable_members()->Assign(members.begin(), members.end());
}

void record_active_gateway(Step& step, const proto::AttachmentRecord& attachment) {
  const proto::AttachmentUpdate& update = attachment.update();
  std::vector<proto::Member> candidates(update.members().begin(), update.members().end());
  // A standby may have become active before it learned of its removal from the members, or even
  // from the specification. The recorded gateway then reports no view.
  const std::vector<std::string> allowed = list_allowed_gateways(step.store, update.spec());
  const bool is_recorded_gateway_active =
      step.state.is_reachable(make_gateway_member(attachment)) &&
      step.state.get_attachment_status(attachment).epoch() != 0;
  for (const std::string& name : is_recorded_gateway_active ? allowed : list_gateways(step.store)) {
    if (std::ranges::count(update.members(), name, &proto::Member::switch_name) == 0) {
      candidates.push_back(step.state.make_member(name));
    }
  }
  for (const proto::Member& member : candidates) {
    const proto::AttachmentStatus& status = step.state.get_attachment_status(attachment, member);
    if (!is_later(status, update)) {
      continue;
    }
    if (status.epoch() != update.epoch()) {
      record_takeovers(step, attachment, member.switch_name(), status.epoch());
    }
    proto::AttachmentRecord& edited = step.edit_attachment(update.attachment_id());
    set_active_gateway(edited, member, status);
    if (!allowed.empty() && std::ranges::count(allowed, member.switch_name()) == 0) {
      bind_first_gateway(step, attachment);
    }
    return;
  }
}

// The choice of a survivor needs the evidence of every gateway process that may have taken over.
bool may_need_survivor(const ClusterState& state, EndpointId vswitch_id) {
  const proto::VSwitchRecord* vswitch = state.store.find_vswitch(vswitch_id);
  if (vswitch == nullptr || vswitch->placement().survivor_id() != 0) {
    return false;
  }
  const proto::ReplicaStatus& primary = state.get_primary_status(vswitch->placement());
  return !primary.committed() || primary.lacks_majority();
}

// Records the gateway that continues the link. Starts a new link only if no allowed gateway can.
void resolve_unbound_attachment(Step& step, const proto::AttachmentRecord& attachment) {
  const ClusterState& state = step.state;
  const proto::AttachmentUpdate& update = attachment.update();
  const EndpointId id = update.attachment_id();
  const std::vector<std::string> allowed = list_allowed_gateways(step.store, update.spec());
  const auto is_reachable = [&](const std::string& name) {
    return state.is_reachable(state.make_member(name));
  };
  // The vswitch itself replaces the silent gateway of a movable attachment.
  bool is_link_lost = is_movable(update.spec()) && update.epoch() != 0
                          ? is_reachable(state.describe_address(attachment.address()))
                          : std::ranges::all_of(allowed, is_reachable);
  for (const auto& [gateway, status] : list_attachment_reports(state, update.slice_id(), id)) {
    if (status->epoch() == 0 ||
        View{status->epoch(), status->term()} < View{update.epoch(), update.term()} ||
        state.is_gone(gateway)) {
      continue;
    }
    proto::AttachmentRecord& edited = step.edit_attachment(id);
    set_active_gateway(edited, gateway, *status);
    is_link_lost = std::ranges::count(allowed, gateway.switch_name()) == 0;
    break;
  }
  if (is_link_lost && !allowed.empty()) {
    bind_first_gateway(step, attachment);
  }
  step.schedule_retry(kMemberFailureTimeout);
}

void follow_gateway_restart(Step& step, const proto::AttachmentRecord& attachment) {
  const proto::AttachmentUpdate& update = attachment.update();
  const proto::Hello& gateway = step.state.get_identity(update.spec().gateway());
  if (gateway.gateway() && gateway.incarnation() != update.incarnation()) {
    step.require_unchanged(make_key(kSwitchPrefix, gateway.name()));
    proto::AttachmentRecord& edited = step.edit_attachment(update.attachment_id());
    edited.mutable_update()->set_had_tap_device(update.spec().has_tap());
    if (!step.store.is_current(update.epoch())) {
      // The process may have got the attachment from a store generation whose writes are lost.
      edited.mutable_update()->clear_incarnation();
      return;
    }
    bind_attachment(step, *step.store.find_slice(attachment.slice_name()), edited);
    step.events.push_back(fmt::format("attachment {} restarts with gateway {}",
                                      get_full_name(attachment), gateway.name()));
  }
}

}  // namespace

bool is_later(const proto::AttachmentStatus& status, const proto::AttachmentUpdate& update) {
  return View{status.epoch(), status.term()} > View{update.epoch(), update.term()};
}

void set_active_gateway(proto::AttachmentRecord& attachment, const proto::Member& member,
                        const proto::AttachmentStatus& status) {
  attachment.set_address(member.address());
  proto::AttachmentUpdate& update = *attachment.mutable_update();
  update.mutable_spec()->set_gateway(member.switch_name());
  update.set_incarnation(member.incarnation());
  update.set_epoch(status.epoch());
  update.set_term(status.term());
  update.set_generation(status.generation());
  update.set_is_observed(true);
}

absl::Status write_attachment(Step& step, const CompiledSlice& slice, int index) {
  const EndpointId id = slice.record.attachment_ids(index);
  const proto::SliceSpec& slice_spec = slice.record.spec();
  if (absl::Status status = check_attachment(step.state, slice.record, index); !status.ok()) {
    return status;
  }
  const proto::AttachmentRecord* stored = step.store.find_attachment(id);
  const bool is_adopted =
      stored != nullptr ? !is_confirmed(step.store, *stored) : !step.store.is_current(id);
  if (is_adopted && (!can_adopt_attachment(step.state, slice.record.id(), id) ||
                     (slice_spec.attachments(index).all_active() &&
                      may_have_unreported_lane(step.state, slice.record)))) {
    return absl::UnavailableError(
        fmt::format("attachments[{}]: {}", index, kUnconfirmedAttachmentMessage));
  }
  proto::AttachmentRecord record;
  if (is_adopted || stored != nullptr) {
    record = is_adopted ? adopt_attachment(step, slice.record, id) : *stored;
  }
  const proto::AttachmentUpdate& previous = record.update();
  proto::AttachmentSpec spec = add_router_proxy_prefixes(slice_spec, slice_spec.attachments(index));
  const proto::SliceLimits limits = get_attachment_limits(slice_spec, spec);
  spec.clear_contract();
  const std::vector<std::string> names = list_allowed_gateways(step.store, spec);
  if (!record.unconfirmed_gateways().empty()) {
    guard_claims(step, spec);
    step.edit_attachment(id).clear_unconfirmed_gateways();
  }
  const bool keeps_gateway = std::ranges::count(names, previous.spec().gateway()) != 0;
  const std::optional<std::string> gateway =
      keeps_gateway ? previous.spec().gateway()
                    : choose_first_gateway(step.state, slice.record, spec, previous);
  if (!gateway) {
    return absl::FailedPreconditionError(fmt::format(
        "attachments[{}].site: at every gateway of site {}, another slice holds, has reserved or "
        "may have had this address; see `zinnia get reservations`",
        index, spec.site()));
  }
  spec.set_gateway(*gateway);
  if (!MessageDifferencer::Equals(previous.spec(), spec)) {
    guard_claims(step, spec);
  } else if (MessageDifferencer::Equals(previous.limits(), limits) &&
             MessageDifferencer::Equals(previous.port(), slice.attachment_ports[index])) {
    return absl::OkStatus();
  }
  if (previous.has_move() && names != list_allowed_gateways(step.store, previous.spec())) {
    return absl::FailedPreconditionError(
        fmt::format("attachments[{}]: its gateways cannot change until move {} ends", index,
                    previous.move().id()));
  }
  // The vswitch replaces the restarted gateway of a movable attachment.
  const bool is_bound =
      keeps_gateway &&
      (is_movable(previous.spec())
           ? is_movable(spec)
           : previous.incarnation() == step.state.get_identity(spec.gateway()).incarnation());
  proto::AttachmentRecord& attachment = step.edit_attachment(id);
  attachment.set_slice_name(slice_spec.name());
  if (stored == nullptr && step.store.is_current(id) && spec.has_vxlan()) {
    for (const std::string& name : names) {
      attachment.add_first_incarnations(step.state.get_identity(name).incarnation());
    }
  }
  proto::AttachmentUpdate& update = *attachment.mutable_update();
  update.set_attachment_id(id);
  update.set_slice_id(slice.record.id());
  if (!keeps_gateway || previous.spec().tap().name() != spec.tap().name()) {
    update.clear_had_tap_device();
  } else if (!is_bound) {
    update.set_had_tap_device(spec.has_tap());
  }
  if (!spec.all_active() && std::ranges::count(names, attachment.home_gateway()) == 0) {
    const bool is_evacuated =
        !list_evacuation_targets(step.store, step.state.get_identity(names.front()).site()).empty();
    attachment.set_home_gateway(is_evacuated ? names.front() : spec.gateway());
  }
  *update.mutable_spec() = std::move(spec);
  *update.mutable_limits() = limits;
  *update.mutable_port() = slice.attachment_ports[index];
  if (stored != nullptr) {
    begin_claim_releases(step, *stored, &update);
  }
  if (update.spec().all_active()) {
    return write_lanes(step, slice.record, previous.spec(), attachment);
  }
  if (!is_bound && (is_adopted || (stored != nullptr && is_unbound(previous)))) {
    // A gateway that has not connected yet may already run the attachment.
    update.clear_incarnation();
  } else if (!is_bound) {
    bind_attachment(step, slice.record, attachment);
  }
  set_members(step, update, select_members(step, slice.record, update));
  return absl::OkStatus();
}

void reconcile_attachment(Step& step, const proto::AttachmentRecord& attachment) {
  const proto::AttachmentUpdate& update = attachment.update();
  if (is_unbound(update)) {
    resolve_unbound_attachment(step, attachment);
  } else if (is_movable(update.spec())) {
    record_active_gateway(step, attachment);
  } else {
    follow_gateway_restart(step, attachment);
  }
  const proto::SliceRecord* slice = step.store.find_slice(attachment.slice_name());
  if (step.has_writes() || slice == nullptr) {
    return;
  }
  const std::vector<proto::Member> members = select_members(step, *slice, update);
  if (std::ranges::equal(members, update.members(), {}, &proto::Member::incarnation,
                         &proto::Member::incarnation)) {
    return;
  }
  if (may_need_survivor(step.state, update.port().peer_id())) {
    step.schedule_retry(kMemberRetryInterval);
  } else {
    set_members(step, *step.edit_attachment(update.attachment_id()).mutable_update(), members);
  }
}

void supersede_takeovers(Step& step, const proto::VSwitchRecord& vswitch) {
  for (const EndpointId id : list_peer_ids(step.store, vswitch)) {
    const proto::AttachmentRecord* attachment = step.store.find_attachment(id);
    if (attachment == nullptr || !is_movable(attachment->update().spec()) ||
        attachment->update().has_lanes() || attachment->update().epoch() == 0 ||
        !is_confirmed(step.store, *attachment)) {
      continue;
    }
    // If the recorded process has failed, the vswitch replaces it, as in any other epoch.
    start_epoch(step.store, kUnobservedTakeoverLimit, *step.edit_attachment(id).mutable_update());
  }
}

void force_takeover(Step& step, const proto::AttachmentRecord& attachment,
                    const std::string& standby) {
  step.require_unchanged(kFleetKey);
  record_takeover(step, attachment, standby, attachment.update().spec().gateway());
  proto::AttachmentRecord& edited = step.edit_attachment(attachment.update().attachment_id());
  edited.mutable_update()->mutable_spec()->set_gateway(standby);
  bind_attachment(step, *step.store.find_slice(attachment.slice_name()), edited);
}

std::vector<std::string> list_ready_standbys(const ClusterState& state,
                                             const proto::AttachmentRecord& attachment) {
  std::vector<std::string> names;
  for (const proto::Member& member : attachment.update().members()) {
    const proto::AttachmentStatus& status = state.get_attachment_status(attachment, member);
    if (member.switch_name() != attachment.update().spec().gateway() &&
        state.is_reachable(member) && status.version() != 0 && status.error().empty()) {
      names.push_back(member.switch_name());
    }
  }
  return names;
}

std::vector<const proto::AttachmentRecord*> list_active_attachments(const StoreCache& store,
                                                                    const std::string& gateway) {
  std::vector<const proto::AttachmentRecord*> attachments;
  for (const EndpointId id :
       store.get_indexes().attachments_by_active_gateway.get_values(gateway)) {
    attachments.push_back(store.find_attachment(id));
  }
  return attachments;
}

}  // namespace zinnia::reconciler
