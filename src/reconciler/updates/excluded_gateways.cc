#include "reconciler/updates/excluded_gateways.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "base/sort_by_key.h"
#include "reconciler/attachments/attachment_moves.h"
#include "reconciler/fleet/candidates.h"
#include "reconciler/operations/operations.h"
#include "reconciler/state/attachment_records.h"
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {
namespace {

absl::Status refuse_update(std::string_view cause) {
  return absl::FailedPreconditionError(
      fmt::format("the update excludes an active gateway, but its attachment cannot move first: "
                  "{}; apply it again, or accept the interruption with --allow-packet-loss",
                  cause));
}

// Empty if `attachment` need not or cannot move for `spec`. A usable gateway comes first.
std::vector<std::string> list_move_targets(const ClusterState& state,
                                           const proto::AttachmentRecord& attachment,
                                           const proto::AttachmentSpec& spec) {
  const proto::AttachmentUpdate& update = attachment.update();
  if (!is_movable(update.spec()) || update.has_lanes() || !is_confirmed(state.store, attachment) ||
      !state.is_reachable(make_gateway_member(attachment)) ||
      is_gateway_allowed(spec, state.get_identity(update.spec().gateway()))) {
    return {};
  }
  std::vector<std::string> names = list_allowed_gateways(state.store, spec);
  std::erase_if(names, [&](const std::string& name) {
    return !is_gateway_allowed(update.spec(), state.get_identity(name));
  });
  sort_by_key(names, [&](const std::string& name) {
    return !describe_blocker(state, attachment, name).empty();
  });
  return names;
}

}  // namespace

absl::Status ExcludedGatewayMover::check_move(const StoreCache& store) {
  const RecordPointer record = store.find_record(make_key(kOperationPrefix, idempotency_key_));
  if (record == nullptr) {
    return absl::OkStatus();
  }
  const proto::OperationView& view = record->operation().view();
  if (!is_finished(record->operation())) {
    return absl::AbortedError(
        fmt::format("the update waits for operation {}, which moves attachment {} off an excluded "
                    "gateway; apply it again",
                    view.id(), view.request().move().vswitch()));
  }
  if (view.state() == proto::OperationView::STATE_CANCELLED) {
    return refuse_update(view.detail());
  }
  if (view.state() != proto::OperationView::STATE_SUCCEEDED) {
    failures_[{view.request().move().vswitch(), view.request().move().to()}] = view.detail();
  }
  return absl::OkStatus();
}

absl::Status ExcludedGatewayMover::start_move(Step& step, const proto::SliceSpec& spec,
                                              const ReconcilerOptions& options) {
  for (const proto::AttachmentSpec& attachment_spec : spec.attachments()) {
    proto::OperationRequest request;
    request.mutable_move()->set_slice(spec.name());
    request.mutable_move()->set_vswitch(attachment_spec.name());
    const proto::AttachmentRecord* attachment = find_moved_attachment(step.store, request.move());
    const std::vector<std::string> targets =
        attachment != nullptr ? list_move_targets(step.state, *attachment, attachment_spec)
                              : std::vector<std::string>();
    if (targets.empty()) {
      continue;
    }
    const auto target = std::ranges::find_if(targets, [&](const std::string& name) {
      return !failures_.contains({attachment_spec.name(), name});
    });
    if (target == targets.end()) {
      return refuse_update(failures_.at({attachment_spec.name(), targets.front()}));
    }
    idempotency_key_ = absl::BytesToHexString(options.generate_random_bytes(16));
    request.set_idempotency_key(idempotency_key_);
    request.mutable_move()->set_to(*target);
    const absl::Status status = create_operation(step, request).status();
    return absl::IsFailedPrecondition(status) ? refuse_update(std::string(status.message()))
                                              : status;
  }
  return absl::OkStatus();
}

absl::Status check_excluded_gateways(const ClusterState& state, const proto::SliceSpec& spec) {
  for (const proto::AttachmentSpec& attachment_spec : spec.attachments()) {
    proto::MoveRequest request;
    request.set_slice(spec.name());
    request.set_vswitch(attachment_spec.name());
    const proto::AttachmentRecord* attachment = find_moved_attachment(state.store, request);
    if (attachment == nullptr) {
      continue;
    }
    std::vector<std::string> blockers;
    for (const std::string& name : list_move_targets(state, *attachment, attachment_spec)) {
      const std::string blocker = describe_blocker(state, *attachment, name);
      blockers.push_back(!blocker.empty() ? blocker
                                          : describe_missing_client(
                                                state, *attachment,
                                                attachment->update().spec().gateway(), {&name, 1}));
    }
    if (!blockers.empty() && std::ranges::count(blockers, "") == 0) {
      return defer_refusal(state, refuse_update(blockers.front()));
    }
  }
  return absl::OkStatus();
}

}  // namespace zinnia::reconciler
