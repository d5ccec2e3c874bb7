#include "reconciler/membership/adoption.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/membership/move_machine.h"
#include "reconciler/membership/recovery.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

using proto::Placement;

const Placement& find_newest_placement(const ClusterState& state, const Placement& stored) {
  const Placement* newest = &stored;
  for (const IncarnationId& incarnation :
       state.observations.get_reporting_switches(stored.vswitch_id())) {
    const Session& session = *state.observations.find_session(incarnation);
    const Placement* reported = find_value(session.placements, stored.vswitch_id());
    if (reported != nullptr && reported->slice_id() == stored.slice_id() &&
        reported->version() > newest->version()) {
      newest = reported;
    }
  }
  return *newest;
}

// A status may be newer than the Hello before it, and the cache may be behind another replica's.
bool is_superseded(const ClusterState& state, const Placement& placement) {
  return is_confirmed(state.store, placement) ||
         std::ranges::any_of(
             state.observations.get_reporting_switches(placement.vswitch_id()),
             [&](const IncarnationId& incarnation) {
               const Session& session = *state.observations.find_session(incarnation);
               const auto* status = find_value(session.vswitches, placement.vswitch_id());
               return status != nullptr && status->slice_id() == placement.slice_id() &&
                      status->placement_version() > placement.version();
             });
}

// A replica can learn of an epoch from the log, without the placement that announced it.
bool has_unknown_epoch(const ClusterState& state, const Placement& placement) {
  const Epoch latest_epoch =
      std::max({placement.current().epoch(), placement.pending().epoch(), placement.fence_epoch()});
  return std::ranges::any_of(list_replicas(placement), [&](const proto::Member* member) {
    const proto::ReplicaStatus& status = state.get_replica_status(placement, *member);
    return std::max(status.log_epoch(), status.undecided_epoch()) > latest_epoch;
  });
}

// A later set arises from a handoff, which a majority stores, or from a fence, which is raised only
// if no majority works. Two members that work together would have reported either.
bool is_set_unchanged(const ClusterState& state, const Placement& placement,
                      const proto::ReplicaSet& set) {
  return 2 <= std::ranges::count_if(set.members(), [&](const proto::Member& member) {
           return state.is_reachable(member) &&
                  state.get_replica_status(placement, member).replica_id() != 0;
         });
}

std::vector<std::string> list_unreachable_hosts(const ClusterState& state) {
  std::vector<std::string> names;
  for (const auto& [site, switch_names] :
       state.store.get_indexes().switches_by_site.get_entries()) {
    std::ranges::copy_if(switch_names, std::back_inserter(names), [&](const std::string& name) {
      return !state.is_reachable(state.make_member(name));
    });
  }
  return names;
}

bool is_latest_placement(const VSwitchStep& vswitch, const Placement& newest) {
  const ClusterState& state = vswitch.state;
  // A member that started after the backup would look restarted until it is registered.
  if (is_superseded(state, newest) ||
      std::ranges::any_of(list_replicas(newest), [&](const proto::Member* member) {
        return state.is_reachable(*member) && state.is_gone(*member);
      })) {
    return false;
  }
  if (!has_unknown_epoch(state, newest) && is_set_unchanged(state, newest, newest.current()) &&
      (!is_handoff_possible(newest) || is_set_unchanged(state, newest, newest.pending()))) {
    return true;
  }
  // An ordinary rebuild adds one to the generation and loses no write.
  const bool is_rebuild = (vswitch.placement.version() >> 32) + 1 == state.store.get_generation();
  return vswitch.step.has_elapsed(vswitch.timers.adoption_started_at, kReconnectTimeout) &&
         (is_rebuild || vswitch.record.state_loss_accepted() ||
          list_unreachable_hosts(state).empty());
}

}  // namespace

void adopt_placement(const VSwitchStep& vswitch) {
  Time& started_at = vswitch.timers.adoption_started_at;
  started_at = std::min(started_at, vswitch.step.now);
  const Placement& newest = find_newest_placement(vswitch.state, vswitch.placement);
  if (!is_latest_placement(vswitch, newest)) {
    vswitch.step.schedule_retry(kMemberFailureTimeout);
    return;
  }
  Placement& edited = vswitch.edit_placement();
  // A record without an allocated epoch is itself a copy of a report.
  if (&newest == &vswitch.placement && vswitch.record.last_epoch() != 0) {
    return;
  }
  const uint64_t version = edited.version();
  edited = newest;
  edited.set_version(version);
  edited.clear_outline();
  vswitch.edit_record().clear_superseded_set();
  vswitch.edit_record().clear_previous_set();
  vswitch.edit_record().clear_move_ids();
  for (const uint64_t id : vswitch.record.move_ids()) {
    set_final_state(vswitch.step, id, proto::MoveView::STATE_ABORTED,
                    "the store was restored to a time before the end of the move");
  }
  // The store has no record of the change in progress, which may have advanced further.
  if (newest.has_pending()) {
    edited.set_phase(Placement::PHASE_ABORTING);
    edited.clear_tentative_term();
  }
  if (newest.survivor_id() != 0) {
    vswitch.edit_record().mutable_superseded_set()->set_epoch(newest.current().epoch());
  } else if (is_fenced(newest)) {
    fence_replicas(vswitch, "the store was restored to a time before the end of a recovery");
  }
  vswitch.log_event(fmt::format("adopted epoch {} with primary {} from the switches",
                                newest.current().epoch(),
                                get_primary(newest.current()).switch_name()));
}

std::string describe_adoption(const ClusterState& state, const Placement& stored) {
  constexpr size_t kMaxListedSwitches = 8;
  std::vector<std::string> names = list_unreachable_hosts(state);
  // The last known members are the likeliest to hold the state.
  const proto::ReplicaSet& set = find_newest_placement(state, stored).current();
  std::ranges::partition(names, [&](const std::string& name) {
    return std::ranges::count(set.members(), name, &proto::Member::switch_name) != 0;
  });
  names.resize(std::min(names.size(), kMaxListedSwitches));
  for (std::string& name : names) {
    name = state.describe_switch(name);
  }
  return fmt::format(
      "the store was rebuilt or restored; waiting for {}",
      names.empty() ? "the switches' reports" : fmt::format("{}", fmt::join(names, ", ")));
}

absl::Status check_placement_writes(const Step& step) {
  for (const auto& [key, record] : step.writes) {
    const RecordPointer cached = step.store.find_record(key);
    if (record && record->has_vswitch() && cached &&
        !is_confirmed(step.store, cached->vswitch().placement()) &&
        is_confirmed(step.store, record->vswitch().placement())) {
      return absl::UnavailableError(
          fmt::format("vswitch {}: {}", step.store.get_full_name(cached->vswitch()),
                      describe_adoption(step.state, cached->vswitch().placement())));
    }
  }
  return absl::OkStatus();
}

}  // namespace zinnia::reconciler
