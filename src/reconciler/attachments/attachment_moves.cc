#include "reconciler/attachments/attachment_moves.h"

#include <fmt/format.h>

#include "reconciler/attachments/attachment_adoption.h"
#include "reconciler/attachments/gateways.h"
#include "reconciler/attachments/lanes.h"
#include "reconciler/attachments/takeovers.h"
#include "reconciler/contracts/admission.h"
#include "reconciler/fleet/candidates.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/moves/move_machine.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/operation_records.h"
#include "reconciler/state/relocation.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/timeouts.h"
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {
namespace {

using proto::MoveView;

constexpr Duration kAutomaticMoveRetryInterval = 1s;

// Returns an empty string if the attachment is movable.
std::string describe_move_refusal(const proto::AttachmentSpec& spec) {
  if (is_movable(spec)) {
    return "";
  }
  return spec.has_tap() ? fmt::format("TAP device {} belongs to its machine", spec.tap().name())
                        : "its slice file names one `gateway` instead of `gateways` or a `site`";
}

MoveView build_view(const proto::AttachmentRecord& attachment, const std::string& target) {
  return build_attachment_move(attachment, attachment.update().spec().gateway(), target);
}

// `operation` is empty for a move that a gateway has requested.
uint64_t start_attachment_move(Step& step, const proto::AttachmentRecord& attachment, MoveView view,
                               const proto::OperationView& operation) {
  // A cordon that commits first must prevent the move.
  step.require_unchanged(kFleetKey);
  const proto::AttachmentUpdate& update = attachment.update();
  view.set_operation_id(operation.id());
  const uint64_t id = record_attachment_move(step, update.attachment_id(), view);
  proto::AttachmentMove& request =
      *step.edit_attachment(update.attachment_id()).mutable_update()->mutable_move();
  request.set_id(id);
  *request.mutable_target() = step.state.make_member(view.target());
  request.set_source_epoch(update.epoch());
  request.set_source_term(update.term());
  request.set_allow_unverified(allows_unverified_moves(operation));
  return id;
}

// For AttachmentStatus.requested_move_targets. The gateway repeats its request after an abort.
void start_automatic_move(Step& step, const proto::AttachmentRecord& attachment,
                          const proto::AttachmentStatus& status) {
  std::vector<std::string> targets = list_ready_standbys(step.state, attachment);
  std::erase_if(targets, [&](const std::string& name) {
    return std::ranges::count(status.requested_move_targets(),
                              step.state.get_identity(name).address()) == 0 ||
           !describe_blocker(step.state, attachment, name).empty();
  });
  // The choice varies, so a standby that always fails its proof blocks no other.
  const auto choice = static_cast<uint64_t>(step.unix_time_s * 1000);
  const std::string target = targets.empty() ? "" : targets[choice % targets.size()];
  if (target.empty() ||
      !require_stationary_endpoint(step, attachment.update().port().peer_id(), target)) {
    step.schedule_retry(kAutomaticMoveRetryInterval);
    return;
  }
  MoveView view = build_view(attachment, target);
  view.set_reason(fmt::format("gateway {} may have lost its route", view.source()));
  start_attachment_move(step, attachment, std::move(view), {});
}

}  // namespace

std::string describe_blocker(const ClusterState& state, const proto::AttachmentRecord& attachment,
                             const std::string& name) {
  const std::vector<std::string> allowed =
      list_allowed_gateways(state.store, attachment.update().spec());
  const proto::Member target = state.make_member(name);
  if (!is_confirmed(state.store, attachment) || is_unbound(attachment.update())) {
    return is_slice_outdated(state, *state.store.find_slice(attachment.slice_name()))
               ? kOutdatedSliceMessage
               : kUnconfirmedAttachmentMessage;
  }
  if (std::ranges::count(allowed, name) == 0) {
    return fmt::format("{} is not one of its gateways ({})", name, fmt::join(allowed, ", "));
  }
  if (!is_in_service(state.store, state.get_identity(name))) {
    return fmt::format("gateway {} is cordoned", name);
  }
  if (!state.is_reachable(target)) {
    return fmt::format("gateway {} is not connected", name);
  }
  if (!is_gateway_confirmed(attachment, name)) {
    return std::string(check_stored_address(state, attachment).message());
  }
  const std::string& error = state.get_attachment_status(attachment, target).error();
  return error.empty() || error == kPortOpeningMessage ? ""
                                                       : fmt::format("gateway {}: {}", name, error);
}

std::string describe_lane_blocker(const ClusterState& state,
                                  const proto::AttachmentRecord& attachment,
                                  std::span<const std::string> targets) {
  if (!is_confirmed(state.store, attachment)) {
    return describe_blocker(state, attachment, attachment.update().spec().gateway());
  }
  return std::ranges::any_of(targets,
                             [&](const std::string& name) {
                               return state.is_reachable(state.make_member(name)) &&
                                      is_gateway_confirmed(attachment, name);
                             })
             ? ""
             : "no other connected gateway has a lane of it";
}

std::string describe_missing_client(const ClusterState& state,
                                    const proto::AttachmentRecord& attachment,
                                    const std::string& source,
                                    std::span<const std::string> targets) {
  const auto has_client = [&](const std::string& name) -> std::optional<bool> {
    const proto::AttachmentStatus& status =
        state.get_attachment_status(attachment, state.make_member(name));
    if (status.has_lane()) {
      return status.lane().state() != proto::LaneStatus::STATE_IDLE;
    }
    return status.has_has_client() ? std::optional(status.has_client()) : std::nullopt;
  };
  return attachment.update().spec().has_stream() && has_client(source).value_or(false) &&
                 std::ranges::none_of(
                     targets,
                     [&](const std::string& name) { return has_client(name).value_or(true); })
             ? fmt::format("the stream client is not connected to gateway {}",
                           fmt::join(targets, " or "))
             : "";
}

bool are_peer_primaries_reachable(const ClusterState& state,
                                  const proto::AttachmentRecord& attachment) {
  const proto::SliceRecord& slice = *state.store.find_slice(attachment.slice_name());
  return std::ranges::all_of(
      list_member_ids(slice, attachment.update().port().peer_id()), [&](EndpointId id) {
        const proto::VSwitchRecord* shard = state.store.find_vswitch(id);
        return shard != nullptr && state.is_reachable(state.get_acting_primary(shard->placement()));
      });
}

std::string describe_disconnected_source(const ClusterState& state,
                                         const proto::AttachmentRecord& attachment,
                                         const std::string& source, bool allows_packet_loss) {
  const proto::AttachmentUpdate& update = attachment.update();
  const auto gateway = std::ranges::find(update.members(), source, &proto::Member::switch_name);
  if (gateway == update.members().end() || state.is_reachable(state.make_member(source)) ||
      (update.has_lanes() && is_lane_drained(state, attachment, *gateway))) {
    return "";
  }
  if (!are_peer_primaries_reachable(state, attachment)) {
    return fmt::format("neither gateway {} nor the primary of its vswitch is connected", source);
  }
  return allows_packet_loss
             ? ""
             : fmt::format("gateway {} is not connected, so its drain needs --allow-packet-loss",
                           source);
}

std::vector<std::string> list_lane_targets(const proto::AttachmentRecord& attachment,
                                           const proto::OperationRecord& operation) {
  std::vector<std::string> targets = list_remaining_gateways(attachment.update());
  std::erase_if(targets, [&](const std::string& name) {
    return std::ranges::binary_search(operation.vacated_switches(), name);
  });
  return targets;
}

MoveView build_attachment_move(const proto::AttachmentRecord& attachment, const std::string& source,
                               const std::string& target) {
  MoveView view;
  view.set_slice(attachment.slice_name());
  view.set_vswitch(attachment.update().spec().name());
  view.set_is_attachment(true);
  view.set_source(source);
  view.set_target(target);
  view.set_state(MoveView::STATE_QUEUED);
  return view;
}

uint64_t record_attachment_move(Step& step, EndpointId attachment_id, MoveView view) {
  const uint64_t id = step.allocate_id();
  view.set_id(id);
  view.set_state(MoveView::STATE_ARMED);
  view.set_started_at_s(step.unix_time_s);
  view.set_armed_at_s(step.unix_time_s);
  proto::MoveRecord& move = step.edit_move(id);
  move.set_attachment_id(attachment_id);
  move.set_created_at_s(step.unix_time_s);
  const proto::AttachmentUpdate& update = step.store.find_attachment(attachment_id)->update();
  if (const auto source =
          std::ranges::find(update.members(), view.source(), &proto::Member::switch_name);
      update.has_lanes() && source != update.members().end()) {
    move.set_move_key(get_lane(update, *source).endpoint_id());
  }
  *move.mutable_view() = std::move(view);
  return id;
}

const proto::AttachmentRecord* find_moved_attachment(const StoreCache& store,
                                                     const proto::MoveRequest& request) {
  const proto::SliceRecord* slice = store.find_slice(request.slice());
  for (int index = 0; slice != nullptr && index < slice->attachment_ids_size(); ++index) {
    if (slice->spec().attachments(index).name() == request.vswitch()) {
      return store.find_attachment(slice->attachment_ids(index));
    }
  }
  return nullptr;
}

absl::Status start_requested_move(Step& step, const proto::AttachmentRecord& attachment,
                                  proto::OperationRecord& operation) {
  const proto::MoveRequest& request = operation.view().request().move();
  const proto::AttachmentUpdate& update = attachment.update();
  const std::string name = get_full_name(attachment);
  if (!request.backups().empty()) {
    return absl::InvalidArgumentError(fmt::format("attachment {} has no backups", name));
  }
  if (update.has_lanes()) {
    return absl::FailedPreconditionError(fmt::format(
        "attachment {} is active at all its gateways; drain a gateway, or change `gateways`",
        name));
  }
  if (update.has_move()) {
    return absl::FailedPreconditionError(
        fmt::format("attachment {} has the unfinished move {}; wait for it or cancel it", name,
                    update.move().id()));
  }
  if (request.to() == update.spec().gateway()) {
    step.require_unchanged(make_key(kAttachmentPrefix, update.attachment_id()));
    if (is_movable(update.spec()) && attachment.home_gateway() != request.to()) {
      step.edit_attachment(update.attachment_id()).set_home_gateway(request.to());
    }
    return absl::OkStatus();
  }
  std::string blocker = is_movable(update.spec())
                            ? describe_blocker(step.state, attachment, request.to())
                            : describe_move_refusal(update.spec());
  if (blocker.empty() && operation.view().request().dry_run()) {
    blocker = describe_missing_client(step.state, attachment, update.spec().gateway(),
                                      {&request.to(), 1});
  }
  if (!blocker.empty()) {
    return defer_refusal(step.state, absl::FailedPreconditionError(fmt::format(
                                         "attachment {} cannot move: {}", name, blocker)));
  }
  MoveAdmission admission(step, operation.view().request());
  absl::Status status =
      admission.admit_move(attachment.slice_name(), update.attachment_id(), {&request.to(), 1});
  status.Update(admission.check_delays(attachment.slice_name()));
  if (!status.ok()) {
    return status;
  }
  if (!require_stationary_endpoint(step, update.port().peer_id(), request.to())) {
    return absl::AbortedError(fmt::format("the neighbor of attachment {} is handing off", name));
  }
  const MoveView view = build_view(attachment, request.to());
  const uint64_t id = start_attachment_move(step, attachment, view, operation.view());
  operation.add_move_ids(id);
  if (operation.view().request().dry_run()) {
    *step.edit_move(id).mutable_view() = view;
  }
  return absl::OkStatus();
}

bool is_packet_loss_allowed(const StoreCache& store, const std::string& gateway) {
  return std::ranges::any_of(store.get_indexes().running_planned_operation_ids, [&](uint64_t id) {
    const proto::OperationRecord& operation = *store.find_operation(id);
    return operation.view().request().drain().allow_packet_loss() &&
           !operation.cancel_requested() &&
           std::ranges::binary_search(operation.vacated_switches(), gateway);
  });
}

bool is_gateway_abandoned(Step& step, const proto::Member& gateway) {
  const ClusterState& state = step.state;
  if (state.is_reachable(gateway)) {
    return false;
  }
  // The start of a drain causes no evaluation of an attachment that already has a move.
  step.schedule_retry(kMemberFailureTimeout);
  return is_packet_loss_allowed(step.store, gateway.switch_name()) &&
         step.has_elapsed(state.get_unreachable_since(gateway), kSilenceTimeout) &&
         !state.is_reachable_only_elsewhere({&gateway});
}

void advance_attachment_move(Step& step, const proto::AttachmentRecord& attachment) {
  const proto::AttachmentUpdate& update = attachment.update();
  const proto::AttachmentMove& request = update.move();
  const proto::MoveRecord* move = update.has_move() ? step.store.find_move(request.id()) : nullptr;
  const proto::AttachmentStatus& status = step.state.get_attachment_status(attachment);
  if (!status.requested_move_targets().empty() && !update.has_move() && !step.has_writes() &&
      step.state.is_reachable(make_gateway_member(attachment))) {
    start_automatic_move(step, attachment, status);
  }
  if (move == nullptr || step.has_writes()) {
    return;
  }
  const auto finish_move = [&](MoveView::State state, std::string detail) {
    if (status.takeover_move_id() == request.id()) {
      const std::string& gateway = update.spec().gateway();
      const std::string& partner =
          gateway == move->view().source() ? move->view().target() : move->view().source();
      detail += fmt::format("{}gateway {} has taken over from {}", detail.empty() ? "" : ", and ",
                            gateway, partner);
      record_takeover(step, attachment, gateway, partner);
    }
    set_final_state(step, request.id(), state, detail);
    step.edit_attachment(update.attachment_id()).mutable_update()->clear_move();
  };
  const proto::OperationRecord* operation = step.store.find_operation(move->view().operation_id());
  if (update.epoch() != request.source_epoch()) {
    finish_move(MoveView::STATE_ABORTED,
                fmt::format("gateway {} has taken over", update.spec().gateway()));
  } else if (update.term() != request.source_term()) {
    if (View{status.epoch(), status.term()} == View{update.epoch(), update.term()} &&
        !status.is_fetching()) {
      // A displaced attachment keeps its home when the planner moves it by choice.
      if (operation != nullptr && !operation->view().request().has_drain() &&
          move->view().reason() != kReturnRollbackReason &&
          (!is_planned(*operation) || move->view().source() == attachment.home_gateway())) {
        step.edit_attachment(update.attachment_id()).set_home_gateway(update.spec().gateway());
      }
      finish_move(MoveView::STATE_COMMITTED, "");
    }
  } else if (status.refused_move_id() == request.id()) {
    finish_move(request.is_cancelled() ? MoveView::STATE_CANCELLED : MoveView::STATE_ABORTED,
                status.refusal_reason());
  } else if (operation != nullptr && operation->cancel_requested() && !request.is_cancelled()) {
    step.edit_attachment(update.attachment_id())
        .mutable_update()
        ->mutable_move()
        ->set_is_cancelled(true);
    step.edit_move(request.id()).mutable_view()->set_state(MoveView::STATE_ABORTING);
  }
  if (step.has_writes() || !is_gateway_abandoned(step, make_gateway_member(attachment))) {
    return;
  }
  std::vector<std::string> standbys;
  for (const proto::Member& member : update.members()) {
    if (step.state.is_reachable(member) &&
        describe_blocker(step.state, attachment, member.switch_name()).empty()) {
      standbys.push_back(member.switch_name());
    }
  }
  // The new epoch then ends the move, as after any takeover.
  if (const std::string& target = move->view().target(); !standbys.empty()) {
    force_takeover(step, attachment,
                   std::ranges::count(standbys, target) != 0 ? target : standbys.front());
  }
}

bool start_planned_move(Step& step, const proto::AttachmentRecord& attachment,
                        const proto::OperationRecord& operation,
                        const proto::PlannedMove& planned) {
  const proto::AttachmentUpdate& update = attachment.update();
  MoveView view = build_attachment_move(attachment, planned.source_gateway(), planned.switches(0));
  view.set_reason(planned.reason());
  if (update.has_lanes()) {
    view.set_target(fmt::to_string(fmt::join(list_lane_targets(attachment, operation), ",")));
    view.set_operation_id(operation.view().id());
    start_lane_move(step, update.attachment_id(), std::move(view));
    return true;
  }
  if (!require_stationary_endpoint(step, update.port().peer_id(), view.target())) {
    return false;
  }
  start_attachment_move(step, attachment, std::move(view), operation.view());
  return true;
}

std::string describe_gateway_use(const proto::AttachmentRecord& attachment,
                                 const std::string& gateway) {
  const proto::AttachmentSpec& spec = attachment.update().spec();
  if (spec.all_active()) {
    return fmt::format("gateway {} has a lane of attachment {}", gateway,
                       get_full_name(attachment));
  }
  return fmt::format("gateway {} {} attachment {}{}{}", gateway,
                     spec.gateway() == gateway ? "terminates" : "is a standby of",
                     get_full_name(attachment),
                     is_movable(spec) ? "" : ", which cannot move: ", describe_move_refusal(spec));
}

}  // namespace zinnia::reconciler
