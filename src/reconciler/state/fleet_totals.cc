#include "reconciler/state/fleet_totals.h"

#include <cmath>

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {
namespace {

// Sums of multiples of kCpuResolution up to kMaxCpuDemand are exact in a double, so the removal of
// a contribution leaves no rounding error.
constexpr double kCpuResolution = 0x1p-24;
constexpr double kMaxCpuDemand = 1024;

// Adds `value` to `total`, or subtracts it.
template <typename Value>
void update_total(Value& total, const Value& value, bool is_added) {
  is_added ? total += value : total -= value;
}

void update_switch(SwitchTotals& totals, const IncarnationId& incarnation,
                   const proto::Placement& placement, const Resources& demand, bool is_added) {
  if (find_member(placement.current(), incarnation) == nullptr &&
      find_member(placement.pending(), incarnation) == nullptr &&
      std::ranges::none_of(placement.remote_replicas(), [&](const proto::Learner& remote) {
        return remote.member().incarnation() == incarnation;
      })) {
    return;
  }
  const bool is_current_primary = get_primary(placement.current()).incarnation() == incarnation;
  const bool is_primary =
      is_current_primary || get_primary(placement.pending()).incarnation() == incarnation;
  update_total(totals.usage, is_primary ? demand : get_backup_demand(demand), is_added);
  update_total<size_t>(totals.primary_count, is_primary ? 1 : 0, is_added);
  update_total<size_t>(totals.replica_count, 1, is_added);
  const MemberList backups = is_current_primary ? list_backups(placement.current()) : MemberList();
  for (const proto::Member* backup : backups) {
    const bool is_successor = backup == std::ranges::min(backups, {}, &proto::Member::replica_id);
    BackupPeer& peer = totals.backup_peers[backup->switch_name()];
    update_total<size_t>(peer.backup_count, 1, is_added);
    update_total<size_t>(peer.successor_count, is_successor ? 1 : 0, is_added);
    if (peer.backup_count == 0) {
      totals.backup_peers.erase(backup->switch_name());
    }
  }
}

uint64_t get_committable_setting(const RecordPointer& fleet) {
  return fleet ? fleet->fleet().settings().committable_packets_per_s() : 0;
}

}  // namespace

void FleetTotals::handle_record_change(const RecordChange& change) {
  const RecordPointer& record = change.before ? change.before : change.after;
  if (record && record->has_vswitch()) {
    invalid_vswitch_ids_.insert(record->vswitch().placement().vswitch_id());
  } else if (record && record->has_slice()) {
    // Its contracts are part of the demands.
    for (const proto::SliceRecord::VSwitch& entry : record->slice().vswitches()) {
      invalid_vswitch_ids_.insert(entry.id());
    }
  } else if (record && record->has_fleet() &&
             get_committable_setting(change.before) != get_committable_setting(change.after)) {
    for (const auto& [id, contribution] : contributions_) {
      invalid_vswitch_ids_.insert(id);
    }
  } else if (record && record->has_switch_record()) {
    const proto::Hello& identity = record->switch_record().identity();
    unreachable_hosts_.erase({identity.site(), identity.name()});
    invalid_switch_names_.insert(change.key.substr(kSwitchPrefix.size()));
  }
}

void FleetTotals::invalidate_replicas(const StoreCache& store, const IncarnationId& incarnation) {
  const auto& ids = store.get_indexes().vswitches_by_incarnation.get_values(incarnation);
  invalid_vswitch_ids_.insert(ids.begin(), ids.end());
}

void FleetTotals::handle_report(const StoreCache& store, const Session& session,
                                const proto::SwitchMessage& message) {
  if (message.has_load()) {
    invalidate_replicas(store, session.identity.incarnation());
    // The rates of a primary count even if the cached placement does not name it.
    for (const auto& [id, load] : session.loads) {
      if (load.has_complete_rate) {
        invalid_vswitch_ids_.insert(id);
      }
    }
  }
  for (const proto::VSwitchStatus& status : message.vswitches()) {
    if (status.removed()) {
      invalid_vswitch_ids_.insert(status.vswitch_id());
    }
  }
}

void FleetTotals::handle_liveness_changes(const ClusterState& state,
                                          const LivenessChanges& changes) {
  for (const IncarnationId& incarnation : changes.incarnations) {
    invalidate_replicas(state.store, incarnation);
    if (const Session* session = state.observations.find_session(incarnation)) {
      invalid_switch_names_.insert(session->identity.name());
    }
  }
}

void FleetTotals::update_members(const Contribution& contribution, bool is_added) {
  const proto::Placement& placement = contribution.record->vswitch().placement();
  const auto update_member = [&](const proto::Member& member) {
    const auto entry = totals_.try_emplace(member.incarnation()).first;
    update_switch(entry->second, member.incarnation(), placement, contribution.demand, is_added);
    if (entry->second.replica_count == 0) {
      totals_.erase(entry);
    }
  };
  std::ranges::for_each(placement.current().members(), update_member);
  for (const proto::Member& member : placement.pending().members()) {
    if (find_member(placement.current(), member.incarnation()) == nullptr) {
      update_member(member);
    }
  }
  // Both remote replicas may be on one switch.
  std::string_view last_incarnation;
  for (const proto::Learner& remote : placement.remote_replicas()) {
    const IncarnationId& incarnation = remote.member().incarnation();
    if (std::exchange(last_incarnation, incarnation) != incarnation &&
        find_member(placement.current(), incarnation) == nullptr &&
        find_member(placement.pending(), incarnation) == nullptr) {
      update_member(remote.member());
    }
  }
}

void FleetTotals::update_vswitch(const ClusterState& state, EndpointId id) {
  Contribution current{.record = state.store.find_record(make_key(kVSwitchPrefix, id))};
  if (current.record) {
    current.demand = state.get_demand(current.record->vswitch().placement());
    current.demand.cpu =
        std::round(std::min(current.demand.cpu, kMaxCpuDemand) / kCpuResolution) * kCpuResolution;
  }
  if (const auto former = contributions_.find(id); former != contributions_.end()) {
    // The load report of a backup's switch rarely changes the demand.
    if (former->second.record == current.record && former->second.demand == current.demand) {
      return;
    }
    update_members(former->second, false);
    contributions_.erase(former);
  }
  if (current.record) {
    update_members(contributions_[id] = std::move(current), true);
  }
}

void FleetTotals::apply_changes(const ClusterState& state) {
  for (const EndpointId id : std::exchange(invalid_vswitch_ids_, {})) {
    update_vswitch(state, id);
  }
  for (const std::string& name : std::exchange(invalid_switch_names_, {})) {
    const proto::SwitchRecord* record = state.store.find_switch(name);
    if (record == nullptr) {
      continue;
    }
    if (record->identity().gateway() || state.is_reachable(state.make_member(name))) {
      unreachable_hosts_.erase({record->identity().site(), name});
    } else {
      unreachable_hosts_.emplace(record->identity().site(), name);
    }
  }
}

SwitchTotals FleetTotals::get_switch_totals(const IncarnationId& incarnation,
                                            EndpointId excluded_id) const {
  const SwitchTotals* stored = find_value(totals_, incarnation);
  SwitchTotals totals = stored != nullptr ? *stored : SwitchTotals();
  if (const Contribution* excluded = find_value(contributions_, excluded_id)) {
    update_switch(totals, incarnation, excluded->record->vswitch().placement(), excluded->demand,
                  false);
  }
  return totals;
}

bool FleetTotals::matches_recomputation(const ClusterState& state) const {
  FleetTotals expected;
  for (const proto::StoreRecord* record : state.store.list_records(kVSwitchPrefix)) {
    expected.invalid_vswitch_ids_.insert(record->vswitch().placement().vswitch_id());
  }
  for (const proto::StoreRecord* record : state.store.list_records(kSwitchPrefix)) {
    expected.invalid_switch_names_.insert(record->switch_record().identity().name());
  }
  expected.apply_changes(state);
  return expected.totals_ == totals_ && expected.unreachable_hosts_ == unreachable_hosts_;
}

}  // namespace zinnia::reconciler
