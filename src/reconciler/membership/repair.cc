#include "reconciler/membership/repair.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/fleet/copy_failures.h"
#include "reconciler/moves/move_failure.h"
#include "reconciler/moves/move_machine.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

// A survivor has no followers to report on, so the answers to the fence stand in.
bool can_follow_survivor(const ClusterState& state, const proto::Placement& placement,
                         const proto::Member& backup) {
  const proto::Member& survivor = get_primary(placement.current());
  // A survivor from an earlier set may share its machine with a member.
  return state.is_reachable(backup) && !state.is_path_broken(survivor, backup) &&
         state.get_identity(survivor.switch_name()).machine() !=
             state.get_identity(backup.switch_name()).machine() &&
         state.get_replica_status(placement, backup).fence_epoch() == placement.fence_epoch();
}

bool is_in_rack_of(const ClusterState& state, const std::string& switch_name,
                   const proto::Member& member) {
  const std::string& rack = state.get_identity(switch_name).rack();
  return !rack.empty() && rack == state.get_identity(member.switch_name()).rack() &&
         is_in_site_of(state, switch_name, member);
}

// For a survivor, which needs only one of the fenced members `names` to resume. The next repair
// then chooses its second backup, outside its rack if possible.
void prefer_other_racks(const VSwitchStep& vswitch, std::vector<std::string>& names) {
  const auto shares_rack = [&](const std::string& name) {
    return is_in_rack_of(vswitch.state, name, get_primary(vswitch.placement.current()));
  };
  if (!std::ranges::all_of(names, shares_rack)) {
    std::erase_if(names, shares_rack);
  }
}

RepairNeed classify_backups(const VSwitchStep& vswitch) {
  const ClusterState& state = vswitch.state;
  const proto::Placement& placement = vswitch.placement;
  RepairNeed need{.is_unconditional = is_recovering(placement)};
  for (const proto::Member* backup : list_backups(placement.current())) {
    if (state.is_gone(*backup)) {
      continue;
    }
    // A lagging backup never catches up, and its switch can become a learner only after leaving.
    const bool is_lagging = state.is_lagging(placement, *backup);
    need.is_unconditional |= is_lagging && state.is_reachable(*backup);
    if (is_lagging || vswitch.has_been_unreachable(*backup, kMemberFailureTimeout) ||
        (is_recovering(placement) && !can_follow_survivor(state, placement, *backup))) {
      need.failed_backups.insert(backup->switch_name());
    } else {
      need.kept_backups.push_back(backup->switch_name());
    }
  }
  need.usable_count = need.kept_backups.size();
  return need;
}

std::string describe_repair(const VSwitchStep& vswitch, const RepairNeed& need) {
  if (is_recovering(vswitch.placement) || need.is_tentative) {
    return "automatic repair after the loss of the majority";
  }
  std::set<std::string> names = need.failed_backups;
  for (const proto::Member& member : vswitch.placement.current().members()) {
    if (vswitch.state.is_gone(member)) {
      names.insert(member.switch_name());
    }
  }
  return names.empty()
             ? "automatic repair to match the slice's backup settings"
             : fmt::format("automatic repair after the failure of {}", fmt::join(names, ", "));
}

// Returns no names if no backup is available.
std::vector<std::string> select_repair_replicas(const VSwitchStep& vswitch, const RepairNeed& need,
                                                const std::vector<std::string>& kept_backups,
                                                bool has_site_diversity,
                                                ReplicaSelector& selector) {
  const proto::SliceSpec& spec = vswitch.state.store.get_slice_of(vswitch.record).spec();
  PlacementRequest request{.primary = get_primary(vswitch.placement.current()).switch_name(),
                           .required_backups = kept_backups,
                           .backup_count = spec.backups(),
                           .site_diversity = has_site_diversity};
  // Traffic waits for the first backup, which must not wait for a second. Nor must a learner that
  // has failed before hold up another. The next repair adds the second.
  const bool is_stopped = need.is_tentative || is_recovering(vswitch.placement);
  if (is_stopped || (kept_backups.empty() && vswitch.record.has_copy_failures())) {
    prefer_other_racks(vswitch, request.required_backups);
    request.backup_count = std::max<size_t>(request.required_backups.size(), 1);
  } else {
    // The loss of the primary's rack with one backup could lose commits. The placement keeps such a
    // backup only if no other rack has room.
    std::erase_if(request.required_backups, [&](const std::string& name) {
      return vswitch.state.is_reachable(vswitch.state.make_member(name)) &&
             is_in_rack_of(vswitch.state, name, get_primary(vswitch.placement.current()));
    });
  }
  std::set<std::string> excluded = vswitch.list_failed_learners();
  excluded.insert(need.failed_backups.begin(), need.failed_backups.end());
  selector.set_excluded_switches(std::move(excluded));
  auto names = selector.select_replicas(vswitch.record, request);
  if (!names.ok() && is_stopped) {
    // Even a copy that fails is useful, because it counts against a primary that is cut off.
    selector.set_excluded_switches(need.failed_backups);
    selector.set_suspicions_ignored(true);
    names = selector.select_replicas(vswitch.record, request);
    selector.set_suspicions_ignored(false);
  }
  return std::move(names).value_or(std::vector<std::string>());
}

// Whether a copy has already failed on the machine or in the site of a learner among `names`.
bool repeats_failed_copy(const VSwitchStep& vswitch, const std::vector<std::string>& names) {
  return std::ranges::any_of(names, [&](const std::string& name) {
    return find_member(vswitch.placement.current(),
                       vswitch.state.get_identity(name).incarnation()) == nullptr &&
           get_failure_rank(vswitch.state, vswitch.record, name) != FailureRank();
  });
}

// Returns the switches of a better set than the current one, or none. With site_diversity, one
// remote backup is better than two local ones, and is not joined by a local one: only a set of two
// survives the loss of either site. A primary without any backup gets a local one first, because a
// copy to another site may take any time.
std::vector<std::string> plan_repair(const VSwitchStep& vswitch, const RepairNeed& need,
                                     ReplicaSelector& selector) {
  const proto::SliceSpec& spec = vswitch.state.store.get_slice_of(vswitch.record).spec();
  const bool has_excess = list_backups(vswitch.placement.current()).size() > spec.backups();
  const auto is_improvement = [&](const std::vector<std::string>& names) {
    return !names.empty() &&
           (names.size() - 1 > need.usable_count || has_excess || need.is_unconditional);
  };
  std::vector<std::string> names =
      select_repair_replicas(vswitch, need, need.kept_backups, spec.site_diversity(), selector);
  if (spec.site_diversity() && need.kept_backups.empty() &&
      (names.empty() || need.usable_count == 0 || repeats_failed_copy(vswitch, names))) {
    std::vector<std::string> local_names =
        select_repair_replicas(vswitch, need, need.local_backups, false, selector);
    if (is_improvement(local_names)) {
      return local_names;
    }
  }
  if (!is_improvement(names) && need.local_backups.empty()) {
    names.clear();
  }
  return names;
}

void start_planned_repair(const VSwitchStep& vswitch, const RepairNeed& need,
                          const std::vector<std::string>& names) {
  proto::MoveRecord& move = enqueue_move(vswitch.step, vswitch.record, 0, names.front());
  move.mutable_view()->set_reason(describe_repair(vswitch, need));
  start_move(vswitch, move, names);
  if (need.is_tentative) {
    proto::Placement& edited = vswitch.edit_placement();
    edited.set_tentative_term(edited.current().term());
    *edited.mutable_learners(0)->mutable_snapshot_source() = get_primary(edited.current());
  }
  auto& move_ids = *vswitch.edit_record().mutable_move_ids();
  std::rotate(move_ids.begin(), move_ids.end() - 1, move_ids.end());
}

// Whether the backups are outside the primary's site, or soon will be through a failback.
bool is_site_diverse(const VSwitchStep& vswitch) {
  const proto::ReplicaSet& current = vswitch.placement.current();
  const ReplicaId primary_id =
      vswitch.step.has_elapsed(vswitch.timers.failed_over_at, kFailbackTimeout)
          ? get_primary(current).replica_id()
          : current.planned_primary_id();
  return list_members_in_site_of(vswitch.state, current, primary_id).empty();
}

// Whether the recorded primary reports that it has a majority.
bool has_recorded_majority(const VSwitchStep& vswitch) {
  const proto::Placement& placement = vswitch.placement;
  return has_reported_majority(vswitch.state, placement) &&
         vswitch.state.get_primary_status(placement).replica_id() ==
             get_primary(placement.current()).replica_id();
}

// For a vswitch whose recorded primary has a majority or is the survivor.
std::optional<RepairNeed> assess_backups(const VSwitchStep& vswitch) {
  const proto::ReplicaSet& current = vswitch.placement.current();
  const proto::SliceSpec& spec = vswitch.state.store.get_slice_of(vswitch.record).spec();
  RepairNeed need = classify_backups(vswitch);
  if (!is_recovering(vswitch.placement)) {
    if (need.usable_count == spec.backups() && list_backups(current).size() == spec.backups() &&
        (!spec.site_diversity() || is_site_diverse(vswitch))) {
      return std::nullopt;
    }
    for (std::string& name : std::exchange(need.kept_backups, {})) {
      const bool is_local =
          spec.site_diversity() && is_in_site_of(vswitch.state, name, get_primary(current));
      (is_local ? need.local_backups : need.kept_backups).push_back(std::move(name));
    }
  }
  for (std::vector<std::string>* names : {&need.kept_backups, &need.local_backups}) {
    names->resize(std::min<size_t>(names->size(), spec.backups()));
  }
  return need;
}

RepairNeed make_tentative_need(const VSwitchStep& vswitch) {
  RepairNeed need{.is_tentative = true};
  for (const proto::Member* backup : list_backups(vswitch.placement.current())) {
    if (!vswitch.state.is_gone(*backup)) {
      need.failed_backups.insert(backup->switch_name());
    }
  }
  return need;
}

// Replaces a survivor's learner by the fenced members that have returned.
void resume_with_fenced_members(const VSwitchStep& vswitch, const proto::MoveRecord& move) {
  const ClusterState& state = vswitch.state;
  const proto::ReplicaSet& current = vswitch.placement.current();
  const uint32_t backup_count = state.store.get_slice_of(vswitch.record).spec().backups();
  std::vector<std::string> names;
  for (const std::string& name : classify_backups(vswitch).kept_backups) {
    const proto::Member& member = *find_member(current, state.get_identity(name).incarnation());
    // A replica cannot undo what it has committed in a discarded view.
    const View view = get_log_view(state.get_replica_status(vswitch.placement, member));
    if (names.size() < backup_count && !is_discarded(vswitch.record, view)) {
      names.push_back(name);
    }
  }
  if (!names.empty()) {
    prefer_other_racks(vswitch, names);
    names.insert(names.begin(), get_primary(current).switch_name());
    vswitch.drop_pending_set();
    start_move(vswitch, vswitch.step.edit_move(move.view().id()), names);
  }
}

}  // namespace

std::optional<RepairNeed> find_repair_need(const VSwitchStep& vswitch) {
  const ClusterState& state = vswitch.state;
  const proto::Placement& placement = vswitch.placement;
  const proto::Member& primary = get_primary(placement.current());
  const proto::ReplicaStatus& status = state.get_primary_status(placement);
  if (placement.phase() != proto::Placement::PHASE_STABLE ||
      !is_confirmed(state.store, placement) || status.replica_id() != primary.replica_id() ||
      find_started_move(vswitch) != nullptr) {
    return std::nullopt;
  }
  if (!is_recovering(placement) && status.lacks_majority()) {
    // A fence that is due and has not been raised waits for this copy.
    return vswitch.step.has_elapsed(vswitch.timers.fence_needed_since, kMemberFailureTimeout)
               ? std::optional(make_tentative_need(vswitch))
               : std::nullopt;
  }
  // The survivor is about to be replaced.
  if (is_recovering(placement) && vswitch.timers.fence_needed_since != kNever) {
    return std::nullopt;
  }
  // A queued move chooses healthy backups itself, unless preempt_move() acts.
  return is_recovering(placement) || is_idle(vswitch.record) ? assess_backups(vswitch)
                                                             : std::nullopt;
}

RepairOutcome start_repair(const VSwitchStep& vswitch, const RepairNeed& need,
                           ReplicaSelector& selector, CopyBudget& budget) {
  const std::vector<std::string> names = plan_repair(vswitch, need, selector);
  if (names.empty()) {
    return RepairOutcome::kImpossible;
  }
  const MoveCost cost =
      predict_move_cost(vswitch.state, budget.get_settings(), vswitch.record, names, 0);
  if (need.usable_count != 0 && !is_recovering(vswitch.placement) && !budget.admit_move(cost)) {
    return RepairOutcome::kAwaitsBandwidth;
  }
  budget.reserve_bandwidth(cost);
  start_planned_repair(vswitch, need, names);
  return RepairOutcome::kStarted;
}

void preempt_move(const VSwitchStep& vswitch) {
  const proto::MoveRecord* move = vswitch.find_first_move();
  if (move == nullptr || !has_recorded_majority(vswitch)) {
    return;
  }
  // The failure of a pending member ends the attempt by itself, and may end the move.
  const std::optional<RepairNeed> need = assess_backups(vswitch);
  if (!need || !may_delay_protection(vswitch, *move) || find_member_failure(vswitch)) {
    return;
  }
  ReplicaSelector selector(vswitch.state);
  const std::vector<std::string> names = plan_repair(vswitch, *need, selector);
  // Repairs that keep failing must not keep the move from restoring the backups.
  if (names.empty() ||
      (vswitch.record.copy_failures().count() != 0 && repeats_failed_copy(vswitch, names))) {
    vswitch.step.schedule_retry(kMemberFailureTimeout);
    return;
  }
  interrupt_move(vswitch, "it yields to an " + describe_repair(vswitch, *need));
  start_planned_repair(vswitch, *need, names);
}

void remove_failed_backup(const VSwitchStep& vswitch) {
  const proto::Placement& placement = vswitch.placement;
  const proto::Member& primary = get_primary(placement.current());
  const proto::MoveRecord* move = find_started_move(vswitch);
  const auto is_remote_copy = [&](const proto::Learner& learner) {
    return !is_in_site_of(vswitch.state, learner.member().switch_name(),
                          learner.snapshot_source()) &&
           !vswitch.state.has_complete_replica(placement, learner.member());
  };
  if (placement.phase() != proto::Placement::PHASE_COPYING || move == nullptr ||
      move->view().operation_id() != 0 || placement.current().members_size() != 3 ||
      !has_recorded_majority(vswitch) ||
      std::ranges::none_of(placement.learners(), is_remote_copy)) {
    return;
  }
  const RepairNeed need = classify_backups(vswitch);
  if (need.usable_count == 1 && !find_member_failure(vswitch) &&
      vswitch.step.has_elapsed(vswitch.timers.phase_started_at, kRemoteRepairTimeout)) {
    interrupt_move(vswitch,
                   "the copy to another site is slow, so the failed backup is removed first");
    start_planned_repair(vswitch, need, {primary.switch_name(), need.kept_backups.front()});
  }
}

void drop_needless_copy(const VSwitchStep& vswitch) {
  const ClusterState& state = vswitch.state;
  const proto::Placement& placement = vswitch.placement;
  if (placement.phase() != proto::Placement::PHASE_COPYING || is_fenced(placement)) {
    return;
  }
  // Another controller replica may have started the copy on later reports than this one has.
  const bool has_current_report =
      state.get_switch_status(placement, get_primary(placement.current())).placement_version() >=
      placement.version();
  if (placement.tentative_term() != 0) {
    if (placement.tentative_term() != placement.current().term() ||
        (has_current_report && !state.get_primary_status(placement).lacks_majority())) {
      interrupt_move(vswitch, "its primary no longer waits for a majority");
    }
  } else if (const proto::MoveRecord* move = find_started_move(vswitch);
             move != nullptr && placement.survivor_id() != 0 && has_current_report &&
             !is_copy_complete(state, placement)) {
    resume_with_fenced_members(vswitch, *move);
  }
}

}  // namespace zinnia::reconciler
