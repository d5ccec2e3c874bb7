#include "reconciler/operations/remote_replica_planning.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/fleet/candidates.h"
#include "reconciler/fleet/fleet_policy.h"

namespace zinnia::reconciler {
namespace {

// The primary's switch, and then the backups', after the moves of `plan`.
std::vector<std::string> list_planned_switches(const OperationPlan& plan,
                                               const proto::Placement& placement) {
  const auto move =
      std::ranges::find(plan.moves, placement.vswitch_id(), &proto::PlannedMove::vswitch_id);
  if (move != plan.moves.end()) {
    return {move->switches().begin(), move->switches().end()};
  }
  const proto::ReplicaSet& set =
      placement.has_pending() ? placement.pending() : placement.current();
  std::vector<std::string> names{get_primary(set).switch_name()};
  for (const proto::Member* backup : list_backups(set)) {
    names.push_back(backup->switch_name());
  }
  return names;
}

}  // namespace

void check_remote_replicas(const ClusterState& state, const proto::OperationRequest& request,
                           OperationPlan& plan) {
  std::set<std::string> vacated(plan.vacated_switches.begin(), plan.vacated_switches.end());
  const auto is_vacated = [&](const proto::Learner& remote) {
    return vacated.contains(remote.member().switch_name());
  };
  ReplicaSelector selector(state);
  for (const std::string& name : plan.vacated_switches) {
    for (const EndpointId id : state.store.get_indexes().vswitches_by_incarnation.get_values(
             state.get_identity(name).incarnation())) {
      const proto::VSwitchRecord& vswitch = *state.store.find_vswitch(id);
      const auto& remotes = vswitch.placement().remote_replicas();
      if (remotes.empty() || remotes.rbegin()->member().switch_name() != name ||
          !is_vacated(*remotes.rbegin())) {
        continue;
      }
      const std::vector<std::string> members = list_planned_switches(plan, vswitch.placement());
      // The vswitch itself has no target, which has a blocker of its own.
      if (vacated.contains(members.front())) {
        continue;
      }
      std::set<std::string> excluded = vacated;
      excluded.insert(members.begin(), members.end());
      selector.set_excluded_switches(std::move(excluded));
      selector.exempt_from_cordon(members.front());
      const absl::StatusOr<std::string> target =
          selector.select_remote_replica(vswitch, members.front());
      if (request.has_drain() && !target.ok()) {
        plan.blockers.push_back(fmt::format(
            "vswitch {}: no switch outside site {} can take its remote replica",
            state.store.get_full_name(vswitch), state.get_identity(members.front()).site()));
      } else if (request.has_consolidate() &&
                 (!target.ok() || is_on_standby(state.store, state.get_identity(*target)))) {
        vacated.erase(name);
      }
    }
  }
  std::erase_if(plan.vacated_switches,
                [&](const std::string& name) { return !vacated.contains(name); });
}

}  // namespace zinnia::reconciler
