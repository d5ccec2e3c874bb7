#include "reconciler/membership/seal_wait.h"

#include <algorithm>

#include "reconciler/fleet/candidates.h"
#include "reconciler/membership/failure_detection.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

// A suspicion may be stale, or its reporter may be the one that is cut off, so it is no evidence.
// It stands in only for a backup of release 0.1.0.
bool is_unresponsive_to_all_backups(const VSwitchStep& vswitch) {
  const ClusterState& state = vswitch.state;
  const proto::ReplicaSet& serving = state.get_serving_set(vswitch.placement);
  const proto::Member& primary = get_primary(serving);
  return std::ranges::all_of(list_backups(serving), [&](const proto::Member* backup) {
    const proto::VSwitchStatus& status = state.get_replica_status(vswitch.placement, *backup);
    return status.probes_primaries()
               ? std::ranges::count(status.unresponsive_replica_ids(), primary.replica_id()) > 0
               : !state.observations.get_suspecting_switches(primary.address()).empty();
  });
}

// Whether `primary` does not answer this controller, and one of its senders has suspected it for
// kCutOffPrimaryTimeout.
bool is_cut_off(const VSwitchStep& vswitch, const proto::Member& primary) {
  const ClusterState& state = vswitch.state;
  return state.get_unanswered_since(primary) != kNever &&
         std::ranges::any_of(state.list_senders(vswitch.record), [&](const proto::Member& sender) {
           return vswitch.step.has_elapsed(state.get_suspected_since(sender, primary),
                                           kCutOffPrimaryTimeout);
         });
}

Duration get_primary_timeout(const VSwitchStep& vswitch, const proto::ReplicaSet& serving) {
  const proto::Member& primary = get_primary(serving);
  if (!is_unresponsive_to_all_backups(vswitch) || !is_process_silent(vswitch, primary)) {
    return is_cut_off(vswitch, primary) ? kCutOffPrimaryTimeout : kPrimaryAnswerTimeout;
  }
  const bool have_backups_probed =
      std::ranges::all_of(list_backups(serving), [&](const proto::Member* backup) {
        return vswitch.state.get_replica_status(vswitch.placement, *backup).probes_primaries();
      });
  return have_backups_probed ? Duration{} : kSuspectAnswerTimeout;
}

Duration get_answer_timeout(const VSwitchStep& vswitch, const proto::Member& member,
                            const proto::ReplicaSet& set) {
  const ClusterState& state = vswitch.state;
  const proto::ReplicaSet& serving = state.get_serving_set(vswitch.placement);
  const bool is_primary = member.replica_id() == get_primary(serving).replica_id();
  // A late quorum means that a partition has just healed, and its switches reconnect in any order.
  // The primary may be healthy, with the outputs of the whole partition in its links.
  if (is_primary &&
      vswitch.timers.quorum_seen_at - vswitch.timers.phase_started_at > kSilenceTimeout) {
    return kReconnectTimeout;
  }
  // A set without a usable backup passes no traffic until a controller repairs it, and the log of a
  // replica outside the serving set may be too short to use. So unless a suspected primary has to
  // be replaced, the fallback gets time to keep the set whole.
  const auto is_serving = [&](const proto::Member* backup) {
    return find_member(serving, backup->incarnation()) != nullptr;
  };
  if (std::ranges::none_of(list_backups(set), is_serving) &&
      (get_primary(set).replica_id() == get_primary(serving).replica_id() ||
       !state.is_suspected_dead(member))) {
    return kLoneBackupWaitLimit;
  }
  Duration timeout = kSuspectAnswerTimeout;
  if (is_primary) {
    timeout = get_primary_timeout(vswitch, serving);
  } else if (state.is_reachable(member) && !state.is_suspected_dead(member)) {
    timeout = is_stall_likely(vswitch, serving) ? kStallTimeout : kMemberAnswerTimeout;
  }
  const auto entry_count = static_cast<int64_t>(state.get_demand(vswitch.placement).flows);
  return set.members_size() > 1 || !state.is_reachable(member)
             ? timeout
             : std::clamp(entry_count * kLoneBackupWaitPerEntry, timeout, kLoneBackupWaitLimit);
}

}  // namespace

bool resolve_isolated_primary(const VSwitchStep& vswitch, SealedReplicas& replicas) {
  const ClusterState& state = vswitch.state;
  const proto::ReplicaSet& serving = state.get_serving_set(vswitch.placement);
  SealedReplicas others = replicas;
  if (std::erase_if(others, [&](const SealedReplica& replica) {
        return replica.member->replica_id() == get_primary(serving).replica_id();
      }) == 0) {
    return true;
  }
  Time& answered_at = vswitch.timers.primary_answer_seen_at;
  answered_at = std::min(answered_at, vswitch.step.now);
  const bool is_isolated = is_primary_isolated(vswitch, serving);
  if (!is_isolated && !is_primary_unheard(vswitch, serving)) {
    return true;
  }
  const bool has_timed_out = vswitch.step.has_elapsed(answered_at, kPrimaryAnswerTimeout);
  if (!hold_all_commits(others, vswitch.placement)) {
    // Keeping the primary records its log as the base, which its backups might never reach.
    return has_timed_out || std::ranges::any_of(list_backups(serving), [&](const auto* backup) {
             return state.get_unanswered_since(*backup) != kNever;
           });
  }
  // The backups of a primary that has only stalled hear it again just after its answer.
  const bool is_confirmed =
      is_unresponsive_to_all_backups(vswitch) &&
      (is_isolated || vswitch.step.has_elapsed(answered_at, kCutOffPrimaryTimeout));
  if (is_confirmed || (is_isolated && has_timed_out)) {
    replicas = std::move(others);
  }
  return is_confirmed || has_timed_out;
}

bool should_await_members(const VSwitchStep& vswitch, const MemberList& awaited,
                          const proto::ReplicaSet& set) {
  const ClusterState& state = vswitch.state;
  Time& quorum_seen_at = vswitch.timers.quorum_seen_at;
  quorum_seen_at = std::min(quorum_seen_at, vswitch.step.now);
  std::set<std::string> excluded = vswitch.list_failed_learners();
  for (const proto::Member* member : awaited) {
    if (find_member(set, member->incarnation()) == nullptr &&
        !vswitch.step.has_elapsed(quorum_seen_at, get_answer_timeout(vswitch, *member, set))) {
      return true;
    }
    excluded.insert(member->switch_name());
  }
  if (awaited.empty() || set.members_size() > 1) {
    return false;
  }
  // A primary without backups commits nothing, so it is recorded only if a spare can become one.
  vswitch.step.schedule_retry(kRepairRetryInterval);
  return !ReplicaSelector(state, excluded)
              .select_move_replicas(vswitch.record, get_primary(set).switch_name(), {})
              .ok();
}

}  // namespace zinnia::reconciler
