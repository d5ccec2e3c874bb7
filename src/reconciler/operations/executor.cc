#include "reconciler/operations/executor.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/sort_by_key.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/health/blockers.h"
#include "reconciler/health/placement_problems.h"
#include "reconciler/operations/dispatch.h"
#include "reconciler/operations/fleet_operations.h"
#include "reconciler/operations/return_rollback.h"
#include "reconciler/operations/switch_stop.h"
#include "reconciler/sharding/scaling.h"
#include "reconciler/state/operation_records.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

using proto::OperationView;

constexpr Duration kPollInterval = 20ms;
// Moves that cannot start for this long, with no other running, are planned again.
constexpr Duration kBlockedPlanTimeout = 1s;
constexpr Duration kReplanDelay = 200ms;
constexpr Duration kReplanInterval = 1s;
// A drain fails if some vswitch has no valid placement for this long.
constexpr Duration kUnplaceableTimeout = 5s;
// The same for a switch that waits to exit.
constexpr Duration kStopUnplaceableTimeout = 300ms;
// A drain fails if a switch keeps a retiring replica for this long.
constexpr Duration kVacateTimeout = 90s;
constexpr uint32_t kMaxReplanCount = 10;
// The plans beyond that limit, which only move parts of slices back.
constexpr uint32_t kMaxFinalRollbackCount = 3;

// A lower value gets the free slots first.
int get_priority(const proto::OperationRequest& request) {
  return request.has_drain() ? 0 : 1 + static_cast<int>(request.has_consolidate());
}

// One evaluation of a running operation.
class OperationStep {
 public:
  OperationStep(Step& step, const proto::OperationRecord& operation,
                ExecutorTimers::Operation& timers)
      : step_(step), operation_(operation), request_(operation.view().request()), timers_(timers) {
    if (timers.replan_count != operation.replan_count()) {
      timers = {.replan_count = operation.replan_count()};
    }
  }

  // Returns whether the operation has moves that wait for a limit. With `is_preempted`, it starts
  // none.
  bool advance_operation(bool is_preempted) {
    if (operation_.is_merging()) {
      merge_shards();
      return false;
    }
    const bool has_pending_moves =
        !operation_.cancel_requested() && count_pending_moves(step_.store, operation_) > 0;
    const auto [is_limited, awaits_neighbor] =
        has_pending_moves && !is_preempted ? dispatch_moves(step_, operation_)
                                           : DispatchResult{.is_limited = has_pending_moves};
    if (!step_.has_writes() && (request_.has_drain() || request_.has_consolidate()) &&
        !operation_.cancel_requested() && !is_replan_limit_reached()) {
      abort_slow_copies(step_, operation_, timers_.copy_start_times);
    }
    if (step_.has_writes() || is_limited || awaits_neighbor ||
        !step_.store.get_indexes().active_moves_by_operation.get_values(get_id()).empty()) {
      timers_.idle_since = kNever;
      step_.schedule_retry(kReplanDelay);
      return is_limited;
    }
    timers_.idle_since = std::min(timers_.idle_since, step_.now);
    step_.schedule_retry(kPollInterval);
    if (operation_.cancel_requested()) {
      finish_operation(OperationView::STATE_CANCELLED, "cancelled by request");
    } else if (!has_pending_moves || step_.has_elapsed(timers_.idle_since, kBlockedPlanTimeout)) {
      conclude_operation();
    }
    return false;
  }

 private:
  uint64_t get_id() const { return operation_.view().id(); }

  void conclude_operation() {
    if (request_.primaries_only()) {
      conclude_primary_balance();
    } else if (request_.has_rebalance() || request_.has_spread()) {
      conclude_rebalance();
    } else {
      conclude_evacuation();
    }
  }

  // It is not planned again, because the next automatic one starts from newer rates.
  void conclude_primary_balance() {
    const auto committed_count =
        std::ranges::count_if(step_.store.list_move_ids(operation_), [&](uint64_t id) {
          return step_.store.find_move(id)->view().state() == proto::MoveView::STATE_COMMITTED;
        });
    finish_operation(
        committed_count == operation_.plan_size() ? OperationView::STATE_SUCCEEDED
                                                  : OperationView::STATE_FAILED,
        fmt::format("{} of {} primaries have moved", committed_count, operation_.plan_size()));
  }

  // The exit of a stopping switch, after --stop-timeout-s at the latest, cancels its drain.
  bool is_replan_limit_reached() const {
    return operation_.replan_count() >= kMaxReplanCount && !is_stop_drain(request_);
  }

  proto::OperationRecord& edit_operation() {
    proto::ExecutorRecord::Cursor cursor;
    cursor.set_operation_id(get_id());
    set_cursor(step_, cursor);
    return step_.edit_operation(operation_);
  }

  OperationView& finish_operation(OperationView::State state, const std::string& detail) {
    proto::OperationRecord& edited = edit_operation();
    if (request_.has_consolidate() && state != OperationView::STATE_SUCCEEDED) {
      install_plan(step_, edited, {});
    }
    edited.clear_plan();
    edited.clear_vacated_switches();
    OperationView& view = *edited.mutable_view();
    view.set_state(state);
    view.set_detail(detail);
    view.set_finished_at_s(step_.unix_time_s);
    step_.events.push_back(fmt::format("operation {} finished: {}", get_id(), detail));
    return view;
  }

  void merge_shards() {
    step_.schedule_retry(kReplanDelay);
    timers_.idle_since =
        dispatch_merges(step_, operation_) ? kNever : std::min(timers_.idle_since, step_.now);
    // The load reports must first show the merged shards.
    if (step_.has_elapsed(timers_.idle_since, kSilenceTimeout)) {
      replan_operation();
      edit_operation().clear_is_merging();
    }
  }

  // Returns whether there is a new plan, or one is being computed.
  bool replan_operation() {
    // The last plan may have skipped an attachment whose move has ended since.
    const bool is_outdated = timers_.attachment_moved_at != Time::min() &&
                             timers_.planned_at < timers_.attachment_moved_at + kReplanDelay &&
                             step_.has_elapsed(timers_.attachment_moved_at, kReplanDelay);
    if (is_replan_limit_reached() || !step_.has_elapsed(timers_.idle_since, kReplanDelay) ||
        !(is_outdated || step_.has_elapsed(timers_.planned_at, kReplanInterval))) {
      return false;
    }
    OperationPlan plan = plan_operation(step_, operation_);
    if (step_.awaits_plan) {
      return true;
    }
    remove_reverted_returns(step_.store, operation_, plan);
    const bool cannot_start = request_.has_drain() && !is_stop_drain(request_) &&
                              !plan.blockers.empty() &&
                              step_.store.list_move_ids(operation_).empty();
    if (cannot_start || (plan.moves.empty() && !request_.has_consolidate())) {
      timers_.planned_at = step_.now;
      timers_.planner_blockers = std::move(plan.blockers);
      timers_.attachment_blockers = std::move(plan.attachment_blockers);
      return false;
    }
    proto::OperationRecord& edited = edit_operation();
    edited.set_replan_count(operation_.replan_count() + 1);
    set_blockers(*edited.mutable_view(), plan.blockers);
    if (!request_.has_drain()) {
      edited.mutable_view()->mutable_warnings()->Assign(plan.warnings.begin(), plan.warnings.end());
    }
    install_plan(step_, edited, std::move(plan));
    return true;
  }

  // Returns whether there is a new plan.
  bool roll_back_returns(bool is_final) {
    if (operation_.replan_count() >= kMaxReplanCount + kMaxFinalRollbackCount) {
      return false;
    }
    OperationPlan plan = plan_return_rollbacks(step_.state, operation_, is_final);
    if (plan.moves.empty()) {
      return false;
    }
    proto::OperationRecord& edited = edit_operation();
    edited.set_replan_count(operation_.replan_count() + 1);
    install_plan(step_, edited, std::move(plan));
    return true;
  }

  // A new plan avoids the targets of an aborted return, so it has neither a move nor a blocker.
  void add_return_blockers(std::vector<std::string>& blockers) const {
    const auto count_remote_backups = [&](const proto::MoveView& move) {
      return std::ranges::count_if(move.backups(), [&](const std::string& name) {
        return step_.state.get_identity(name).site() !=
               step_.state.get_identity(move.target()).site();
      });
    };
    std::map<std::string, const proto::MoveView*> last_moves;
    for (const uint64_t id : step_.store.list_move_ids(operation_)) {
      const proto::MoveRecord& move = *step_.store.find_move(id);
      const proto::MoveView& view = move.view();
      const bool is_deleted = step_.store.find_vswitch(move.vswitch_id()) == nullptr &&
                              step_.store.find_attachment(move.attachment_id()) == nullptr;
      if (!is_deleted && view.reason().starts_with(kReturnReasonPrefix)) {
        const proto::MoveView*& last =
            last_moves[fmt::format("{}/{}", view.slice(), view.vswitch())];
        // Without those targets, only a part of the replicas may have returned.
        if (last == nullptr || last->state() != proto::MoveView::STATE_ABORTED ||
            count_remote_backups(view) <= count_remote_backups(*last)) {
          last = &view;
        }
      }
    }
    for (const auto& [name, view] : last_moves) {
      if (view->state() == proto::MoveView::STATE_ABORTED) {
        blockers.push_back(fmt::format("the return of {} aborted: {}", name, view->detail()));
      }
    }
  }

  // A plan skips busy vswitches, and switches that are still suspected after their restart.
  bool may_have_missed_returns() {
    const ClusterState& state = step_.state;
    const auto is_suspected = [&](const proto::StoreRecord* record) {
      return state.get_liveness(state.make_member(record->switch_record().identity().name())) ==
             Liveness::kSuspected;
    };
    if (!timers_.may_have_missed_returns) {
      const bool result =
          has_displaced_endpoint(state) &&
          (!step_.store.get_indexes().moving_vswitch_ids.empty() ||
           std::ranges::any_of(step_.store.list_records(kSwitchPrefix), is_suspected) ||
           plan_operation(step_, operation_).has_returns);
      if (!step_.awaits_plan) {
        timers_.may_have_missed_returns = result;
      }
    }
    return timers_.may_have_missed_returns.value_or(true);
  }

  // Also for a spread. A rebalanced vswitch has a cooldown, so a new plan chooses other vswitches.
  void conclude_rebalance() {
    const bool is_complete =
        std::ranges::all_of(
            operation_.plan(),
            [&](const proto::PlannedMove& move) {
              if (const auto* attachment = step_.store.find_attachment(move.attachment_id())) {
                return attachment->update().spec().gateway() == move.switches(0);
              }
              const proto::VSwitchRecord* vswitch = step_.store.find_vswitch(move.vswitch_id());
              return vswitch == nullptr ||
                     std::ranges::equal(vswitch->placement().current().members(), move.switches(),
                                        {}, &proto::Member::switch_name);
            }) &&
        !may_have_missed_returns();
    // The load reports must first show the effect of the moves that committed.
    if (!is_complete && (!step_.has_elapsed(timers_.idle_since, kSilenceTimeout) ||
                         roll_back_returns(/*is_final=*/false) || replan_operation())) {
      return;
    }
    if (roll_back_returns(/*is_final=*/true)) {
      return;
    }
    std::vector<std::string> blockers = timers_.planner_blockers;
    if (is_complete) {
      blockers.assign(operation_.view().blockers().begin(), operation_.view().blockers().end());
    } else if (is_replan_limit_reached()) {
      blockers.push_back(fmt::format("moves still fail after {} plans", kMaxReplanCount + 1));
    }
    const char* success = request_.has_spread() ? "the load is spread" : "no hotspot is left";
    const char* failure =
        request_.has_spread() || (!is_complete && timers_.planner_blockers.empty())
            ? "some moves failed"
            : "some hotspots cannot be relieved";
    if (blockers.empty()) {
      failure = "some displaced replicas or attachments have not returned";
    }
    add_return_blockers(blockers);
    set_blockers(blockers.empty() ? finish_operation(OperationView::STATE_SUCCEEDED, success)
                                  : finish_operation(OperationView::STATE_FAILED, failure),
                 blockers);
  }

  bool holds_current_replica(const std::string& name) const {
    const IncarnationId& incarnation = step_.state.get_identity(name).incarnation();
    return std::ranges::any_of(
        step_.store.get_indexes().vswitches_by_incarnation.get_values(incarnation),
        [&](EndpointId id) {
          return find_member(step_.store.find_vswitch(id)->placement().current(), incarnation) !=
                 nullptr;
        });
  }

  // Without one that is being replaced.
  bool holds_remote_replica(const std::string& name) const {
    const IncarnationId& incarnation = step_.state.get_identity(name).incarnation();
    return std::ranges::any_of(
        step_.store.get_indexes().vswitches_by_incarnation.get_values(incarnation),
        [&](EndpointId id) {
          const auto& remotes = step_.store.find_vswitch(id)->placement().remote_replicas();
          return !remotes.empty() && remotes.rbegin()->member().incarnation() == incarnation;
        });
  }

  // Whether a site has lost a switch, and a new plan would keep more of its `empty_switches`.
  bool lacks_reserve(const std::vector<std::string>& empty_switches) const {
    const ClusterState& state = step_.state;
    const auto is_usable = [&](const std::string& name) {
      return state.get_liveness(state.make_member(name)) == Liveness::kAlive &&
             !is_cordoned(step_.store, state.get_identity(name));
    };
    std::map<std::string, int> excess_counts_by_site;
    for (const proto::StoreRecord* record : step_.store.list_records(kSwitchPrefix)) {
      const proto::Hello& identity = record->switch_record().identity();
      if (!identity.gateway() && !was_vacated(step_.store, identity.name()) &&
          !is_usable(identity.name())) {
        excess_counts_by_site[identity.site()] = 0;
      }
    }
    if (excess_counts_by_site.empty()) {
      return false;
    }
    const auto count_switches = [&](const std::vector<std::string>& names, int change) {
      for (const std::string& name : names) {
        if (int* count = find_value(excess_counts_by_site, state.get_identity(name).site())) {
          *count += is_usable(name) ? change : 0;
        }
      }
    };
    count_switches(empty_switches, 1);
    count_switches(plan_operation(step_, operation_).vacated_switches, -1);
    return step_.awaits_plan || std::ranges::any_of(excess_counts_by_site, [](const auto& entry) {
             return entry.second > 0;
           });
  }

  void restore_reserve() {
    if (!replan_operation() && is_replan_limit_reached()) {
      finish_operation(OperationView::STATE_FAILED,
                       "a switch that was to stay in service has failed or is cordoned");
    }
  }

  // A plan skips such an attachment. Its move may free the gateway, or bring it there.
  bool has_moving_attachment(const std::string& name) const {
    return std::ranges::any_of(
        step_.store.get_indexes().attachments_by_gateway.get_values(name), [&](EndpointId id) {
          const proto::AttachmentRecord& attachment = *step_.store.find_attachment(id);
          return attachment.update().has_move() || !attachment.lane_move_ids().empty();
        });
  }

  // For a drain or a consolidation.
  void conclude_evacuation() {
    // A placement that preceded the cordon is in the cache once the watch has passed the cordon.
    if (step_.store.get_watch_revision() < step_.store.get_mod_revision(kFleetKey)) {
      return;
    }
    const auto& names = operation_.vacated_switches();
    if (std::ranges::any_of(names,
                            [&](const std::string& name) { return has_moving_attachment(name); })) {
      timers_.attachment_moved_at = step_.now;
    }
    const bool has_replicas = std::ranges::any_of(names, [&](const std::string& name) {
      return holds_current_replica(name) || (request_.has_drain() && holds_remote_replica(name));
    });
    const bool has_active_attachments = std::ranges::any_of(names, [&](const std::string& name) {
      return !step_.store.get_indexes().attachments_by_active_gateway.get_values(name).empty();
    });
    if ((has_replicas || has_active_attachments) && replan_operation()) {
      return;
    }
    std::vector<std::string> blockers;
    std::vector<std::string> empty_switches;
    std::vector<std::string> blocked_switches;
    bool has_attachments = false;
    for (const std::string& name : names) {
      const size_t blocker_count = blockers.size();
      // A consolidation has lost its hold on a switch that restarted, or that a replica needs.
      const bool is_held = !is_in_service(step_.store, step_.state.get_identity(name));
      if (request_.has_drain()) {
        add_blockers(step_.state, name, blockers);
      } else if (is_held || holds_current_replica(name)) {
        // A consolidation does not wait for a stopped switch. Its view omits an unreported one.
        add_known_blockers(step_.state, name, blockers);
      }
      const bool is_empty = blockers.size() == blocker_count && is_held;
      (is_empty ? empty_switches : blocked_switches).push_back(name);
      has_attachments |= !is_empty && step_.state.get_identity(name).gateway();
    }
    const bool is_permanent = has_replicas
                                  ? !timers_.planner_blockers.empty() || is_replan_limit_reached()
                                  : has_attachments;
    const Duration unplaceable_timeout =
        is_stop_drain(request_) ? kStopUnplaceableTimeout : kUnplaceableTimeout;
    const bool is_unplaceable =
        is_permanent && step_.has_elapsed(std::max(timers_.idle_since, timers_.attachment_moved_at),
                                          unplaceable_timeout);
    if (!blockers.empty() && !is_unplaceable &&
        !step_.has_elapsed(timers_.idle_since, kVacateTimeout)) {
      if (!has_replicas && !has_attachments) {
        // The end of a detour triggers no evaluation.
        step_.schedule_retry(kReplanDelay);
      }
      return;
    }
    step_.require_unchanged(kFleetKey);
    if (!blockers.empty() && request_.has_drain()) {
      for (const auto* causes : {&timers_.attachment_blockers, &timers_.planner_blockers}) {
        const std::set<std::string> repeated(causes->begin(), causes->end());
        std::erase_if(blockers, [&](const std::string& text) { return repeated.contains(text); });
        blockers.insert(blockers.begin(), causes->begin(), causes->end());
      }
      set_blockers(finish_operation(OperationView::STATE_FAILED, "not safe to stop"), blockers);
      return;
    }
    if (request_.has_consolidate() && lacks_reserve(empty_switches)) {
      restore_reserve();
      return;
    }
    if (request_.has_consolidate() && !blocked_switches.empty()) {
      update_standby(step_, blocked_switches, {});
    }
    const bool should_cordon = request_.consolidate().cordon();
    if (should_cordon) {
      cordon_standby_switches(step_, empty_switches);
    }
    set_emptied_switches(step_.state, {empty_switches.begin(), empty_switches.end()},
                         *edit_operation().mutable_view());
    const OperationView& result = edit_operation().view();
    OperationView& view = finish_operation(
        OperationView::STATE_SUCCEEDED,
        request_.has_drain()
            ? "safe to stop"
            : fmt::format("switches {}: {}",
                          should_cordon ? "emptied and cordoned" : "put on standby",
                          result.safe_to_stop_size() + result.standby_switches_size()));
    set_blockers(view, blockers);
  }

  Step& step_;
  const proto::OperationRecord& operation_;
  const proto::OperationRequest& request_;
  ExecutorTimers::Operation& timers_;
};

}  // namespace

void run_executor(Step& step, ExecutorTimers& timers) {
  const std::set<uint64_t>& ids = step.store.get_indexes().running_planned_operation_ids;
  // A replica that starts during an operation must first hear from the switches.
  if (timers.ready_at == kNever) {
    timers.ready_at = step.now + (ids.empty() ? Duration{} : kSilenceTimeout);
  }
  if (!step.has_elapsed(timers.ready_at, {})) {
    return;
  }
  if (step.state.has_partial_view) {
    timers.operations.clear();
    step.schedule_retry(kReplanDelay);
    return;
  }
  std::erase_if(timers.operations, [&](const auto& entry) { return !ids.contains(entry.first); });
  std::vector<const proto::OperationRecord*> operations;
  operations.reserve(ids.size());
  for (const uint64_t id : ids) {
    operations.push_back(step.store.find_operation(id));
  }
  sort_by_key(operations, [](const proto::OperationRecord* operation) {
    return std::pair(get_priority(operation->view().request()), operation->created_at_s());
  });
  int waiting_priority = std::numeric_limits<int>::max();
  for (const proto::OperationRecord* operation : operations) {
    const int priority = get_priority(operation->view().request());
    if (OperationStep(step, *operation, timers.operations[operation->view().id()])
            .advance_operation(waiting_priority < priority)) {
      waiting_priority = std::min(waiting_priority, priority);
    }
    if (step.has_writes() || step.awaits_plan) {
      return;
    }
  }
}

}  // namespace zinnia::reconciler
