#include "reconciler/fleet/copy_failures.h"

#include <algorithm>

namespace zinnia::reconciler {
namespace {

constexpr int kMaxFailedSwitches = 64;
// This many failures suggest a common cause: the primary, or the site of the failed machines.
constexpr uint32_t kCommonCauseCount = 2;

}  // namespace

bool has_reported_majority(const ClusterState& state, const proto::Placement& placement) {
  const proto::ReplicaStatus& primary = state.get_primary_status(placement);
  return !is_recovering(placement) && primary.replica_id() != 0 && !primary.lacks_majority();
}

void record_copy_failure(const ClusterState& state, proto::VSwitchRecord& vswitch,
                         const proto::Member& member) {
  proto::VSwitchRecord::CopyFailures& failures = *vswitch.mutable_copy_failures();
  auto& members = *failures.mutable_members();
  members.erase(
      std::ranges::remove(members, member.switch_name(), &proto::Member::switch_name).begin(),
      members.end());
  *members.Add() = member;
  members.DeleteSubrange(0, std::max(0, members.size() - kMaxFailedSwitches));
  const proto::MoveRecord* move =
      vswitch.move_ids().empty() ? nullptr : state.store.find_move(vswitch.move_ids(0));
  if (move != nullptr && move->view().operation_id() == 0) {
    failures.set_count(failures.count() + 1);
  }
  if (!has_reported_majority(state, vswitch.placement())) {
    failures.set_count_without_majority(failures.count_without_majority() + 1);
  }
}

FailureRank get_failure_rank(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                             const std::string& switch_name) {
  FailureRank rank;
  if (!vswitch.has_copy_failures()) {
    return rank;
  }
  const proto::Hello& identity = state.get_identity(switch_name);
  std::set<std::string> failed_machines_of_site;
  int position = 0;
  for (const proto::Member& member : vswitch.copy_failures().members()) {
    if (state.is_gone(member)) {
      continue;
    }
    const std::string& name = member.switch_name();
    ++position;
    const proto::Hello& failed = state.get_identity(name);
    if (failed.site() == identity.site()) {
      failed_machines_of_site.insert(failed.machine());
    }
    if (failed.machine() == identity.machine()) {
      rank.machine_position = position;
    }
    if (name == switch_name) {
      rank.switch_position = position;
    }
  }
  const std::string& primary = get_primary(vswitch.placement().current()).switch_name();
  rank.is_site_suspected = failed_machines_of_site.size() >= kCommonCauseCount &&
                           identity.site() != state.get_identity(primary).site();
  return rank;
}

bool has_primary_failed_copies(const proto::VSwitchRecord& vswitch) {
  const proto::VSwitchRecord::CopyFailures& failures = vswitch.copy_failures();
  const uint32_t attempt_limit =
      std::min<uint32_t>(failures.inherited_count(), failures.members_size()) + kCommonCauseCount;
  return failures.count_without_majority() >= failures.inherited_count() + attempt_limit;
}

void clear_primary_failures(proto::VSwitchRecord& vswitch) {
  vswitch.mutable_copy_failures()->clear_count_without_majority();
  vswitch.mutable_copy_failures()->clear_inherited_count();
}

}  // namespace zinnia::reconciler
