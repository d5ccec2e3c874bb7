#include "reconciler/seal_wait.h"

#include <algorithm>

#include "reconciler/candidates.h"
#include "reconciler/failure_detection.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

// The answer of `member` can follow that of `other` by the round trip between their sites.
Duration estimate_answer_lag(const ClusterState& state, const proto::Member& member,
                             const proto::Member& other) {
  const std::chrono::duration<double, std::milli> rtt(state.load_history.get_site_rtt_ms(
      state.store, state.get_identity(member.switch_name()).site(),
      state.get_identity(other.switch_name()).site()));
  return rtt < kMemberAnswerTimeout ? std::chrono::duration_cast<Duration>(rtt)
                                    : kMemberAnswerTimeout;
}

Duration get_answer_timeout(const VSwitchStep& vswitch, const proto::Member& member,
                            const proto::ReplicaSet& set) {
  const ClusterState& state = vswitch.state;
  // A late quorum means that a partition has just healed, and its switches reconnect in any order.
  // The primary may be healthy, with the outputs of the whole partition in its links.
  if (member.replica_id() == get_primary(state.get_serving_set(vswitch.placement)).replica_id() &&
      vswitch.timers.quorum_seen_at - vswitch.timers.phase_started_at > kSilenceTimeout) {
    return kReconnectTimeout;
  }
  // A set without a usable backup passes no traffic until a controller repairs it, and the log of a
  // replica outside the serving set may be too short to use. So unless a suspected primary has to
  // be replaced, the fallback gets time to keep the set whole.
  const proto::ReplicaSet& serving = state.get_serving_set(vswitch.placement);
  const auto is_serving = [&](const proto::Member* backup) {
    return find_member(serving, backup->incarnation()) != nullptr;
  };
  if (std::ranges::none_of(list_backups(set), is_serving) &&
      (get_primary(set).replica_id() == get_primary(serving).replica_id() ||
       !state.is_suspected_dead(member))) {
    return kLoneBackupWaitLimit;
  }
  if (!state.is_reachable(member)) {
    return kSuspectAnswerTimeout;
  }
  Duration timeout = kSuspectAnswerTimeout + estimate_answer_lag(state, member, get_primary(set));
  if (!state.is_suspected_dead(member)) {
    timeout = is_stall_likely(vswitch, state.get_serving_set(vswitch.placement))
                  ? kStallTimeout
                  : kMemberAnswerTimeout;
  }
  const auto entry_count = static_cast<int64_t>(state.get_demand(vswitch.placement).flows);
  return set.members_size() > 1
             ? timeout
             : std::clamp(entry_count * kLoneBackupWaitPerEntry, timeout, kLoneBackupWaitLimit);
}

}  // namespace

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
