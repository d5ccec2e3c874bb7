#include "reconciler/membership/failure_detection.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/membership/recovery.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

// The senders and members. A learner is left out: the copy loads it, and others report a real loss.
std::vector<proto::Member> list_peers(const VSwitchStep& vswitch, const proto::ReplicaSet& set) {
  std::vector<proto::Member> peers = vswitch.state.list_senders(vswitch.record);
  peers.insert(peers.end(), set.members().begin(), set.members().end());
  return peers;
}

bool is_suspected_by_all_backups(const ClusterState& state, const proto::ReplicaSet& set) {
  return std::ranges::all_of(list_backups(set), [&](const proto::Member* backup) {
    return state.get_suspected_since(*backup, get_primary(set)) != kNever;
  });
}

// Whether the suspicion of `reporter` is one that a seal could resolve.
bool is_suspicion_relevant(const VSwitchStep& vswitch, const proto::ReplicaSet& set,
                           const proto::Member& reporter) {
  const ClusterState& state = vswitch.state;
  const proto::Member& primary = get_primary(set);
  const Time since = state.get_suspected_since(reporter, primary);
  // A seal would abort the move that restores the path to a sender.
  const proto::MoveRecord* move = vswitch.find_first_move();
  if (since == kNever || (move != nullptr && move->probes_senders() &&
                          find_member(set, reporter.incarnation()) == nullptr)) {
    return false;
  }
  // If the primary suspects the reporter too, the reporter may be the isolated one, unless the
  // primary does not hear this controller either.
  if (state.get_suspected_since(primary, reporter) != kNever &&
      !vswitch.step.has_elapsed(state.get_unanswered_since(primary), kCutOffPrimaryTimeout)) {
    return false;
  }
  // A suspicion that the last seal refuted counts again only if the primary goes silent. Another
  // replica may still hear it, so such seals are spaced.
  return since > vswitch.timers.recovered_at ||
         (vswitch.step.has_elapsed(state.get_unanswered_since(primary), kMemberFailureTimeout) &&
          vswitch.step.has_elapsed(vswitch.timers.recovered_at, kSilenceTimeout));
}

// A suspicion may be stale, as after a partition, so it needs confirmation: by the backups, which
// notice the loss of a busy primary just as early, or by an unanswered probe.
bool is_suspicion_confirmed(const VSwitchStep& vswitch, const proto::ReplicaSet& set,
                            const proto::Member& reporter) {
  const ClusterState& state = vswitch.state;
  const proto::Member& primary = get_primary(set);
  const Time since = state.get_suspected_since(reporter, primary);
  const bool is_late =
      state.observations.find_session(reporter.incarnation())->late_report_at >= since;
  if ((is_late || (state.is_reachable(primary) && is_stall_likely(vswitch, set))) &&
      !vswitch.step.has_elapsed(since, kStallTimeout)) {
    return false;
  }
  if (!state.is_reachable(primary) || is_suspected_by_all_backups(state, set)) {
    return true;
  }
  // When a partition heals, the primary's withdrawal of a mutual suspicion may arrive first.
  const Time refuted_at = state.observations.find_session(primary.incarnation())->refuted_at;
  return (refuted_at <= since || vswitch.step.has_elapsed(refuted_at, kStallTimeout)) &&
         is_process_silent(vswitch, primary);
}

// Returns the reason to seal, or an empty string.
std::string find_primary_failure(const VSwitchStep& vswitch, const proto::ReplicaSet& set) {
  const ClusterState& state = vswitch.state;
  const proto::Member& primary = get_primary(set);
  if (state.is_gone(primary)) {
    return fmt::format("primary {} restarted", primary.switch_name());
  }
  // Without all backups no quorum excludes the primary, so a seal would only interrupt the repair.
  const MemberList backups = list_backups(set);
  if (backups.empty() || std::ranges::any_of(backups, [&](const proto::Member* backup) {
        return state.is_gone(*backup);
      })) {
    return "";
  }
  for (const proto::Member& reporter : list_peers(vswitch, set)) {
    if (is_suspicion_relevant(vswitch, set, reporter) &&
        is_suspicion_confirmed(vswitch, set, reporter)) {
      return fmt::format("switch {} suspects primary {}", reporter.switch_name(),
                         primary.switch_name());
    }
  }
  const auto can_answer = [&](const proto::Member* backup) { return state.is_reachable(*backup); };
  if (is_primary_isolated(vswitch, set) && std::ranges::all_of(backups, can_answer) &&
      vswitch.step.has_elapsed(vswitch.timers.recovered_at, kMemberAnswerTimeout)) {
    return fmt::format("primary {} reaches none of its backups", primary.switch_name());
  }
  return "";
}

}  // namespace

bool is_process_silent(const VSwitchStep& vswitch, const proto::Member& member) {
  if (!vswitch.state.is_reachable(member)) {
    return true;
  }
  const Session& session = *vswitch.state.observations.find_session(member.incarnation());
  return vswitch.step.has_elapsed(session.answered_probe_time, kStallTimeout) &&
         vswitch.step.has_elapsed(session.unanswered_probe_time.value_or(Time::min()),
                                  kSuspectAnswerTimeout);
}

bool is_stall_likely(const VSwitchStep& vswitch, const proto::ReplicaSet& set) {
  std::set<uint64_t> stalled_addresses;
  for (const proto::Member& peer : list_peers(vswitch, set)) {
    if (vswitch.state.observations.has_stalled_recently(peer.address(), vswitch.step.now)) {
      stalled_addresses.insert(peer.address());
    }
  }
  return stalled_addresses.contains(get_primary(set).address()) || stalled_addresses.size() >= 2;
}

bool is_primary_unheard(const VSwitchStep& vswitch, const proto::ReplicaSet& set) {
  return is_suspected_by_all_backups(vswitch.state, set) && set.members_size() > 1 &&
         vswitch.state.observations.get_suspecting_switches(get_primary(set).address()).size() >= 2;
}

bool is_primary_isolated(const VSwitchStep& vswitch, const proto::ReplicaSet& set) {
  const ClusterState& state = vswitch.state;
  const proto::Member& primary = get_primary(set);
  const MemberList backups = list_backups(set);
  const auto is_cut_off = [&](const proto::Member* member) {
    return state.is_path_broken(primary, *member);
  };
  // A stalled primary is suspected by everyone too, but suspects nobody.
  if (backups.empty() || std::ranges::any_of(backups, [&](const proto::Member* backup) {
        return state.get_suspected_since(primary, *backup) == kNever;
      })) {
    return false;
  }
  Time all_suspect_since = Time::min();
  for (const proto::Member* backup : backups) {
    all_suspect_since = std::max(all_suspect_since, state.get_suspected_since(*backup, primary));
  }
  // Paused or dead backups report nothing, so some report against the primary is required.
  for (const proto::Member& sender : state.list_senders(vswitch.record)) {
    if (find_member(set, sender.incarnation()) == nullptr &&
        (state.get_suspected_since(sender, primary) != kNever ||
         (all_suspect_since != kNever && is_cut_off(&sender)))) {
      return true;
    }
  }
  // The primary still reaches its senders. Replacing the backups comes first, if it can work.
  const bool is_repairing =
      std::ranges::any_of(vswitch.placement.learners(), [&](const proto::Learner& learner) {
        return find_member(set, learner.member().incarnation()) == nullptr &&
               !is_cut_off(&learner.member());
      });
  return backups.size() > 1 && !is_repairing &&
         vswitch.step.has_elapsed(all_suspect_since, kIsolationTimeout);
}

void seal_failed_primary(const VSwitchStep& vswitch) {
  const proto::Placement& placement = vswitch.placement;
  if (placement.phase() == proto::Placement::PHASE_SEALING) {
    return;
  }
  std::string reason = vswitch.record.state_loss_accepted()
                           ? "an operator forced a recovery"
                           : find_primary_failure(vswitch, placement.current());
  if (reason.empty() && vswitch.state.is_handoff_observed(placement)) {
    reason = find_primary_failure(vswitch, placement.pending());
  }
  if (!reason.empty()) {
    seal_replicas(vswitch, reason);
  }
}

}  // namespace zinnia::reconciler
