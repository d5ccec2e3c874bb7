#include "reconciler/membership/repair.h"

#include <algorithm>

#include "reconciler/fleet/candidates.h"
#include "reconciler/membership/move_machine.h"
#include "reconciler/membership/recovery.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

struct BackupStates {
  // Not known to have failed.
  std::vector<std::string> usable;
  std::set<std::string> failed;
  size_t lagging_count = 0;
};

BackupStates classify_backups(const VSwitchStep& vswitch) {
  const ClusterState& state = vswitch.state;
  const proto::Member& primary = get_primary(vswitch.placement.current());
  BackupStates backups;
  for (const proto::Member* backup : list_backups(vswitch.placement.current())) {
    if (state.is_gone(*backup)) {
      continue;
    }
    const bool is_lagging = state.is_lagging(vswitch.placement, *backup);
    backups.lagging_count += is_lagging && state.is_reachable(*backup) ? 1 : 0;
    if (is_lagging ||
        vswitch.step.has_elapsed(state.get_suspected_since(primary, *backup),
                                 kMemberFailureTimeout) ||
        vswitch.step.has_elapsed(state.get_unreachable_since(*backup), kUnreachableBackupTimeout)) {
      backups.failed.insert(backup->switch_name());
    } else {
      backups.usable.push_back(backup->switch_name());
    }
  }
  return backups;
}

}  // namespace

void repair_backups(const VSwitchStep& vswitch) {
  const ClusterState& state = vswitch.state;
  const proto::Placement& placement = vswitch.placement;
  const proto::Member& primary = get_primary(placement.current());
  if (placement.phase() != proto::Placement::PHASE_STABLE || !vswitch.record.move_ids().empty()) {
    return;
  }
  const proto::SliceSpec& spec = state.store.get_slice_of(vswitch.record).spec();
  BackupStates backups = classify_backups(vswitch);
  const size_t usable_count = backups.usable.size();
  if (spec.site_diversity()) {
    const std::string& site = state.get_identity(primary.switch_name()).site();
    std::erase_if(backups.usable,
                  [&](const std::string& name) { return state.get_identity(name).site() == site; });
  }
  if (usable_count == spec.backups() && backups.usable.size() == usable_count) {
    return;
  }
  vswitch.step.schedule_retry(kRepairRetryInterval);
  if (state.get_replica_status(placement, primary).role() != proto::VSwitchStatus::ROLE_PRIMARY) {
    return;
  }
  backups.usable.resize(std::min<size_t>(backups.usable.size(), spec.backups()));
  std::set<std::string> excluded = vswitch.list_failed_learners();
  excluded.merge(backups.failed);
  const auto names =
      ReplicaSelector(state, std::move(excluded))
          .select_replicas(vswitch.record, {.primary = primary.switch_name(),
                                            .required_backups = backups.usable,
                                            .backup_count = spec.backups(),
                                            .site_diversity = spec.site_diversity()});
  // A lagging backup never catches up, and its switch can become a learner only after leaving the
  // set. If it is the only backup, no handoff can remove it, but a recovery can.
  if (!names.ok()) {
    if (backups.lagging_count > 0 && usable_count == 0 &&
        vswitch.step.has_elapsed(vswitch.timers.phase_started_at, kMemberFailureTimeout)) {
      seal_replicas(vswitch, "no backup can follow the primary's log");
    }
    return;
  }
  const size_t backup_count = names->size() - 1;
  const bool adds_backup = backup_count > backups.usable.size() && backup_count >= usable_count;
  if (adds_backup || backups.lagging_count > 0 ||
      (usable_count > spec.backups() && backup_count == spec.backups())) {
    start_move(vswitch, enqueue_move(vswitch.step, vswitch.record, 0, primary.switch_name()),
               *names);
  }
}

}  // namespace zinnia::reconciler
