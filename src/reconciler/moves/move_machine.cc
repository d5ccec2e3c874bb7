#include "reconciler/moves/move_machine.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/contracts/admission.h"
#include "reconciler/fleet/candidates.h"
#include "reconciler/fleet/copy_failures.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/fleet/home_switches.h"
#include "reconciler/moves/move_failure.h"
#include "reconciler/moves/snapshot_sources.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/operation_records.h"
#include "reconciler/state/relocation.h"
#include "reconciler/state/slice_records.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

using proto::MoveView;
using proto::Placement;

constexpr uint32_t kMaxMoveAttempts = 3;
// A failed rollback leaves its slice split, so it outlasts a brief fault of its target.
constexpr uint32_t kMaxRollbackAttempts = 10;
constexpr Duration kRollbackStartTimeout = 10s;

struct StopRequest {
  MoveView::State state;
  std::string detail;
};

// The present on the wall clock of the replica that started `move`, which may differ from this one.
double estimate_move_time_s(const VSwitchStep& vswitch, const proto::MoveRecord& move) {
  const MoveView& view = move.view();
  double time_s = vswitch.step.unix_time_s;
  if (const auto* start = find_value(vswitch.timers.move_starts, view.id())) {
    using Seconds = std::chrono::duration<double>;
    const double earliest_s =
        view.started_at_s() + Seconds(vswitch.step.now - start->seen_at).count();
    if (time_s < earliest_s ||
        (start->is_observed && time_s > earliest_s + Seconds(kMaxWatchDelay).count())) {
      time_s = earliest_s;
    }
  }
  return time_s;
}

// The moves that must copy before `move` is armed, and whose failure stops it.
std::vector<const proto::MoveRecord*> list_siblings(const StoreCache& store,
                                                    const proto::MoveRecord& move) {
  std::vector<const proto::MoveRecord*> siblings;
  const proto::OperationRecord* operation = store.find_operation(move.view().operation_id());
  if (operation != nullptr && operation->atomic() && !move.rollback()) {
    for (const uint64_t id : operation->move_ids()) {
      const proto::MoveRecord* sibling = store.find_move(id);
      if (sibling != nullptr && id != move.view().id() && !is_shard_merged(store, *sibling)) {
        siblings.push_back(sibling);
      }
    }
  }
  return siblings;
}

std::optional<StopRequest> find_stop_request(const StoreCache& store,
                                             const proto::MoveRecord& move) {
  const proto::OperationRecord* operation = store.find_operation(move.view().operation_id());
  if (operation != nullptr && operation->cancel_requested() && !move.rollback()) {
    return StopRequest{MoveView::STATE_CANCELLED, "cancelled by request"};
  }
  for (const proto::MoveRecord* sibling : list_siblings(store, move)) {
    if (sibling->view().state() == MoveView::STATE_ABORTED) {
      return StopRequest{MoveView::STATE_ABORTED,
                         fmt::format("the move of vswitch {} aborted", sibling->view().vswitch())};
    }
  }
  return std::nullopt;
}

// Like find_member_failure(), and keeps the switch out of the next attempt unless it only needs a
// new copy from a survivor.
std::optional<MemberFailure> exclude_failed_member(const VSwitchStep& vswitch) {
  std::optional<MemberFailure> failure = find_member_failure(vswitch);
  if (failure && !(is_recovering(vswitch.placement) &&
                   has_replica(vswitch.placement.current(), failure->member->replica_id()) &&
                   vswitch.state.is_lagging(vswitch.placement, *failure->member))) {
    vswitch.timers.failed_learners[failure->member->switch_name()] = vswitch.step.now;
  }
  // A restart or a lag says nothing about the machine or its paths.
  if (failure && !vswitch.state.is_gone(*failure->member) &&
      !vswitch.state.is_lagging(vswitch.placement, *failure->member)) {
    record_copy_failure(vswitch.state, vswitch.edit_record(), *failure->member);
  }
  return failure;
}

// A survivor has no handoff by which to remove a lagging member, whose switch it may need as a
// learner.
void retire_lagging_members(const VSwitchStep& vswitch) {
  for (const proto::Member* backup : list_backups(vswitch.placement.current())) {
    if (vswitch.state.is_lagging(vswitch.placement, *backup)) {
      vswitch.retire_member(*backup);
    }
  }
}

// For a move whose handoff is recorded.
void finish_if_committed(const VSwitchStep& vswitch, const proto::MoveRecord& move, Epoch epoch) {
  const proto::ReplicaStatus& primary = vswitch.state.get_primary_status(vswitch.placement);
  if (primary.log_epoch() == epoch && primary.committed()) {
    vswitch.step.edit_move(move.view().id())
        .mutable_view()
        ->set_pause_s(static_cast<double>(primary.handoff_pause_ns()) / 1e9);
    finish_move(vswitch, move, MoveView::STATE_COMMITTED, "");
  }
}

// Whether the rest of the operation allows `move` to be armed.
bool are_siblings_ready(const ClusterState& state, const proto::MoveRecord& move) {
  return std::ranges::all_of(list_siblings(state.store, move), [&](const proto::MoveRecord* other) {
    const MoveView::State other_state = other->view().state();
    if (std::ranges::count(move.predecessor_ids(), other->view().id()) != 0) {
      return other_state == MoveView::STATE_COMMITTED;
    }
    const proto::VSwitchRecord* vswitch = state.store.find_vswitch(other->vswitch_id());
    return other_state == MoveView::STATE_ARMED || other_state == MoveView::STATE_COMMITTED ||
           (other_state == MoveView::STATE_COPYING && vswitch != nullptr &&
            is_copy_complete(state, vswitch->placement()));
  });
}

// Returns Placement.neighbor_target_addresses, or nullopt while a neighbor's move must end before
// this one is armed. One that keeps the primary never waits.
std::optional<std::vector<uint64_t>> require_stationary_neighbors(const VSwitchStep& vswitch) {
  const Placement& placement = vswitch.placement;
  std::vector<uint64_t> addresses;
  if (placement.pending().planned_primary_id() == get_primary(placement.current()).replica_id()) {
    return addresses;
  }
  for (const EndpointId id : list_peer_ids(vswitch.state.store, vswitch.record)) {
    if (!require_stationary_endpoint(vswitch.step, id,
                                     get_primary(placement.pending()).switch_name())) {
      const Relocation relocation = *find_relocation(vswitch.state, id);
      if (relocation.is_observable) {
        return std::nullopt;
      }
      addresses.push_back(relocation.target.address());
    }
  }
  return addresses;
}

// The switches that have failed in a recent move, or have long been unreachable for the primary.
std::set<std::string> list_failed_switches(const VSwitchStep& vswitch) {
  std::set<std::string> names = vswitch.list_failed_learners();
  for (const proto::Member* backup : list_backups(vswitch.placement.current())) {
    if (vswitch.has_been_unreachable(*backup, kMemberFailureTimeout)) {
      names.insert(backup->switch_name());
    }
  }
  return names;
}

// A rollback prefers each of its recorded backups, but depends on none.
google::protobuf::RepeatedPtrField<std::string> list_usable_backups(
    const VSwitchStep& vswitch, const proto::MoveRecord& rollback,
    const ReplicaSelector& selector) {
  const std::set<std::string> failed_switches = list_failed_switches(vswitch);
  google::protobuf::RepeatedPtrField<std::string> names;
  for (const std::string& name : rollback.backups()) {
    *names.Add() = name;
    if (failed_switches.contains(name) ||
        !ReplicaSelector(selector)
             .select_move_replicas(vswitch.record, rollback.view().target(), names)
             .ok()) {
      names.RemoveLast();
    }
  }
  return names;
}

void advance_queued(const VSwitchStep& vswitch, const proto::MoveRecord& move) {
  if (!move.rollback() && may_roll_back(vswitch.state.store, vswitch.record)) {
    vswitch.step.schedule_retry(kSiblingPollInterval);
    return;
  }
  const std::string& target = move.view().target();
  if (is_at_destination(vswitch.state, vswitch.record, target, move.backups())) {
    finish_move(vswitch, move, MoveView::STATE_COMMITTED, "already on switch " + target);
    const auto* operation = vswitch.state.store.find_operation(move.view().operation_id());
    if (!move.rollback() && operation != nullptr && operation->view().request().has_move()) {
      confirm_home_switches(vswitch.step, vswitch.record, move.backups());
    }
    return;
  }
  std::set<std::string> failed_switches = list_failed_switches(vswitch);
  if (move.rollback()) {
    failed_switches.erase(target);
  }
  ReplicaSelector selector(vswitch.state, std::move(failed_switches));
  if (move.rollback()) {
    // No drain has reported the source as safe to stop: see add_blockers().
    selector.exempt_from_cordon(target);
  }
  const auto names = selector.select_move_replicas(
      vswitch.record, target,
      move.rollback() ? list_usable_backups(vswitch, move, selector) : move.backups());
  absl::Status status = names.status();
  if (status.ok() && !move.rollback() && move.view().operation_id() != 0) {
    const auto* operation = vswitch.state.store.find_operation(move.view().operation_id());
    status = MoveAdmission(vswitch.step, operation != nullptr ? operation->view().request()
                                                              : proto::OperationRequest())
                 .admit_move(vswitch.record.slice_name(), move.vswitch_id(), *names);
  }
  if (status.ok()) {
    start_move(vswitch, vswitch.step.edit_move(move.view().id()), *names);
  } else if (!vswitch.state.has_partial_view &&
             vswitch.step.has_elapsed(vswitch.timers.phase_started_at,
                                      move.rollback() ? kRollbackStartTimeout : kStartTimeout)) {
    finish_move(vswitch, move, MoveView::STATE_ABORTED, std::string(status.message()));
  } else {
    vswitch.step.schedule_retry(kStartTimeout / 10);
  }
}

void arm_move(const VSwitchStep& vswitch, const proto::MoveRecord& move) {
  if (const auto* operation = vswitch.state.store.find_operation(move.view().operation_id())) {
    // A cancellation that commits first must prevent the handoff.
    vswitch.step.require_unchanged(get_operation_key(*operation));
  }
  vswitch.edit_placement().set_phase(Placement::PHASE_ARMED);
  MoveView& view = *vswitch.step.edit_move(move.view().id()).mutable_view();
  view.set_state(MoveView::STATE_ARMED);
  view.set_armed_at_s(estimate_move_time_s(vswitch, move));
  view.set_entries_copied(vswitch.state.count_copied_entries(vswitch.placement, false));
  view.set_entries_total(view.entries_copied());
  vswitch.log_event(fmt::format("move {} is armed", view.id()));
}

void advance_copying(const VSwitchStep& vswitch, const proto::MoveRecord& move) {
  const ClusterState& state = vswitch.state;
  const Placement& placement = vswitch.placement;
  if (const auto stop = find_stop_request(state.store, move)) {
    vswitch.drop_pending_set();
    finish_move(vswitch, move, stop->state, stop->detail);
    return;
  }
  if (const auto failure = exclude_failed_member(vswitch)) {
    interrupt_move(vswitch, failure->detail);
    return;
  }
  if (!is_copy_complete(state, placement)) {
    const uint64_t entry_count = state.count_copied_entries(placement, true);
    if (std::exchange(vswitch.timers.copied_entry_count, entry_count) != entry_count ||
        is_copy_observed_only_elsewhere(vswitch)) {
      vswitch.timers.progress_seen_at = vswitch.step.now;
    }
    if (vswitch.step.has_elapsed(vswitch.timers.progress_seen_at, kCopyProgressTimeout)) {
      vswitch.drop_pending_set();
      finish_move(vswitch, move, MoveView::STATE_ABORTED, "the copy stopped making progress");
    }
    return;
  }
  if (placement.tentative_term() != 0) {
    return;
  }
  if (!are_siblings_ready(state, move)) {
    vswitch.step.schedule_retry(kSiblingPollInterval);
    return;
  }
  const auto addresses = require_stationary_neighbors(vswitch);
  if (!addresses) {
    // The end of the neighbor's handoff triggers an evaluation, but the loss of its source does
    // not.
    vswitch.step.schedule_retry(kMemberFailureTimeout);
  } else if (std::ranges::none_of(placement.pending().members(), [&](const proto::Member& member) {
               return vswitch.timers.unreachable_since.contains(member.replica_id());
             })) {
    vswitch.edit_placement().mutable_neighbor_target_addresses()->Assign(addresses->begin(),
                                                                         addresses->end());
    arm_move(vswitch, move);
  }
}

void advance_armed(const VSwitchStep& vswitch, const proto::MoveRecord& move) {
  const uint64_t unsettled_bytes =
      vswitch.state.get_primary_status(vswitch.placement).unsettled_bytes();
  if (unsettled_bytes != 0 && unsettled_bytes < vswitch.timers.min_unsettled_bytes) {
    vswitch.timers.min_unsettled_bytes = unsettled_bytes;
    vswitch.timers.progress_seen_at = vswitch.step.now;
  }
  std::string reason;
  if (const auto stop = find_stop_request(vswitch.state.store, move)) {
    reason = stop->detail;
  } else if (const auto failure = exclude_failed_member(vswitch)) {
    reason = failure->detail;
  } else if (vswitch.placement.survivor_id() == 0 &&
             vswitch.step.has_elapsed(vswitch.timers.progress_seen_at, kArmedTimeout)) {
    // A survivor takes no input, so its followers catch up, and another attempt would be no faster.
    reason = "the source did not hand off in time";
  } else {
    return;
  }
  vswitch.edit_placement().set_phase(Placement::PHASE_ABORTING);
  MoveView& view = *vswitch.step.edit_move(move.view().id()).mutable_view();
  view.set_state(MoveView::STATE_ABORTING);
  view.set_detail(reason);
  vswitch.log_event(fmt::format("move {} is aborting: {}", view.id(), reason));
}

}  // namespace

const proto::MoveRecord* find_started_move(const VSwitchStep& vswitch) {
  const proto::MoveRecord* move = vswitch.find_first_move();
  return move != nullptr && move->view().state() != MoveView::STATE_QUEUED ? move : nullptr;
}

bool is_copy_complete(const ClusterState& state, const Placement& placement) {
  return std::ranges::all_of(placement.learners(), [&](const proto::Learner& learner) {
    return state.has_complete_replica(placement, learner.member());
  });
}

bool may_delay_protection(const VSwitchStep& vswitch, const proto::MoveRecord& move) {
  const ClusterState& state = vswitch.state;
  const Placement& placement = vswitch.placement;
  const bool is_waiting =
      placement.phase() == Placement::PHASE_COPYING
          ? !is_copy_complete(state, placement) || !are_siblings_ready(state, move)
          : !placement.has_pending() && move.view().state() == MoveView::STATE_QUEUED;
  const auto is_remote = [&](const std::string& name) {
    return !is_in_site_of(state, name, get_primary(placement.current()));
  };
  return is_waiting && move.view().operation_id() != 0 &&
         (move.rollback() || move.copy_bytes_per_s() != 0 || is_remote(move.view().target()) ||
          std::ranges::any_of(move.backups(), is_remote) ||
          !list_siblings(state.store, move).empty() || may_roll_back(state.store, vswitch.record));
}

bool has_rollback(const StoreCache& store, const proto::OperationRecord& operation,
                  EndpointId vswitch_id) {
  return std::ranges::any_of(store.list_move_ids(operation), [&](uint64_t id) {
    const proto::MoveRecord& move = *store.find_move(id);
    return move.rollback() && move.vswitch_id() == vswitch_id;
  });
}

bool may_roll_back(const StoreCache& store, const proto::VSwitchRecord& vswitch) {
  return std::ranges::any_of(store.get_indexes().reversible_operation_ids, [&](uint64_t id) {
    const proto::OperationRecord& operation = *store.find_operation(id);
    if (operation.rolling_back() ||
        operation.view().request().move().slice() != vswitch.slice_name() ||
        has_rollback(store, operation, vswitch.placement().vswitch_id())) {
      return false;
    }
    bool has_moved = false;
    bool is_undecided = false;
    for (const uint64_t move_id : store.list_move_ids(operation)) {
      const proto::MoveRecord& move = *store.find_move(move_id);
      const bool is_committed = move.view().state() == MoveView::STATE_COMMITTED;
      has_moved |= is_committed && move.attempt_count() > 0 &&
                   move.vswitch_id() == vswitch.placement().vswitch_id();
      is_undecided |= !is_committed || move.rollback();
    }
    return has_moved && is_undecided;
  });
}

bool is_at_destination(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                       const std::string& target,
                       const google::protobuf::RepeatedPtrField<std::string>& backups) {
  const proto::ReplicaSet& current = vswitch.placement().current();
  return get_primary(current).switch_name() == target &&
         get_primary(current).replica_id() == current.planned_primary_id() &&
         std::ranges::all_of(backups, [&](const std::string& name) {
           return name != target &&
                  find_member(current, state.get_identity(name).incarnation()) != nullptr;
         });
}

proto::MoveRecord& enqueue_move(Step& step, const proto::VSwitchRecord& vswitch,
                                uint64_t operation_id, const std::string& target) {
  const uint64_t id = step.allocate_id();
  const Placement& placement = vswitch.placement();
  step.edit_vswitch(placement.vswitch_id()).add_move_ids(id);
  proto::MoveRecord& move = step.edit_move(id);
  move.set_vswitch_id(placement.vswitch_id());
  move.set_created_at_s(step.unix_time_s);
  MoveView& view = *move.mutable_view();
  view.set_id(id);
  view.set_operation_id(operation_id);
  view.set_slice(vswitch.slice_name());
  view.set_vswitch(get_shard_name(step.store, vswitch));
  view.set_source(get_primary(placement.current()).switch_name());
  view.set_target(target);
  view.set_state(MoveView::STATE_QUEUED);
  view.set_entries_total(step.state.get_demand(placement).flows);
  return move;
}

void start_move(const VSwitchStep& vswitch, proto::MoveRecord& move,
                const std::vector<std::string>& switch_names) {
  const proto::ReplicaSet& current = vswitch.placement.current();
  // A cordon that commits first must prevent the move.
  vswitch.step.require_unchanged(kFleetKey);
  Placement& edited = vswitch.edit_placement();
  edited.set_phase(Placement::PHASE_COPYING);
  edited.set_copy_bytes_per_s(move.copy_bytes_per_s());
  edited.set_needs_capacity_proof(move.view().operation_id() != 0 && !move.rollback());
  *edited.mutable_pending() =
      allocate_replica_set(vswitch.state, vswitch.edit_record(), switch_names, current);
  edited.mutable_learners()->MergeFrom(
      plan_learners(vswitch.state, vswitch.record, edited.pending().members()));
  for (const proto::Member& member : edited.pending().members()) {
    const std::string& name = member.switch_name();
    const proto::Member* kept = find_member(current, member.incarnation());
    if (kept == nullptr) {
      claim_switches(vswitch.step, {&name, 1});
    }
    if (kept == nullptr || (name == switch_names.front() && kept != &get_primary(current))) {
      // Concurrent reservations on one switch conflict, and the loser plans again.
      vswitch.step.edit_record(make_key(kSwitchPrefix, name));
    }
  }
  MoveView& view = *move.mutable_view();
  if (move.attempt_count() == 0) {
    view.set_source(get_primary(current).switch_name());
    view.set_started_at_s(vswitch.step.unix_time_s);
    for (const proto::Member* backup : list_backups(current)) {
      move.add_original_backups(backup->switch_name());
    }
    *view.mutable_former_backups() = move.original_backups();
    if (!move.rollback()) {
      record_original_home(vswitch.state.store, vswitch.record, move);
    }
  }
  view.mutable_backups()->Assign(switch_names.begin() + 1, switch_names.end());
  move.set_move_key(edited.pending().epoch());
  move.set_attempt_count(move.attempt_count() + 1);
  view.set_state(MoveView::STATE_COPYING);
  view.clear_detail();
  vswitch.log_event(fmt::format("move {} is copying: from {} to replica set {}", view.id(),
                                view.source(), fmt::join(switch_names, ", ")));
}

void finish_move(const VSwitchStep& vswitch, const proto::MoveRecord& move, MoveView::State state,
                 const std::string& detail) {
  set_final_state(vswitch.step, move.view().id(), state, detail,
                  estimate_move_time_s(vswitch, move));
  auto& ids = *vswitch.edit_record().mutable_move_ids();
  ids.erase(std::find(ids.begin(), ids.end(), move.view().id()));
  if (move.rollback() && state != MoveView::STATE_COMMITTED) {
    restore_home_switches(vswitch.state.store, move, vswitch.edit_record());
  }
}

void interrupt_move(const VSwitchStep& vswitch, const std::string& reason) {
  vswitch.drop_pending_set();
  if (vswitch.placement.survivor_id() != 0) {
    retire_lagging_members(vswitch);
  }
  const proto::MoveRecord* started_move = find_started_move(vswitch);
  if (started_move == nullptr) {
    return;
  }
  const proto::MoveRecord& move = *started_move;
  const bool may_restart = move.rollback()
                               ? move.attempt_count() < kMaxRollbackAttempts
                               : move.attempt_count() < kMaxMoveAttempts &&
                                     !vswitch.list_failed_learners().contains(move.view().target());
  if (const auto stop = find_stop_request(vswitch.state.store, move)) {
    finish_move(vswitch, move, stop->state, stop->detail);
  } else if (move.view().operation_id() == 0 || !move.view().reason().empty() || !may_restart) {
    finish_move(vswitch, move, MoveView::STATE_ABORTED, reason);
  } else {
    MoveView& view = *vswitch.step.edit_move(move.view().id()).mutable_view();
    view.set_state(MoveView::STATE_QUEUED);
    view.set_detail("restarting: " + reason);
    view.clear_armed_at_s();
    view.clear_entries_copied();
    vswitch.log_event(fmt::format("move {} restarts: {}", view.id(), reason));
  }
}

void record_handoff(const VSwitchStep& vswitch) {
  const proto::ReplicaSet* set = vswitch.state.find_observed_set(vswitch.placement);
  if (set == nullptr) {
    return;
  }
  const proto::ReplicaSet& pending = vswitch.placement.pending();
  if (set != &pending) {
    interrupt_move(vswitch, "the missing member has returned");
    update_home_switches(vswitch.state.store, {}, vswitch.placement, *set, vswitch.edit_record());
    vswitch.install_replica_set(*set, Placement::ORIGIN_HANDOFF);
    return;
  }
  const proto::MoveRecord* move = find_started_move(vswitch);
  if (move != nullptr) {
    update_home_switches(vswitch.state.store, *move, vswitch.placement, pending,
                         vswitch.edit_record());
  }
  vswitch.install_replica_set(pending, Placement::ORIGIN_HANDOFF);
  if (move != nullptr) {
    finish_if_committed(vswitch, *move, pending.epoch());
  }
}

void advance_move(const VSwitchStep& vswitch) {
  const Placement& placement = vswitch.placement;
  const proto::MoveRecord* move = vswitch.find_first_move();
  if (placement.phase() == Placement::PHASE_ABORTING) {
    // Only a commit in the current set rules the handoff out, so no timeout ends this phase.
    if (vswitch.state.is_handoff_refused(placement)) {
      interrupt_move(vswitch, move != nullptr ? move->view().detail() : "");
    }
    return;
  }
  if (move == nullptr || is_fenced(placement)) {
    return;
  }
  if (placement.phase() == Placement::PHASE_COPYING) {
    advance_copying(vswitch, *move);
  } else if (placement.phase() == Placement::PHASE_ARMED) {
    advance_armed(vswitch, *move);
  } else if (move->view().state() != MoveView::STATE_QUEUED) {
    finish_if_committed(vswitch, *move, placement.current().epoch());
  } else if (!is_recovering(placement) && vswitch.timers.fence_needed_since == kNever &&
             !find_stop_request(vswitch.state.store, *move)) {
    advance_queued(vswitch, *move);
  }
}

void stop_queued_moves(const VSwitchStep& vswitch) {
  for (const uint64_t id : vswitch.record.move_ids()) {
    const proto::MoveRecord* move = vswitch.state.store.find_move(id);
    if (move != nullptr && move->view().state() == MoveView::STATE_QUEUED) {
      if (const auto stop = find_stop_request(vswitch.state.store, *move)) {
        finish_move(vswitch, *move, stop->state, stop->detail);
      }
    }
  }
}

}  // namespace zinnia::reconciler
