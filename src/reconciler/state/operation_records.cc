#include "reconciler/state/operation_records.h"

#include <algorithm>

#include <fmt/format.h>

namespace zinnia::reconciler {

void set_final_state(Step& step, uint64_t move_id, proto::MoveView::State state,
                     const std::string& detail, std::optional<double> time_s) {
  proto::MoveView& view = *step.edit_move(move_id).mutable_view();
  view.set_state(state);
  view.set_detail(detail);
  view.set_finished_at_s(
      std::max({time_s.value_or(step.unix_time_s), view.started_at_s(), view.armed_at_s()}));
  step.events.push_back(
      fmt::format("{}/{}: move {} {}{}", view.slice(), view.vswitch(), move_id,
                  state == proto::MoveView::STATE_COMMITTED ? "committed" : "stopped",
                  detail.empty() ? "" : ": " + detail));
}

proto::OperationRecord& add_operation_record(Step& step, const proto::OperationRequest& request) {
  proto::OperationRecord& operation =
      *step.edit_record(make_key(kOperationPrefix, request.idempotency_key())).mutable_operation();
  operation.set_atomic(request.has_move());
  operation.set_created_at_s(step.unix_time_s);
  proto::OperationView& view = *operation.mutable_view();
  view.set_id(step.allocate_id());
  view.set_state(proto::OperationView::STATE_RUNNING);
  *view.mutable_request() = request;
  return operation;
}

proto::ExecutorRecord::Cursor get_cursor(const StoreCache& store, uint64_t operation_id) {
  if (const RecordPointer record = store.find_record(kExecutorKey)) {
    const auto& cursors = record->executor().cursors();
    const auto found =
        std::ranges::find(cursors, operation_id, &proto::ExecutorRecord::Cursor::operation_id);
    if (found != cursors.end()) {
      return *found;
    }
  }
  proto::ExecutorRecord::Cursor cursor;
  cursor.set_operation_id(operation_id);
  return cursor;
}

void set_cursor(Step& step, const proto::ExecutorRecord::Cursor& cursor) {
  auto& cursors = *step.edit_record(kExecutorKey).mutable_executor()->mutable_cursors();
  const auto found = std::ranges::find(cursors, cursor.operation_id(),
                                       &proto::ExecutorRecord::Cursor::operation_id);
  if (found != cursors.end()) {
    cursors.erase(found);
  }
  if (cursor.next_index() != 0) {
    *cursors.Add() = cursor;
  }
}

size_t count_pending_moves(const StoreCache& store, const proto::OperationRecord& operation) {
  const proto::ExecutorRecord::Cursor cursor = get_cursor(store, operation.view().id());
  return operation.plan_size() - cursor.next_index() + cursor.deferred_indexes_size();
}

}  // namespace zinnia::reconciler
