#include "reconciler/membership/sender_repair.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/fleet/candidates.h"
#include "reconciler/membership/move_machine.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {

void move_primary_to_senders(const VSwitchStep& vswitch) {
  const ClusterState& state = vswitch.state;
  const proto::Placement& placement = vswitch.placement;
  if (placement.phase() != proto::Placement::PHASE_STABLE || !vswitch.record.move_ids().empty()) {
    return;
  }
  const proto::Member& primary = get_primary(placement.current());
  // The sender's own suspicion shows that it is running.
  const auto is_cut_off = [&](const proto::Member& sender) {
    return vswitch.step.has_elapsed(std::max(state.get_suspected_since(primary, sender),
                                             state.get_suspected_since(sender, primary)),
                                    kIsolationTimeout);
  };
  if (std::ranges::none_of(state.list_senders(vswitch.record), is_cut_off) ||
      !vswitch.step.has_elapsed(vswitch.timers.senders_probed_at, kSenderProbeInterval)) {
    return;
  }
  vswitch.step.schedule_retry(kRepairRetryInterval);
  MemberList backups = list_backups(placement.current());
  std::erase_if(backups, [&](const proto::Member* backup) {
    return !state.is_backup_healthy(placement, *backup);
  });
  if (backups.empty()) {
    return;
  }
  // Each attempt takes one epoch, so successive attempts try different backups.
  const std::string& target = backups[vswitch.record.last_epoch() % backups.size()]->switch_name();
  const auto names = ReplicaSelector(state).select_move_replicas(vswitch.record, target, {});
  if (names.ok()) {
    proto::MoveRecord& move = enqueue_move(vswitch.step, vswitch.record, 0, target);
    move.set_probes_senders(true);
    start_move(vswitch, move, *names);
  }
}

bool check_sender_probes(const VSwitchStep& vswitch, const proto::MoveRecord& move) {
  vswitch.timers.senders_probed_at = vswitch.step.now;
  const proto::Member& target = get_primary(vswitch.placement.pending());
  for (const proto::Member& sender : vswitch.state.list_senders(vswitch.record)) {
    if (vswitch.state.is_path_broken(target, sender)) {
      vswitch.drop_pending_set();
      finish_move(vswitch, move, proto::MoveView::STATE_ABORTED,
                  fmt::format("switch {} does not reach switch {} either", target.switch_name(),
                              sender.switch_name()));
      return false;
    }
  }
  return vswitch.step.has_elapsed(vswitch.timers.phase_started_at, kSenderProbeTimeout);
}

}  // namespace zinnia::reconciler
