#include "reconciler/attachments/attachment_moves.h"

#include <fmt/format.h>

#include "reconciler/attachments/attachment_adoption.h"
#include "reconciler/attachments/gateways.h"
#include "reconciler/attachments/lanes.h"
#include "reconciler/attachments/takeovers.h"
#include "reconciler/fleet/candidates.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/membership/move_machine.h"
#include "reconciler/slices/slice_reports.h"
#include "reconciler/state/relocation.h"
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {
namespace {

using proto::MoveView;

// Keeps a transaction within the store's operation limit and the block of reserved IDs.
constexpr size_t kMaxMovesPerTransaction = 64;
constexpr Duration kAutomaticMoveRetryInterval = 1s;

// Returns an empty string if the attachment is movable.
std::string describe_immobility(const proto::AttachmentSpec& spec) {
  if (is_movable(spec)) {
    return "";
  }
  return spec.has_tap() ? fmt::format("TAP device {} belongs to its machine", spec.tap().name())
                        : "its slice file names one `gateway` instead of `gateways` or a `site`";
}

// Returns an empty string if the attachment can move to gateway `name`.
std::string describe_obstacle(const ClusterState& state, const proto::AttachmentRecord& attachment,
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
           !describe_obstacle(step.state, attachment, name).empty();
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

class AttachmentPlanner {
 public:
  AttachmentPlanner(const ClusterState& state, const proto::OperationRecord& operation)
      : state_(state), operation_(operation) {
    for (const uint64_t id : state.store.list_move_ids(operation)) {
      const proto::MoveRecord& move = *state.store.find_move(id);
      if (move.view().state() == MoveView::STATE_ABORTED) {
        const proto::AttachmentRecord* attachment =
            state.store.find_attachment(move.attachment_id());
        const bool is_lane = attachment != nullptr && attachment->update().has_lanes();
        failures_[{move.attachment_id(), is_lane ? move.view().source() : move.view().target()}] =
            move.view().detail();
      }
    }
  }

  // Chooses the gateway with the fewest active attachments. Each is tried once in an operation.
  void add_evacuation(const proto::AttachmentRecord& attachment, AttachmentPlan& plan) {
    const proto::AttachmentUpdate& update = attachment.update();
    std::vector<std::string> candidates;
    std::vector<std::string> obstacles;
    for (const std::string& name : list_allowed_gateways(state_.store, update.spec())) {
      if (std::ranges::binary_search(operation_.vacated_switches(), name)) {
        continue;
      }
      const std::string* failure = find_value(failures_, std::pair(update.attachment_id(), name));
      const std::string obstacle =
          failure != nullptr ? *failure : describe_obstacle(state_, attachment, name);
      obstacle.empty() ? candidates.push_back(name) : obstacles.push_back(obstacle);
    }
    if (candidates.empty()) {
      if (obstacles.empty()) {
        obstacles.emplace_back("the drain includes all of its gateways");
      }
      plan.blockers.push_back(
          fmt::format("attachment {}: {}", get_full_name(attachment), fmt::join(obstacles, "; ")));
      return;
    }
    const std::string target =
        std::ranges::min(candidates, {}, [&](const std::string& name) { return get_count(name); });
    ++get_count(target);
    plan.moves.emplace_back(&attachment, build_view(attachment, target))
        .second.set_reason("drains switch " + update.spec().gateway());
  }

  // The lane's flows move to all remaining lanes. It is tried once in an operation.
  void add_lane_drain(const proto::AttachmentRecord& attachment, const std::string& gateway,
                      AttachmentPlan& plan) const {
    const proto::AttachmentUpdate& update = attachment.update();
    std::vector<std::string> targets = list_remaining_gateways(update);
    if (std::ranges::count(targets, gateway) == 0) {
      return;
    }
    std::erase_if(targets, [&](const std::string& name) {
      return std::ranges::binary_search(operation_.vacated_switches(), name);
    });
    std::string obstacle;
    if (const auto* failure = find_value(failures_, std::pair(update.attachment_id(), gateway))) {
      obstacle = *failure;
    } else if (!is_confirmed(state_.store, attachment)) {
      obstacle = describe_obstacle(state_, attachment, gateway);
    } else if (std::ranges::none_of(targets, [&](const std::string& name) {
                 const proto::Member target = state_.make_member(name);
                 return state_.is_reachable(target) && is_gateway_confirmed(attachment, name);
               })) {
      obstacle = "no other connected gateway has a lane of it";
    }
    if (!obstacle.empty()) {
      plan.blockers.push_back(
          fmt::format("attachment {}: {}", get_full_name(attachment), obstacle));
      return;
    }
    plan.moves
        .emplace_back(&attachment, build_attachment_move(attachment, gateway,
                                                         fmt::to_string(fmt::join(targets, ","))))
        .second.set_reason("drains switch " + gateway);
  }

  void add_return(const proto::AttachmentRecord& attachment, AttachmentPlan& plan) const {
    const proto::AttachmentUpdate& update = attachment.update();
    const std::string& home = attachment.home_gateway();
    const std::string& site = operation_.view().request().rebalance().site();
    if (!home.empty() && home != update.spec().gateway() && !update.has_move() &&
        (site.empty() || site == state_.get_identity(home).site()) &&
        !failures_.contains({update.attachment_id(), home}) &&
        describe_obstacle(state_, attachment, home).empty()) {
      plan.moves.emplace_back(&attachment, build_view(attachment, home))
          .second.set_reason("returns to gateway " + home);
    }
  }

 private:
  size_t& get_count(const std::string& gateway) {
    const auto [entry, is_new] = counts_.try_emplace(gateway);
    if (is_new) {
      entry->second = list_active_attachments(state_.store, gateway).size();
    }
    return entry->second;
  }

  const ClusterState& state_;
  const proto::OperationRecord& operation_;
  // By attachment and target, or the gateway of a lane.
  std::map<std::pair<EndpointId, std::string>, std::string> failures_;
  std::map<std::string, size_t> counts_;
};

}  // namespace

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
  const std::string obstacle = is_movable(update.spec())
                                   ? describe_obstacle(step.state, attachment, request.to())
                                   : describe_immobility(update.spec());
  if (!obstacle.empty()) {
    return defer_refusal(step.state, absl::FailedPreconditionError(fmt::format(
                                         "attachment {} cannot move: {}", name, obstacle)));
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
      if (operation != nullptr && operation->view().request().has_move()) {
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
}

AttachmentPlan plan_attachment_moves(const ClusterState& state,
                                     const proto::OperationRecord& operation) {
  AttachmentPlan plan;
  std::optional<AttachmentPlanner> planner;
  if (operation.view().request().has_rebalance()) {
    planner.emplace(state, operation);
    for (const proto::StoreRecord* record : state.store.list_records(kAttachmentPrefix)) {
      planner->add_return(record->attachment(), plan);
    }
  }
  for (const std::string& name : operation.vacated_switches()) {
    for (const EndpointId id : state.store.get_indexes().attachments_by_gateway.get_values(name)) {
      const proto::AttachmentRecord& attachment = *state.store.find_attachment(id);
      if (!is_movable(attachment.update().spec())) {
        plan.blockers.push_back(describe_gateway_use(attachment, name));
      } else if (attachment.update().has_lanes()) {
        (planner ? *planner : planner.emplace(state, operation))
            .add_lane_drain(attachment, name, plan);
      } else if (attachment.update().spec().gateway() == name && !attachment.update().has_move()) {
        (planner ? *planner : planner.emplace(state, operation)).add_evacuation(attachment, plan);
      }
    }
  }
  return plan;
}

bool dispatch_attachment_moves(Step& step, const proto::OperationRecord& operation) {
  AttachmentPlan plan = plan_attachment_moves(step.state, operation);
  plan.moves.resize(std::min(plan.moves.size(), kMaxMovesPerTransaction));
  bool is_waiting = false;
  for (auto& [attachment, view] : plan.moves) {
    const proto::AttachmentUpdate& update = attachment->update();
    if (!update.has_lanes() &&
        !require_stationary_endpoint(step, update.port().peer_id(), view.target())) {
      is_waiting = true;
      continue;
    }
    // A cancellation that commits first must prevent the start.
    step.require_unchanged(get_operation_key(operation));
    if (update.has_lanes()) {
      view.set_operation_id(operation.view().id());
      start_lane_move(step, update.attachment_id(), std::move(view));
    } else {
      start_attachment_move(step, *attachment, std::move(view), operation.view());
    }
  }
  return is_waiting;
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
                     is_movable(spec) ? "" : ", which cannot move: ", describe_immobility(spec));
}

}  // namespace zinnia::reconciler
