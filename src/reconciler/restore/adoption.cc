#include "reconciler/restore/adoption.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/replicas/majority_reports.h"
#include "reconciler/replicas/port_quarantines.h"
#include "reconciler/replicas/vswitch_step.h"
#include "reconciler/restore/map_adoption.h"
#include "reconciler/restore/slice_adoption.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/operation_records.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

using proto::Placement;

constexpr Duration kEmptyFabricCheckInterval = 1s;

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

// Whether a chain of reported links leads from a connected gateway to vswitch `id`. A neighbor may
// have been cut off and replaced too, so the chain passes only through sets that are still in use.
bool is_linked_to_gateway(const ClusterState& state, const proto::SliceRecord& slice,
                          EndpointId id) {
  std::map<EndpointId, Epoch> linked_epochs;
  std::vector<EndpointId> queue;
  const auto add_link = [&](const proto::LinkStatus& link) {
    if (link.peer_epoch() != 0) {
      const auto [entry, is_new] = linked_epochs.emplace(link.peer_id(), 0);
      entry->second = std::max(entry->second, link.peer_epoch());
      if (is_new) {
        queue.push_back(link.peer_id());
      }
    }
  };
  for (const EndpointId attachment_id : slice.attachment_ids()) {
    for (const auto& [gateway, status] :
         list_attachment_reports(state, slice.id(), attachment_id)) {
      if (state.is_reachable(gateway)) {
        add_link(status->link());
        std::ranges::for_each(status->shard_links(), add_link);
      }
    }
  }
  for (size_t index = 0; index < queue.size() && !linked_epochs.contains(id); ++index) {
    Placement unknown;
    unknown.set_slice_id(slice.id());
    unknown.set_vswitch_id(queue[index]);
    const proto::VSwitchRecord* stored = state.store.find_vswitch(queue[index]);
    const Placement& newest =
        find_newest_placement(state, stored != nullptr ? stored->placement() : unknown);
    if (linked_epochs.at(queue[index]) <= get_latest_epoch(newest)) {
      for (const proto::Member* member : list_replicas(newest)) {
        std::ranges::for_each(state.get_replica_status(newest, *member).links(), add_link);
      }
    }
  }
  return linked_epochs.contains(id);
}

bool are_gateways_reachable(const ClusterState& state, const proto::SliceRecord& slice) {
  return std::ranges::all_of(slice.spec().attachments(), [&](const auto& attachment) {
    return std::ranges::all_of(
        list_allowed_gateways(state.store, attachment),
        [&](const std::string& name) { return state.is_reachable(state.make_member(name)); });
  });
}

// The store does not know the switches that joined after the backup, and only a gateway can tell of
// a set on those.
bool are_hosts_and_gateway_connected(const ClusterState& state, const proto::SliceRecord& slice) {
  return state.totals.get_unreachable_hosts().empty() &&
         (has_reported_attachment(state, slice) || are_gateways_reachable(state, slice));
}

// A recovery replaces members that are cut off, and those go on reporting their set. Only the
// neighbors and the later set know of it. A gateway may have been cut off with the former members,
// so the other gateways get time to connect.
bool may_have_missed_recovery(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                              bool has_timed_out) {
  const proto::SliceRecord& slice = state.store.get_slice_of(vswitch);
  if (state.store.is_lossless_since(vswitch.placement().version()) ||
      (has_timed_out && are_hosts_and_gateway_connected(state, slice))) {
    return false;
  }
  return !(has_timed_out || are_gateways_reachable(state, slice)) ||
         !is_linked_to_gateway(state, slice, vswitch.placement().vswitch_id());
}

// Starts with the members of `set`, which are the likeliest to hold the state.
std::vector<std::string> list_first_unreachable_hosts(const ClusterState& state,
                                                      const proto::ReplicaSet& set) {
  constexpr size_t kMaxListedSwitches = 8;
  const std::set<FleetTotals::HostKey>& hosts = state.totals.get_unreachable_hosts();
  std::vector<std::string> names;
  for (const proto::Member& member : set.members()) {
    if (hosts.contains({state.get_identity(member.switch_name()).site(), member.switch_name()})) {
      names.push_back(member.switch_name());
    }
  }
  std::ranges::sort(names);
  for (auto host = hosts.begin(); host != hosts.end() && names.size() < kMaxListedSwitches;
       ++host) {
    if (std::ranges::count(names, host->second) == 0) {
      names.push_back(host->second);
    }
  }
  return names;
}

bool holds_earlier_endpoint(const StoreCache& store, const Session& session) {
  const auto is_earlier = [&](const auto& entry) { return !store.is_current(entry.first); };
  return std::ranges::any_of(session.vswitches, is_earlier) ||
         std::ranges::any_of(session.attachments, is_earlier);
}

absl::Status make_unconfirmed_error(const ClusterState& state, const std::string& slice_name,
                                    const std::string& endpoint, const std::string& cause) {
  return is_slice_outdated(state, *state.store.find_slice(slice_name))
             ? absl::FailedPreconditionError(fmt::format("{}: {}", endpoint, kOutdatedSliceMessage))
             : absl::UnavailableError(fmt::format("{}: {}", endpoint, cause));
}

// A member that started after the backup would look restarted until it is registered.
bool has_unregistered_member(const ClusterState& state, const Placement& placement) {
  return std::ranges::any_of(list_named_members(placement), [&](const proto::Member* member) {
    return state.is_reachable(*member) && state.is_gone(*member);
  });
}

void replace_placement(const VSwitchStep& vswitch, const Placement& newest,
                       uint32_t state_loss_count) {
  Placement& edited = vswitch.edit_placement();
  const uint64_t version = edited.version();
  edited = newest;
  edited.set_version(version);
  edited.set_state_loss_count(state_loss_count);
  edited.clear_outline();
  // An `apply` may have added some since the restore.
  merge_port_quarantines(vswitch.placement.port_quarantines(), *edited.mutable_port_quarantines());
  if (newest.generation() > vswitch.placement.generation()) {
    vswitch.edit_record().set_state_lost_at_s(vswitch.step.unix_time_s);
    vswitch.edit_record().clear_lost_copy_age_s();
  }
  vswitch.edit_record().clear_superseded_set();
  vswitch.edit_record().clear_previous_set();
  vswitch.edit_record().clear_move_ids();
  if (&newest != &vswitch.placement) {
    *vswitch.edit_record().mutable_home_switches() = newest.outline().home_switches();
  }
  if (newest.outline().has_displaced_from_site()) {
    vswitch.edit_record().set_displaced_from_site(newest.outline().displaced_from_site());
  }
  for (const uint64_t id : vswitch.record.move_ids()) {
    set_final_state(vswitch.step, id, proto::MoveView::STATE_ABORTED,
                    "the store was restored to a time before the end of the move");
    // The operation may have succeeded in a lost write, and a drain may then have emptied its
    // sources. `rolling_back` lets it end without further rollbacks.
    const StoreCache& store = vswitch.state.store;
    const auto* operation = store.find_operation(store.find_move(id)->view().operation_id());
    if (operation != nullptr && operation->atomic() &&
        !store.is_lossless_since(vswitch.placement.version())) {
      vswitch.step.edit_operation(*operation).set_rolling_back(true);
    }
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

}  // namespace

bool is_state_loss_accepted(const StoreCache& store, const proto::VSwitchRecord& vswitch) {
  return vswitch.state_loss_accepted() &&
         store.is_lossless_since(
             std::max(vswitch.placement().version(),
                      uint64_t{vswitch.state_loss_accepted_generation()} << 32));
}

bool has_unrecorded_state_loss(const ClusterState& state, const Placement& stored) {
  return !is_confirmed(state.store, stored) &&
         find_newest_placement(state, stored).generation() > stored.generation();
}

bool is_of_replaced_slice(const ClusterState& state, const proto::VSwitchRecord& vswitch) {
  const proto::SliceRecord& slice = state.store.get_slice_of(vswitch);
  return !is_confirmed(state.store, vswitch.placement()) &&
         (state.observations.get_reporting_switches(vswitch.placement().vswitch_id()).empty()
              ? is_slice_recreated(state, slice)
              : has_serving_successor(state, slice));
}

bool can_adopt_placement(const Step& step, const proto::VSwitchRecord& vswitch) {
  const ClusterState& state = step.state;
  const Placement& newest = find_newest_placement(state, vswitch.placement());
  const MemberList replicas = list_replicas(newest);
  if (is_superseded(state, newest) || has_unregistered_member(state, newest) ||
      has_serving_successor(state, state.store.get_slice_of(vswitch))) {
    return false;
  }
  const bool has_timed_out = step.now >= state.generation_loaded_at + kReconnectTimeout;
  if (has_timed_out && is_state_loss_accepted(state.store, vswitch)) {
    return true;
  }
  if (find_latest_link(state, state.store.get_slice_of(vswitch), newest.vswitch_id()).peer_epoch() >
      get_latest_epoch(newest)) {
    return false;
  }
  if (is_reported_by_majority(state, newest) &&
      !may_have_missed_recovery(state, vswitch, has_timed_out)) {
    return true;
  }
  if (!has_timed_out) {
    return false;
  }
  if (state.store.is_lossless_since(vswitch.placement().version()) ||
      is_empty_fabric_recorded(state.store)) {
    return true;
  }
  // A running member without a replica has released it to a later set, and switches that joined
  // after the backup may hold that set.
  const auto holds_replica = [&](const proto::Member& member) {
    return state.get_replica_status(newest, member).replica_id() != 0;
  };
  const auto& members = newest.current().members();
  return !has_unknown_epoch(state, newest) && std::ranges::any_of(members, holds_replica) &&
         std::ranges::all_of(members,
                             [&](const proto::Member& member) {
                               return holds_replica(member) || state.is_gone(member);
                             }) &&
         std::ranges::all_of(replicas,
                             [&](const proto::Member* member) {
                               return state.store.find_switch(member->switch_name()) != nullptr;
                             }) &&
         are_hosts_and_gateway_connected(state, state.store.get_slice_of(vswitch));
}

bool is_empty_fabric_recorded(const StoreCache& store) {
  const uint64_t generation = store.get_meta().empty_fabric_generation();
  return generation != 0 && store.is_lossless_since(generation << 32);
}

void record_empty_fabric(Step& step) {
  const ClusterState& state = step.state;
  bool has_unconfirmed_vswitch = false;
  bool have_all_restarted = true;
  for (const proto::StoreRecord* record : step.store.list_records(kVSwitchPrefix)) {
    const Placement& placement = record->vswitch().placement();
    if (!is_confirmed(step.store, placement)) {
      has_unconfirmed_vswitch = true;
      have_all_restarted = have_all_restarted &&
                           std::ranges::all_of(placement.current().members(),
                                               std::bind_front(&ClusterState::is_gone, &state));
    }
  }
  if (!has_unconfirmed_vswitch || is_empty_fabric_recorded(step.store)) {
    return;
  }
  step.schedule_retry(kEmptyFabricCheckInterval);
  if (step.has_elapsed(state.generation_loaded_at, kReconnectTimeout) && have_all_restarted &&
      state.are_all_switches_reachable() &&
      std::ranges::none_of(state.observations.get_sessions(), [&](const auto& entry) {
        return holds_earlier_endpoint(step.store, entry.second);
      })) {
    step.edit_record(kMetaKey).mutable_meta()->set_empty_fabric_generation(
        step.store.get_generation());
    step.events.emplace_back("every switch has restarted, so the stored slices start again");
  }
}

void adopt_placement(const VSwitchStep& vswitch) {
  const proto::SliceRecord& slice = vswitch.state.store.get_slice_of(vswitch.record);
  if (!can_adopt_placement(vswitch.step, vswitch.record) ||
      is_slice_outdated(vswitch.state, slice) ||
      needs_map_adoption(vswitch.state, get_vswitch_entry(slice, vswitch.placement.vswitch_id()))) {
    vswitch.step.schedule_retry(kMemberFailureTimeout);
    return;
  }
  const Placement& newest = find_newest_placement(vswitch.state, vswitch.placement);
  // An update of the slice does not edit an unconfirmed record.
  vswitch.step.require_unchanged(make_key(kSlicePrefix, vswitch.record.slice_name()));
  Placement& edited = vswitch.edit_placement();
  vswitch.edit_record().set_state_loss_accepted(
      is_state_loss_accepted(vswitch.state.store, vswitch.record));
  const uint32_t state_loss_count =
      vswitch.state.store.is_lossless_since(vswitch.placement.version()) ||
              is_reported_by_majority(vswitch.state, newest)
          ? newest.state_loss_count()
          : kUnknownStateLossCount;
  edited.set_state_loss_count(state_loss_count);
  // A record without an allocated epoch is itself a copy of a report.
  if (&newest == &vswitch.placement && vswitch.record.last_epoch() != 0) {
    return;
  }
  replace_placement(vswitch, newest, state_loss_count);
}

const Placement* find_lost_recovery(const ClusterState& state, const Placement& stored) {
  const Epoch stored_epoch = get_latest_epoch(stored);
  if (state.store.is_lossless_since(stored_epoch)) {
    return nullptr;
  }
  const Placement* newest = nullptr;
  for (const IncarnationId& incarnation :
       state.observations.get_reporting_switches(stored.vswitch_id())) {
    const Session& session = *state.observations.find_session(incarnation);
    const Placement* reported = find_value(session.placements, stored.vswitch_id());
    if (reported != nullptr && session.vswitches.contains(stored.vswitch_id()) &&
        reported->slice_id() == stored.slice_id() &&
        !state.store.is_lossless_since(reported->version()) &&
        reported->generation() > stored.generation() &&
        get_latest_epoch(*reported) > stored_epoch &&
        (newest == nullptr || reported->version() > newest->version())) {
      newest = reported;
    }
  }
  return newest;
}

void adopt_lost_recovery(const VSwitchStep& vswitch) {
  const ClusterState& state = vswitch.state;
  const Placement* later = find_lost_recovery(state, vswitch.placement);
  if (later == nullptr) {
    return;
  }
  const proto::SliceRecord& slice = state.store.get_slice_of(vswitch.record);
  if (!is_reported_by_majority(state, *later) || has_unregistered_member(state, *later) ||
      find_latest_link(state, slice, later->vswitch_id()).peer_epoch() > get_latest_epoch(*later) ||
      is_slice_outdated(state, slice) ||
      needs_map_adoption(state, get_vswitch_entry(slice, later->vswitch_id()))) {
    vswitch.step.schedule_retry(kMemberFailureTimeout);
    return;
  }
  vswitch.edit_record().clear_state_loss_accepted();
  replace_placement(vswitch, *later, later->state_loss_count());
}

std::string describe_adoption(const ClusterState& state, const proto::VSwitchRecord& vswitch) {
  if (is_of_replaced_slice(state, vswitch)) {
    return "the store was rebuilt or restored, and the switches run a later slice of this name; "
           "`zinnia apply` adopts it";
  }
  std::vector<std::string> names = list_first_unreachable_hosts(
      state, find_newest_placement(state, vswitch.placement()).current());
  if (names.empty() && are_hosts_and_gateway_connected(state, state.store.get_slice_of(vswitch))) {
    return fmt::format(
        "the store was rebuilt or restored; waiting for the switches' reports. If the slice was "
        "deleted after the backup, delete it again; if its switches are lost, run `zinnia recover "
        "{} --accept-state-loss`",
        vswitch.slice_name());
  }
  for (std::string& name : names) {
    name = state.describe_switch(name);
  }
  if (names.empty()) {
    names.emplace_back("a gateway that holds an attachment of the slice");
  }
  return fmt::format(
      "the store was rebuilt or restored; waiting for {}, or for `zinnia recover {} "
      "--accept-state-loss`",
      fmt::join(names, ", "), vswitch.slice_name());
}

absl::Status check_placement_writes(const Step& step) {
  const StoreCache& store = step.store;
  for (const auto& [key, record] : step.writes) {
    const RecordPointer cached = store.find_record(key);
    if (!record || !cached) {
      continue;
    }
    if (const proto::VSwitchRecord& vswitch = cached->vswitch();
        !is_confirmed(store, vswitch.placement()) &&
        is_confirmed(store, record->vswitch().placement())) {
      return make_unconfirmed_error(step.state, vswitch.slice_name(),
                                    "vswitch " + store.get_full_name(vswitch),
                                    describe_adoption(step.state, vswitch));
    }
    if (const proto::AttachmentRecord& attachment = cached->attachment();
        !store.is_current(attachment.update().version()) &&
        store.is_current(record->attachment().update().version()) &&
        !step.adopted_ids.contains(attachment.update().attachment_id())) {
      return make_unconfirmed_error(step.state, attachment.slice_name(),
                                    "attachment " + get_full_name(attachment),
                                    kUnconfirmedAttachmentMessage);
    }
  }
  return absl::OkStatus();
}

}  // namespace zinnia::reconciler
