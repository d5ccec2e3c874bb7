#pragma once

// The queries and edits that all kinds of operations and moves share.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Records the final state of a move, at `time_s` or else the step's time, but not before its
// earlier steps. The caller updates the vswitch.
void set_final_state(Step& step, uint64_t move_id, proto::MoveView::State state,
                     const std::string& detail, std::optional<double> time_s = std::nullopt);

// Writes the record of a new running operation, without validation.
proto::OperationRecord& add_operation_record(Step& step, const proto::OperationRequest& request);

proto::ExecutorRecord::Cursor get_cursor(const StoreCache& store, uint64_t operation_id);

// A cursor at the start of the plan is not stored.
void set_cursor(Step& step, const proto::ExecutorRecord::Cursor& cursor);

size_t count_pending_moves(const StoreCache& store, const proto::OperationRecord& operation);

// Of MoveView.reason, for a vswitch or an attachment that goes back to its home.
inline constexpr std::string_view kReturnReasonPrefix = "returns ";

inline constexpr std::string_view kReturnRollbackReason = "moves back to the rest of its slice";

}  // namespace zinnia::reconciler
