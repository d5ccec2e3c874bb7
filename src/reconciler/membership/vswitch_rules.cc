#include "reconciler/membership/vswitch_rules.h"

#include <algorithm>

#include "reconciler/fleet/copy_failures.h"
#include "reconciler/health/health.h"
#include "reconciler/health/remote_replicas.h"
#include "reconciler/membership/recovery.h"
#include "reconciler/membership/repair.h"
#include "reconciler/moves/move_machine.h"
#include "reconciler/replicas/port_quarantines.h"
#include "reconciler/replicas/stalled_links.h"
#include "reconciler/restore/adoption.h"
#include "reconciler/state/retirement.h"
#include "reconciler/state/switch_records.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

// Replaces the one change that set_primary() infers, or none, if the replicas made several.
void record_unobserved_failovers(const VSwitchStep& vswitch, const proto::ReplicaStatus& status) {
  using Failover = proto::VSwitchRecord::Failover;
  const proto::ReplicaSet& current = vswitch.placement.current();
  std::vector<Failover> failovers;
  const proto::Member* source = &get_primary(current);
  for (const proto::ReplicaStatus::TermPrimary& entry : status.term_primaries()) {
    const auto target =
        std::ranges::find(current.members(), entry.replica_id(), &proto::Member::replica_id);
    if (entry.term() <= current.term() || target == current.members().end() || &*target == source) {
      continue;
    }
    Failover& failover = failovers.emplace_back();
    failover.set_source(source->switch_name());
    failover.set_target(target->switch_name());
    failover.set_epoch(current.epoch());
    failover.set_term(entry.term());
    // The source's present health says nothing about the time of the change.
    failover.set_is_failback(target->replica_id() == current.planned_primary_id());
    source = &*target;
  }
  if (failovers.size() > 1) {
    proto::VSwitchRecord& edited = vswitch.edit_record();
    edited.set_failover_count(vswitch.record.failover_count() +
                              std::ranges::count(failovers, false, &Failover::is_failback));
    edited.mutable_unobserved_failovers()->Assign(failovers.begin(), failovers.end() - 1);
    *edited.mutable_last_failover() = failovers.back();
  }
}

void record_election(const VSwitchStep& vswitch) {
  const proto::ReplicaSet& current = vswitch.placement.current();
  const proto::Member& primary = vswitch.state.get_acting_primary(vswitch.placement);
  const proto::ReplicaStatus& status = vswitch.state.get_replica_status(vswitch.placement, primary);
  if (!is_recovering(vswitch.placement) && status.role() == proto::ReplicaStatus::ROLE_PRIMARY &&
      status.log_epoch() == current.epoch() && status.log_term() > current.term()) {
    vswitch.edit_placement().mutable_current()->set_term(status.log_term());
    vswitch.set_primary(primary, get_log_view(status));
    record_unobserved_failovers(vswitch, status);
  }
}

// `record` is the cached or the edited one. Returns whether it has freed them.
bool free_retiring_members(const VSwitchStep& vswitch, const proto::VSwitchRecord& record) {
  if (!is_current_set_independent(vswitch.state, record.placement()) ||
      !are_senders_updated(vswitch.state, record)) {
    return false;
  }
  vswitch.edit_placement().clear_retiring();
  vswitch.edit_placement().clear_unfenced_replica_ids();
  vswitch.edit_record().clear_previous_set();
  return true;
}

// The reports that show a handoff usually show too that the former members are no longer needed.
void record_handoff_and_free_members(const VSwitchStep& vswitch) {
  record_handoff(vswitch);
  if (vswitch.step.has_writes() && !is_recovering(vswitch.placement) &&
      !vswitch.edit_placement().retiring().empty()) {
    free_retiring_members(vswitch, vswitch.edit_record());
  }
}

void remove_retired_members(const VSwitchStep& vswitch) {
  const ClusterState& state = vswitch.state;
  const auto& retiring = vswitch.placement.retiring();
  const auto is_gone = [&](const proto::Member& member) { return is_proved_gone(state, member); };
  if (retiring.empty() || free_retiring_members(vswitch, vswitch.record)) {
    return;
  }
  if (std::ranges::any_of(retiring, is_gone)) {
    auto& members = *vswitch.edit_placement().mutable_retiring();
    members.erase(std::remove_if(members.begin(), members.end(), is_gone), members.end());
  } else {
    // A sender's report triggers an evaluation, but its loss does not.
    vswitch.step.schedule_retry(kMemberFailureTimeout);
  }
}

void clear_copy_failures(const VSwitchStep& vswitch) {
  // The placement keeps its version.
  const auto edit_record = [&] {
    return vswitch.step.edit_record(make_key(kVSwitchPrefix, vswitch.placement.vswitch_id()))
        .mutable_vswitch();
  };
  if (vswitch.record.has_copy_failures() && is_idle(vswitch.record) &&
      diagnose_vswitch(vswitch.state, vswitch.record).health == proto::HEALTH_PROTECTED) {
    edit_record()->clear_copy_failures();
  } else if (vswitch.record.copy_failures().count_without_majority() != 0 &&
             has_reported_majority(vswitch.state, vswitch.placement)) {
    clear_primary_failures(*edit_record());
  }
}

}  // namespace

void reconcile_vswitch(const VSwitchStep& vswitch) {
  if (!is_confirmed(vswitch.state.store, vswitch.placement)) {
    adopt_placement(vswitch);
    return;
  }
  // In order of precedence: what the replicas have decided is recorded before anything else.
  for (const auto apply_rule :
       {adopt_lost_recovery, record_handoff_and_free_members, record_election, advance_recovery,
        drop_needless_copy, preempt_move, remove_failed_backup, advance_move, stop_queued_moves,
        remove_retired_members, clear_copy_failures, maintain_remote_replica, update_port_claims}) {
    apply_rule(vswitch);
    if (vswitch.step.has_writes()) {
      return;
    }
  }
  record_stalled_paths(vswitch.step, vswitch.record, vswitch.timers.stalled_paths_changed_at);
}

}  // namespace zinnia::reconciler
