#include "reconciler/fleet/candidates.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/sort_by_key.h"
#include "reconciler/fleet/chains.h"
#include "reconciler/fleet/copy_failures.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/fleet/name_checks.h"
#include "reconciler/fleet/written_levels.h"
#include "reconciler/state/settings.h"

namespace zinnia::reconciler {
namespace {

// Other sites are searched until they have supplied this many machines without a failed copy, which
// keeps the cost of a move independent of the number of sites.
constexpr size_t kRemoteMachineLimit = 16;

void add_load(Candidate& candidate, const Resources& demand, bool is_primary) {
  candidate.usage += is_primary ? demand : get_backup_demand(demand);
  candidate.primary_count += is_primary ? 1 : 0;
  ++candidate.replica_count;
}

absl::Status check_in_service(const ClusterState& state, const std::string& name,
                              bool allows_standby) {
  const proto::Hello& identity = state.get_identity(name);
  return (allows_standby ? !is_cordoned(state.store, identity)
                         : is_in_service(state.store, identity))
             ? check_written_level(state, name)
             : absl::FailedPreconditionError(
                   fmt::format("switch {} is {}; `zinnia uncordon` returns it to service", name,
                               is_cordoned(state.store, identity) ? "cordoned" : "on standby"));
}

// Sites at equal or unknown distance follow `origin` cyclically, which spreads remote backups.
std::vector<std::pair<double, const std::string*>> list_sites_by_distance(
    const ClusterState& state, const std::string& origin) {
  std::vector<std::pair<double, const std::string*>> sites;
  for (const auto& [site, names] : state.store.get_indexes().switches_by_site.get_entries()) {
    sites.emplace_back(state.load_history.get_site_rtt_ms(state.store, origin, site), &site);
  }
  sort_by_key(sites,
              [&](const auto& site) { return std::pair(site.first, *site.second < origin); });
  return sites;
}

}  // namespace

absl::Status check_connection(const ClusterState& state, const std::string& name) {
  const proto::Member process = state.make_member(name);
  return state.is_reachable_only_elsewhere({&process})
             ? absl::UnavailableError(fmt::format(
                   "switch {} is connected only to other controllers; nothing was changed", name))
             : absl::OkStatus();
}

absl::Status defer_refusal(const ClusterState& state, const absl::Status& status) {
  return state.may_have_partial_view &&
                 (absl::IsFailedPrecondition(status) || absl::IsResourceExhausted(status))
             ? absl::UnavailableError(fmt::format("{}; other controllers reach more switches",
                                                  std::string(status.message())))
             : status;
}

absl::Status check_host_switch(const ClusterState& state, const std::string& name) {
  const proto::SwitchRecord* record = state.store.find_switch(name);
  if (record == nullptr) {
    return check_switch_name(state.store, name);
  }
  if (record->identity().gateway()) {
    return absl::FailedPreconditionError(
        fmt::format("switch {} is a gateway and cannot host a vswitch", name));
  }
  if (!state.is_reachable(state.make_member(name))) {
    absl::Status status =
        state.may_have_partial_view ? check_connection(state, name) : absl::OkStatus();
    status.Update(absl::FailedPreconditionError(fmt::format("switch {} is not connected", name)));
    return status;
  }
  return absl::OkStatus();
}

Resources get_capacity(const proto::Hello& identity) {
  return {identity.capacity().flows(), identity.capacity().packets_per_s(),
          identity.capacity().memory_bytes()};
}

Candidate ReplicaSelector::make_candidate(const proto::Placement& placement,
                                          const std::string& name) const {
  const proto::Hello& identity = state_.get_identity(name);
  const IncarnationId& incarnation = identity.incarnation();
  const Candidate* reservation = find_value(reservations_, name);
  Candidate candidate = reservation != nullptr ? *reservation : Candidate{};
  candidate.name = name;
  candidate.site = identity.site();
  candidate.machine = identity.machine();
  candidate.rack = identity.rack();
  candidate.capacity = get_capacity(identity);
  candidate.is_standby = reservation == nullptr && is_on_standby(state_.store, identity);
  candidate.holds_replica = find_member(placement.current(), incarnation) != nullptr;
  candidate.is_primary = get_primary(placement.current()).incarnation() == incarnation;
  SwitchTotals totals = state_.totals.get_switch_totals(incarnation, placement.vswitch_id());
  candidate.usage += totals.usage;
  candidate.primary_count += totals.primary_count;
  candidate.replica_count += totals.replica_count;
  candidate.backup_peers = std::move(totals.backup_peers);
  return candidate;
}

bool ReplicaSelector::is_selectable(const proto::VSwitchRecord& vswitch,
                                    const PlacementRequest& request,
                                    const std::string& name) const {
  const proto::Placement& placement = vswitch.placement();
  const proto::Member process = state_.make_member(name);
  if (!state_.is_reachable(process) || excluded_switches_.contains(name)) {
    return false;
  }
  if (const proto::Member* member = find_member(placement.current(), process.incarnation())) {
    return !state_.is_lagging(placement, *member) &&
           !state_.is_path_broken(get_primary(placement.current()), *member);
  }
  if (is_cordoned(state_.store, state_.get_identity(name)) ||
      !check_written_level(state_, name).ok()) {
    return false;
  }
  // A restarted switch lacks the keys to answer probes that are meant for its predecessor. Those
  // suspicions end only when a repair, which may need this switch, has removed the predecessor.
  const StoreIndexes& indexes = state_.store.get_indexes();
  if ((are_suspicions_ignored_ && state_.is_responsive(process)) ||
      indexes.vswitches_by_address.get_values(process.address()).size() >
          indexes.vswitches_by_incarnation.get_values(process.incarnation()).size()) {
    return true;
  }
  return state_.get_liveness(process) == Liveness::kAlive &&
         !state_.is_path_broken(state_.make_member(request.primary), process);
}

std::vector<Candidate> ReplicaSelector::collect_candidates(const proto::VSwitchRecord& vswitch,
                                                           const PlacementRequest& request) const {
  std::set<std::string> names(request.required_backups.begin(), request.required_backups.end());
  std::set<std::string> remote_machines;
  const auto add_if_selectable = [&](const std::string& name) {
    const bool selectable = is_selectable(vswitch, request, name);
    if (selectable) {
      names.insert(name);
    }
    return selectable;
  };
  std::string site = request.site;
  if (!request.primary.empty()) {
    names.insert(request.primary);
    site = state_.get_identity(request.primary).site();
  }
  for (const proto::Member& member : vswitch.placement().current().members()) {
    if (!state_.is_gone(member)) {
      add_if_selectable(member.switch_name());
    }
  }
  if (request.primary.empty() || request.required_backups.size() < request.backup_count) {
    for (const auto& [rtt_ms, other_site] : list_sites_by_distance(state_, site)) {
      for (const std::string& name :
           state_.store.get_indexes().switches_by_site.get_values(*other_site)) {
        if (!site.empty() && remote_machines.size() >= kRemoteMachineLimit) {
          break;
        }
        if (add_if_selectable(name) && *other_site != site &&
            get_failure_rank(state_, vswitch, name) == FailureRank()) {
          remote_machines.insert(state_.get_identity(name).machine());
        }
      }
    }
  }
  std::vector<Candidate> candidates;
  candidates.reserve(names.size());
  const std::set<std::string> stalling_machines = state_.observations.list_stalling_machines();
  for (const std::string& name : names) {
    Candidate& candidate = candidates.emplace_back(make_candidate(vswitch.placement(), name));
    candidate.rtt_ms = state_.load_history.get_site_rtt_ms(state_.store, site, candidate.site);
    if (!candidate.holds_replica) {
      candidate.failure_rank = get_failure_rank(state_, vswitch, name);
    }
    candidate.is_machine_suspected =
        stalling_machines.contains(candidate.machine) ||
        std::ranges::any_of(excluded_switches_, [&](const std::string& excluded) {
          return state_.get_identity(excluded).machine() == candidate.machine;
        });
  }
  return candidates;
}

absl::Status ReplicaSelector::check_named_switches(const proto::ReplicaSet& current,
                                                   const PlacementRequest& request,
                                                   bool allows_standby) const {
  absl::Status status;
  if (!request.primary.empty()) {
    status.Update(check_host_switch(state_, request.primary));
  }
  if (!request.primary.empty() && request.primary != get_primary(current).switch_name() &&
      request.primary != exempt_switch_) {
    status.Update(check_in_service(state_, request.primary, allows_standby));
  }
  for (const std::string& name : request.required_backups) {
    // A member that stays learns of the new set from the log, so it need not be connected.
    if (find_member(current, state_.get_identity(name).incarnation()) == nullptr) {
      status.Update(check_host_switch(state_, name));
      status.Update(check_in_service(state_, name, allows_standby));
    }
  }
  return status;
}

std::vector<std::string> ReplicaSelector::list_chain_replicas(
    const proto::VSwitchRecord& vswitch) const {
  std::vector<std::string> names;
  for (const proto::VSwitchRecord* other : list_chain(state_.store, vswitch)) {
    const proto::Placement& placement = other->placement();
    if (const auto* selection = find_value(selections_, placement.vswitch_id())) {
      return *selection;
    }
    // The target of a move, unlike that of a repair, may be slow or distant.
    const bool is_repairing = placement.has_pending() && !placement.needs_capacity_proof();
    for (const proto::Member& member :
         (is_repairing ? placement.pending() : placement.current()).members()) {
      names.push_back(member.switch_name());
    }
  }
  return names;
}

absl::StatusOr<std::vector<std::string>> ReplicaSelector::select_replicas(
    const proto::VSwitchRecord& vswitch, PlacementRequest request) {
  if (absl::Status status = check_named_switches(vswitch.placement().current(), request, true);
      !status.ok()) {
    return status;
  }
  request.demand.raise_to(state_.get_demand(vswitch.placement()));
  request.max_utilization = get_utilization_limits(get_settings(state_.store));
  if (vswitch.has_placement() && request.required_backups.size() < request.backup_count) {
    request.chain_replicas = list_chain_replicas(vswitch);
  }
  auto names = plan_placement(request, collect_candidates(vswitch, request));
  if (!names.ok()) {
    return names;
  }
  const std::string& site = state_.get_identity(names->front()).site();
  if (!vswitch.has_placement() && state_.load_history.has_pending_rtt(site) &&
      names->size() > 1 + request.required_backups.size() &&
      state_.get_identity(names->back()).site() != site) {
    return absl::AbortedError("the RTTs from site " + site + " are being measured");
  }
  for (const std::string& name : *names) {
    add_load(reservations_[name], request.demand, name == names->front());
  }
  selections_[vswitch.placement().vswitch_id()] = *names;
  return names;
}

absl::StatusOr<std::string> ReplicaSelector::select_remote_replica(
    const proto::VSwitchRecord& vswitch, const std::string& primary) {
  const std::map<std::string, Candidate> former_reservations = reservations_;
  const auto names =
      select_replicas(vswitch, {.primary = primary, .backup_count = 1, .site_diversity = true});
  if (!names.ok()) {
    return names.status();
  }
  // The primary's switch gains no load.
  reservations_.erase(primary);
  if (const Candidate* reservation = find_value(former_reservations, primary)) {
    reservations_[primary] = *reservation;
  }
  return names->back();
}

absl::StatusOr<std::vector<std::string>> ReplicaSelector::select_move_replicas(
    const proto::VSwitchRecord& vswitch, const std::string& target,
    const google::protobuf::RepeatedPtrField<std::string>& backups) {
  const proto::SliceSpec& spec = state_.store.get_slice_of(vswitch).spec();
  const PlacementRequest request{.primary = target,
                                 .required_backups = {backups.begin(), backups.end()},
                                 .backup_count = spec.backups(),
                                 .site_diversity = spec.site_diversity()};
  const absl::Status status = check_named_switches(vswitch.placement().current(), request, false);
  return status.ok() ? select_replicas(vswitch, request) : status;
}

}  // namespace zinnia::reconciler
