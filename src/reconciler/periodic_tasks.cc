#include "reconciler/periodic_tasks.h"

#include <fmt/format.h>

#include <algorithm>

#include "planner/primary_balance.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/health/placement_problems.h"
#include "reconciler/operations/operations.h"
#include "reconciler/operations/planning.h"
#include "reconciler/state/operation_records.h"
#include "reconciler/state/settings.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kCheckpointInterval = 60s;
constexpr int64_t kSecondsPerDay = 86'400;
// A daily operation that cannot start within this time is left out.
constexpr int64_t kMaxScheduleDelayS = 3600;
constexpr Duration kLoadCheckInterval = 2s;
// The CPU averages include a consolidation's copies for this long.
constexpr Duration kLoadSettlingTime = 10s;
constexpr Duration kReturnCheckInterval = 10s;
// A switch that fails again within this time has caused no copy.
constexpr Duration kReturnDelay = 60s;
// The least period of automatic operations of one kind and site.
constexpr int64_t kAutomaticPeriodS = 30;

// Returns a request without a kind, whose key is the same throughout one period.
proto::OperationRequest make_periodic_request(const Step& step, const std::string& name,
                                              int64_t period_s) {
  proto::OperationRequest request;
  request.set_idempotency_key(
      fmt::format("{}-{}", name, static_cast<int64_t>(step.unix_time_s) / period_s * period_s));
  return request;
}

bool is_step_idle(const Step& step) { return !step.has_writes() && !step.awaits_plan; }

// Does nothing unless the step is idle, or if the request is refused.
void start_operation(Step& step, const proto::OperationRequest& request,
                     std::span<const std::string> excluded_sites = {}) {
  if (is_step_idle(step) && !create_operation(step, request, excluded_sites).ok()) {
    step.writes.clear();
  }
}

// The plan of a consolidation or a spread is final, and leaves out the vswitches that are moving.
// `site` is empty for all sites but `excluded_sites`.
bool has_running_drain(const ClusterState& state, const std::string& site,
                       std::span<const std::string> excluded_sites = {}) {
  const auto is_in_scope = [&](const std::string& switch_name) {
    const std::string& switch_site = state.get_identity(switch_name).site();
    return site.empty() ? std::ranges::count(excluded_sites, switch_site) == 0
                        : switch_site == site;
  };
  return std::ranges::any_of(
      state.store.get_indexes().running_planned_operation_ids, [&](uint64_t id) {
        const proto::OperationRecord& operation = *state.store.find_operation(id);
        return operation.view().request().has_drain() &&
               (std::ranges::any_of(operation.vacated_switches(), is_in_scope) ||
                std::ranges::any_of(operation.plan(), [&](const proto::PlannedMove& move) {
                  return std::ranges::any_of(move.switches(), is_in_scope);
                }));
      });
}

// `site` is empty for the cluster's schedule. Returns whether the run is due, and has no record
// yet.
bool start_daily_operation(Step& step, bool is_spread, const std::string& time_of_day,
                           const std::string& site, std::span<const std::string> excluded_sites) {
  const std::optional<int> time_of_day_s = parse_time_of_day(time_of_day);
  const int64_t elapsed_s = static_cast<int64_t>(step.unix_time_s) - time_of_day_s.value_or(0);
  if (!time_of_day_s || elapsed_s < 0 || elapsed_s % kSecondsPerDay >= kMaxScheduleDelayS) {
    return false;
  }
  const std::string day_key =
      fmt::format("scheduled-{}-{}{}", is_spread ? "spread" : "consolidation",
                  site.empty() ? "" : "site-" + site + ".", elapsed_s / kSecondsPerDay);
  const auto runs = step.store.list_records(make_key(kOperationPrefix, day_key));
  const int64_t due_at_s = static_cast<int64_t>(step.unix_time_s) - elapsed_s % kSecondsPerDay;
  if (std::ranges::any_of(runs, [&](const proto::StoreRecord* run) {
        return run->operation().created_at_s() >= static_cast<double>(due_at_s);
      })) {
    return false;
  }
  if (has_running_drain(step.state, site, excluded_sites)) {
    return true;
  }
  // Controllers of the previous release know only `day_key`, so the day's first run uses it.
  proto::OperationRequest request;
  request.set_idempotency_key(runs.empty() ? day_key
                                           : fmt::format("{}-{}", day_key, *time_of_day_s));
  if (is_spread) {
    request.mutable_spread()->set_site(site);
  } else {
    request.mutable_consolidate()->set_site(site);
  }
  start_operation(step, request, excluded_sites);
  return true;
}

void start_daily_operations(Step& step, const proto::PlannerSettings& settings) {
  // A spread follows the due consolidation of its sites. The cluster's has the empty name.
  std::set<std::string> due_sites;
  for (const bool is_spread : {false, true}) {
    std::vector<std::string> excluded_sites;
    const auto start_run = [&](const std::string& time_of_day, const std::string& site,
                               std::span<const std::string> other_sites) {
      if (start_daily_operation(step, is_spread, time_of_day, site, other_sites) && !is_spread) {
        due_sites.insert(site);
      }
    };
    for (const proto::PlannerSettings::SiteSchedule& entry : settings.site_schedules()) {
      if (const auto time_of_day = find_site_time(settings, entry.site(), is_spread)) {
        if (!due_sites.contains(find_site_time(settings, entry.site(), false) ? entry.site()
                                                                              : "")) {
          start_run(*time_of_day, entry.site(), {});
        }
        excluded_sites.push_back(entry.site());
      }
    }
    if (!is_spread || std::ranges::all_of(due_sites, [&](const std::string& site) {
          return std::ranges::count(excluded_sites, site) != 0;
        })) {
      start_run(is_spread ? settings.spread_at() : settings.consolidate_at(), "", excluded_sites);
    }
  }
}

proto::OperationRequest make_spread_request(const Step& step, const std::string& site) {
  proto::OperationRequest request =
      make_periodic_request(step, "automatic-spread-" + site, kAutomaticPeriodS);
  request.mutable_spread()->set_site(site);
  return request;
}

void repeat_missed_spreads(Step& step) {
  const ClusterState& state = step.state;
  for (const proto::FleetRecord::Standby& entry : step.store.get_fleet().standby()) {
    const proto::Hello& identity = state.get_identity(entry.switch_name());
    if (entry.has_missed_spread() && !is_cordoned(step.store, identity) &&
        !has_running_drain(state, identity.site()) &&
        state.get_liveness(state.make_member(identity.name())) == Liveness::kAlive) {
      start_operation(step, make_spread_request(step, identity.site()));
    }
  }
}

void start_automatic_spread(Step& step, PeriodicTimers& timers) {
  if (step.store.get_fleet().standby().empty() ||
      !step.has_elapsed(timers.consolidating_at, kLoadSettlingTime) ||
      !step.has_elapsed(timers.load_checked_at, kLoadCheckInterval)) {
    return;
  }
  for (const std::string& site : list_sites_to_spread(step)) {
    const proto::OperationRequest request = make_spread_request(step, site);
    if (is_step_idle(step) && !plan_request(step, request).moves.empty()) {
      start_operation(step, request);
    }
  }
  if (is_step_idle(step)) {
    timers.load_checked_at = step.now;
  }
}

void start_automatic_return(Step& step, PeriodicTimers& timers) {
  if (!step.has_elapsed(timers.return_checked_at, kReturnCheckInterval)) {
    return;
  }
  proto::OperationRequest request =
      make_periodic_request(step, "automatic-return", kAutomaticPeriodS);
  request.mutable_rebalance();
  const bool can_return =
      has_displaced_endpoint(step.state) && plan_request(step, request).has_returns;
  if (step.awaits_plan) {
    return;
  }
  timers.returnable_since = can_return ? std::min(timers.returnable_since, step.now) : kNever;
  if (step.has_elapsed(timers.returnable_since, kReturnDelay)) {
    start_operation(step, request);
  }
  if (is_step_idle(step)) {
    timers.return_checked_at = step.now;
  }
}

bool has_busy_switch(const ClusterState& state) {
  return std::ranges::any_of(state.observations.get_sessions(), [](const auto& entry) {
    const Session& session = entry.second;
    return session.reachable && !session.identity.gateway() &&
           static_cast<double>(sum_usage(session).packets_per_s) >= planner::kMinBusyPacketsPerS;
  });
}

// Waits for the repairs, whose new backups can take primary roles too.
void start_automatic_balance(Step& step, PeriodicTimers& timers) {
  if (!is_step_idle(step) || !step.store.get_indexes().moving_vswitch_ids.empty() ||
      !step.has_elapsed(timers.operation_seen_at, kSilenceTimeout) ||
      !step.has_elapsed(timers.primaries_checked_at, kCheckInterval)) {
    return;
  }
  proto::OperationRequest request = make_periodic_request(step, "automatic-balance", 1);
  request.mutable_rebalance();
  request.set_primaries_only(true);
  const bool has_moves = has_busy_switch(step.state) && !plan_request(step, request).moves.empty();
  if (step.awaits_plan) {
    return;
  }
  timers.unbalanced_since = has_moves ? std::min(timers.unbalanced_since, step.now) : kNever;
  // One load report may show a burst, or the backlog of a failover.
  if (step.has_elapsed(timers.unbalanced_since, kCheckInterval)) {
    start_operation(step, request);
  }
  if (is_step_idle(step)) {
    timers.primaries_checked_at = step.now;
  }
}

void start_periodic_rebalance(Step& step, const proto::PlannerSettings& settings,
                              PeriodicTimers& timers) {
  const std::chrono::seconds interval(settings.rebalance_interval_s());
  // Load reports need a few seconds to show the effect of earlier moves.
  if (interval == 0s ||
      !step.has_elapsed(timers.balanced_at, std::max<Duration>(interval, kSilenceTimeout))) {
    return;
  }
  proto::OperationRequest request =
      make_periodic_request(step, "scheduled-rebalance", interval.count());
  request.mutable_rebalance();
  if (has_hotspot(step.state, settings.hot_utilization()) &&
      !plan_request(step, request).moves.empty()) {
    start_operation(step, request);
  }
  if (is_step_idle(step)) {
    timers.balanced_at = step.now;
  }
}

}  // namespace

void run_periodic_tasks(Step& step, PeriodicTimers& timers, bool is_elected) {
  step.schedule_retry(kCheckInterval);
  if (timers.started_at == kNever) {
    timers = {step.now, step.now, step.now};
  }
  const std::set<uint64_t>& running_ids = step.store.get_indexes().running_planned_operation_ids;
  std::vector<std::array<uint64_t, 3>> progress;
  for (const uint64_t id : running_ids) {
    timers.operation_seen_at = step.now;
    timers.unbalanced_since = kNever;
    if (step.store.find_operation(id)->view().request().primaries_only()) {
      continue;
    }
    timers.balanced_at = step.now;
    timers.returnable_since = kNever;
    if (step.store.find_operation(id)->view().request().has_consolidate()) {
      progress.push_back(
          {id, count_pending_moves(step.store, *step.store.find_operation(id)),
           step.store.get_indexes().active_moves_by_operation.get_values(id).size()});
    }
  }
  if (std::exchange(timers.consolidation_progress, progress) != progress) {
    timers.consolidating_at = step.now;
  }
  if (is_elected && !step.state.has_partial_view &&
      step.has_elapsed(timers.started_at, kSilenceTimeout)) {
    const proto::PlannerSettings settings = get_settings(step.store);
    start_automatic_spread(step, timers);
    start_daily_operations(step, settings);
    repeat_missed_spreads(step);
    if (running_ids.empty()) {
      start_periodic_rebalance(step, settings, timers);
      if (settings.auto_return()) {
        start_automatic_return(step, timers);
      }
      if (settings.auto_balance() && step.state.get_feature_level() >= 5) {
        start_automatic_balance(step, timers);
      }
    }
  }
  // Any replica may write the checkpoint, because it may have seen a peak that the others missed.
  if (is_step_idle(step) && step.has_elapsed(timers.checkpointed_at, kCheckpointInterval)) {
    if (auto checkpoint = step.state.load_history.build_checkpoint(step.store)) {
      *step.edit_record(kPeaksKey).mutable_peaks() = *std::move(checkpoint);
    } else {
      timers.checkpointed_at = step.now;
    }
  }
}

}  // namespace zinnia::reconciler
