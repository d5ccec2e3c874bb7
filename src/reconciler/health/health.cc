#include "reconciler/health/health.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "reconciler/health/remote_replicas.h"
#include "reconciler/replicas/majority_reports.h"
#include "reconciler/replicas/stalled_links.h"
#include "reconciler/replicas/survivor_rules.h"
#include "reconciler/restore/adoption.h"
#include "reconciler/state/slice_reports.h"

namespace zinnia::reconciler {
namespace {

using proto::Placement;

// "recovering", followed by the failed members. Naming a survivor makes some of them retiring.
std::string describe_failed_members(const ClusterState& state, const Placement& placement) {
  std::set<std::string> names;
  for (const auto* members : {&placement.current().members(), &placement.retiring()}) {
    for (const proto::Member& member : *members) {
      if (state.get_liveness(member) != Liveness::kAlive) {
        names.insert(state.describe_switch(member.switch_name()));
      }
    }
  }
  return names.empty() ? "recovering"
                       : fmt::format("recovering from the loss of {}", fmt::join(names, ", "));
}

std::string describe_recovery(const ClusterState& state, const proto::VSwitchRecord& vswitch) {
  const Placement& placement = vswitch.placement();
  const Evidence evidence = is_fenced(placement) ? Evidence::kFenced : Evidence::kPredicted;
  const RecoveryDecision decision = decide_recovery(state, vswitch, evidence);
  if (placement.survivor_id() != 0 ? state.is_reachable(get_primary(placement.current()))
                                   : decision.action == RecoveryDecision::Action::kContinue &&
                                         state.get_primary_status(placement).lacks_majority()) {
    return fmt::format("{}; switch {} holds the state and {}",
                       describe_failed_members(state, placement),
                       get_primary(placement.current()).switch_name(),
                       placement.has_pending() ? "is copying it to its backups"
                                               : "needs a backup on another machine");
  }
  std::vector<std::string> names;
  names.reserve(decision.awaited_switches.size());
  for (const std::string& name : decision.awaited_switches) {
    names.push_back(state.describe_switch(name));
  }
  if (!names.empty()) {
    return fmt::format("recovering; waiting for {}", fmt::join(names, ", "));
  }
  return describe_failed_members(state, placement);
}

Diagnosis diagnose_missing_primary(const ClusterState& state, const Placement& placement) {
  std::vector<std::string> names;
  for (const proto::Member& member : placement.current().members()) {
    if (!state.is_reachable(member) && !state.is_gone(member)) {
      names.push_back(state.describe_switch(member.switch_name()));
    }
  }
  const proto::Member& primary = state.get_acting_primary(placement);
  // A backup without a usable primary would be a candidate.
  const auto follows_primary = [&](const proto::Member& member) {
    return &member != &primary && state.is_responsive(member) &&
           state.get_replica_status(placement, member).role() ==
               proto::ReplicaStatus::ROLE_FOLLOWER;
  };
  // The winner of an election may be unable to report it.
  const View known_view = std::max(get_recorded_view(placement),
                                   get_log_view(state.get_replica_status(placement, primary)));
  const auto follows_successor = [&](const proto::Member& member) {
    return follows_primary(member) &&
           get_log_view(state.get_replica_status(placement, member)) > known_view;
  };
  for (const proto::Member& member : placement.current().members()) {
    if (&member != &primary && state.get_liveness(member) == Liveness::kDisconnected &&
        std::ranges::any_of(placement.current().members(), follows_successor)) {
      return {
          proto::HEALTH_DEGRADED,
          fmt::format("{} has replaced primary {} and is not connected, but a backup follows it",
                      member.switch_name(), primary.switch_name())};
    }
  }
  if (state.get_liveness(primary) == Liveness::kDisconnected &&
      std::ranges::any_of(placement.current().members(), follows_primary)) {
    return {proto::HEALTH_DEGRADED,
            fmt::format("primary {} is not connected, but a backup still follows it",
                        primary.switch_name())};
  }
  if (!state.is_reachable(primary) && !names.empty()) {
    return {proto::HEALTH_UNAVAILABLE, fmt::format("primary {} is not connected; waiting for {}",
                                                   primary.switch_name(), fmt::join(names, ", "))};
  }
  return {proto::HEALTH_DEGRADED, "waiting for the first commit of a new primary"};
}

std::optional<Diagnosis> diagnose_sites(const ClusterState& state, const proto::ReplicaSet& set,
                                        ReplicaId primary_id) {
  const std::vector<std::string> names = list_members_in_site_of(state, set, primary_id);
  if (names.empty()) {
    return std::nullopt;
  }
  return Diagnosis{proto::HEALTH_DEGRADED,
                   fmt::format("site_diversity is not in effect; backups in the primary's site: {}",
                               fmt::join(names, ", "))};
}

// Empty if `set`, which the acting primary leads, has every requested backup and no failed one.
std::optional<Diagnosis> diagnose_backups(const ClusterState& state,
                                          const proto::VSwitchRecord& vswitch,
                                          const proto::ReplicaSet& set) {
  const Placement& placement = vswitch.placement();
  const proto::ReplicaStatus& primary = state.get_primary_status(placement);
  std::vector<std::string> unhealthy;
  uint32_t healthy_count = 0;
  for (const proto::Member& member : set.members()) {
    const proto::ReplicaStatus& status = state.get_replica_status(placement, member);
    if (member.replica_id() == primary.replica_id()) {
      continue;
    }
    if (state.is_backup_healthy(placement, member) &&
        status.role() == proto::ReplicaStatus::ROLE_FOLLOWER &&
        get_log_view(status) <= get_log_view(primary) &&
        status.log_epoch() >= placement.current().epoch()) {
      ++healthy_count;
    } else {
      unhealthy.push_back(state.describe_switch(member.switch_name()));
    }
  }
  const proto::SliceSpec& spec = state.store.get_slice_of(vswitch).spec();
  // A failed member in excess still counts in the majority.
  const uint32_t expected_count =
      std::max<uint32_t>(spec.backups(), healthy_count + unhealthy.size());
  if (healthy_count == expected_count) {
    return spec.site_diversity() ? diagnose_sites(state, set, primary.replica_id()) : std::nullopt;
  }
  return Diagnosis{proto::HEALTH_DEGRADED,
                   fmt::format("{} of {} backups are healthy; {}", healthy_count, expected_count,
                               unhealthy.empty() ? "a further one needs a switch on another machine"
                                                 : fmt::format("unresponsive or behind: {}",
                                                               fmt::join(unhealthy, ", ")))};
}

// For a vswitch whose acting primary commits in `set`.
Diagnosis diagnose_serving_set(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                               const proto::ReplicaSet& set) {
  const proto::ReplicaSet& current = vswitch.placement().current();
  const proto::ReplicaStatus& primary = state.get_primary_status(vswitch.placement());
  if (const auto paths = list_stalled_paths(state, vswitch); !paths.empty()) {
    return {proto::HEALTH_DEGRADED, fmt::format("{}", fmt::join(paths, "; "))};
  }
  if (std::optional<Diagnosis> diagnosis = diagnose_backups(state, vswitch, set)) {
    return *std::move(diagnosis);
  }
  // The view lists the recorded set, which after an election or in a repair has a failed member.
  const bool has_recorded_primary = primary.replica_id() == get_primary(current).replica_id();
  if (&set == &current ? !has_recorded_primary
                       : has_recorded_primary || set.members_size() > current.members_size()) {
    return {proto::HEALTH_DEGRADED, fmt::format("waiting for the record of epoch {}, term {}",
                                                primary.log_epoch(), primary.log_term())};
  }
  const uint64_t version = state.store.get_config(vswitch).version();
  if (primary.config_version() > version) {
    // The store has lost no write of its present generation, so only the cache lacks such a one.
    return {proto::HEALTH_DEGRADED,
            state.store.is_current(primary.config_version())
                ? fmt::format("waiting for the record of configuration version {}",
                              primary.config_version())
                : kOutdatedSliceMessage};
  }
  if (primary.config_version() < version) {
    return {proto::HEALTH_STARTING, fmt::format("waiting for configuration version {}", version)};
  }
  if (primary.has_unprotected_outputs()) {
    return {proto::HEALTH_DEGRADED, "copying queued packets to the backups"};
  }
  if (std::optional<std::string> detail = diagnose_remote_replica(state, vswitch)) {
    return {proto::HEALTH_DEGRADED, *std::move(detail)};
  }
  return {proto::HEALTH_PROTECTED, ""};
}

}  // namespace

Diagnosis diagnose_vswitch(const ClusterState& state, const proto::VSwitchRecord& vswitch) {
  const Placement& placement = vswitch.placement();
  if (!is_confirmed(state.store, placement)) {
    if (!is_slice_outdated(state, state.store.get_slice_of(vswitch))) {
      return {proto::HEALTH_UNAVAILABLE, describe_adoption(state, vswitch)};
    }
    const Placement& newest = find_newest_placement(state, placement);
    const auto may_be_stopped = [&](const proto::Member& member) {
      return !state.is_gone(member) && (!state.is_reachable(member) ||
                                        state.get_replica_status(newest, member).lacks_majority());
    };
    const auto& members = newest.current().members();
    if (!is_reported_by_majority(state, newest) &&
        (std::ranges::any_of(members, may_be_stopped) ||
         std::ranges::all_of(members, std::bind_front(&ClusterState::is_gone, &state)))) {
      return {proto::HEALTH_UNAVAILABLE, fmt::format("{}; {}",
                                                     is_state_loss_accepted(state.store, vswitch)
                                                         ? "the forced recovery is pending"
                                                         : describe_adoption(state, vswitch),
                                                     kOutdatedSliceMessage)};
    }
    return {proto::HEALTH_DEGRADED, kOutdatedSliceMessage};
  }
  // The fence follows in the next write, whatever the replicas last reported.
  if (vswitch.state_loss_accepted() && !is_recovering(placement)) {
    return {proto::HEALTH_UNAVAILABLE, "the forced recovery is pending"};
  }
  const bool has_handed_off = state.is_handoff_observed(placement);
  const proto::ReplicaStatus& primary = state.get_primary_status(placement);
  const bool lacks_majority =
      primary.replica_id() != 0
          ? primary.lacks_majority()
          : std::ranges::any_of(placement.current().members(), [&](const proto::Member& member) {
              return state.is_reachable(member) &&
                     state.get_replica_status(placement, member).lacks_majority();
            });
  if (is_recovering(placement) || lacks_majority ||
      (!has_handed_off && assess_majority(state, vswitch) >= Majority::kUnconfirmed)) {
    return {proto::HEALTH_UNAVAILABLE, describe_recovery(state, vswitch)};
  }
  if (primary.committed()) {
    const bool leads_pending = primary.log_epoch() == placement.pending().epoch();
    return diagnose_serving_set(state, vswitch,
                                leads_pending ? placement.pending() : placement.current());
  }
  if (placement.origin() == Placement::ORIGIN_CREATION && !placement.has_pending() &&
      std::max(placement.current().term(), primary.log_term()) == 1 &&
      state.is_reachable(get_primary(placement.current()))) {
    return {proto::HEALTH_STARTING, "waiting for the first commit"};
  }
  return diagnose_missing_primary(state, placement);
}

}  // namespace zinnia::reconciler
