#include "reconciler/fleet/copy_failures.h"

#include <algorithm>

namespace zinnia::reconciler {
namespace {

constexpr int kMaxFailedSwitches = 64;
// This many failures suggest a common cause: the primary, or the site of the failed machines.
constexpr uint32_t kCommonCauseCount = 2;

}  // namespace

void record_copy_failure(proto::VSwitchRecord& vswitch, const std::string& switch_name) {
  proto::VSwitchRecord::CopyFailures& failures = *vswitch.mutable_copy_failures();
  auto& names = *failures.mutable_switch_names();
  names.erase(std::remove(names.begin(), names.end(), switch_name), names.end());
  *names.Add() = switch_name;
  names.DeleteSubrange(0, std::max(0, names.size() - kMaxFailedSwitches));
  failures.set_count(failures.count() + 1);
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
  for (const std::string& name : vswitch.copy_failures().switch_names()) {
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
  return failures.count() >= 2 * failures.inherited_count() + kCommonCauseCount;
}

}  // namespace zinnia::reconciler
