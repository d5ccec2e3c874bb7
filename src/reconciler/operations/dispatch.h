#pragma once

// Starts planned moves within the limits on concurrency, bandwidth and transient capacity.

#include "reconciler/moves/copy_budget.h"
#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// The vswitch of `move` must exist.
MoveCost predict_move_cost(const ClusterState& state, const proto::PlannerSettings& settings,
                           const proto::OperationRecord& operation, const proto::PlannedMove& move);

// Whether a running or pending move of the operation's plan has a switch in `site`.
bool has_unfinished_move_in_site(const ClusterState& state, const proto::OperationRecord& operation,
                                 const std::string& site);

struct DispatchResult {
  // A limit held a move back.
  bool is_limited = false;
  // The move of an attachment waits for the handoff of its neighbor.
  bool awaits_neighbor = false;
};

// Starts as many moves of the plan as the limits allow, in one transaction, and skips the obsolete
// ones. Moves of any origin count against the limits.
DispatchResult dispatch_moves(Step& step, const proto::OperationRecord& operation);

}  // namespace zinnia::reconciler
