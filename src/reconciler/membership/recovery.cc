#include "reconciler/membership/recovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/fleet/candidates.h"
#include "reconciler/membership/adoption.h"
#include "reconciler/membership/move_machine.h"
#include "reconciler/membership/seal_wait.h"
#include "reconciler/membership/sealed_replicas.h"
#include "reconciler/slices/slices.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

using proto::Placement;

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
    const bool resumes_pending =
        status.log_epoch() == get_pending_fallback_epoch(placement.fallback_epoch());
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
    vswitch.edit_record().set_last_epoch(get_pending_fallback_epoch(edited.fallback_epoch()));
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
  if (!resolve_isolated_primary(vswitch, replicas)) {
    return;
  }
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
