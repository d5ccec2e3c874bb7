#include "reconciler/membership/repair.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/membership/move_machine.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

// A survivor has no followers to report on, so the answers to the fence stand in.
bool can_follow_survivor(const ClusterState& state, const proto::Placement& placement,
                         const proto::Member& backup) {
  return state.is_reachable(backup) &&
         !state.is_path_broken(get_primary(placement.current()), backup) &&
         state.get_replica_status(placement, backup).fence_epoch() == placement.fence_epoch();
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
  if (is_recovering(vswitch.placement)) {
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

}  // namespace

std::optional<RepairNeed> find_repair_need(const VSwitchStep& vswitch) {
  const ClusterState& state = vswitch.state;
  const proto::Placement& placement = vswitch.placement;
  const proto::Member& primary = get_primary(placement.current());
  const proto::ReplicaStatus& status = state.get_primary_status(placement);
  // A queued move chooses healthy backups itself. Only a survivor hands off without a majority.
  if (placement.phase() != proto::Placement::PHASE_STABLE ||
      !is_confirmed(state.store, placement) || status.replica_id() != primary.replica_id() ||
      (!is_recovering(placement) && (status.lacks_majority() || !is_idle(vswitch.record)))) {
    return std::nullopt;
  }
  const proto::SliceSpec& spec = state.store.get_slice_of(vswitch.record).spec();
  RepairNeed need = classify_backups(vswitch);
  if (spec.site_diversity()) {
    const std::string& site = state.get_identity(primary.switch_name()).site();
    std::erase_if(need.kept_backups,
                  [&](const std::string& name) { return state.get_identity(name).site() == site; });
  }
  if (!is_recovering(placement) && need.usable_count == spec.backups() &&
      need.kept_backups.size() == need.usable_count) {
    return std::nullopt;
  }
  need.kept_backups.resize(std::min<size_t>(need.kept_backups.size(), spec.backups()));
  return need;
}

bool start_repair(const VSwitchStep& vswitch, const RepairNeed& need, ReplicaSelector& selector) {
  const proto::SliceSpec& spec = vswitch.state.store.get_slice_of(vswitch.record).spec();
  const std::string& primary = get_primary(vswitch.placement.current()).switch_name();
  std::set<std::string> excluded = vswitch.list_failed_learners();
  excluded.insert(need.failed_backups.begin(), need.failed_backups.end());
  selector.set_excluded_switches(std::move(excluded));
  // Traffic waits for a survivor's first backup, so one that needs no copy is not made to wait for
  // a learner. The next repair adds that.
  const bool resumes_first = vswitch.record.has_superseded_set() && !need.kept_backups.empty();
  const auto requested_count =
      static_cast<uint32_t>(resumes_first ? need.kept_backups.size() : spec.backups());
  const auto names =
      selector.select_replicas(vswitch.record, {.primary = primary,
                                                .required_backups = need.kept_backups,
                                                .backup_count = requested_count,
                                                .site_diversity = spec.site_diversity()});
  if (!names.ok()) {
    return false;
  }
  const size_t backup_count = names->size() - 1;
  const bool adds_backup =
      backup_count > need.kept_backups.size() && backup_count >= need.usable_count;
  const bool removes_excess = need.usable_count > spec.backups() && backup_count == spec.backups();
  if (!adds_backup && !removes_excess && !need.is_unconditional) {
    return false;
  }
  proto::MoveRecord& move = enqueue_move(vswitch.step, vswitch.record, 0, primary);
  move.mutable_view()->set_reason(describe_repair(vswitch, need));
  start_move(vswitch, move, *names);
  auto& move_ids = *vswitch.edit_record().mutable_move_ids();
  std::rotate(move_ids.begin(), move_ids.end() - 1, move_ids.end());
  return true;
}

}  // namespace zinnia::reconciler
