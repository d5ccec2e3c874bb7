#include "reconciler/membership/recovery.h"

#include <fmt/format.h>

#include "reconciler/attachments/gateways.h"
#include "reconciler/fleet/candidates.h"
#include "reconciler/fleet/copy_failures.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/fleet/home_switches.h"
#include "reconciler/fleet/site_selection.h"
#include "reconciler/health/remote_replicas.h"
#include "reconciler/moves/move_machine.h"
#include "reconciler/operations/planning.h"
#include "reconciler/replicas/port_quarantines.h"
#include "reconciler/replicas/survivor_rules.h"
#include "reconciler/replicas/vswitch_step.h"
#include "reconciler/restore/adoption.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/timeouts.h"
#include "shard/shard_map.h"

namespace zinnia::reconciler {
namespace {

// False for a shard that owns no bucket, and that no cut-over can have given one.
bool may_have_flows(const VSwitchStep& vswitch) {
  const StoreCache& store = vswitch.state.store;
  const EndpointId id = vswitch.placement.vswitch_id();
  const proto::EndpointGroup& map = get_group(store.get_slice_of(vswitch.record), id);
  const uint32_t index = get_member_index(map, id);
  const proto::BucketTransfer& transfer = map.transfer();
  return map.members().empty() || !store.is_lossless_since(map.version()) ||
         owns_buckets(map, index) ||
         (transfer.phase() >= proto::BucketTransfer::PHASE_ARMED &&
          (transfer.source_index() == index || transfer.target_index() == index));
}

using proto::Placement;
using Action = RecoveryDecision::Action;

constexpr const char* kMajorityLost = "the replica set lost its majority";
constexpr int kMaxDiscardedViewRanges = 8;

// Whether this controller replica lacks the survivor's reports, and another has them together with
// those of `successor` or of the repair's members. A fence would end a copy that may succeed.
bool is_survivor_observed_only_elsewhere(const VSwitchStep& vswitch,
                                         const proto::Member* successor) {
  const ClusterState& state = vswitch.state;
  const proto::Member* survivor = &get_primary(vswitch.placement.current());
  MemberList pending_members;
  for (const proto::Member& member : vswitch.placement.pending().members()) {
    pending_members.push_back(&member);
  }
  return !state.is_reachable(*survivor) &&
         ((successor != nullptr && state.is_reachable_only_elsewhere({survivor, successor})) ||
          (!has_primary_failed_copies(vswitch.record) &&
           state.is_reachable_only_elsewhere(pending_members)));
}

// Whether the last fence failed to replace the survivor, whose repair is now armed and has working
// paths. A further fence would probably end the same way, and each epoch logs the unsettled outputs
// again, so that a follower behind a narrow link would never catch up.
bool is_retained_survivor_handing_off(const VSwitchStep& vswitch) {
  const Placement& placement = vswitch.placement;
  const proto::Member& survivor = get_primary(placement.current());
  return placement.phase() == Placement::PHASE_ARMED &&
         vswitch.record.former_fence_epoch() > placement.current().epoch() &&
         vswitch.record.last_failover().epoch() != placement.fence_epoch() &&
         !has_primary_failed_copies(vswitch.record) &&
         std::ranges::all_of(placement.pending().members(), [&](const proto::Member& member) {
           return vswitch.state.is_responsive(member) &&
                  !vswitch.state.is_path_broken(survivor, member);
         });
}

// Whether the fence waits for a tentative copy. Until the fence, a member that returns restores the
// majority at once and without a controller, whatever the others have committed meanwhile.
bool awaits_tentative_copy(const VSwitchStep& vswitch, const RecoveryDecision& prediction) {
  const ClusterState& state = vswitch.state;
  const Placement& placement = vswitch.placement;
  const auto may_return = [&](const proto::Member* backup) {
    return !state.is_gone(*backup) && !state.is_lagging(placement, *backup);
  };
  // Its switch may be the only one for a learner, and it leaves the set only after the fence.
  const auto needs_retirement = [&](const proto::Member* backup) {
    return state.is_lagging(placement, *backup) && state.is_reachable(*backup);
  };
  const bool has_undecided_move = placement.has_pending() ? is_handoff_possible(placement)
                                                          : find_started_move(vswitch) != nullptr;
  return placement.survivor_id() == 0 && !has_undecided_move &&
         prediction.survivor == &get_primary(placement.current()) &&
         state.get_primary_status(placement).lacks_majority() &&
         std::ranges::any_of(list_backups(placement.current()), may_return) &&
         std::ranges::none_of(list_backups(placement.current()), needs_retirement) &&
         (placement.tentative_term() == 0 || !is_copy_complete(state, placement));
}

void withdraw_fence_if_useless(const VSwitchStep& vswitch) {
  const ClusterState& state = vswitch.state;
  // After a survivor has been named, the current set can never resume.
  if (vswitch.record.former_fence_epoch() > vswitch.placement.current().epoch()) {
    return;
  }
  if (assess_majority(state, vswitch.record) == Majority::kPresent ||
      (!state.has_partial_view &&
       vswitch.step.has_elapsed(vswitch.timers.phase_started_at, kSilenceTimeout) &&
       decide_recovery(state, vswitch.record, Evidence::kPredicted).action == Action::kWait)) {
    vswitch.edit_placement().set_fence_epoch(vswitch.record.former_fence_epoch());
    vswitch.log_event("the fence is withdrawn: the missing members may have a majority");
  }
}

// Whether `survivor` is named again and has not begun a handoff, without which no view can follow
// its own. A new store generation may have forgotten later survivors.
bool has_no_later_view(const VSwitchStep& vswitch, const proto::Member& survivor) {
  const Placement& placement = vswitch.placement;
  const proto::ReplicaStatus& status = vswitch.state.get_replica_status(placement, survivor);
  return is_fenced(placement) && vswitch.record.has_superseded_set() &&
         &survivor == &get_primary(placement.current()) &&
         status.fence_epoch() == placement.fence_epoch() &&
         status.log_epoch() == vswitch.record.former_fence_epoch() &&
         (status.log_epoch() >> 32) == (placement.fence_epoch() >> 32) &&
         status.undecided_epoch() <= status.log_epoch();
}

// Beyond kMaxDiscardedViewRanges, valid views count as discarded, which can cause StateLost. The
// fences of one recovery therefore accumulate no empty or overlapping ranges.
void record_discarded_views(const VSwitchStep& vswitch, const proto::Member& survivor) {
  const Epoch fence_epoch = vswitch.edit_placement().fence_epoch();
  const proto::ReplicaStatus& status =
      vswitch.state.get_replica_status(vswitch.placement, survivor);
  // A survivor that is named with its fence has every commit, but its report may be outdated.
  View kept_view{status.log_epoch(), is_fenced(vswitch.placement) ? status.log_term() : UINT32_MAX};
  auto& ranges = *vswitch.edit_record().mutable_discarded_views();
  if (has_no_later_view(vswitch, survivor)) {
    kept_view = {fence_epoch, 0};
  }
  // Only the last range may be empty: the API reads the survivor's epoch from it.
  if (!ranges.empty() && ranges.rbegin()->log_epoch() == ranges.rbegin()->fence_epoch()) {
    ranges.RemoveLast();
  }
  while (!ranges.empty() && ranges.rbegin()->fence_epoch() > kept_view.first) {
    kept_view =
        std::min(kept_view, View{ranges.rbegin()->log_epoch(), ranges.rbegin()->log_term()});
    ranges.RemoveLast();
  }
  proto::VSwitchRecord::DiscardedViews& range = *ranges.Add();
  range.set_log_epoch(kept_view.first);
  range.set_log_term(kept_view.second);
  range.set_fence_epoch(fence_epoch);
  if (ranges.size() > kMaxDiscardedViewRanges) {
    ranges[0].set_fence_epoch(ranges[1].fence_epoch());
    ranges.DeleteSubrange(1, 1);
  }
}

// Two members without an answer may have committed records that `survivor` lacks. So may an earlier
// survivor, alone.
void record_unfenced_replicas(const VSwitchStep& vswitch, const proto::Member& survivor) {
  const Placement& placement = vswitch.placement;
  const View view = get_log_view(vswitch.state.get_replica_status(placement, survivor));
  std::set<ReplicaId> ids;
  for (const proto::Member* member : list_named_members(placement)) {
    const proto::ReplicaStatus& status = vswitch.state.get_replica_status(placement, *member);
    if (!is_remote_replica(placement, *member) &&
        (status.fence_epoch() != placement.fence_epoch() || get_log_view(status) > view)) {
      ids.insert(member->replica_id());
    }
  }
  if (ids.size() > 1 || vswitch.record.has_superseded_set()) {
    ids.insert(placement.unfenced_replica_ids().begin(), placement.unfenced_replica_ids().end());
    vswitch.edit_placement().mutable_unfenced_replica_ids()->Assign(ids.begin(), ids.end());
  }
}

// The decision rests on the configuration and on the neighbors' generations and recoveries, and the
// survivor must get their present fences with its placement.
void require_unchanged_neighbors(const VSwitchStep& vswitch) {
  const StoreCache& store = vswitch.state.store;
  vswitch.step.require_unchanged(make_key(kSlicePrefix, vswitch.record.slice_name()));
  for (const EndpointId id : list_peer_ids(store, vswitch.record)) {
    const bool is_vswitch = store.find_vswitch(id) != nullptr;
    vswitch.step.require_unchanged(make_key(is_vswitch ? kVSwitchPrefix : kAttachmentPrefix, id));
  }
}

// A complete tentative copy of `survivor` continues as its repair. Any other move ends its attempt.
void settle_move(const VSwitchStep& vswitch, const proto::Member& survivor) {
  const Placement& placement = vswitch.placement;
  const proto::MoveRecord* move = find_started_move(vswitch);
  if (move != nullptr && placement.tentative_term() != 0 &&
      placement.pending().planned_primary_id() == survivor.replica_id() &&
      is_copy_complete(vswitch.state, placement)) {
    vswitch.edit_placement().mutable_pending()->set_epoch(vswitch.allocate_epoch());
    vswitch.edit_placement().clear_tentative_term();
    return;
  }
  if (move != nullptr && !placement.has_pending() &&
      has_replica(placement.current(), survivor.replica_id())) {
    finish_move(vswitch, *move, proto::MoveView::STATE_COMMITTED,
                fmt::format("after the handoff, {}", kMajorityLost));
  } else {
    interrupt_move(vswitch, kMajorityLost);
  }
  for (const proto::Learner& learner : placement.learners()) {
    vswitch.retire_member(learner.member());
  }
}

// Null unless `survivor` is in a set of two that has had no survivor.
const proto::Member* find_other_member(const VSwitchStep& vswitch, const proto::Member& survivor) {
  const proto::ReplicaSet& set = vswitch.placement.current();
  if (vswitch.record.has_superseded_set() || set.members_size() != 2 ||
      !has_replica(set, survivor.replica_id())) {
    return nullptr;
  }
  return &set.members(set.members(0).replica_id() == survivor.replica_id() ? 1 : 0);
}

// The set has the members of the superseded one, so a later fence covers its commits too.
void reserve_resumption_set(const VSwitchStep& vswitch, const proto::Member& survivor) {
  Placement& edited = vswitch.edit_placement();
  edited.clear_resumption_set();
  const proto::Member* other = find_other_member(vswitch, survivor);
  if (other != nullptr && !vswitch.state.is_gone(*other)) {
    proto::ReplicaSet& set = *edited.mutable_resumption_set();
    set.set_epoch(vswitch.allocate_epoch());
    set.set_term(1);
    set.set_planned_primary_id(survivor.replica_id());
    *set.add_members() = survivor;
    *set.add_members() = *other;
  }
}

void name_survivor(const VSwitchStep& vswitch, const proto::Member& survivor) {
  const Placement& placement = vswitch.placement;
  const Epoch epoch = vswitch.edit_placement().fence_epoch();
  require_unchanged_neighbors(vswitch);
  record_discarded_views(vswitch, survivor);
  if (is_fenced(placement)) {
    record_unfenced_replicas(vswitch, survivor);
  }
  reserve_resumption_set(vswitch, survivor);
  settle_move(vswitch, survivor);
  if (!vswitch.record.has_superseded_set()) {
    *vswitch.edit_record().mutable_superseded_set() = placement.current();
  }
  for (const proto::Member& member : placement.current().members()) {
    const proto::ReplicaStatus& status = vswitch.state.get_replica_status(placement, member);
    const bool is_incomplete = status.fence_epoch() == placement.fence_epoch() &&
                               status.role() == proto::ReplicaStatus::ROLE_LEARNER;
    if (&member != &survivor && (is_incomplete || member.incarnation() == survivor.incarnation())) {
      vswitch.retire_member(member);
    }
  }
  // A primary that no other replica could replace gets new attempts too. It would otherwise be
  // fenced again before its next copy.
  if (vswitch.record.has_copy_failures() && (&survivor != &get_primary(placement.current()) ||
                                             has_primary_failed_copies(vswitch.record))) {
    vswitch.edit_record().mutable_copy_failures()->set_inherited_count(
        vswitch.record.copy_failures().count_without_majority());
  }
  vswitch.set_primary(survivor, {epoch, 1});
  vswitch.edit_placement().set_survivor_id(survivor.replica_id());
  vswitch.edit_record().clear_state_loss_accepted();
  vswitch.log_event(
      fmt::format("switch {} is the survivor in epoch {}", survivor.switch_name(), epoch));
}

// Every commit of a set of two is on both members, so no answer to a fence is needed. A fence
// without its survivor would stop the set for as long as the controllers lack their quorum.
bool can_name_with_fence(const VSwitchStep& vswitch, const RecoveryDecision& prediction) {
  const Placement& placement = vswitch.placement;
  return prediction.action == Action::kContinue && !is_handoff_possible(placement) &&
         find_other_member(vswitch, *prediction.survivor) != nullptr &&
         vswitch.state.get_replica_status(placement, *prediction.survivor).log_epoch() ==
             placement.current().epoch() &&
         reaches_any_gateway(vswitch.state, vswitch.record);
}

void start_recovery(const VSwitchStep& vswitch, const RecoveryDecision& prediction,
                    std::string_view reason) {
  fence_replicas(vswitch, reason);
  if (can_name_with_fence(vswitch, prediction)) {
    name_survivor(vswitch, *prediction.survivor);
  }
}

// A fence stops whatever still runs, so it is raised only if a rule is expected to end it.
void fence_if_needed(const VSwitchStep& vswitch) {
  const ClusterState& state = vswitch.state;
  const Placement& placement = vswitch.placement;
  const ReplicaId survivor_id = placement.survivor_id();
  if (vswitch.record.state_loss_accepted()) {
    fence_replicas(vswitch, "an operator forced a recovery");
    return;
  }
  RecoveryDecision prediction;
  if (survivor_id != 0 || assess_majority(state, vswitch.record) >= Majority::kUnconfirmed) {
    prediction = decide_recovery(state, vswitch.record, Evidence::kPredicted);
    vswitch.step.schedule_retry(kMemberFailureTimeout);
  } else if (placement.origin() == Placement::ORIGIN_CREATION &&
             !state.get_primary_status(placement).committed()) {
    // The silence of a switch without a replica triggers no evaluation.
    vswitch.step.schedule_retry(kMemberFailureTimeout);
  }
  const bool is_needed =
      prediction.action != Action::kWait &&
      (prediction.survivor == nullptr || prediction.survivor->replica_id() != survivor_id) &&
      (survivor_id == 0 || state.is_gone(get_primary(placement.current())) ||
       (reaches_any_gateway(vswitch.state, vswitch.record) &&
        !is_survivor_observed_only_elsewhere(vswitch, prediction.survivor) &&
        !is_retained_survivor_handing_off(vswitch)));
  if (!vswitch.step.has_elapsed(
          track_condition(vswitch.timers.fence_needed_since, is_needed, vswitch.step.now),
          kMemberFailureTimeout)) {
    return;
  }
  if (!awaits_tentative_copy(vswitch, prediction)) {
    start_recovery(vswitch, prediction, survivor_id != 0 ? "the survivor failed" : kMajorityLost);
  } else if (placement.has_pending() && placement.tentative_term() == 0) {
    interrupt_move(vswitch, kMajorityLost);
  }
}

const proto::OperationRecord* find_drain(const StoreCache& store, const std::string& switch_name) {
  for (const uint64_t id : store.get_indexes().running_planned_operation_ids) {
    const proto::OperationRecord* operation = store.find_operation(id);
    if (operation->view().request().has_drain() && !operation->cancel_requested() &&
        std::ranges::count(operation->vacated_switches(), switch_name) != 0) {
      return operation;
    }
  }
  return nullptr;
}

// A drain keeps a primary in its site, which the survivor of a recovery may be outside.
void enqueue_return_to_site(const VSwitchStep& vswitch, const proto::OperationRecord& drain,
                            const proto::Member& former_primary) {
  const std::string& name = former_primary.switch_name();
  const auto names =
      ReplicaSelector(vswitch.state)
          .select_replicas(vswitch.record,
                           {.site = vswitch.state.get_identity(name).site(), .backup_count = 1});
  if (names.ok()) {
    enqueue_move(vswitch.step, vswitch.record, drain.view().id(), names->front())
        .mutable_view()
        ->set_reason("drains switch " + name);
  }
}

// A primary that no controller reaches, such as a revoked one, learns of no move. Its backups still
// follow it, so a drain takes its role by a recovery.
void depose_disconnected_primary(const VSwitchStep& vswitch) {
  const ClusterState& state = vswitch.state;
  const proto::Member& primary = state.get_acting_primary(vswitch.placement);
  const bool is_disconnected = !state.is_reachable(primary) && !state.is_gone(primary);
  if (is_disconnected) {
    // The start of a drain triggers no evaluation.
    vswitch.step.schedule_retry(kMemberFailureTimeout);
  }
  const proto::OperationRecord* drain =
      is_disconnected ? find_drain(state.store, primary.switch_name()) : nullptr;
  const bool is_needed = drain != nullptr && can_depose_primary(state, vswitch.record);
  Time& since = vswitch.timers.deposition_needed_since;
  if (!vswitch.step.has_elapsed(track_condition(since, is_needed, vswitch.step.now),
                                kSilenceTimeout)) {
    return;
  }
  // A drain that cannot place every replica changes nothing.
  if (!plan_operation(vswitch.step, *drain).blockers.empty()) {
    since = kNever;
    return;
  }
  if (vswitch.step.awaits_plan) {
    return;
  }
  const RecoveryDecision prediction = decide_recovery(state, vswitch.record, Evidence::kPredicted);
  start_recovery(vswitch, prediction, "the drained primary is not connected to a controller");
  if (!is_in_site_of(state, prediction.survivor->switch_name(), primary)) {
    enqueue_return_to_site(vswitch, *drain, primary);
  }
}

// Returns false if no switches can take the set.
bool create_empty_set(const VSwitchStep& vswitch) {
  const proto::SliceSpec& spec = vswitch.state.store.get_slice_of(vswitch.record).spec();
  PlacementRequest request{.backup_count = spec.backups(), .site_diversity = spec.site_diversity()};
  request.site =
      vswitch.state.get_identity(get_primary(vswitch.placement.current()).switch_name()).site();
  const proto::SliceRecord& slice = vswitch.state.store.get_slice_of(vswitch.record);
  ReplicaSelector selector(vswitch.state);
  auto names = select_new_replicas(vswitch.step, selector, slice, request);
  if (!names.ok()) {
    request.site_diversity = false;
    names = select_new_replicas(vswitch.step, selector, slice, request);
  }
  if (!names.ok()) {
    return false;
  }
  claim_switches(vswitch.step, *names);
  interrupt_move(vswitch, kMajorityLost);
  record_displacement(vswitch.state.store, vswitch.placement, names->front(),
                      vswitch.edit_record());
  vswitch.install_replica_set(
      allocate_replica_set(vswitch.state, vswitch.edit_record(), *names, {}),
      Placement::ORIGIN_CREATION);
  vswitch.edit_placement().clear_retiring();
  vswitch.edit_record().clear_state_loss_accepted();
  return true;
}

// Continues from the log of `survivor`, or from no state if it is null.
void restart_with_state_loss(const VSwitchStep& vswitch, const proto::Member* survivor) {
  if (survivor != nullptr) {
    name_survivor(vswitch, *survivor);
  } else if (!create_empty_set(vswitch)) {
    return;
  }
  supersede_takeovers(vswitch.step, vswitch.record);
  // Their logs belong to the former generation.
  vswitch.edit_placement().clear_remote_replicas();
  const Duration copy_age(
      survivor != nullptr
          ? vswitch.state.get_replica_status(vswitch.placement, *survivor).copy_age_ns()
          : 0);
  vswitch.edit_record().set_lost_copy_age_s(copy_age / 1.0s);
  vswitch.edit_placement().set_generation(
      vswitch.state.store.get_next_link_generation(vswitch.placement.generation()));
  vswitch.edit_placement().set_state_loss_count(
      StateLossCount::decode_count(vswitch.placement.state_loss_count()).total + 1);
  if (!may_have_flows(vswitch)) {
    vswitch.log_event("the shard has no bucket, and starts again without its former replicas");
    return;
  }
  vswitch.edit_record().set_state_lost_at_s(vswitch.step.unix_time_s);
  quarantine_lost_ports(vswitch);
  vswitch.log_event(fmt::format(
      "StateLost: the replicas that may have held the last commits {}",
      vswitch.record.state_loss_accepted() ? "were abandoned by an operator" : "have restarted"));
}

// One answer suffices in a set of two, but the first may come from the member that is cut off.
bool awaits_responsive_member(const VSwitchStep& vswitch) {
  const Placement& placement = vswitch.placement;
  const auto is_awaited = [&](const proto::Member& member) {
    return vswitch.state.is_responsive(member) &&
           vswitch.state.get_replica_status(placement, member).fence_epoch() !=
               placement.fence_epoch();
  };
  // Without the others' answers, the fence would name the primary that it is to replace.
  const Duration timeout =
      has_primary_failed_copies(vswitch.record) ? kSilenceTimeout : kMemberFailureTimeout;
  return std::ranges::any_of(placement.current().members(), is_awaited) &&
         !vswitch.step.has_elapsed(vswitch.timers.phase_started_at, timeout);
}

// Whether another controller replica may know of a replica with more state than this one does.
bool lacks_answer_of_connected_member(const VSwitchStep& vswitch) {
  return std::ranges::any_of(list_named_members(vswitch.placement), [&](const auto* member) {
    return vswitch.state.is_reachable_only_elsewhere({member});
  });
}

void resolve_fence(const VSwitchStep& vswitch) {
  Step& step = vswitch.step;
  vswitch.timers.fence_needed_since = kNever;
  vswitch.timers.deposition_needed_since = kNever;
  step.schedule_retry(kMemberFailureTimeout);
  const RecoveryDecision decision = decide_recovery(step.state, vswitch.record, Evidence::kFenced);
  const bool is_forced = vswitch.record.state_loss_accepted();
  // A forced recovery waits until each switch has answered or counts as unreachable, since an
  // answer may make the loss smaller or unnecessary.
  const Time forced_since = track_condition(vswitch.timers.forced_since, is_forced, step.now);
  if (decision.action == Action::kContinue) {
    if (awaits_responsive_member(vswitch) ||
        (!reaches_any_gateway(vswitch.state, vswitch.record) &&
         !step.has_elapsed(vswitch.timers.phase_started_at, kSilenceTimeout))) {
      return;
    }
    for (const auto& [id, survivor] : decision.group) {
      VSwitchTimers neighbor_timers;
      name_survivor(
          VSwitchStep(step, *step.store.find_vswitch(id),
                      id == vswitch.placement.vswitch_id() ? vswitch.timers : neighbor_timers),
          *survivor);
    }
  } else if (decision.action == Action::kLoseState ||
             step.has_elapsed(forced_since, kSilenceTimeout)) {
    if (!lacks_answer_of_connected_member(vswitch)) {
      restart_with_state_loss(
          vswitch, find_latest_copy(vswitch.state, vswitch.placement, decision.survivor));
    }
  } else if (!is_forced) {
    withdraw_fence_if_useless(vswitch);
  }
}

}  // namespace

bool is_waiting_for_replica(const ClusterState& state, const Placement& placement) {
  const proto::ReplicaStatus& primary = state.get_primary_status(placement);
  return !is_confirmed(state.store, placement) || primary.replica_id() == 0 ||
         (primary.lacks_majority() && placement.survivor_id() == 0) ||
         state.get_liveness(state.get_acting_primary(placement)) != Liveness::kAlive;
}

absl::Status refuse_unconfirmed_recovery() {
  return absl::InvalidArgumentError(
      "a forced recovery may discard flow state; confirm it with --accept-state-loss "
      "(accept_state_loss in the API)");
}

void advance_recovery(const VSwitchStep& vswitch) {
  if (is_fenced(vswitch.placement)) {
    resolve_fence(vswitch);
    return;
  }
  fence_if_needed(vswitch);
  if (!vswitch.step.has_writes()) {
    depose_disconnected_primary(vswitch);
  }
}

absl::Status force_recovery(Step& step, std::span<const proto::VSwitchRecord* const> vswitches,
                            const proto::RecoverRequest& request) {
  for (const proto::VSwitchRecord* vswitch : vswitches) {
    const proto::Member& primary = step.state.get_acting_primary(vswitch->placement());
    if (absl::Status status = check_connection(step.state, primary.switch_name()); !status.ok()) {
      return status;
    }
    if (is_of_replaced_slice(step.state, *vswitch)) {
      return absl::FailedPreconditionError(
          fmt::format("slice {}: {}", request.slice(), describe_adoption(step.state, *vswitch)));
    }
    if (is_waiting_for_replica(step.state, vswitch->placement())) {
      // The placement keeps its version, which an unconfirmed one must.
      proto::VSwitchRecord& edited =
          *step.edit_record(make_key(kVSwitchPrefix, vswitch->placement().vswitch_id()))
               .mutable_vswitch();
      edited.set_state_loss_accepted(request.accept_state_loss());
      edited.set_state_loss_accepted_generation(step.store.get_generation());
    }
  }
  if (step.has_writes() && !request.accept_state_loss()) {
    return refuse_unconfirmed_recovery();
  }
  return step.has_writes()
             ? absl::OkStatus()
             : absl::FailedPreconditionError(fmt::format(
                   "slice {}: no selected vswitch waits for a missing replica", request.slice()));
}

}  // namespace zinnia::reconciler
