#include "reconciler/operations/switch_stop.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "reconciler/operations/operations.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

constexpr char kKeyPrefix[] = "switch-stop-";
constexpr Duration kStopRetryInterval = 100ms;

std::string make_stop_key(const proto::Hello& identity) {
  return kKeyPrefix + absl::BytesToHexString(identity.incarnation());
}

// Without the drain, a failover would degrade or overload the same vswitches.
proto::OperationRequest make_stop_request(const proto::Hello& identity) {
  proto::OperationRequest request;
  request.set_idempotency_key(make_stop_key(identity));
  request.mutable_drain()->mutable_of()->set_name(identity.name());
  request.mutable_drain()->set_allow_degraded(true);
  request.mutable_drain()->set_allow_overload(true);
  return request;
}

void cancel_obsolete_drains(Step& step, const std::string& name) {
  const ClusterState& state = step.state;
  for (const uint64_t id : step.store.get_indexes().running_planned_operation_ids) {
    const proto::OperationRequest& request = step.store.find_operation(id)->view().request();
    if (!is_stop_drain(request) || request.drain().of().name() != name) {
      continue;
    }
    const proto::Member process = state.make_member(name);
    if (request.idempotency_key() != make_stop_key(state.get_identity(name)) ||
        (step.has_elapsed(state.get_unreachable_since(process), kSilenceTimeout) &&
         !state.is_reachable_only_elsewhere({&process}))) {
      cancel_operation(step, id).IgnoreError();
    }
  }
}

}  // namespace

bool is_stop_drain(const proto::OperationRequest& request) {
  return request.has_drain() && request.idempotency_key().starts_with(kKeyPrefix);
}

void reconcile_switch_stop(Step& step, const std::string& name) {
  if (step.has_writes()) {
    return;
  }
  cancel_obsolete_drains(step, name);
  const proto::Hello& identity = step.state.get_identity(name);
  const Session* session = step.state.observations.find_session(identity.incarnation());
  if (step.has_writes() || session == nullptr || !session->reachable ||
      !session->identity.is_stopping()) {
    return;
  }
  if (!identity.is_stopping()) {
    step.edit_record(make_key(kSwitchPrefix, name))
        .mutable_switch_record()
        ->mutable_identity()
        ->set_is_stopping(true);
    // Like any cordon, it must conflict with the transactions that place replicas.
    step.edit_record(kFleetKey).mutable_fleet();
    step.events.push_back(fmt::format("switch {} is stopping", name));
  } else if (!create_operation(step, make_stop_request(identity)).ok()) {
    step.writes.clear();
    step.schedule_retry(kStopRetryInterval);
  }
}

std::optional<proto::StopProgress> build_stop_progress(const StoreCache& store,
                                                       const proto::Hello& identity) {
  const RecordPointer record =
      store.find_record(make_key(kOperationPrefix, make_stop_key(identity)));
  if (record == nullptr) {
    return std::nullopt;
  }
  const proto::OperationView& view = record->operation().view();
  proto::StopProgress progress;
  progress.set_operation_id(view.id());
  progress.set_is_finished(is_finished(record->operation()));
  if (progress.is_finished() && view.state() != proto::OperationView::STATE_SUCCEEDED) {
    progress.set_error(view.blockers().empty() ? view.detail() : view.blockers(0));
  }
  return progress;
}

}  // namespace zinnia::reconciler
