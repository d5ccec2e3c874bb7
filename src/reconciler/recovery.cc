#include "reconciler/recovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/adoption.h"
#include "reconciler/candidates.h"
#include "reconciler/failure_detection.h"
#include "reconciler/move_machine.h"
#include "reconciler/slices.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

using proto::Placement;

struct SealedReplica {
  const proto::Member* member;
  const proto::VSwitchStatus* status;
  // Position in the placement, which breaks ties deterministically.
  int index;
};

// Sorted by descending (epoch, position), so that the base is first.
using SealedReplicas = std::vector<SealedReplica>;

bool is_sealed(const ClusterState& state, const Placement& placement, const proto::Member& member) {
  return state.is_reachable(member) && state.has_complete_replica(placement, member) &&
         state.get_replica_status(placement, member).sealed_epoch() == placement.seal_epoch();
}

int get_member_index(const Placement& placement, const proto::Member& member) {
  const MemberList members = list_replicas(placement);
  return static_cast<int>(
      std::ranges::find(members, member.replica_id(), &proto::Member::replica_id) -
      members.begin());
}

SealedReplicas list_sealed_replicas(const ClusterState& state, const Placement& placement) {
  SealedReplicas replicas;
  for (const proto::Member* member : list_replicas(placement)) {
    if (is_sealed(state, placement, *member)) {
      replicas.push_back({member, &state.get_replica_status(placement, *member),
                          get_member_index(placement, *member)});
    }
  }
  const uint64_t primary_id = get_primary(state.get_serving_set(placement)).replica_id();
  std::ranges::sort(replicas, std::greater(), [&](const SealedReplica& replica) {
    return std::tuple(replica.status->log_epoch(), replica.status->log_position(),
                      replica.member->replica_id() == primary_id, -replica.index);
  });
  return replicas;
}

const proto::VSwitchStatus* find_status(const SealedReplicas& replicas,
                                        const proto::Member& member) {
  for (const SealedReplica& replica : replicas) {
    if (replica.member->replica_id() == member.replica_id()) {
      return replica.status;
    }
  }
  return nullptr;
}

// A commit involves the primary and one backup, so it intersects the primary, or all backups.
bool has_quorum(const SealedReplicas& replicas, const proto::ReplicaSet& set) {
  const auto is_included = [&](const proto::Member* member) {
    return find_status(replicas, *member) != nullptr;
  };
  const MemberList backups = list_backups(set);
  return is_included(&get_primary(set)) ||
         (!backups.empty() && std::ranges::all_of(backups, is_included));
}

// Whether the first of `replicas` holds every committed record, and no further one can commit.
bool hold_all_commits(const SealedReplicas& replicas, const Placement& placement) {
  if (!has_quorum(replicas, placement.current())) {
    return false;
  }
  if (is_handoff_possible(placement)) {
    const proto::VSwitchStatus* source = find_status(replicas, get_primary(placement.current()));
    const bool is_handoff_excluded =
        source != nullptr && source->log_epoch() < placement.pending().epoch();
    if (!is_handoff_excluded && !has_quorum(replicas, placement.pending())) {
      return false;
    }
  }
  // After a repeated seal, the set that was proposed for the first one may have started unnoticed.
  if (placement.has_proposal() && !has_quorum(replicas, placement.proposal().replica_set())) {
    return false;
  }
  return replicas.front().status->log_position() >= placement.base_position();
}

// Ignoring an answer is the same as losing it, so it is safe whenever the rest suffice.
void ignore_isolated_primary(const VSwitchStep& vswitch, SealedReplicas& replicas) {
  const proto::ReplicaSet& serving = vswitch.state.get_serving_set(vswitch.placement);
  if (!is_primary_isolated(vswitch, serving)) {
    return;
  }
  SealedReplicas others = replicas;
  std::erase_if(others, [&](const SealedReplica& replica) {
    return replica.member->replica_id() == get_primary(serving).replica_id();
  });
  if (hold_all_commits(others, vswitch.placement)) {
    replicas = std::move(others);
  }
}

// Whether `base` wrote the newest epoch. The log of each member of the serving set is then a prefix
// of its log and stays one, whether or not the member is sealed. After a vote with an unknown
// outcome, the newest epoch is unknown too.
bool is_log_author(const VSwitchStep& vswitch, const SealedReplica& base) {
  const proto::ReplicaSet& serving = vswitch.state.get_serving_set(vswitch.placement);
  return (vswitch.placement.fallback_epoch() == 0 || allows_fallback(vswitch.placement)) &&
         base.member->replica_id() == get_primary(serving).replica_id() &&
         (&serving == &vswitch.placement.current() || base.status->log_epoch() == serving.epoch());
}

// The base, then backups on distinct machines. Their logs are prefixes of the base's log.
proto::ReplicaSet choose_replica_set(const VSwitchStep& vswitch, SealedReplicas replicas) {
  const ClusterState& state = vswitch.state;
  const Placement& placement = vswitch.placement;
  const proto::ReplicaSet& serving = state.get_serving_set(placement);
  if (is_log_author(vswitch, replicas.front())) {
    for (const proto::Member* backup : list_backups(serving)) {
      if (find_status(replicas, *backup) == nullptr && !state.is_gone(*backup) &&
          state.has_complete_replica(placement, *backup)) {
        replicas.push_back({backup, nullptr, get_member_index(placement, *backup)});
      }
    }
  }
  std::ranges::sort(replicas.begin() + 1, replicas.end(), {}, [&](const SealedReplica& replica) {
    return std::pair(find_member(serving, replica.member->incarnation()) == nullptr, replica.index);
  });
  const int backup_count =
      std::max<int>(state.store.get_slice_of(vswitch.record).spec().backups(), 1);
  const bool keeps_primary =
      replicas.front().member->replica_id() == get_primary(serving).replica_id();
  proto::ReplicaSet set;
  set.set_epoch(placement.seal_epoch());
  std::set<std::string> machines;
  for (const SealedReplica& replica : replicas) {
    if (set.members_size() <= backup_count &&
        !(keeps_primary && state.is_lagging(placement, *replica.member)) &&
        machines.insert(state.get_identity(replica.member->switch_name()).machine()).second) {
      *set.add_members() = *replica.member;
    }
  }
  return set;
}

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

// A member that is left out loses its copy, and a primary that is left out its unreleased packets.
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

proto::Proposal make_proposal(const VSwitchStep& vswitch, const proto::ReplicaSet& set,
                              uint64_t base_position) {
  proto::Proposal proposal;
  *proposal.mutable_replica_set() = set;
  proposal.set_base_position(base_position);
  proposal.set_follows_handoff(vswitch.state.is_handoff_observed(vswitch.placement));
  return proposal;
}

void install_recovered_set(const VSwitchStep& vswitch, const proto::Proposal& outcome,
                           Placement::Origin origin = Placement::ORIGIN_RECOVERY) {
  const proto::ReplicaSet& set = outcome.replica_set();
  vswitch.step.is_failover = true;
  vswitch.install_replica_set(set, origin, outcome.base_position());
  vswitch.edit_record().clear_state_loss_accepted();
  vswitch.log_event(fmt::format("recovered in epoch {} with primary {} and {} backups", set.epoch(),
                                get_primary(set).switch_name(), set.members_size() - 1));
  const proto::MoveRecord* move = vswitch.find_first_move();
  if (move == nullptr || !is_handoff_possible(vswitch.placement)) {
    return;
  }
  if (outcome.follows_handoff() &&
      get_primary(set).replica_id() == get_primary(vswitch.placement.pending()).replica_id()) {
    finish_move(vswitch, *move, proto::MoveView::STATE_COMMITTED, "");
  } else {
    interrupt_move(vswitch, *move, "a recovery interrupted the handoff");
  }
}

// Restarts from the longest remaining log, or from no state.
void restart_with_state_loss(const VSwitchStep& vswitch, const SealedReplicas& replicas) {
  if (!replicas.empty()) {
    install_recovered_set(vswitch, make_proposal(vswitch, choose_replica_set(vswitch, replicas),
                                                 replicas.front().status->log_position()));
  } else {
    const proto::SliceSpec& spec = vswitch.state.store.get_slice_of(vswitch.record).spec();
    PlacementRequest request{.backup_count = spec.backups(),
                             .site_diversity = spec.site_diversity()};
    request.site =
        vswitch.state.get_identity(get_primary(vswitch.placement.current()).switch_name()).site();
    auto names = ReplicaSelector(vswitch.state).select_replicas({}, request);
    if (!names.ok()) {
      // The whole site may be lost.
      request.site.clear();
      names = ReplicaSelector(vswitch.state).select_replicas({}, request);
    }
    if (!names.ok()) {
      vswitch.step.schedule_retry(kRepairRetryInterval);
      return;
    }
    vswitch.step.require_unchanged(kFleetKey);
    proto::ReplicaSet set;
    set.set_epoch(vswitch.allocate_epoch());
    for (const std::string& name : *names) {
      *set.add_members() = allocate_member(vswitch.state, vswitch.edit_record(), name);
    }
    install_recovered_set(vswitch, make_proposal(vswitch, set, 0), Placement::ORIGIN_CREATION);
  }
  vswitch.edit_placement().set_generation(
      vswitch.state.store.get_next_link_generation(vswitch.placement.generation()));
  vswitch.edit_record().set_state_lost_at_s(vswitch.step.unix_time_s);
  vswitch.log_event(fmt::format(
      "StateLost: the replicas that may have held the last commits {}",
      vswitch.record.state_loss_accepted() ? "were abandoned by an operator" : "have restarted"));
}

// Returns the set that has won the replicas' vote, if any report shows it.
std::optional<proto::Proposal> find_vote_outcome(const ClusterState& state,
                                                 const Placement& placement) {
  if (placement.fallback_epoch() == 0) {
    return std::nullopt;
  }
  const Epoch proposed_epoch = placement.proposal().replica_set().epoch();
  for (const proto::Member* member : list_replicas(placement)) {
    const proto::VSwitchStatus& status = state.get_replica_status(placement, *member);
    if (placement.has_proposal() &&
        (status.voted_epoch() == proposed_epoch || status.log_epoch() == proposed_epoch)) {
      return placement.proposal();
    }
    const bool resumes_pending = status.log_epoch() == placement.fallback_epoch() + 1;
    if (resumes_pending || status.log_epoch() == placement.fallback_epoch()) {
      proto::Proposal fallback;
      *fallback.mutable_replica_set() = resumes_pending ? placement.pending() : placement.current();
      fallback.mutable_replica_set()->set_epoch(status.log_epoch());
      fallback.set_base_position(status.log_epoch_start());
      fallback.set_follows_handoff(resumes_pending);
      return fallback;
    }
  }
  return std::nullopt;
}

// Whether the proposal can no longer expect a vote.
bool is_vote_blocked(const VSwitchStep& vswitch) {
  const ClusterState& state = vswitch.state;
  const Placement& placement = vswitch.placement;
  const MemberList members = list_replicas(placement);
  const auto has_voted_against = [&](const proto::Member* member) {
    return state.get_replica_status(placement, *member).voted_epoch() >= placement.fallback_epoch();
  };
  Time& seen_at = vswitch.timers.proposal_seen_at;
  seen_at = std::min(seen_at, vswitch.step.now);
  return vswitch.record.state_loss_accepted() ||
         std::ranges::all_of(members, [&](const auto* member) { return state.is_gone(*member); }) ||
         (std::ranges::any_of(members, has_voted_against) &&
          vswitch.step.has_elapsed(seen_at, kVoteTimeout));
}

}  // namespace

MemberList list_awaited_members(const ClusterState& state, const Placement& placement) {
  MemberList members = list_replicas(placement);
  std::erase_if(members, [&](const proto::Member* member) {
    const bool is_sealed_incomplete =
        state.get_switch_status(placement, *member).sealed_epoch() == placement.seal_epoch() &&
        !state.has_complete_replica(placement, *member);
    return state.is_gone(*member) || is_sealed(state, placement, *member) || is_sealed_incomplete;
  });
  return members;
}

absl::Status force_recovery(Step& step, const proto::RecoverRequest& request) {
  const auto slice = get_slice_record(step.store, request.slice());
  if (!slice.ok()) {
    return slice.status();
  }
  absl::Status status = absl::NotFoundError(
      fmt::format("slice {} has no vswitch \"{}\"", request.slice(), request.vswitch()));
  for (const proto::SliceRecord::VSwitch& entry : (*slice)->vswitches()) {
    if (!request.vswitch().empty() && request.vswitch() != entry.config().name()) {
      continue;
    }
    status = absl::FailedPreconditionError(
        fmt::format("slice {}: no selected vswitch waits for a missing replica", request.slice()));
    const Placement& placement = step.store.find_vswitch(entry.id())->placement();
    if (placement.phase() == Placement::PHASE_SEALING || !is_confirmed(step.store, placement) ||
        !step.state.is_reachable(get_primary(step.state.get_serving_set(placement)))) {
      // The placement keeps its version, which an unconfirmed one must.
      step.edit_record(make_key(kVSwitchPrefix, entry.id()))
          .mutable_vswitch()
          ->set_state_loss_accepted(request.accept_state_loss());
    }
  }
  if (step.has_writes() && !request.accept_state_loss()) {
    return absl::InvalidArgumentError(
        "a forced recovery may discard flow state; confirm it with --accept-state-loss "
        "(accept_state_loss in the API)");
  }
  return step.has_writes() ? absl::OkStatus() : status;
}

void seal_replicas(const VSwitchStep& vswitch, const std::string& reason) {
  if (vswitch.placement.phase() == Placement::PHASE_COPYING) {
    vswitch.drop_pending_set();
    if (const proto::MoveRecord* move = vswitch.find_first_move()) {
      interrupt_move(vswitch, *move, reason);
    }
  }
  Placement& edited = vswitch.edit_placement();
  edited.set_seal_epoch(vswitch.allocate_epoch());
  if (edited.phase() != Placement::PHASE_SEALING) {
    edited.set_phase(Placement::PHASE_SEALING);
    edited.set_fallback_epoch(vswitch.allocate_epoch());
    vswitch.allocate_epoch();
  }
  vswitch.step.is_failover = true;
  vswitch.log_event(fmt::format("sealing at epoch {}: {}", edited.seal_epoch(), reason));
}

void complete_recovery(const VSwitchStep& vswitch) {
  const Placement& placement = vswitch.placement;
  if (placement.phase() != Placement::PHASE_SEALING) {
    return;
  }
  if (const std::optional<proto::Proposal> outcome = find_vote_outcome(vswitch.state, placement)) {
    install_recovered_set(vswitch, *outcome);
    if (!allows_fallback(placement)) {
      seal_replicas(vswitch, "the outcome of a vote was reported after a repeated seal");
    }
    return;
  }
  if (allows_fallback(placement) && placement.has_proposal()) {
    if (is_vote_blocked(vswitch)) {
      seal_replicas(vswitch, "no replica has voted for the proposed set");
    }
    return;
  }
  SealedReplicas replicas = list_sealed_replicas(vswitch.state, placement);
  const MemberList awaited = list_awaited_members(vswitch.state, placement);
  if (!hold_all_commits(replicas, placement)) {
    if (allows_fallback(placement)) {
      if (awaited.empty() || vswitch.record.state_loss_accepted()) {
        seal_replicas(vswitch, "a restart with less state must exclude the fallback");
      }
      return;
    }
    Time& forced_at = vswitch.timers.forced_at;
    forced_at =
        vswitch.record.state_loss_accepted() ? std::min(forced_at, vswitch.step.now) : kNever;
    // Running replicas get time to answer, since they may make the loss smaller or unnecessary.
    // Without any, new switches are chosen, and those that were lost with the replicas must first
    // count as unreachable.
    if (awaited.empty() ||
        vswitch.step.has_elapsed(forced_at, replicas.empty() ? kSilenceTimeout : kStallTimeout)) {
      restart_with_state_loss(vswitch, replicas);
    }
    return;
  }
  ignore_isolated_primary(vswitch, replicas);
  const proto::ReplicaSet set = choose_replica_set(vswitch, replicas);
  if (should_await_members(vswitch, awaited, set)) {
    return;
  }
  const proto::Proposal proposal =
      make_proposal(vswitch, set, replicas.front().status->log_position());
  if (allows_fallback(placement)) {
    vswitch.step.is_failover = true;
    *vswitch.edit_placement().mutable_proposal() = proposal;
  } else {
    install_recovered_set(vswitch, proposal);
  }
}

}  // namespace zinnia::reconciler
