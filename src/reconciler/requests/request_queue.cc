#include "reconciler/requests/request_queue.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "reconciler/attachments/attachment_adoption.h"
#include "reconciler/claims/held_claim.h"
#include "reconciler/claims/reservations.h"
#include "reconciler/membership/recovery.h"
#include "reconciler/membership/site_recovery.h"
#include "reconciler/operations/fleet_operations.h"
#include "reconciler/operations/operations.h"
#include "reconciler/requests/acknowledgement.h"
#include "reconciler/requests/receipts.h"
#include "reconciler/requests/views.h"
#include "reconciler/restore/adoption.h"
#include "reconciler/restore/slice_adoption.h"
#include "reconciler/sharding/scaling.h"
#include "reconciler/state/slice_records.h"
#include "reconciler/state/turn_budget.h"
#include "reconciler/switches/registration.h"
#include "reconciler/switches/upgrade.h"
#include "reconciler/updates/cluster_size.h"
#include "reconciler/updates/key_rotation.h"
#include "reconciler/updates/slices.h"
#include "reconciler/updates/tenant_policy.h"
#include "spec/slice_defaults.h"
#include "spec/slice_validation.h"

namespace zinnia::reconciler {
namespace {

constexpr size_t kMaxIdempotencyKeyLength = 256;
constexpr size_t kMaxReceiptErrorLength = 1024;
// How many request timeouts a request may spend behind conflicting ones.
constexpr int kMaxTimeoutCount = 10;

// Checks what needs no cluster state, and fills in defaults.
absl::Status normalize_request(ApiRequest& body, const ReconcilerOptions& options) {
  if (auto* apply = std::get_if<ApplySliceRequest>(&body)) {
    if (absl::Status status = validate_slice(apply->spec); !status.ok()) {
      return status;
    }
    apply_defaults(apply->spec);
  } else if (const auto* release = std::get_if<proto::ReleaseRequest>(&body)) {
    return release->slice() == kUnknownSliceName ? absl::OkStatus()
                                                 : validate_name(release->slice());
  } else if (const auto* recovery = std::get_if<proto::RecoverRequest>(&body)) {
    if (recovery->has_site() && !(recovery->slice().empty() && recovery->vswitch().empty())) {
      return absl::InvalidArgumentError("site excludes slice and vswitch");
    }
  } else if (auto* operation = std::get_if<proto::OperationRequest>(&body)) {
    if (operation->idempotency_key().size() > kMaxIdempotencyKeyLength) {
      return absl::InvalidArgumentError(
          fmt::format("idempotency_key is longer than {} bytes", kMaxIdempotencyKeyLength));
    }
    if (operation->configure().consolidate_at() == "off") {
      operation->mutable_configure()->set_consolidate_at("");
    }
    if (operation->idempotency_key().empty() || operation->dry_run()) {
      operation->set_idempotency_key(absl::BytesToHexString(options.generate_random_bytes(16)));
    }
  }
  return absl::OkStatus();
}

bool is_dry_run(const ApiRequest& body) {
  const auto* apply = std::get_if<ApplySliceRequest>(&body);
  const auto* operation = std::get_if<proto::OperationRequest>(&body);
  return (apply != nullptr && apply->dry_run) || (operation != nullptr && operation->dry_run());
}

absl::Status check_client_connected(const ApiRequest& body, const RequestOrigin& origin) {
  return !is_dry_run(body) && origin.is_abandoned && origin.is_abandoned()
             ? absl::CancelledError("the client has closed its side of the connection")
             : absl::OkStatus();
}

const proto::StoreRecord* find_write(const Step* step, const std::string& key) {
  const auto* write = step != nullptr ? find_value(step->writes, key) : nullptr;
  return write != nullptr ? write->get() : nullptr;
}

proto::SliceView build_applied_view(const ClusterState& state, const proto::SliceSpec& spec,
                                    const Step* planned) {
  const proto::StoreRecord* write = find_write(planned, make_key(kSlicePrefix, spec.name()));
  const proto::SliceRecord* slice =
      write != nullptr ? &write->slice() : state.store.find_slice(spec.name());
  proto::SliceView view;
  if (slice == nullptr) {
    // A later request has already deleted it.
    view.set_name(spec.name());
    return view;
  }
  view = build_slice_view(state, *slice, planned);
  *view.mutable_spec() = build_spec_view(*slice);
  return view;
}

proto::OperationView build_planned_view(const Step& planned, const std::string& idempotency_key) {
  const proto::OperationRecord& operation =
      find_write(&planned, make_key(kOperationPrefix, idempotency_key))->operation();
  proto::OperationView view = operation.view();
  view.clear_id();
  view.mutable_request()->clear_idempotency_key();
  view.set_state(proto::OperationView::STATE_PLANNED);
  for (const uint64_t id : operation.move_ids()) {
    proto::MoveView& move = *view.add_moves();
    move = find_write(&planned, make_key(kMovePrefix, id))->move().view();
    move.clear_id();
    move.clear_operation_id();
  }
  for (proto::MoveView& merge : list_planned_merges(planned, operation)) {
    *view.add_moves() = std::move(merge);
  }
  add_planned_moves(planned.state, operation, view);
  return view;
}

// A switch that is about to register counts as unknown or disconnected, which may cause `status`.
absl::Status defer_until_registered(const Step& step, const absl::Status& status) {
  const bool may_depend_on_switch = absl::IsInvalidArgument(status) || absl::IsNotFound(status) ||
                                    absl::IsFailedPrecondition(status) ||
                                    absl::IsResourceExhausted(status);
  return may_depend_on_switch && are_lost_registrations_pending(step)
             ? absl::UnavailableError(
                   fmt::format("{}; switches are still registering, so try again",
                               std::string(status.message())))
             : status;
}

}  // namespace

void RequestQueue::add_request(RequestId id, ApiRequest request, const RequestOrigin& origin,
                               Time now) {
  absl::Status status = normalize_request(request, options_);
  status.Update(check_client_connected(request, origin));
  if (!status.ok()) {
    responses_.push_back({.request_id = id, .status = std::move(status)});
    return;
  }
  requests_[id] = {.body = std::move(request),
                   .origin = origin,
                   .deadline = now + options_.request_timeout,
                   .final_deadline = now + kMaxTimeoutCount * options_.request_timeout,
                   .barrier = committer_.request_barrier()};
  if (const auto* apply = std::get_if<ApplySliceRequest>(&requests_[id].body);
      apply != nullptr && !apply->allows_packet_loss) {
    requests_[id].link_closer.emplace(options_, now);
  }
}

void RequestQueue::handle_report(const Session& session, const proto::SwitchMessage& message) {
  if (!message.probed_rtts_ns().empty()) {
    for (auto& [id, request] : requests_) {
      request.site_check.handle_report(session, message);
    }
  }
}

// After an uncertain transaction, finding the work already done counts as having done it.
absl::Status RequestQueue::evaluate_request(Step& step, Request& request) const {
  if (const auto* apply = std::get_if<ApplySliceRequest>(&request.body)) {
    if (absl::Status status =
            apply->is_by_tenant ? check_tenant_change(step.state, apply->spec) : absl::OkStatus();
        !status.ok()) {
      return status;
    }
    const auto outcome = apply_slice(step, apply->spec, options_);
    if (outcome.ok() && (step.has_writes() || request.uncertain_count == 0)) {
      request.outcome = *outcome;
      request.discarded_functions = list_discarded_functions(step, apply->spec);
    }
    if (outcome.ok() && !apply->is_by_tenant) {
      clear_checked_gateways(step, apply->spec.name());
    }
    const absl::Status status =
        outcome.ok() ? check_cluster_size(step, apply->spec.name(), options_) : outcome.status();
    return apply->is_by_tenant ? hide_other_slices(status, apply->spec.name()) : status;
  }
  if (const auto* deletion = std::get_if<DeleteSliceRequest>(&request.body)) {
    const absl::Status status = delete_slice(step, deletion->name);
    return absl::IsNotFound(status) && request.uncertain_count != 0 ? absl::OkStatus() : status;
  }
  if (const auto* recovery = std::get_if<proto::RecoverRequest>(&request.body)) {
    if (recovery->has_site()) {
      const auto reply = recover_site(step, *recovery);
      if (reply.ok() && (step.has_writes() || request.uncertain_count == 0)) {
        request.site_recovery = *reply;
      }
      return reply.status();
    }
    if (absl::Status status = check_recovery_order(step, recovery->slice());
        !status.ok() && request.uncertain_count == 0) {
      return status;
    }
    const auto vswitches = select_vswitches(step.store, recovery->slice(), recovery->vswitch());
    const absl::Status status =
        vswitches.ok() ? force_recovery(step, *vswitches, *recovery) : vswitches.status();
    return absl::IsFailedPrecondition(status) && request.uncertain_count != 0 ? absl::OkStatus()
                                                                              : status;
  }
  if (const auto* acknowledgement = std::get_if<proto::AcknowledgeRequest>(&request.body)) {
    return acknowledge_state_loss(step, *acknowledgement);
  }
  if (const auto* release = std::get_if<proto::ReleaseRequest>(&request.body)) {
    const absl::StatusOr<uint32_t> count = release_reservations(step, *release);
    if (count.ok() && (step.has_writes() || request.uncertain_count == 0)) {
      request.released_count = *count;
    }
    return count.status();
  }
  if (const auto* rotation = std::get_if<RotateKeyRequest>(&request.body)) {
    return start_key_rotation(step, rotation->slice_name, options_, request.former_key_id);
  }
  if (const auto* finalization = std::get_if<FinalizeUpgradeRequest>(&request.body)) {
    return finalize_upgrade(step, finalization->controller_blockers);
  }
  absl::StatusOr<uint64_t> operation_id = 0;
  if (const auto* operation = std::get_if<proto::OperationRequest>(&request.body)) {
    operation_id = create_operation(step, *operation);
  } else if (const auto* cancel = std::get_if<CancelRequest>(&request.body)) {
    operation_id = cancel_operation(step, cancel->id);
  }
  request.operation_id = operation_id.value_or(0);
  return operation_id.status();
}

void RequestQueue::complete_request(RequestId id, const absl::Status& status, const Step* planned) {
  const auto node = requests_.extract(id);
  const Request& request = node.mapped();
  ApiResponse& response = responses_.emplace_back(ApiResponse{.request_id = id, .status = status});
  if (!status.ok()) {
    // The receipt of a refused retry conflicts with the request's earlier transactions.
    if (request.link_closer.has_value() &&
        (request.uncertain_count == 0 || (!request.status.ok() && status == request.status))) {
      request.link_closer->resume_input(messages_);
    }
    return;
  }
  if (const auto* apply = std::get_if<ApplySliceRequest>(&request.body)) {
    proto::ApplyReply& reply = response.body.emplace<proto::ApplyReply>();
    reply.set_outcome(request.outcome);
    reply.mutable_discarded_functions()->Assign(request.discarded_functions.begin(),
                                                request.discarded_functions.end());
    *reply.mutable_slice() = build_applied_view(state_, apply->spec, planned);
  } else if (std::holds_alternative<proto::ReleaseRequest>(request.body)) {
    response.body.emplace<proto::ReleaseReply>().set_released_count(request.released_count);
  } else if (const auto* recovery = std::get_if<proto::RecoverRequest>(&request.body);
             recovery != nullptr && recovery->has_site()) {
    response.body = request.site_recovery;
  } else if (planned != nullptr) {
    response.body = build_planned_view(
        *planned, std::get<proto::OperationRequest>(request.body).idempotency_key());
  } else if (const auto* operation = state_.store.find_operation(request.operation_id)) {
    response.body = build_operation_view(state_, *operation);
  } else if (request.operation_id != 0) {
    response.status =
        absl::NotFoundError(fmt::format("operation {} has left the history", request.operation_id));
  }
}

void RequestQueue::handle_result(RequestId id, TransactionOutcome outcome) {
  has_store_decided_ |= outcome != TransactionOutcome::kUnknown;
  Request* request = find_value(requests_, id);
  if (request == nullptr) {
    return;
  }
  if (outcome == TransactionOutcome::kSuccess) {
    complete_request(id, request->status);
  } else if (outcome == TransactionOutcome::kConflict) {
    --request->uncertain_count;
  } else {
    request->barrier = committer_.request_barrier();
  }
}

absl::Status RequestQueue::prepare_update(RequestId id, const Step& step, Request& request) {
  const proto::SliceSpec& spec = std::get<ApplySliceRequest>(request.body).spec;
  if (is_dry_run(request.body)) {
    const absl::Status status = check_excluded_gateways(state_, spec);
    return status.ok() ? check_closing_links(step, spec.name()) : status;
  }
  Step move_step = committer_.create_step(step.now, step.unix_time_s);
  if (absl::Status status = request.gateway_mover.start_move(move_step, spec, options_);
      !status.ok()) {
    return status;
  }
  if (!move_step.has_writes()) {
    return request.link_closer->close_links(step, spec.name(), messages_);
  }
  request.is_waiting = true;
  committer_.submit_step(move_step, {[this, id](TransactionOutcome outcome) {
                                       if (outcome == TransactionOutcome::kSuccess) {
                                         resume_request(id);
                                       }
                                     },
                                     [this, id] { resume_request(id); }});
  return absl::AbortedError("the update first moves an attachment off an excluded gateway");
}

void RequestQueue::postpone_deadline(Request& request, Time now) const {
  request.deadline =
      now < request.link_closer->get_deadline() ? now + options_.request_timeout : now;
}

void RequestQueue::resume_request(RequestId id) {
  if (Request* request = find_value(requests_, id)) {
    request->is_waiting = false;
  }
}

void RequestQueue::write_receipt(Step& step, const Request& request) const {
  proto::ReceiptRecord& receipt = add_receipt(step, request.origin, options_.history_limit);
  receipt.set_error_code(request.status.raw_code());
  receipt.set_error(std::string(request.status.message().substr(0, kMaxReceiptErrorLength)));
  receipt.set_outcome(request.outcome);
  receipt.mutable_discarded_functions()->Assign(request.discarded_functions.begin(),
                                                request.discarded_functions.end());
  receipt.set_operation_id(request.operation_id);
  receipt.set_released_count(request.released_count);
}

bool RequestQueue::read_receipt(Request& request) const {
  const proto::ReceiptRecord* receipt = find_receipt(state_.store, request.origin);
  if (receipt != nullptr) {
    request.status = {static_cast<absl::StatusCode>(receipt->error_code()), receipt->error()};
    request.outcome = receipt->outcome();
    request.discarded_functions.assign(receipt->discarded_functions().begin(),
                                       receipt->discarded_functions().end());
    request.operation_id = receipt->operation_id();
    request.released_count = receipt->released_count();
  }
  return receipt != nullptr;
}

void RequestQueue::run_request(RequestId id, Request& request, Step step) {
  // A change that the client makes after this check is not in the cache, so the step conflicts.
  if (const absl::Status status = check_client_connected(request.body, request.origin);
      !status.ok()) {
    complete_request(id, status);
    return;
  }
  if (read_receipt(request)) {
    complete_request(id, request.status);
    return;
  }
  const uint64_t first_id = step.next_id;
  step.plan_queue = &plan_queue_;
  step.plan_cache = &request.plan_cache;
  absl::Status status = request.gateway_mover.check_move(step.store);
  if (absl::IsAborted(status)) {
    postpone_deadline(request, step.now);
  } else if (status.ok()) {
    status = evaluate_request(step, request);
  }
  if (step.awaits_plan) {
    request.deadline = std::min(step.now + options_.request_timeout, request.final_deadline);
  }
  if (absl::IsAborted(status)) {
    // It waits for a switch's report, and the next poll evaluates the request again.
    request.blocker = std::string(status.message());
    // What it waits for, such as a split, may need the links that it has stopped.
    if (request.link_closer.has_value() && request.uncertain_count == 0) {
      request.link_closer->restart_drain(messages_);
    }
    return;
  }
  request.blocker.clear();
  status = defer_until_registered(step, status);
  status.Update(check_placement_writes(step));
  if (status.ok() && request.link_closer.has_value()) {
    if (status = prepare_update(id, step, request); absl::IsAborted(status)) {
      postpone_deadline(request, step.now);
      request.blocker = std::string(status.message());
      return;
    }
  }
  if (const auto* recovery = std::get_if<proto::RecoverRequest>(&request.body);
      status.ok() && recovery != nullptr && recovery->has_site() && step.has_writes()) {
    status = request.site_check.check_silence(step, recovery->site(), messages_);
    if (absl::IsAborted(status)) {
      request.blocker = std::string(status.message());
      return;
    }
  }
  const bool needs_transaction = (status.ok() && step.has_writes()) ||
                                 (request.origin.is_retry && !absl::IsUnavailable(status));
  if (!needs_transaction || is_dry_run(request.body)) {
    complete_request(id, status, step.has_writes() ? &step : nullptr);
    return;
  }
  request.status = status;
  if (!status.ok()) {
    step.comparisons.clear();
    step.writes.clear();
    step.events.clear();
    step.next_id = first_id;
  }
  if (!request.origin.key.empty()) {
    write_receipt(step, request);
  }
  request.is_waiting = true;
  const auto resume = [this, id] { resume_request(id); };
  const auto on_result = [this, id](TransactionOutcome outcome) { handle_result(id, outcome); };
  request.uncertain_count += committer_.submit_step(step, {on_result, resume}) ? 1 : 0;
}

void RequestQueue::run_requests(Time now, double unix_time_s) {
  const TurnBudget budget(state_.store);
  // The requests before the continued part of a pass may have become ready.
  has_backlog_ = next_request_id_ != 0;
  for (auto entry = requests_.lower_bound(std::exchange(next_request_id_, 0));
       entry != requests_.end();) {
    auto& [id, request] = *entry++;
    if (budget.is_exhausted()) {
      next_request_id_ = id;
      has_backlog_ = true;
      return;
    }
    if (!request.is_waiting && request.barrier <= committer_.get_completed_barrier()) {
      run_request(id, request, committer_.create_step(now, unix_time_s));
    }
  }
}

void RequestQueue::defer_requests(Time now, const absl::Status& refusal) {
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    auto& [id, request] = *entry++;
    if (refusal.ok()) {
      request.deadline = std::min(now + options_.request_timeout, request.final_deadline);
    } else {
      complete_request(id, absl::UnavailableError(refusal.message()));
    }
  }
}

void RequestQueue::flush_output(Time now, ReconcilerOutput& output) {
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    auto& [id, request] = *entry++;
    if ((has_store_decided_ && request.blocker.empty()) || names_quarantine(request.blocker)) {
      request.deadline = std::min(now + options_.request_timeout, request.final_deadline);
    }
    if (request.deadline > now) {
      output.deadline = std::min(output.deadline, request.deadline);
      continue;
    }
    if (!request.blocker.empty() && request.uncertain_count == 0) {
      // Without a receipt, the refusal of a retry is not final.
      complete_request(id, request.origin.is_retry
                               ? absl::UnavailableError(request.blocker)
                               : absl::FailedPreconditionError(request.blocker));
      continue;
    }
    const std::string cause =
        request.deadline == request.final_deadline
            ? fmt::format(
                  "has too many conflicting changes: the request did not commit within {} ms",
                  kMaxTimeoutCount * options_.request_timeout / 1ms)
            : fmt::format(
                  "has no quorum: a majority of the controllers did not confirm the request within "
                  "{} ms",
                  options_.request_timeout / 1ms);
    complete_request(id, absl::UnavailableError(fmt::format(
                             "controller {} {}; {}", options_.replica_name, cause,
                             request.uncertain_count == 0 ? "nothing was changed"
                                                          : "it may still take effect")));
  }
  has_store_decided_ = false;
  std::ranges::move(std::exchange(messages_, {}), std::back_inserter(output.messages));
  output.responses = std::exchange(responses_, {});
}

}  // namespace zinnia::reconciler
