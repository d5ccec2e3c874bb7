#pragma once

// Work that starts by itself: the daily consolidation, continuous rebalancing and the checkpoint of
// peak loads.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

struct PeriodicTimers {
  Time started_at = kNever;
  Time checkpointed_at = kNever;
  // When a rebalance was last found to be unnecessary, or another operation was running.
  Time balanced_at = kNever;
};

// Only the elected replica starts operations. Their idempotency keys name the day or the interval,
// so two replicas that both believe to be elected still start one.
void run_periodic_tasks(Step& step, PeriodicTimers& timers, bool is_elected);

}  // namespace zinnia::reconciler
