#include "reconciler/replicas/vswitch_step.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/fleet/copy_failures.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

void erase_member(google::protobuf::RepeatedPtrField<proto::Member>& members, ReplicaId id) {
  const auto found = std::ranges::find(members, id, &proto::Member::replica_id);
  if (found != members.end()) {
    members.erase(found);
  }
}

}  // namespace

Time track_condition(Time& since, bool condition, Time now) {
  since = condition ? std::min(since, now) : kNever;
  return since;
}

VSwitchStep::VSwitchStep(Step& step, const proto::VSwitchRecord& record, VSwitchTimers& timers)
    : step(step), state(step.state), record(record), placement(record.placement()), timers(timers) {
  const std::array<uint64_t, 3> identity{static_cast<uint64_t>(placement.phase()),
                                         record.last_epoch(),
                                         record.move_ids().empty() ? 0 : record.move_ids(0)};
  std::erase_if(timers.move_starts, [&](const auto& entry) {
    return std::ranges::count(record.move_ids(), entry.first) == 0;
  });
  if (const proto::MoveRecord* move = find_first_move();
      move != nullptr && move->attempt_count() > 0) {
    timers.move_starts.insert({move->view().id(), {step.now, timers.phase_started_at != kNever}});
  }
  if (identity != timers.phase_identity) {
    timers.phase_identity = identity;
    timers.phase_started_at = step.now;
    timers.progress_seen_at = step.now;
    timers.min_unsettled_bytes = UINT64_MAX;
    timers.missing_path_since = kNever;
    timers.narrow_path_since = kNever;
    timers.forced_since = kNever;
  }
  track_condition(
      timers.failed_over_at,
      get_primary(placement.current()).replica_id() != placement.current().planned_primary_id(),
      step.now);
  std::map<ReplicaId, Time> unreachable_since;
  for (const ReplicaId id : state.get_primary_status(placement).unreachable_replica_ids()) {
    const Time* since = find_value(timers.unreachable_since, id);
    unreachable_since[id] = since != nullptr ? *since : step.now;
  }
  timers.unreachable_since = std::move(unreachable_since);
}

uint64_t VSwitchStep::allocate_epoch() const {
  proto::VSwitchRecord& edited = edit_record();
  edited.set_last_epoch(state.store.get_successor(edited.last_epoch()));
  return edited.last_epoch();
}

void VSwitchStep::log_event(std::string_view text) const {
  step.events.push_back(fmt::format("{}: {}", state.store.get_full_name(record), text));
}

const proto::MoveRecord* VSwitchStep::find_first_move() const {
  return record.move_ids().empty() ? nullptr : state.store.find_move(record.move_ids(0));
}

std::set<std::string> VSwitchStep::list_failed_learners() const {
  std::set<std::string> names;
  for (const auto& [name, failed_at] : timers.failed_learners) {
    if (step.now < failed_at + kFailedLearnerExclusion) {
      names.insert(name);
    }
  }
  return names;
}

bool VSwitchStep::has_been_unreachable(const proto::Member& member, Duration timeout) const {
  const Time* since = find_value(timers.unreachable_since, member.replica_id());
  return since != nullptr && step.has_elapsed(*since, timeout);
}

void VSwitchStep::drop_pending_set() const {
  proto::Placement& edited = edit_placement();
  edited.set_phase(proto::Placement::PHASE_STABLE);
  edited.clear_pending();
  edited.clear_learners();
  edited.clear_copy_bytes_per_s();
  edited.clear_needs_capacity_proof();
  edited.clear_tentative_term();
  edited.clear_neighbor_target_addresses();
}

void VSwitchStep::retire_member(const proto::Member& member) const {
  proto::Placement& edited = edit_placement();
  erase_member(*edited.mutable_current()->mutable_members(), member.replica_id());
  if (!state.is_gone(member)) {
    *edited.add_retiring() = member;
  }
}

void VSwitchStep::install_replica_set(const proto::ReplicaSet& set,
                                      proto::Placement::Origin origin) const {
  drop_pending_set();
  for (const proto::Member& member : placement.current().members()) {
    if (!has_replica(set, member.replica_id())) {
      retire_member(member);
    }
  }
  proto::Placement& edited = edit_placement();
  *edited.mutable_current() = set;
  edited.set_origin(origin);
  edited.clear_survivor_id();
  edited.clear_resumption_set();
  // A snapshot is requested for one epoch.
  if (auto& remotes = *edited.mutable_remote_replicas();
      !remotes.empty() && remotes.rbegin()->has_snapshot_source() &&
      !state.has_complete_replica(placement, remotes.rbegin()->member())) {
    remotes.RemoveLast();
  }
  // A member of the new set has adopted the survivor's log.
  auto& ids = *edited.mutable_unfenced_replica_ids();
  ids.erase(std::remove_if(ids.begin(), ids.end(), std::bind_front(has_replica, std::cref(set))),
            ids.end());
  *edit_record().mutable_previous_set() = get_voting_set(record);
  edit_record().clear_superseded_set();
  if (record.has_copy_failures()) {
    clear_primary_failures(edit_record());
    edit_record().mutable_copy_failures()->clear_count();
  }
}

void VSwitchStep::set_primary(const proto::Member& primary, View view) const {
  const proto::Member& former = get_primary(placement.current());
  if (primary.replica_id() == former.replica_id()) {
    return;
  }
  auto& members = *edit_placement().mutable_current()->mutable_members();
  erase_member(*edit_placement().mutable_retiring(), primary.replica_id());
  erase_member(members, primary.replica_id());
  *members.Add() = primary;
  std::rotate(members.begin(), members.end() - 1, members.end());

  proto::VSwitchRecord::Failover& failover = *edit_record().mutable_last_failover();
  failover.set_source(former.switch_name());
  failover.set_target(primary.switch_name());
  failover.set_epoch(view.first);
  failover.set_term(view.second);
  failover.set_is_failback(!is_recovering(placement) &&
                           primary.replica_id() == placement.current().planned_primary_id() &&
                           state.is_backup_healthy(placement, former));
  edit_record().set_failover_count(record.failover_count() + (failover.is_failback() ? 0 : 1));
  log_event(fmt::format("the primary changed from {} to {} in epoch {}, term {}", failover.source(),
                        failover.target(), view.first, view.second));
}

proto::ReplicaSet allocate_replica_set(const ClusterState& state, proto::VSwitchRecord& record,
                                       const std::vector<std::string>& switch_names,
                                       const proto::ReplicaSet& kept_set) {
  record.set_last_epoch(state.store.get_successor(record.last_epoch()));
  proto::ReplicaSet set;
  set.set_epoch(record.last_epoch());
  set.set_term(1);
  for (const std::string& name : switch_names) {
    proto::Member& member = *set.add_members() = state.make_member(name);
    member.set_checks_logged_gateways(true);
    if (const proto::Member* kept = find_member(kept_set, member.incarnation())) {
      member.set_replica_id(kept->replica_id());
    } else {
      record.set_last_replica_id(state.store.get_successor(record.last_replica_id()));
      member.set_replica_id(record.last_replica_id());
    }
  }
  set.set_planned_primary_id(get_primary(set).replica_id());
  return set;
}

void fence_replicas(const VSwitchStep& vswitch, std::string_view reason) {
  proto::Placement& edited = vswitch.edit_placement();
  vswitch.edit_record().set_former_fence_epoch(edited.fence_epoch());
  edited.set_fence_epoch(vswitch.allocate_epoch());
  edited.clear_survivor_id();
  vswitch.log_event(fmt::format("fenced at epoch {}: {}", edited.fence_epoch(), reason));
}

}  // namespace zinnia::reconciler
