#include "reconciler/state/cluster_state.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/address.h"
#include "reconciler/state/committed_packets.h"
#include "reconciler/state/endpoint_groups.h"

namespace zinnia::reconciler {
namespace {

const EndpointLoad& get_load(const Observations& observations, const proto::Placement& placement,
                             const proto::Member& member) {
  static const EndpointLoad empty;
  const Session* session = observations.find_session(member.incarnation());
  const EndpointLoad* load =
      session != nullptr ? find_value(session->loads, placement.vswitch_id()) : nullptr;
  return load != nullptr ? *load : empty;
}

bool is_suspecting(const Observations& observations, const proto::Member& reporter,
                   uint64_t address) {
  return observations.get_suspecting_switches(address).contains(reporter.incarnation());
}

template <typename Predicate>
bool has_move_report(const ClusterState& state, const proto::Placement& placement,
                     Predicate predicate) {
  return is_handoff_possible(placement) &&
         std::ranges::any_of(list_replicas(placement), [&](const proto::Member* member) {
           return predicate(state.get_replica_status(placement, *member));
         });
}

}  // namespace

View get_log_view(const proto::ReplicaStatus& status) {
  return {status.log_epoch(), status.log_term()};
}

bool is_discarded(const proto::VSwitchRecord& vswitch, View view) {
  return std::ranges::any_of(vswitch.discarded_views(), [&](const auto& range) {
    return view > View{range.log_epoch(), range.log_term()} && view.first < range.fence_epoch();
  });
}

std::vector<proto::Member> list_active_gateways(const proto::AttachmentRecord& attachment) {
  const proto::AttachmentUpdate& update = attachment.update();
  if (update.has_lanes()) {
    return {update.members().begin(), update.members().end()};
  }
  return {make_gateway_member(attachment)};
}

proto::Member make_gateway_member(const proto::AttachmentRecord& attachment) {
  proto::Member member;
  member.set_switch_name(attachment.update().spec().gateway());
  member.set_incarnation(attachment.update().incarnation());
  member.set_address(attachment.address());
  return member;
}

bool is_in_site_of(const ClusterState& state, const std::string& switch_name,
                   const proto::Member& member) {
  return state.get_identity(switch_name).site() == state.get_identity(member.switch_name()).site();
}

std::vector<std::string> list_members_in_site_of(const ClusterState& state,
                                                 const proto::ReplicaSet& set,
                                                 ReplicaId replica_id) {
  const auto origin = std::ranges::find(set.members(), replica_id, &proto::Member::replica_id);
  std::vector<std::string> names;
  for (const proto::Member& member : set.members()) {
    if (origin != set.members().end() && member.replica_id() != replica_id &&
        is_in_site_of(state, member.switch_name(), *origin)) {
      names.push_back(member.switch_name());
    }
  }
  return names;
}

const proto::Hello& ClusterState::get_identity(const std::string& switch_name) const {
  const proto::SwitchRecord* record = store.find_switch(switch_name);
  return record != nullptr ? record->identity() : proto::Hello::default_instance();
}

proto::Member ClusterState::make_member(const std::string& switch_name) const {
  const proto::Hello& identity = get_identity(switch_name);
  proto::Member member;
  member.set_switch_name(switch_name);
  member.set_incarnation(identity.incarnation());
  member.set_address(identity.address());
  member.set_reads_refresh_sections(identity.reads_refresh_sections());
  return member;
}

std::string ClusterState::describe_switch(const std::string& switch_name) const {
  return switch_name + " on machine " + get_identity(switch_name).machine();
}

std::string ClusterState::describe_address(uint64_t address) const {
  const auto& switches = store.get_indexes().sites_by_address.get_values(address);
  return switches.empty() ? format_address({address}) : switches.begin()->second;
}

void ClusterState::erase_unregistered_sessions() {
  std::set<IncarnationId> incarnations;
  for (const auto& [incarnation, session] : observations.get_sessions()) {
    if (!session.connection) {
      incarnations.insert(incarnation);
    }
  }
  for (const proto::StoreRecord* record : store.list_records(kSwitchPrefix)) {
    incarnations.erase(record->switch_record().identity().incarnation());
  }
  for (const IncarnationId& incarnation : incarnations) {
    observations.erase_session(incarnation);
  }
}

Liveness ClusterState::get_liveness(const proto::Member& member) const {
  if (is_gone(member)) {
    return Liveness::kRestarted;
  }
  const bool is_suspected = std::ranges::any_of(
      observations.get_suspecting_switches(member.address()), [&](const IncarnationId& reporter) {
        return !is_suspecting(observations, member,
                              observations.find_session(reporter)->identity.address());
      });
  if (is_reachable(member)) {
    return is_suspected || observations.has_unrefuted_suspicion(
                               *observations.find_session(member.incarnation()))
               ? Liveness::kSuspected
               : Liveness::kAlive;
  }
  return is_suspected ? Liveness::kUnresponsive : Liveness::kDisconnected;
}

bool ClusterState::is_gone(const proto::Member& member) const {
  return get_identity(member.switch_name()).incarnation() != member.incarnation();
}

bool ClusterState::is_reachable(const proto::Member& member) const {
  return get_unreachable_since(member) == kNever;
}

absl::Status ClusterState::check_feature_level(FeatureLevel level, std::string_view feature) const {
  if (get_feature_level() >= level) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      fmt::format("{} needs feature level {}, but level {} is active; upgrade every switch and "
                  "controller, then run `zinnia upgrade finalize`",
                  feature, level, get_feature_level()));
}

const proto::BarrierRecord* ClusterState::find_barrier(const std::string& replica_name) const {
  const RecordPointer record = store.find_record(make_key(kBarrierPrefix, replica_name));
  return record && record->has_barrier() ? &record->barrier() : nullptr;
}

bool ClusterState::is_reachable_only_elsewhere(const MemberList& members) const {
  const auto reaches_all = [&](const std::string& replica_name) {
    const proto::BarrierRecord* record = find_barrier(replica_name);
    return record != nullptr && std::ranges::none_of(members, [&](const proto::Member* member) {
             return member->incarnation().empty() || is_gone(*member) ||
                    std::ranges::binary_search(record->unreachable_incarnations(),
                                               member->incarnation());
           });
  };
  return !std::ranges::all_of(members, [&](const auto* member) { return is_reachable(*member); }) &&
         std::ranges::any_of(other_replica_names, reaches_all);
}

bool ClusterState::are_all_switches_reachable() const {
  return std::ranges::all_of(store.list_records(kSwitchPrefix), [&](const auto* record) {
    return is_reachable(make_member(record->switch_record().identity().name()));
  });
}

bool ClusterState::is_responsive(const proto::Member& member) const {
  const Session* session = observations.find_session(member.incarnation());
  const auto is_refuted = [&](const IncarnationId& incarnation) {
    const Session& reporter = *observations.find_session(incarnation);
    return session->last_heard > reporter.suspicions.at(member.address()) ||
           is_suspecting(observations, member, reporter.identity.address());
  };
  return is_reachable(member) && !observations.has_unrefuted_suspicion(*session) &&
         std::ranges::all_of(observations.get_suspecting_switches(member.address()), is_refuted);
}

Time ClusterState::get_unreachable_since(const proto::Member& member) const {
  const Session* session = observations.find_session(member.incarnation());
  if (session == nullptr) {
    return Time::min();
  }
  return session->reachable ? kNever : session->last_heard;
}

bool ClusterState::is_path_broken(const proto::Member& first, const proto::Member& second) const {
  return is_suspecting(observations, first, second.address()) ||
         is_suspecting(observations, second, first.address());
}

const proto::VSwitchStatus& ClusterState::get_switch_status(const proto::Placement& placement,
                                                            const proto::Member& member) const {
  const Session* session = observations.find_session(member.incarnation());
  const proto::VSwitchStatus* status =
      session != nullptr ? find_value(session->vswitches, placement.vswitch_id()) : nullptr;
  return status != nullptr ? *status : proto::VSwitchStatus::default_instance();
}

const proto::ReplicaStatus& ClusterState::get_replica_status(const proto::Placement& placement,
                                                             const proto::Member& member) const {
  const auto& replicas = get_switch_status(placement, member).replicas();
  const auto found =
      std::ranges::find(replicas, member.replica_id(), &proto::ReplicaStatus::replica_id);
  return found != replicas.end() ? *found : proto::ReplicaStatus::default_instance();
}

const proto::AttachmentStatus& ClusterState::get_attachment_status(
    const proto::AttachmentRecord& attachment) const {
  return get_attachment_status(attachment, make_gateway_member(attachment));
}

const proto::AttachmentStatus& ClusterState::get_attachment_status(
    const proto::AttachmentRecord& attachment, const proto::Member& member) const {
  const Session* session = observations.find_session(member.incarnation());
  const proto::AttachmentStatus* status =
      session != nullptr ? find_value(session->attachments, attachment.update().attachment_id())
                         : nullptr;
  return status != nullptr ? *status : proto::AttachmentStatus::default_instance();
}

bool ClusterState::has_complete_replica(const proto::Placement& placement,
                                        const proto::Member& member) const {
  return get_replica_status(placement, member).role() != proto::ReplicaStatus::ROLE_LEARNER;
}

const proto::Member& ClusterState::get_acting_primary(const proto::Placement& placement) const {
  const proto::Member* primary = &get_primary(placement.current());
  View latest_view = placement.survivor_id() != 0
                         ? View{placement.fence_epoch(), 1}
                         : View{placement.current().epoch(), placement.current().term()};
  for (const proto::Member* member : list_replicas(placement)) {
    const proto::ReplicaStatus& status = get_replica_status(placement, *member);
    if (status.role() == proto::ReplicaStatus::ROLE_PRIMARY && get_log_view(status) > latest_view) {
      primary = member;
      latest_view = get_log_view(status);
    }
  }
  return *primary;
}

const proto::ReplicaStatus& ClusterState::get_primary_status(
    const proto::Placement& placement) const {
  const proto::Member& primary = get_acting_primary(placement);
  const proto::ReplicaStatus& status = get_replica_status(placement, primary);
  const bool is_current =
      !is_gone(primary) && is_reachable(primary) &&
      status.role() == proto::ReplicaStatus::ROLE_PRIMARY &&
      status.log_epoch() >= std::max(placement.current().epoch(), placement.fence_epoch());
  return is_current ? status : proto::ReplicaStatus::default_instance();
}

bool ClusterState::is_lagging(const proto::Placement& placement,
                              const proto::Member& member) const {
  return std::ranges::count(get_primary_status(placement).lagging_replica_ids(),
                            member.replica_id()) != 0;
}

const proto::ReplicaSet* ClusterState::find_observed_set(const proto::Placement& placement) const {
  const proto::ReplicaSet& resumption_set = placement.resumption_set();
  // A controller of release 0.2.0 keeps the field beyond a later set or survivor.
  const bool is_current =
      resumption_set.epoch() >
      (placement.survivor_id() != 0 ? placement.fence_epoch() : placement.current().epoch());
  for (const proto::Member& member : resumption_set.members()) {
    if (is_current && get_replica_status(placement, member).log_epoch() == resumption_set.epoch()) {
      return &resumption_set;
    }
  }
  const bool has_moved = has_move_report(*this, placement, [&](const proto::ReplicaStatus& status) {
    return status.log_epoch() == placement.pending().epoch();
  });
  return has_moved ? &placement.pending() : nullptr;
}

bool ClusterState::is_handoff_refused(const proto::Placement& placement) const {
  return has_move_report(*this, placement, [&](const proto::ReplicaStatus& status) {
    return status.refused_epoch() >= placement.pending().epoch();
  });
}

bool ClusterState::is_backup_healthy(const proto::Placement& placement,
                                     const proto::Member& backup) const {
  return !is_gone(backup) && is_reachable(backup) && has_complete_replica(placement, backup) &&
         !get_replica_status(placement, backup).lacks_majority() &&
         !is_lagging(placement, backup) &&
         std::ranges::count(get_primary_status(placement).unreachable_replica_ids(),
                            backup.replica_id()) == 0;
}

Resources ClusterState::get_demand(const proto::Placement& placement) const {
  Resources demand;
  for (const proto::Member* member : list_named_members(placement)) {
    if (is_reachable(*member)) {
      demand.raise_to(get_load(observations, placement, *member).resources);
    }
  }
  // The traffic of an unreachable primary resumes on the backup that a failover promotes.
  const auto& members = placement.current().members();
  const auto reachable_count = std::ranges::count_if(
      members, [&](const proto::Member& member) { return is_reachable(member); });
  if (const Resources* rates = observations.find_primary_rates(placement.vswitch_id());
      rates != nullptr &&
      (is_reachable(get_primary(placement.current())) || 2 * reachable_count >= members.size())) {
    demand.raise_to(*rates);
  }
  // Only the CPU share, which never prevents a repair or a recovery.
  demand.cpu = std::max(demand.cpu, get_commitment(placement).cpu);
  return demand;
}

Resources ClusterState::get_commitment(const proto::Placement& placement) const {
  const proto::VSwitchRecord* vswitch =
      store.get_indexes().contract_slice_ids.contains(placement.slice_id())
          ? store.find_vswitch(placement.vswitch_id())
          : nullptr;
  return vswitch == nullptr
             ? Resources()
             : get_committed_demand(store, sum_committed_packets(store.get_config(*vswitch)),
                                    get_identity(get_primary(placement.current()).switch_name()));
}

uint64_t ClusterState::count_copied_entries(const proto::Placement& placement, bool total) const {
  uint64_t entry_count = 0;
  for (const proto::Learner& learner : placement.learners()) {
    const proto::Member& member = learner.member();
    uint64_t copied = get_replica_status(placement, member).entries_copied();
    if (!has_complete_replica(placement, member)) {
      copied = std::max(copied, get_load(observations, placement, member).entries_copied);
    }
    entry_count = total ? entry_count + copied : std::max(entry_count, copied);
  }
  return entry_count;
}

std::vector<proto::Member> ClusterState::list_senders(const proto::VSwitchRecord& vswitch) const {
  std::vector<proto::Member> senders;
  for (const EndpointId id : list_peer_ids(store, vswitch)) {
    if (const proto::VSwitchRecord* neighbor = store.find_vswitch(id)) {
      senders.push_back(get_acting_primary(neighbor->placement()));
    } else if (const proto::AttachmentRecord* attachment = store.find_attachment(id)) {
      std::ranges::move(list_active_gateways(*attachment), std::back_inserter(senders));
    }
  }
  return senders;
}

}  // namespace zinnia::reconciler
