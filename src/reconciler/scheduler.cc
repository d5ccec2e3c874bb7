#include "reconciler/scheduler.h"

#include <algorithm>

#include "base/sort_by_key.h"
#include "reconciler/attachments/attachment_adoption.h"
#include "reconciler/attachments/attachment_moves.h"
#include "reconciler/attachments/gateway_groups.h"
#include "reconciler/attachments/gateways.h"
#include "reconciler/claims/claims.h"
#include "reconciler/claims/unknown_claims.h"
#include "reconciler/membership/repair.h"
#include "reconciler/membership/vswitch_rules.h"
#include "reconciler/operations/operations.h"
#include "reconciler/operations/switch_stop.h"
#include "reconciler/replicas/port_quarantines.h"
#include "reconciler/replicas/stalled_links.h"
#include "reconciler/restore/adoption.h"
#include "reconciler/slices/cycle_ports.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/deletions.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/settings.h"
#include "reconciler/state/turn_budget.h"
#include "reconciler/switches/registration.h"
#include "reconciler/timeouts.h"
#include "reconciler/updates/key_rotation.h"
#include "reconciler/updates/link_closures.h"
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {
namespace {

// Tasks that have no record.
constexpr const char* kHistoryKey = "history";
constexpr const char* kRepairsKey = "repairs";
constexpr const char* kDeletionsKey = "deletions";
// Followed by the anycast IP address as a decimal number.
constexpr std::string_view kGatewayGroupPrefix = "gateway-groups/";

// Keeps a transaction within the store's operation limit and the block of reserved IDs.
constexpr size_t kMaxRepairsPerTransaction = 64;
// Repairs that keep failing must not keep all other moves from starting.
constexpr uint32_t kMaxPrioritizedCopyFailures = 8;
constexpr Duration kDeferredMoveInterval = 50ms;
// Limits the unresolved steps, so that the store decides each within its timeout.
constexpr size_t kWindowSize = 512;
// A step that shares no transaction occupies a connection to the store, and counts this many times.
constexpr size_t kTransactionWindowShare = 16;

// The moves whose copy `step` starts.
std::vector<const proto::MoveRecord*> list_started_moves(const Step& step) {
  std::vector<const proto::MoveRecord*> moves;
  for (const auto& [key, record] : step.writes) {
    if (record && record->move().view().state() == proto::MoveView::STATE_COPYING) {
      moves.push_back(&record->move());
    }
  }
  return moves;
}

// The order that a consolidation's reserve assumes: small vswitches fit into what is left.
std::vector<EndpointId> list_largest_first(const ClusterState& state,
                                           const std::set<EndpointId>& vswitch_ids) {
  std::vector<EndpointId> ids(vswitch_ids.begin(), vswitch_ids.end());
  sort_by_key(ids, [&](EndpointId id) -> std::pair<double, double> {
    const proto::VSwitchRecord* record = state.store.find_vswitch(id);
    if (record == nullptr) {
      return {};
    }
    const proto::Placement& placement = record->placement();
    const proto::Hello& host = state.get_identity(get_primary(placement.current()).switch_name());
    const planner::Load load = convert_usage(state.get_demand(placement));
    // The flow count decides if the primary's switch states no capacity.
    return {-planner::compute_utilization(load, convert_capacity(get_capacity(host))),
            -load[planner::kFlows]};
  });
  return ids;
}

// Must give the same result in every replica, which std::hash and absl::Hash do not promise.
uint64_t compute_rendezvous_weight(std::string_view replica_name, std::string_view key) {
  uint64_t hash = 0;
  for (const std::string_view text : {replica_name, key}) {
    for (const char character : text) {
      hash = (hash + static_cast<uint8_t>(character)) * 0x9e3779b97f4a7c15;
      hash ^= hash >> 29;
    }
  }
  return hash;
}

// Whether `change` may alter the standbys of attachments.
bool affects_gateways(const RecordChange& change) {
  const auto get_incarnation = [](const RecordPointer& record) {
    return record && record->switch_record().identity().gateway()
               ? record->switch_record().identity().incarnation()
               : "";
  };
  return change.key == kFleetKey || get_incarnation(change.before) != get_incarnation(change.after);
}

const auto& get_stalled_paths(const proto::StoreRecord& record) {
  return record.has_vswitch() ? record.vswitch().stalled_paths()
                              : record.attachment().stalled_paths();
}

}  // namespace

void Scheduler::mark_vswitches_dirty(const std::set<EndpointId>& ids) {
  for (const EndpointId id : ids) {
    mark_dirty(make_key(kVSwitchPrefix, id));
  }
}

void Scheduler::mark_moves_dirty(const proto::OperationRecord& operation) {
  for (const uint64_t id :
       state_.store.get_indexes().active_moves_by_operation.get_values(operation.view().id())) {
    const proto::MoveRecord& move = *state_.store.find_move(id);
    if (move.view().has_resharding()) {
      mark_dirty(make_key(kSlicePrefix, move.view().slice()));
    }
    mark_dirty(move.attachment_id() != 0 ? make_key(kAttachmentPrefix, move.attachment_id())
                                         : make_key(kVSwitchPrefix, move.vswitch_id()));
  }
}

void Scheduler::mark_gateway_group_dirty(const proto::AttachmentSpec& spec) {
  if (const uint32_t anycast_ip = get_anycast_ip(spec); anycast_ip != 0) {
    mark_dirty(make_key(kGatewayGroupPrefix, std::to_string(anycast_ip)));
  }
}

void Scheduler::mark_copying_vswitches_dirty(const std::vector<EndpointId>& ids) {
  for (const EndpointId id : ids) {
    const proto::VSwitchRecord* vswitch = state_.store.find_vswitch(id);
    if (vswitch != nullptr && vswitch->placement().phase() == proto::Placement::PHASE_COPYING) {
      mark_dirty(make_key(kVSwitchPrefix, id));
    }
  }
}

void Scheduler::mark_executor_dirty() {
  if (!state_.store.get_indexes().running_planned_operation_ids.empty()) {
    mark_dirty(kExecutorKey);
  }
}

void Scheduler::handle_placement_change(const proto::Placement& before,
                                        const proto::VSwitchRecord& after) {
  // Adjacent endpoints hand off in turn.
  if (is_handoff_possible(before) && !is_handoff_possible(after.placement()) &&
      state_.store.find_slice(after.slice_name()) != nullptr) {
    mark_copying_vswitches_dirty(list_peer_ids(state_.store, after));
  }
  // The end of a copy frees bandwidth, and that of a retirement may empty a switch.
  if ((before.phase() == proto::Placement::PHASE_COPYING &&
       after.placement().phase() != before.phase()) ||
      after.placement().retiring_size() < before.retiring_size()) {
    mark_executor_dirty();
    if (!repair_ids_.empty()) {
      mark_dirty(kRepairsKey);
    }
  }
}

void Scheduler::handle_record_change(const RecordChange& change) {
  const StoreIndexes& indexes = state_.store.get_indexes();
  mark_dirty(change.key);
  if (count_excess_history(state_.store, options_.history_limit) > 0) {
    mark_dirty(kHistoryKey);
  }
  if (affects_gateways(change)) {
    for (const EndpointId id : indexes.movable_attachment_ids) {
      mark_dirty(make_key(kAttachmentPrefix, id));
    }
  }
  if (const RecordPointer& changed = change.after ? change.after : change.before) {
    mark_gateway_group_dirty(changed->attachment().update().spec());
  }
  if (!change.after) {
    return;
  }
  const proto::StoreRecord& record = *change.after;
  if (change.before &&
      !std::ranges::equal(get_stalled_paths(*change.before), get_stalled_paths(record))) {
    tasks_[change.key].vswitch_timers.stalled_paths_changed_at = last_run_at_;
  }
  if (!indexes.running_planned_operation_ids.empty() &&
      (record.has_operation() || (record.has_move() && is_finished(record.move())))) {
    mark_dirty(kExecutorKey);
    // Continuous rebalancing must notice even an operation that is shorter than its timer.
    mark_dirty(kPeaksKey);
  }
  if (change.before && record.has_vswitch()) {
    handle_placement_change(change.before->vswitch().placement(), record.vswitch());
  } else if (change.before && record.has_attachment()) {
    if (change.before->attachment().update().has_move()) {
      mark_copying_vswitches_dirty(list_peer_ids(state_.store, record.attachment()));
    }
  } else if (record.has_slice()) {
    for (const EndpointId id : list_shard_ids(record.slice())) {
      mark_dirty(make_key(kVSwitchPrefix, id));
    }
  } else if (record.has_deletion()) {
    mark_dirty(kDeletionsKey);
  } else if (record.has_operation()) {
    mark_moves_dirty(record.operation());
  } else if (record.has_move() && is_finished(record.move())) {
    if (const auto* operation = state_.store.find_operation(record.move().view().operation_id())) {
      mark_dirty(get_operation_key(*operation));
      if (operation->atomic()) {
        mark_moves_dirty(*operation);
      }
    }
  } else if (record.has_switch_record() && change.before) {
    const proto::Hello& former = change.before->switch_record().identity();
    if (former.incarnation() != record.switch_record().identity().incarnation()) {
      mark_vswitches_dirty(indexes.vswitches_by_incarnation.get_values(former.incarnation()));
      for (const EndpointId id : indexes.attachments_by_gateway.get_values(former.name())) {
        mark_dirty(make_key(kAttachmentPrefix, id));
      }
    }
  }
}

void Scheduler::handle_report(const proto::SwitchMessage& message) {
  move_traffic_.record_reports(message, last_run_at_);
  // Cleanup and recovery wait for the neighbors' link statuses.
  const auto mark_if_waiting = [&](EndpointId id) {
    const proto::VSwitchRecord* vswitch = state_.store.find_vswitch(id);
    if (vswitch != nullptr &&
        (!vswitch->placement().retiring().empty() || is_fenced(vswitch->placement()))) {
      mark_dirty(make_key(kVSwitchPrefix, id));
    }
  };
  const auto mark_slice_if_waiting = [&](const proto::SliceRecord& slice, const auto& status) {
    if (status.keys_version() > slice.keys().version() || status.awaited_drain_fence() != 0 ||
        slice.resharding_move_id() != 0) {
      mark_dirty(make_key(kSlicePrefix, slice.spec().name()));
    }
  };
  for (const proto::Placement& placement : message.hello().placements()) {
    if (placement.outline().has_shards() && !is_confirmed(state_.store, placement)) {
      mark_dirty(make_key(kSlicePrefix, placement.outline().slice_name()));
    }
  }
  for (const proto::VSwitchStatus& status : message.vswitches()) {
    if (status.removed()) {
      mark_executor_dirty();
    }
    if (const proto::VSwitchRecord* vswitch = state_.store.find_vswitch(status.vswitch_id())) {
      mark_dirty(make_key(kVSwitchPrefix, status.vswitch_id()));
      mark_slice_if_waiting(state_.store.get_slice_of(*vswitch), status);
      std::ranges::for_each(list_peer_ids(state_.store, *vswitch), mark_if_waiting);
    }
  }
  for (const proto::AttachmentStatus& status : message.attachments()) {
    mark_gateway_group_dirty(status.spec());
    if (const auto* attachment = state_.store.find_attachment(status.attachment_id())) {
      mark_dirty(make_key(kAttachmentPrefix, status.attachment_id()));
      std::ranges::for_each(list_peer_ids(state_.store, *attachment), mark_if_waiting);
      mark_slice_if_waiting(*state_.store.find_slice(attachment->slice_name()), status);
    }
  }
}

void Scheduler::handle_liveness_changes(const LivenessChanges& changes) {
  const StoreIndexes& indexes = state_.store.get_indexes();
  for (const IncarnationId& incarnation : changes.incarnations) {
    mark_vswitches_dirty(indexes.vswitches_by_incarnation.get_values(incarnation));
    if (const Session* session = state_.observations.find_session(incarnation)) {
      mark_dirty(make_key(kSwitchPrefix, session->identity.name()));
    }
  }
  for (const uint64_t address : changes.addresses) {
    mark_vswitches_dirty(indexes.vswitches_by_address.get_values(address));
  }
}

int Scheduler::get_rank(const std::string& key) const {
  const uint64_t own_weight = compute_rendezvous_weight(options_.replica_name, key);
  return static_cast<int>(std::ranges::count_if(live_replicas_, [&](const std::string& name) {
    return compute_rendezvous_weight(name, key) > own_weight;
  }));
}

void Scheduler::evaluate_vswitch(const VSwitchStep& vswitch) {
  reconcile_vswitch(vswitch);
  if (vswitch.step.has_writes() || !find_repair_need(vswitch)) {
    repair_ids_.erase(vswitch.placement.vswitch_id());
    return;
  }
  repair_ids_.insert(vswitch.placement.vswitch_id());
  mark_dirty(kRepairsKey);
  vswitch.step.schedule_retry(kMemberFailureTimeout);
}

// Reservations on one switch conflict, so separate transactions would run one after another.
void Scheduler::start_repairs(Step& step) {
  ReplicaSelector selector(state_);
  const proto::PlannerSettings settings = get_settings(state_.store);
  CopyBudget copy_budget(settings);
  for (const EndpointId id : state_.store.get_indexes().moving_vswitch_ids) {
    const proto::VSwitchRecord& record = *state_.store.find_vswitch(id);
    const proto::MoveRecord* move =
        record.move_ids().empty() ? nullptr : state_.store.find_move(record.move_ids(0));
    if (move != nullptr && move->view().operation_id() == 0) {
      copy_budget.reserve_bandwidth(state_, record.placement());
    }
  }
  size_t repair_count = 0;
  const std::vector<EndpointId> ids = list_largest_first(state_, repair_ids_);
  const TurnBudget budget(state_.store);
  for (const EndpointId id : ids) {
    if (budget.is_exhausted()) {
      // The result of a transaction causes the next evaluation.
      if (repair_count == 0) {
        step.schedule_retry(kNextTurnDelay);
      }
      return;
    }
    const std::string key = make_key(kVSwitchPrefix, id);
    // The vswitch's other rules have precedence, and have yet to see its latest inputs.
    if (dirty_keys_.has_value(key)) {
      continue;
    }
    RepairOutcome outcome = RepairOutcome::kImpossible;
    if (const proto::VSwitchRecord* record = state_.store.find_vswitch(id)) {
      const VSwitchStep vswitch(step, *record, tasks_[key].vswitch_timers);
      if (const std::optional<RepairNeed> need = find_repair_need(vswitch)) {
        outcome = start_repair(vswitch, *need, selector, copy_budget);
      }
    }
    if (outcome == RepairOutcome::kImpossible) {
      repair_ids_.erase(id);
    } else if (outcome == RepairOutcome::kStarted && ++repair_count == kMaxRepairsPerTransaction) {
      return;
    }
  }
}

void Scheduler::evaluate_record(const std::string& key, Step& step, Task& task) {
  const RecordPointer record = state_.store.find_record(key);
  if (key == kHistoryKey) {
    trim_history(step, options_.history_limit);
  } else if (key == kDeletionsKey) {
    trim_deletions(step);
  } else if (key == kMetaKey) {
    record_empty_fabric(step);
    release_recorded_addresses(step);
    finish_gateway_quarantines(step, task.deletion_times);
  } else if (key == kRepairsKey) {
    start_repairs(step);
  } else if (key == kExecutorKey) {
    run_executor(step, executor_timers_);
  } else if (key == kPeaksKey) {
    run_periodic_tasks(step, periodic_timers_, get_rank(key) == 0);
  } else if (key.starts_with(kGatewayGroupPrefix)) {
    reconcile_gateway_group(step, std::stoul(key.substr(kGatewayGroupPrefix.size())));
  } else if (key.starts_with(kSwitchPrefix)) {
    const std::string name = key.substr(kSwitchPrefix.size());
    register_switch(step, name);
    finish_claim_releases(step, name, task.release_times);
    record_mount_table(step, name, task.mount_table_write);
    reconcile_switch_stop(step, name);
  } else if (key.starts_with(kQuarantinePrefix)) {
    erase_ended_quarantine_record(step, key);
  } else if (key.starts_with(kMovePrefix)) {
    move_traffic_.reconcile_move(step, key);
  } else if (record && record->has_vswitch()) {
    evaluate_vswitch(VSwitchStep(step, record->vswitch(), task.vswitch_timers));
  } else if (record && record->has_attachment() &&
             !is_confirmed(state_.store, record->attachment())) {
    confirm_attachment(step, record->attachment());
  } else if (record && record->has_attachment()) {
    if (record->attachment().update().has_lanes()) {
      reconcile_lanes(step, record->attachment(), task.lane_move_times);
    } else {
      reconcile_attachment(step, record->attachment());
      advance_attachment_move(step, record->attachment());
    }
    record_stalled_paths(step, record->attachment(), task.vswitch_timers.stalled_paths_changed_at);
    confirm_gateways(step, record->attachment());
  } else if (record && record->has_slice()) {
    reconcile_keys(step, record->slice(), options_, task.key_timers);
    reconcile_cycle_ports(step, record->slice());
    fence_overdue_drains(step, record->slice());
    if (!step.has_writes()) {
      reconcile_shards(step, record->slice(), task.resharding_timers, task.rate_trends);
    }
  } else if (record && record->has_operation()) {
    reconcile_operation(step, record->operation());
  }
}

// Each move that starts rewrites the records of its switches. Queued moves would always hold them.
void Scheduler::prioritize_repairs(const std::string& key, Step& step) {
  repairing_keys_.erase(key);
  const std::vector<const proto::MoveRecord*> moves = list_started_moves(step);
  const auto has_priority = [&](const proto::MoveRecord* move) {
    return move->view().operation_id() == 0 &&
           state_.store.find_vswitch(move->vswitch_id())->copy_failures().count() <
               kMaxPrioritizedCopyFailures;
  };
  if (std::ranges::any_of(moves, has_priority)) {
    repairing_keys_.insert(key);
  } else if (!repairing_keys_.empty() && !moves.empty() &&
             moves.front()->view().operation_id() != 0) {
    step.writes.clear();
    step.schedule_retry(kDeferredMoveInterval);
  }
}

bool Scheduler::is_window_full() const { return window_usage_ >= kWindowSize; }

void Scheduler::submit_step(const std::string& key, Step& step, Task& task) {
  const auto resume = [this, key] {
    Task& resumed = tasks_[key];
    resumed.is_waiting = false;
    resumed.plan_cache.clear();
    window_usage_ -= std::exchange(resumed.window_share, 0);
    mark_dirty(key);
  };
  const auto on_result = [resume](TransactionOutcome outcome) {
    if (outcome == TransactionOutcome::kSuccess) {
      resume();
    }
  };
  const bool can_share = key.starts_with(kVSwitchPrefix) || key.starts_with(kAttachmentPrefix) ||
                         key.starts_with(kMovePrefix);
  task.is_waiting = true;
  if (committer_.submit_step(step, {.on_result = on_result, .on_retry = resume}, can_share)) {
    task.window_share = can_share ? 1 : kTransactionWindowShare;
    window_usage_ += task.window_share;
  }
}

void Scheduler::run_task(const std::string& key, Time now, double unix_time_s) {
  Task& task = tasks_[key];
  timers_.erase({task.wakeup, key});
  Step step = committer_.create_step(now, unix_time_s);
  step.plan_queue = &plan_queue_;
  step.plan_cache = &task.plan_cache;
  evaluate_record(key, step, task);
  if (step.awaits_plan) {
    step.writes.clear();
  }
  if (!key.starts_with(kVSwitchPrefix) && !check_placement_writes(step).ok()) {
    step.writes.clear();
    step.schedule_retry(kMemberFailureTimeout);
  }
  prioritize_repairs(key, step);
  if (!step.has_writes() && !step.awaits_plan) {
    task.plan_cache.clear();
  }
  const int64_t revision = state_.store.get_mod_revision(key);
  if (!step.has_writes() || std::exchange(task.due_revision, revision) != revision) {
    task.due_since = kNever;
  }
  if (step.has_writes() && !task.is_waiting) {
    task.due_since = std::min(task.due_since, now);
    if (step.has_elapsed(task.due_since, get_rank(key) * kTakeoverDelay)) {
      submit_step(key, step, task);
    }
  }
  task.wakeup = step.wakeup;
  if (task.wakeup != kNever) {
    timers_.emplace(task.wakeup, key);
  } else if (!task.is_waiting && !(key.starts_with(kVSwitchPrefix) && revision != 0)) {
    tasks_.erase(key);
  }
}

void Scheduler::run_tasks(Time now, double unix_time_s) {
  last_run_at_ = now;
  while (get_deadline() <= now) {
    mark_dirty(timers_.extract(timers_.begin()).value().second);
  }
  const TurnBudget budget(state_.store);
  while (!budget.is_exhausted() && !is_window_full()) {
    if (const std::optional<std::string> key = dirty_keys_.take_next()) {
      *key == kRepairsKey ? mark_dirty(*key) : run_task(*key, now, unix_time_s);
      continue;
    }
    // Repairs are ordered by size, so they start when the pass has found all of them.
    if (dirty_keys_.erase_value(kRepairsKey) && !tasks_[kRepairsKey].is_waiting) {
      run_task(kRepairsKey, now, unix_time_s);
    }
    return;
  }
}

}  // namespace zinnia::reconciler
