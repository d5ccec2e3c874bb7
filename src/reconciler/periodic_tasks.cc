#include "reconciler/periodic_tasks.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/fleet/planning.h"
#include "reconciler/requests/operations.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kCheckpointInterval = 60s;
constexpr int64_t kSecondsPerDay = 86'400;
// A daily consolidation that cannot start within this time is left out, rather than run by day.
constexpr int64_t kMaxConsolidationDelayS = 3600;

void start_daily_consolidation(Step& step, const proto::PlannerSettings& settings) {
  const std::optional<int> time_of_day_s = parse_time_of_day(settings.consolidate_at());
  const int64_t elapsed_s = static_cast<int64_t>(step.unix_time_s) - time_of_day_s.value_or(0);
  if (!time_of_day_s || elapsed_s < 0 || elapsed_s % kSecondsPerDay >= kMaxConsolidationDelayS) {
    return;
  }
  proto::OperationRequest request;
  request.set_idempotency_key(
      fmt::format("scheduled-consolidation-{}", elapsed_s / kSecondsPerDay));
  request.mutable_consolidate();
  create_operation(step, request).IgnoreError();
}

void start_periodic_rebalance(Step& step, const proto::PlannerSettings& settings,
                              PeriodicTimers& timers) {
  const std::chrono::seconds interval(settings.rebalance_interval_s());
  // Load reports need a few seconds to show the effect of earlier moves.
  if (interval == 0s ||
      !step.has_elapsed(timers.balanced_at, std::max<Duration>(interval, kSilenceTimeout))) {
    return;
  }
  proto::OperationRecord trial;
  proto::OperationRequest& request = *trial.mutable_view()->mutable_request();
  request.set_idempotency_key(
      fmt::format("scheduled-rebalance-{}",
                  static_cast<int64_t>(step.unix_time_s) / interval.count() * interval.count()));
  request.mutable_rebalance();
  if (has_hotspot(step.state, settings.hot_utilization()) &&
      !plan_operation(step, trial).moves.empty()) {
    create_operation(step, request).IgnoreError();
  }
  if (!step.has_writes()) {
    timers.balanced_at = step.now;
  }
}

}  // namespace

void run_periodic_tasks(Step& step, PeriodicTimers& timers, bool is_elected) {
  step.schedule_retry(kCheckInterval);
  if (timers.started_at == kNever) {
    timers = {step.now, step.now, step.now};
  }
  if (!step.store.get_indexes().running_planned_operation_ids.empty()) {
    timers.balanced_at = step.now;
  } else if (is_elected && step.has_elapsed(timers.started_at, kSilenceTimeout)) {
    const proto::PlannerSettings settings = get_settings(step.store);
    start_daily_consolidation(step, settings);
    if (!step.has_writes()) {
      start_periodic_rebalance(step, settings, timers);
    }
  }
  // Any replica may write the checkpoint, because it may have seen a peak that the others missed.
  if (!step.has_writes() && step.has_elapsed(timers.checkpointed_at, kCheckpointInterval)) {
    if (auto checkpoint = step.state.load_history.build_checkpoint(step.store)) {
      *step.edit_record(kPeaksKey).mutable_peaks() = *std::move(checkpoint);
    } else {
      timers.checkpointed_at = step.now;
    }
  }
}

}  // namespace zinnia::reconciler
