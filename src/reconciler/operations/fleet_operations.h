#pragma once

// The start of every operation other than a move.

#include "reconciler/operations/planning.h"

namespace zinnia::reconciler {

// `operation` is the step's new record, with its ID and request. A drain, rebalance, consolidation
// or spread gets its first plan. The others finish in the step's transaction.
absl::Status start_fleet_operation(Step& step, proto::OperationRecord& operation);

// Makes `plan` the current plan of `operation`, which is a record of the step.
void install_plan(Step& step, proto::OperationRecord& operation, OperationPlan plan);

// The moves of operation.plan as they would run, for a dry run.
void add_planned_moves(const ClusterState& state, const proto::OperationRecord& operation,
                       proto::OperationView& view);

}  // namespace zinnia::reconciler
