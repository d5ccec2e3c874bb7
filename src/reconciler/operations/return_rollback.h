#pragma once

// Each move of a return proves its own paths and commits alone. If the rest of a slice then fails
// its capacity proof, the part that has returned moves back, so that the slice's links do not keep
// crossing the narrow link. See journal/bugs/MOV-340-failed-move-leaves-a-slice-across-a-link.md.

#include "reconciler/operations/planning.h"

namespace zinnia::reconciler {

// Has no moves unless a slice needs them. With `is_final`, `operation` repeats no failed move.
// Otherwise only a move that has failed twice with no commit in between counts.
OperationPlan plan_return_rollbacks(const ClusterState& state,
                                    const proto::OperationRecord& operation, bool is_final);

// Removes the returns of the slices that `operation` has moved back.
void remove_reverted_returns(const StoreCache& store, const proto::OperationRecord& operation,
                             OperationPlan& plan);

}  // namespace zinnia::reconciler
