#pragma once

// Runs drains, rebalances, consolidations and spreads. All their progress is in the store, so any
// replica can take the next step.

#include "reconciler/moves/slow_copies.h"
#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// What this replica has seen of the running operations.
struct ExecutorTimers {
  struct Operation {
    uint32_t replan_count = 0;
    // Since when no move of the current plan has been running or waiting for a limit.
    Time idle_since = kNever;
    // When another operation last moved an attachment or a lane of a vacated gateway.
    Time attachment_moved_at = Time::min();
    // When the planner last found no move.
    Time planned_at = Time::min();
    std::vector<std::string> planner_blockers;
    std::vector<std::string> attachment_blockers;
    // Set once the moves of a rebalance or a spread have committed.
    std::optional<bool> may_have_missed_returns;
    CopyStartTimes copy_start_times;
  };
  Time ready_at = kNever;
  std::map<uint64_t, Operation> operations;
};

// Takes one step of the operation of highest priority that has one: starts moves, plans again or
// records the result.
void run_executor(Step& step, ExecutorTimers& timers);

}  // namespace zinnia::reconciler
