#pragma once

// Work that starts by itself: the daily consolidation and spread, a spread under rising load, the
// return of displaced replicas, the balance of primaries, continuous rebalancing and the checkpoint
// of peak loads.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

struct PeriodicTimers {
  Time started_at = kNever;
  Time checkpointed_at = kNever;
  // When a rebalance was last found to be unnecessary, or another operation was running.
  Time balanced_at = kNever;
  // When a consolidation last advanced, and its ID and its pending and running moves at that time.
  Time consolidating_at = Time::min();
  std::vector<std::array<uint64_t, 3>> consolidation_progress;
  Time load_checked_at = Time::min();
  Time return_checked_at = Time::min();
  // Since when every check has found replicas that can return to their home.
  Time returnable_since = kNever;
  Time operation_seen_at = Time::min();
  Time primaries_checked_at = Time::min();
  // Since when every check has found primaries to move.
  Time unbalanced_since = kNever;
};

// Only the elected replica starts operations. Their idempotency keys name the day or the interval,
// so two replicas that both believe to be elected still start one.
void run_periodic_tasks(Step& step, PeriodicTimers& timers, bool is_elected);

}  // namespace zinnia::reconciler
