#include "reconciler/operations/operations.h"

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "reconciler/attachments/attachment_moves.h"
#include "reconciler/contracts/admission.h"
#include "reconciler/fleet/candidates.h"
#include "reconciler/fleet/home_switches.h"
#include "reconciler/moves/move_machine.h"
#include "reconciler/operations/fleet_operations.h"
#include "reconciler/sharding/resharding_start.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/operation_records.h"
#include "reconciler/state/slice_records.h"
#include "reconciler/timeouts.h"
#include "spec/request_text.h"
#include "spec/shard_names.h"

namespace zinnia::reconciler {
namespace {

using proto::MoveView;
using proto::OperationView;

// Keeps the deletion of the largest slice within the store's 2,047 writes per transaction.
constexpr int kMaxQueuedMoves = 24;
constexpr size_t kMaxDeletionsPerTransaction = 512;
// A consolidation has thousands of moves, so their number has a limit of its own.
constexpr size_t kMovesPerHistoryEntry = 10;

absl::StatusOr<std::vector<const proto::VSwitchRecord*>> select_moved_vswitches(
    const StoreCache& store, const proto::MoveRequest& request) {
  const auto slice = get_slice_record(store, request.slice());
  if (!slice.ok()) {
    return slice.status();
  }
  if (static_cast<uint32_t>(request.backups_size()) > (*slice)->spec().backups()) {
    return absl::InvalidArgumentError(
        fmt::format("the request names {} backups, but slice {} has {} per vswitch",
                    request.backups_size(), request.slice(), (*slice)->spec().backups()));
  }
  return select_vswitches(store, request.slice(), request.vswitch());
}

absl::Status enqueue_requested_moves(Step& step, proto::OperationRecord& operation) {
  const proto::MoveRequest& request = operation.view().request().move();
  if (const proto::AttachmentRecord* attachment = find_moved_attachment(step.store, request)) {
    return start_requested_move(step, *attachment, operation);
  }
  const auto vswitches = select_moved_vswitches(step.store, request);
  if (!vswitches.ok()) {
    return vswitches.status();
  }
  if (step.state.get_identity(request.to()).capacity().packets_per_s() != 0) {
    if (absl::Status status = step.state.observations.check_rates_known(); !status.ok()) {
      return status;
    }
  }
  ReplicaSelector selector(step.state);
  MoveAdmission admission(step, operation.view().request());
  std::map<EndpointId, uint64_t> move_ids;
  for (const proto::VSwitchRecord* vswitch : *vswitches) {
    const EndpointId vswitch_id = vswitch->placement().vswitch_id();
    if (vswitch->move_ids().empty() && !may_roll_back(step.store, *vswitch) &&
        is_at_destination(step.state, *vswitch, request.to(), request.backups())) {
      step.require_unchanged(make_key(kVSwitchPrefix, vswitch_id));
      confirm_home_switches(step, *vswitch, request.backups());
      continue;
    }
    if (vswitch->move_ids_size() >= kMaxQueuedMoves) {
      return absl::ResourceExhaustedError(fmt::format("vswitch {} already has {} unfinished moves",
                                                      step.store.get_full_name(*vswitch),
                                                      vswitch->move_ids_size()));
    }
    const auto names = selector.select_move_replicas(*vswitch, request.to(), request.backups());
    if (!names.ok()) {
      return defer_refusal(step.state, names.status());
    }
    if (absl::Status status = admission.admit_move(request.slice(), vswitch_id, *names);
        !status.ok()) {
      return status;
    }
    proto::MoveRecord& move = enqueue_move(step, *vswitch, operation.view().id(), request.to());
    *move.mutable_backups() = request.backups();
    move.set_copy_bytes_per_s(operation.view().request().copy_bytes_per_s());
    for (const EndpointId peer_id : list_peer_ids(step.store, *vswitch)) {
      if (const uint64_t* neighbor_move_id = find_value(move_ids, peer_id)) {
        move.add_predecessor_ids(*neighbor_move_id);
      }
    }
    move_ids[vswitch_id] = move.view().id();
    operation.add_move_ids(move.view().id());
  }
  return admission.check_delays(request.slice());
}

// A finished move is never written again, so revisions order the ends without any clock.
bool has_finished_before(const StoreCache& store, const MoveView& first, const MoveView& second) {
  return store.get_mod_revision(make_key(kMovePrefix, first.id())) <
         store.get_mod_revision(make_key(kMovePrefix, second.id()));
}

// The rollback precedes the queued moves of later requests.
void enqueue_rollback(Step& step, const proto::OperationRecord& operation,
                      const proto::MoveRecord& move) {
  const proto::VSwitchRecord* vswitch = step.store.find_vswitch(move.vswitch_id());
  if (vswitch == nullptr || move.attempt_count() == 0 ||
      has_rollback(step.store, operation, move.vswitch_id())) {
    return;
  }
  proto::MoveRecord& rollback =
      enqueue_move(step, *vswitch, operation.view().id(), move.view().source());
  rollback.set_rollback(true);
  rollback.set_copy_bytes_per_s(move.copy_bytes_per_s());
  *rollback.mutable_backups() = move.original_backups();
  *rollback.mutable_original_home_switches() = move.original_home_switches();
  if (move.has_original_site()) {
    rollback.set_original_site(move.original_site());
  }
  auto& move_ids = *step.edit_vswitch(move.vswitch_id()).mutable_move_ids();
  const auto is_queued = [&](uint64_t id) {
    return step.store.find_move(id)->view().state() == MoveView::STATE_QUEUED;
  };
  std::rotate(std::find_if(move_ids.begin(), move_ids.end() - 1, is_queued), move_ids.end() - 1,
              move_ids.end());
  step.edit_operation(operation).add_move_ids(rollback.view().id());
}

// An unfinished move may wait for a majority without a timeout. After a cancellation, a vswitch
// with later moves therefore moves back at once, which commits the operation to a complete
// rollback.
void enqueue_awaited_rollbacks(Step& step, const proto::OperationRecord& operation) {
  if (!operation.atomic() || !operation.cancel_requested() || operation.rolling_back()) {
    return;
  }
  for (const uint64_t id : step.store.list_move_ids(operation)) {
    const proto::MoveRecord& move = *step.store.find_move(id);
    const proto::VSwitchRecord* vswitch = step.store.find_vswitch(move.vswitch_id());
    if (move.view().state() == MoveView::STATE_COMMITTED && vswitch != nullptr &&
        !vswitch->move_ids().empty()) {
      enqueue_rollback(step, operation, move);
    }
  }
  // A later request triggers no evaluation of this operation.
  step.schedule_retry(kMemberFailureTimeout);
}

}  // namespace

absl::StatusOr<uint64_t> create_operation(Step& step, const proto::OperationRequest& request,
                                          std::span<const std::string> excluded_sites) {
  const std::string key = make_key(kOperationPrefix, request.idempotency_key());
  if (const RecordPointer existing = step.store.find_record(key)) {
    const OperationView& view = existing->operation().view();
    if (!google::protobuf::util::MessageDifferencer::Equals(view.request(), request)) {
      return absl::InvalidArgumentError(fmt::format(
          "the idempotency key belongs to operation {}, whose request differs", view.id()));
    }
    return view.id();
  }
  if (request.kind_case() == proto::OperationRequest::KIND_NOT_SET) {
    return absl::InvalidArgumentError(
        "an operation needs one of move, cordon, uncordon, drain, rebalance, consolidate, spread, "
        "split, merge, delete_switch and configure");
  }
  if (request.has_move() && (request.move().slice().empty() || request.move().to().empty())) {
    return absl::InvalidArgumentError("an operation needs move.slice and move.to");
  }
  if (request.keeps_switch_cordons() && request.uncordon().machine().empty()) {
    return absl::InvalidArgumentError("keeps_switch_cordons needs uncordon.machine");
  }
  if (request.primaries_only() && !request.has_rebalance()) {
    return absl::InvalidArgumentError("primaries_only needs rebalance");
  }
  if (absl::Status status = step.state.check_feature_level(5, "`rebalance --primaries-only`");
      request.primaries_only() && !status.ok()) {
    return status;
  }
  proto::OperationRecord& operation = add_operation_record(step, request);
  operation.mutable_excluded_sites()->Assign(excluded_sites.begin(), excluded_sites.end());
  OperationView& view = *operation.mutable_view();
  if (!request.has_move()) {
    const absl::Status status = find_reshard_request(request) != nullptr
                                    ? start_requested_resharding(step, operation)
                                    : start_fleet_operation(step, operation);
    return status.ok() ? absl::StatusOr<uint64_t>(view.id()) : status;
  }
  if (absl::Status status = enqueue_requested_moves(step, operation); !status.ok()) {
    return status;
  }
  if (operation.move_ids().empty()) {
    view.set_state(OperationView::STATE_SUCCEEDED);
    view.set_detail("nothing to do: already on switch " + request.move().to());
  }
  return view.id();
}

absl::StatusOr<uint64_t> cancel_operation(Step& step, uint64_t id) {
  const proto::MoveRecord* move = step.store.find_move(id);
  if (move != nullptr && move->view().operation_id() == 0) {
    return absl::FailedPreconditionError(
        fmt::format("move {} is an automatic repair and cannot be cancelled", id));
  }
  const proto::OperationRecord* operation =
      step.store.find_operation(move != nullptr ? move->view().operation_id() : id);
  if (operation == nullptr) {
    return absl::NotFoundError(fmt::format("unknown operation or move {}", id));
  }
  if (!is_finished(*operation) && !operation->cancel_requested()) {
    step.edit_operation(*operation).set_cancel_requested(true);
  }
  return operation->view().id();
}

void reconcile_operation(Step& step, const proto::OperationRecord& operation) {
  if (is_finished(operation) || is_planned(operation)) {
    return;
  }
  std::vector<const proto::MoveRecord*> committed;
  const MoveView* first_failure = nullptr;
  std::string rollback_failures;
  bool is_reversed = false;
  for (const uint64_t id : operation.move_ids()) {
    const proto::MoveRecord* move = step.store.find_move(id);
    if (move == nullptr || !is_finished(*move)) {
      enqueue_awaited_rollbacks(step, operation);
      return;
    }
    if (!is_shard_name(operation.view().request().move().vswitch()) &&
        is_shard_merged(step.store, *move)) {
      continue;
    }
    is_reversed |= move->rollback() || move->view().state() != MoveView::STATE_COMMITTED;
    const MoveView& view = move->view();
    if (view.state() == MoveView::STATE_COMMITTED) {
      committed.push_back(move);
    } else if (move->rollback()) {
      rollback_failures +=
          fmt::format("; {} could not move back: {}", view.vswitch(), view.detail());
    } else if (first_failure == nullptr || has_finished_before(step.store, view, *first_failure)) {
      first_failure = &view;
    }
  }
  // The only rollback may have been that of a merged shard.
  is_reversed |= operation.rolling_back();
  if (is_reversed && operation.atomic() && !operation.rolling_back()) {
    for (const proto::MoveRecord* move : committed) {
      enqueue_rollback(step, operation, *move);
    }
    if (step.has_writes()) {
      step.edit_operation(operation).set_rolling_back(true);
      return;
    }
  }
  OperationView& view = *step.edit_operation(operation).mutable_view();
  if (!is_reversed) {
    view.set_state(OperationView::STATE_SUCCEEDED);
    view.set_detail(operation.cancel_requested() ? "the handoff preceded the cancellation" : "");
  } else if (first_failure == nullptr) {
    view.set_state(OperationView::STATE_CANCELLED);
    view.set_detail("cancelled by request" + rollback_failures);
  } else {
    view.set_state(first_failure->state() == MoveView::STATE_CANCELLED
                       ? OperationView::STATE_CANCELLED
                       : OperationView::STATE_FAILED);
    view.set_detail(fmt::format("{}/{}: {}{}", first_failure->slice(), first_failure->vswitch(),
                                first_failure->detail(), rollback_failures));
  }
}

size_t count_excess_history(const StoreCache& store, size_t history_limit) {
  const StoreIndexes& indexes = store.get_indexes();
  // The slack lets one transaction serve many operations.
  if (indexes.history.size() > history_limit + history_limit / 64) {
    return indexes.history.size() - history_limit;
  }
  return indexes.move_count > history_limit * kMovesPerHistoryEntry && indexes.history.size() > 1
             ? 1
             : 0;
}

void trim_history(Step& step, size_t history_limit) {
  auto entry = step.store.get_indexes().history.begin();
  for (size_t count = count_excess_history(step.store, history_limit); count > 0;
       --count, ++entry) {
    const RecordPointer record = step.store.find_record(entry->second);
    for (const uint64_t move_id : step.store.list_move_ids(record->operation())) {
      if (step.writes.size() >= kMaxDeletionsPerTransaction) {
        return;
      }
      step.erase_record(make_key(kMovePrefix, move_id));
    }
    step.erase_record(entry->second);
    if (step.writes.size() >= kMaxDeletionsPerTransaction) {
      return;
    }
  }
}

}  // namespace zinnia::reconciler
