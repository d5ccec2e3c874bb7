#include "reconciler/requests/views.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/address.h"
#include "reconciler/attachments/attachment_adoption.h"
#include "reconciler/attachments/gateways.h"
#include "reconciler/attachments/lane_views.h"
#include "reconciler/claims/claims.h"
#include "reconciler/claims/reservations.h"
#include "reconciler/claims/unknown_claims.h"
#include "reconciler/contracts/capacity_views.h"
#include "reconciler/fleet/detours.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/health/blockers.h"
#include "reconciler/health/health.h"
#include "reconciler/health/placement_problems.h"
#include "reconciler/health/remote_replicas.h"
#include "reconciler/replicas/stalled_links.h"
#include "reconciler/requests/operation_timing.h"
#include "reconciler/restore/slice_adoption.h"
#include "reconciler/sharding/resharding_machine.h"
#include "reconciler/sharding/scaling.h"
#include "reconciler/slices/bucket_plan.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/deletions.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/operation_records.h"
#include "reconciler/state/record_scan.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/state/switch_records.h"
#include "spec/attachment_spec.h"
#include "spec/request_text.h"

namespace zinnia::reconciler {
namespace {

using proto::Health;
using proto::Placement;

constexpr int kMaxListedProblems = 100;

int get_severity(Health health) {
  constexpr std::array kOrder{proto::HEALTH_PROTECTED, proto::HEALTH_DEGRADED,
                              proto::HEALTH_STARTING, proto::HEALTH_UNAVAILABLE};
  return static_cast<int>(std::ranges::find(kOrder, health) - kOrder.begin());
}

Diagnosis diagnose_attachment(const ClusterState& state,
                              const proto::AttachmentRecord* attachment) {
  if (attachment == nullptr) {
    return {proto::HEALTH_STARTING, "not created yet"};
  }
  if (!is_confirmed(state.store, *attachment)) {
    if (is_slice_outdated(state, *state.store.find_slice(attachment->slice_name()))) {
      return {proto::HEALTH_DEGRADED, kOutdatedSliceMessage};
    }
    const absl::Status status = check_stored_address(state, *attachment);
    return status.ok() ? Diagnosis{proto::HEALTH_STARTING, kUnconfirmedAttachmentMessage}
                       : Diagnosis{proto::HEALTH_UNAVAILABLE, std::string(status.message())};
  }
  const std::string& gateway = attachment->update().spec().gateway();
  const absl::Status address_status = check_stored_address(state, *attachment);
  if (!address_status.ok() && !is_gateway_confirmed(*attachment, gateway) &&
      state.is_reachable(state.make_member(gateway))) {
    return {proto::HEALTH_UNAVAILABLE, std::string(address_status.message())};
  }
  if (!state.is_reachable(make_gateway_member(*attachment))) {
    return {proto::HEALTH_UNAVAILABLE, fmt::format("gateway {} is not connected", gateway)};
  }
  const proto::AttachmentStatus& status = state.get_attachment_status(*attachment);
  if (status.version() < attachment->update().version() || status.error() == kPortOpeningMessage) {
    return {proto::HEALTH_STARTING, fmt::format("waiting for gateway {}", gateway)};
  }
  if (status.error().empty() && status.is_route_unknown()) {
    return {proto::HEALTH_DEGRADED,
            fmt::format("the route to vxlan.listen is unknown: {}, and no frame or reply shows "
                        "whether the underlay sends to gateway {}",
                        attachment->update().has_move() ? "a move is in progress"
                                                        : "the BGP session has ended",
                        gateway)};
  }
  if (status.error().empty() && !address_status.ok()) {
    return {proto::HEALTH_DEGRADED, std::string(address_status.message())};
  }
  return {status.error().empty() ? proto::HEALTH_PROTECTED : proto::HEALTH_UNAVAILABLE,
          status.error()};
}

bool is_cut_from_peers(const ClusterState& state, const proto::AttachmentRecord& attachment) {
  const proto::Member gateway = make_gateway_member(attachment);
  return std::ranges::all_of(list_peer_ids(state.store, attachment), [&](EndpointId id) {
    if (const proto::VSwitchRecord* vswitch = state.store.find_vswitch(id)) {
      return state.is_path_broken(gateway, state.get_acting_primary(vswitch->placement()));
    }
    const proto::AttachmentRecord* peer = state.store.find_attachment(id);
    return peer != nullptr && state.is_path_broken(gateway, make_gateway_member(*peer));
  });
}

RecordPointer find_planned_record(const ClusterState& state, const Step* planned,
                                  const std::string& key) {
  const auto* write = planned != nullptr ? find_value(planned->writes, key) : nullptr;
  return write != nullptr ? *write : state.store.find_record(key);
}

// The gateways whose connected process is to become a standby, and is not yet among the members.
std::vector<std::string> list_joining_standbys(const ClusterState& state,
                                               const proto::AttachmentRecord& attachment) {
  const proto::AttachmentUpdate& update = attachment.update();
  std::vector<std::string> names;
  for (const std::string& name : list_allowed_gateways(state.store, update.spec())) {
    const auto member = std::ranges::find(update.members(), name, &proto::Member::switch_name);
    if (name == update.spec().gateway() || !is_gateway_confirmed(attachment, name) ||
        (member != update.members().end() && state.is_reachable(*member))) {
      continue;
    }
    const auto is_joining = [&](const IncarnationId& incarnation) {
      const Session& session = *state.observations.find_session(incarnation);
      return session.reachable && session.identity.gateway() &&
             is_in_service(state.store, session.identity) &&
             may_open_address(state, *state.store.find_slice(attachment.slice_name()),
                              update.spec(), session.identity);
    };
    if (std::ranges::any_of(state.observations.get_incarnations(name), is_joining)) {
      names.push_back(name);
    }
  }
  return names;
}

proto::AttachmentView build_attachment_view(const ClusterState& state, EndpointId id,
                                            const std::string& slice_name,
                                            const proto::AttachmentSpec& spec,
                                            const Step* planned = nullptr) {
  const RecordPointer record = find_planned_record(state, planned, make_key(kAttachmentPrefix, id));
  const proto::AttachmentRecord* attachment = record ? &record->attachment() : nullptr;
  Diagnosis diagnosis = diagnose_attachment(state, attachment);
  proto::AttachmentView view;
  view.set_id(id);
  view.set_slice(slice_name);
  view.set_name(spec.name());
  view.set_gateway(spec.gateway());
  if (attachment != nullptr && spec.all_active()) {
    view.set_gateway(attachment->update().spec().gateway());
    view.set_health(diagnosis.health);
    view.set_detail(std::move(diagnosis.detail));
    if (is_confirmed(state.store, *attachment)) {
      add_lane_views(state, *attachment, view);
    }
    return view;
  }
  view.set_ready(diagnosis.health == proto::HEALTH_PROTECTED);
  // On a working path, another attachment's client can cause the stall, and egress continues.
  if (view.ready()) {
    if (const auto paths = list_stalled_paths(state, *attachment); !paths.empty()) {
      diagnosis = {proto::HEALTH_UNAVAILABLE, paths.front()};
      view.set_ready(!is_cut_from_peers(state, *attachment));
    }
  }
  view.set_health(diagnosis.health);
  view.set_detail(std::move(diagnosis.detail));
  if (attachment != nullptr) {
    view.set_gateway(attachment->update().spec().gateway());
    view.set_takeover_count(attachment->takeover_count());
    const proto::Member gateway = make_gateway_member(*attachment);
    view.set_has_partial_view(state.is_reachable_only_elsewhere({&gateway}));
    for (std::string& name : list_ready_standbys(state, *attachment)) {
      view.add_standbys(std::move(name));
    }
    const std::vector<std::string> joining_names = list_joining_standbys(state, *attachment);
    view.mutable_outdated_standbys()->Assign(joining_names.begin(), joining_names.end());
    for (const proto::Member& member : attachment->update().members()) {
      const proto::AttachmentStatus& status = state.get_attachment_status(*attachment, member);
      if (member.switch_name() != view.gateway() &&
          std::ranges::count(joining_names, member.switch_name()) == 0 &&
          status.version() < attachment->update().version()) {
        *(state.is_reachable(member) ? view.add_outdated_standbys()
                                     : view.add_unconfirmed_standbys()) = member.switch_name();
      }
      const std::string& error = status.error();
      if (view.detail().empty() && !error.empty()) {
        view.set_detail(fmt::format("standby {}: {}", member.switch_name(), error));
      }
    }
  }
  return view;
}

// See EndpointLocation.
EndpointId find_suspecting_vswitch(const ClusterState& state,
                                   const proto::AttachmentRecord& attachment) {
  const proto::Member gateway = make_gateway_member(attachment);
  const auto is_suspecting = [&](EndpointId id) {
    const proto::VSwitchRecord* vswitch = state.store.find_vswitch(id);
    return vswitch != nullptr &&
           state.observations.get_suspecting_switches(gateway.address())
               .contains(state.get_acting_primary(vswitch->placement()).incarnation());
  };
  const EndpointIds ids = list_peer_ids(state.store, attachment);
  return std::ranges::all_of(ids, is_suspecting) && !state.is_reachable_only_elsewhere({&gateway})
             ? ids.front()
             : 0;
}

proto::VSwitchView build_shard_view(const ClusterState& state, const proto::SliceRecord& slice,
                                    EndpointId id, const Step* planned) {
  proto::VSwitchView view;
  view.set_health(proto::HEALTH_STARTING);
  if (const RecordPointer record =
          find_planned_record(state, planned, make_key(kVSwitchPrefix, id))) {
    view = build_vswitch_view(state, record->vswitch());
  }
  view.set_name(get_shard_name(slice, id));
  return view;
}

// Whether the last two load reports of each connected member of shard `id` follow the version
// `map`.
bool has_load_of_map(const ClusterState& state, EndpointId id, const proto::EndpointGroup& map) {
  const proto::VSwitchRecord* shard = state.store.find_vswitch(id);
  return shard != nullptr &&
         std::ranges::all_of(
             shard->placement().current().members(), [&](const proto::Member& member) {
               const Session* session = state.observations.find_session(member.incarnation());
               const EndpointLoad* load =
                   session != nullptr ? find_value(session->loads, id) : nullptr;
               return !state.is_reachable(member) || load == nullptr ||
                      load->former_shard_map_version >= map.version();
             });
}

proto::VSwitchView build_sharded_view(const ClusterState& state, const proto::SliceRecord& slice,
                                      const proto::SliceRecord::VSwitch& entry,
                                      const Step* planned) {
  proto::VSwitchView view;
  view.set_name(entry.config().name());
  view.set_id(entry.id());
  view.set_health(proto::HEALTH_PROTECTED);
  view.set_config_version(UINT64_MAX);
  for (const EndpointId id : list_shard_ids(entry)) {
    const proto::VSwitchView& shard = *view.add_shards() =
        build_shard_view(state, slice, id, planned);
    // A shard that a split is creating has no flow yet.
    if (shard.health() == proto::HEALTH_STARTING &&
        count_buckets(entry.shards().bucket_owners(), get_member_index(entry.shards(), id)) == 0) {
      continue;
    }
    if (get_severity(shard.health()) > get_severity(view.health())) {
      view.set_health(shard.health());
      view.set_detail(fmt::format("shard {}: {}", shard.name(), shard.detail()));
    }
    view.set_config_version(std::min(view.config_version(), shard.config_version()));
    view.set_flow_count(view.flow_count() + shard.flow_count());
    view.set_state_bytes(view.state_bytes() + shard.state_bytes());
    view.set_packets_per_s(view.packets_per_s() + shard.packets_per_s());
    view.set_failover_count(view.failover_count() + shard.failover_count());
    view.set_state_lost_at_s(std::max(view.state_lost_at_s(), shard.state_lost_at_s()));
    view.set_active_move_id(std::max(view.active_move_id(), shard.active_move_id()));
  }
  const proto::MoveRecord* move = state.store.find_move(slice.resharding_move_id());
  if (move != nullptr && move->vswitch_id() == entry.id()) {
    view.set_active_move_id(move->view().id());
    view.set_is_load_incomplete(true);
  } else if (entry.resharded_at_s() != 0) {
    view.set_is_load_incomplete(!std::ranges::all_of(list_shard_ids(entry), [&](EndpointId id) {
      return has_load_of_map(state, id, entry.shards());
    }));
  }
  for (proto::VSwitchView& shard : *view.mutable_shards()) {
    shard.set_is_load_incomplete(shard.is_load_incomplete() || view.is_load_incomplete());
  }
  view.set_is_load_incomplete(
      std::ranges::any_of(view.shards(), &proto::VSwitchView::is_load_incomplete));
  if (std::string change = describe_pending_sharding(state.store, slice, entry);
      !change.empty() && view.health() == proto::HEALTH_PROTECTED) {
    view.set_health(proto::HEALTH_STARTING);
    view.set_detail(std::move(change));
  }
  return view;
}

// The rate at which the connected gateways read packets of `slice`.
double sum_ingress_rates(const ClusterState& state, const proto::SliceRecord& slice) {
  uint64_t packets_per_s = 0;
  for (const EndpointId id : slice.attachment_ids()) {
    for (const IncarnationId& incarnation : state.observations.get_reporting_switches(id)) {
      const Session& session = *state.observations.find_session(incarnation);
      const EndpointLoad* load = find_value(session.loads, id);
      packets_per_s += session.reachable && load != nullptr ? load->resources.packets_per_s : 0;
    }
  }
  return static_cast<double>(packets_per_s);
}

// Returns an endpoint of `statuses` whose record the store has lost, or zero.
EndpointId find_unknown_endpoint(const StoreCache& store, const auto& statuses) {
  for (const auto& [id, status] : statuses) {
    if (!store.is_current(id) && store.find_vswitch(id) == nullptr &&
        store.find_attachment(id) == nullptr && !is_deleted(store, status.slice_id(), id)) {
      return id;
    }
  }
  return 0;
}

// A switch that has cordoned itself on SIGTERM is still expected to return.
proto::Hello remove_stop_cordon(proto::Hello identity) {
  identity.clear_is_stopping();
  return identity;
}

void add_switch_status(const ClusterState& state, proto::ClusterStatus& status) {
  for (const proto::StoreRecord* record : state.store.list_records(kSwitchPrefix)) {
    const std::string& name = record->switch_record().identity().name();
    status.set_switch_count(status.switch_count() + 1);
    if (state.is_reachable(state.make_member(name))) {
      status.set_connected_switch_count(status.connected_switch_count() + 1);
    } else if (const proto::Hello& identity = record->switch_record().identity();
               is_in_service(state.store, remove_stop_cordon(identity)) ||
               !state.store.get_indexes()
                    .vswitches_by_incarnation.get_values(identity.incarnation())
                    .empty()) {
      status.add_problems(is_feature_level_known(identity.protocol_version())
                              ? fmt::format("switch {} is not connected", name)
                              : fmt::format("switch {} is not connected; it last ran control "
                                            "protocol version {}, so upgrade and restart it",
                                            name, identity.protocol_version()));
    }
  }
  for (const auto& [incarnation, session] : state.observations.get_sessions()) {
    if (!session.reachable) {
      continue;
    }
    if (is_from_other_store(state, session)) {
      status.add_problems(fmt::format(
          "switch {} holds {} of another store; restore that store or restart the switch",
          session.identity.name(), session.vswitches.empty() ? "attachments" : "vswitches"));
    } else if (const EndpointId id =
                   std::max(find_unknown_endpoint(state.store, session.vswitches),
                            find_unknown_endpoint(state.store, session.attachments))) {
      status.add_problems(fmt::format("switch {} runs {}", session.identity.name(),
                                      describe_unknown_endpoint(session, id)));
    }
  }
  for (const std::string& machine : state.observations.list_stalling_machines()) {
    status.add_problems(fmt::format(
        "machine {} keeps stalling, so new replicas avoid it; check its CPU load and steal time",
        machine));
  }
}

class StatusScan {
 public:
  explicit StatusScan(const ClusterState& state) : state_(state) {}

  std::optional<proto::ClusterStatus> advance_scan() {
    const TurnBudget budget(state_.store);
    if (!slices_.visit_records(state_.store, budget,
                               [&](const RecordPointer& record) { add_slice(record->slice()); }) ||
        !vswitches_.visit_records(
            state_.store, budget,
            [&](const RecordPointer& record) { add_vswitch(record->vswitch()); }) ||
        !attachments_.visit_records(
            state_.store, budget,
            [&](const RecordPointer& record) { add_attachment(record->attachment()); }) ||
        !claims_.compare_claims(state_, budget)) {
      return std::nullopt;
    }
    // A lost switch is the cause of many other problems, so truncation must not remove it.
    add_switch_status(state_, status_);
    if (are_unknown_addresses_reserved(state_)) {
      status_.add_problems("new addresses and relocated gateways are refused, because " +
                           describe_unknown_addresses());
    }
    add_detours(state_, status_);
    size_t problem_count = status_.problems_size();
    std::vector<std::string> conflicts = claims_.list_conflicts();
    std::vector<std::string> placement_problems = placements_.list_problems();
    std::vector<std::string> contract_problems = list_capacity_problems(state_);
    for (const auto* problems : {&outages_, &conflicts, &contract_problems, &minor_problems_,
                                 &past_problems_, &placement_problems}) {
      problem_count += problems->size();
      status_.mutable_problems()->Add(
          problems->begin(),
          problems->begin() + std::min<ptrdiff_t>(std::ssize(*problems), kMaxListedProblems));
    }
    if (problem_count > kMaxListedProblems) {
      status_.mutable_problems()->DeleteSubrange(kMaxListedProblems,
                                                 status_.problems_size() - kMaxListedProblems);
      status_.add_problems(fmt::format("and {} more", problem_count - kMaxListedProblems));
    }
    return std::move(status_);
  }

 private:
  void add_problem(Health health, std::string text) {
    (health == proto::HEALTH_UNAVAILABLE ? outages_ : minor_problems_).push_back(std::move(text));
  }

  void add_slice(const proto::SliceRecord& slice) {
    status_.set_slice_count(status_.slice_count() + 1);
    if (std::string problem = describe_delay_problem(state_, slice.spec().name());
        !problem.empty()) {
      minor_problems_.push_back(std::move(problem));
    }
    status_.set_active_move_count(status_.active_move_count() +
                                  (slice.resharding_move_id() != 0 ? 1 : 0));
  }

  void add_vswitch(const proto::VSwitchRecord& vswitch) {
    placements_.add_vswitch(vswitch);
    status_.set_vswitch_count(status_.vswitch_count() + 1);
    status_.set_active_move_count(status_.active_move_count() + vswitch.move_ids_size());
    const Diagnosis diagnosis = diagnose_vswitch(state_, vswitch);
    if (diagnosis.health == proto::HEALTH_PROTECTED) {
      status_.set_protected_vswitch_count(status_.protected_vswitch_count() + 1);
    } else {
      add_problem(
          diagnosis.health,
          fmt::format("vswitch {}: {}", state_.store.get_full_name(vswitch), diagnosis.detail));
    }
    if (vswitch.state_lost_at_s() != 0) {
      past_problems_.push_back(
          fmt::format("StateLost: vswitch {} lost state at {}", state_.store.get_full_name(vswitch),
                      absl::FormatTime("%FT%TZ",
                                       absl::UnixEpoch() + absl::Seconds(vswitch.state_lost_at_s()),
                                       absl::UTCTimeZone())) +
          describe_lost_copy(vswitch));
    }
  }

  void add_attachment(const proto::AttachmentRecord& attachment) {
    placements_.add_attachment(attachment);
    const proto::AttachmentView view = build_attachment_view(state_, attachment);
    const auto describe_problem = [&](const std::string& detail) {
      return fmt::format("attachment {}/{}: {}", view.slice(), view.name(), detail);
    };
    if (!view.detail().empty()) {
      add_problem(view.health(), describe_problem(view.detail()));
    }
    status_.set_active_move_count(status_.active_move_count() + attachment.lane_move_ids_size() +
                                  (attachment.update().has_move() ? 1 : 0));
    if (const absl::Status error = require_stream_peers(attachment.update().spec().stream());
        !error.ok()) {
      outages_.push_back(describe_problem(std::string(error.message())));
    }
  }

  const ClusterState& state_;
  RecordScan slices_{kSlicePrefix};
  RecordScan vswitches_{kVSwitchPrefix};
  RecordScan attachments_{kAttachmentPrefix};
  ClaimConflictScan claims_{state_};
  PlacementProblems placements_{state_};
  proto::ClusterStatus status_;
  // Truncation must not remove an outage in favor of the other problems.
  std::vector<std::string> outages_;
  std::vector<std::string> minor_problems_;
  std::vector<std::string> past_problems_;
};

}  // namespace

proto::VSwitchView build_vswitch_view(const ClusterState& state,
                                      const proto::VSwitchRecord& vswitch) {
  const Placement& placement = vswitch.placement();
  // Replicas observe a handoff at different times, so only the recorded set is the same on all.
  const proto::ReplicaSet& set = placement.current();
  proto::VSwitchView view;
  view.set_name(state.store.get_config(vswitch).name());
  view.set_id(placement.vswitch_id());
  view.set_primary(get_primary(set).switch_name());
  if (vswitch.has_superseded_set()) {
    // A survivor is the only member of an epoch of its own, which a further fence does not change.
    view.set_epoch(vswitch.discarded_views().empty()
                       ? placement.fence_epoch()
                       : vswitch.discarded_views().rbegin()->fence_epoch());
    view.set_term(1);
  } else {
    view.set_epoch(set.epoch());
    view.set_term(set.term());
    for (const proto::Member* backup : list_backups(set)) {
      view.add_backups(backup->switch_name());
    }
  }
  view.set_failover_count(vswitch.failover_count());
  view.set_config_version(
      state.get_replica_status(placement, state.get_acting_primary(placement)).config_version());
  if (!placement.remote_replicas().empty()) {
    *view.mutable_remote_replica() = build_remote_replica_view(state, placement);
  }
  Diagnosis diagnosis = diagnose_vswitch(state, vswitch);
  view.set_health(diagnosis.health);
  view.set_detail(std::move(diagnosis.detail));
  const Resources demand = state.get_demand(placement);
  view.set_is_load_incomplete(std::ranges::none_of(
      set.members(), [&](const proto::Member& member) { return state.is_reachable(member); }));
  view.set_flow_count(demand.flows);
  view.set_state_bytes(demand.memory_bytes);
  view.set_packets_per_s(static_cast<double>(demand.packets_per_s));
  view.set_state_lost_at_s(vswitch.state_lost_at_s());
  view.set_active_move_id(vswitch.move_ids().empty() ? 0 : vswitch.move_ids(0));
  return view;
}

proto::SliceSpec build_spec_view(const proto::SliceRecord& slice) {
  proto::SliceSpec spec = slice.spec();
  for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
    for (proto::FunctionSpec& function : *vswitch.mutable_functions()) {
      if (function.has_nat()) {
        function.mutable_nat()->set_separate_vlans(function.nat().separate_vlans());
      }
    }
  }
  return spec;
}

proto::SliceView build_slice_view(const ClusterState& state, const proto::SliceRecord& slice,
                                  const Step* planned) {
  proto::SliceView view;
  view.set_name(slice.spec().name());
  view.set_id(slice.id());
  view.set_generation(slice.generation());
  view.set_health(proto::HEALTH_PROTECTED);
  view.set_packets_per_s(sum_ingress_rates(state, slice));
  const auto include_health = [&](Health health) {
    view.set_health(std::ranges::max(view.health(), health, {}, get_severity));
  };
  for (const proto::SliceRecord::VSwitch& entry : slice.vswitches()) {
    const proto::VSwitchView& vswitch_view = *view.add_vswitches() =
        entry.has_shards() ? build_sharded_view(state, slice, entry, planned)
                           : build_shard_view(state, slice, entry.id(), planned);
    include_health(vswitch_view.health());
    // A vswitch also counts the packets of gateways that are not connected.
    view.set_packets_per_s(std::max(view.packets_per_s(), vswitch_view.packets_per_s()));
  }
  for (int index = 0; index < slice.attachment_ids_size(); ++index) {
    *view.add_attachments() = build_attachment_view(state, slice.attachment_ids(index), view.name(),
                                                    slice.spec().attachments(index), planned);
    include_health(view.attachments(index).health());
  }
  return view;
}

proto::AttachmentView build_attachment_view(const ClusterState& state,
                                            const proto::AttachmentRecord& attachment) {
  return build_attachment_view(state, attachment.update().attachment_id(), attachment.slice_name(),
                               attachment.update().spec());
}

proto::SwitchView build_switch_view(const ClusterState& state, const proto::Hello& identity) {
  proto::SwitchView view;
  view.set_name(identity.name());
  view.set_version(identity.version());
  view.set_site(identity.site());
  view.set_machine(identity.machine());
  view.set_rack(identity.rack());
  view.set_address(format_address({identity.address()}));
  view.set_gateway(identity.gateway());
  *view.mutable_capacity() = identity.capacity();
  view.set_cordoned(is_cordoned(state.store, remove_stop_cordon(identity)));
  view.set_is_machine_cordoned(is_machine_cordoned(state.store, identity.machine()));
  view.set_standby(is_on_standby(state.store, identity));
  const Session* session = state.observations.find_session(identity.incarnation());
  // A restart in place changes the version without a new registration.
  if (session != nullptr && !session->identity.version().empty()) {
    view.set_version(session->identity.version());
  }
  if (session != nullptr && session->reachable) {
    const Resources total = sum_usage(*session);
    view.set_connected(true);
    view.set_execution_id(session->identity.execution_id());
    view.set_flow_count(total.flows);
    view.set_packets_per_s(static_cast<double>(total.packets_per_s));
    view.set_cpu_utilization(session->cpu_utilization);
    view.set_memory_bytes(session->memory_bytes);
    *view.mutable_drops() = session->drops;
  }
  for (const EndpointId id :
       state.store.get_indexes().vswitches_by_incarnation.get_values(identity.incarnation())) {
    const proto::VSwitchRecord& vswitch = *state.store.find_vswitch(id);
    const proto::ReplicaSet& current = vswitch.placement().current();
    if (const proto::Member* member = find_member(current, identity.incarnation())) {
      *(member == &get_primary(current) ? view.add_primaries() : view.add_backups()) =
          state.store.get_full_name(vswitch);
    } else if (is_remote_replica(vswitch.placement(),
                                 *find_named_member(vswitch.placement(), identity.incarnation()))) {
      view.add_remote_replicas(state.store.get_full_name(vswitch));
    }
  }
  for (const proto::AttachmentRecord* attachment :
       list_active_attachments(state.store, identity.name())) {
    view.add_attachments(get_full_name(*attachment));
  }
  return view;
}

proto::MoveView build_move_view(const ClusterState& state, const proto::MoveRecord& move) {
  proto::MoveView view = move.view();
  if (view.state() == proto::MoveView::STATE_QUEUED && view.backups().empty()) {
    *view.mutable_backups() = move.backups();
  }
  if (view.reason().empty() && (move.rollback() || view.operation_id() == 0)) {
    view.set_reason(move.rollback() ? "rollback" : "automatic repair");
  }
  if (view.has_resharding() && !is_finished(move)) {
    add_resharding_progress(state, move, view);
    return view;
  }
  const proto::VSwitchRecord* vswitch = state.store.find_vswitch(move.vswitch_id());
  if (vswitch == nullptr || vswitch->move_ids().empty()) {
    return view;
  }
  if (view.state() == proto::MoveView::STATE_COPYING) {
    view.set_entries_copied(state.count_copied_entries(vswitch->placement(), false));
    view.set_entries_total(
        std::max(view.entries_copied(), state.get_demand(vswitch->placement()).flows));
  } else if (view.state() == proto::MoveView::STATE_QUEUED && vswitch->move_ids(0) != view.id()) {
    view.set_detail(fmt::format("waiting for move {}", vswitch->move_ids(0)));
  }
  if (!is_finished(move) && is_fenced(vswitch->placement())) {
    view.set_detail(diagnose_vswitch(state, *vswitch).detail);
  }
  return view;
}

proto::OperationView build_operation_view(const ClusterState& state,
                                          const proto::OperationRecord& operation,
                                          bool include_moves) {
  proto::OperationView view = operation.view();
  view.set_created_at_s(operation.created_at_s());
  view.set_summary(format_request(view.request()));
  for (const uint64_t id : state.store.list_move_ids(operation)) {
    const proto::MoveRecord& move = *state.store.find_move(id);
    view.set_started_move_count(view.started_move_count() + 1);
    if (move.view().state() == proto::MoveView::STATE_COMMITTED) {
      view.set_committed_move_count(view.committed_move_count() + 1);
    }
    if (include_moves) {
      *view.add_moves() = build_move_view(state, move);
    }
  }
  if (is_finished(operation)) {
    add_operation_timing(view);
  }
  update_verdict(state, view);
  view.set_pending_move_count(count_pending_moves(state.store, operation));
  if (view.request().has_drain() && !is_finished(operation)) {
    std::vector<std::string> blockers;
    for (const std::string& name : operation.vacated_switches()) {
      add_blockers(state, name, blockers);
    }
    set_blockers(view, blockers);
  }
  return view;
}

ViewBuilder<proto::ClusterStatus> scan_cluster_status(const ClusterState& state) {
  return std::bind_front(&StatusScan::advance_scan, StatusScan(state));
}

std::vector<EndpointLocation> list_endpoint_locations(const ClusterState& state,
                                                      const proto::SliceRecord& slice) {
  std::vector<EndpointLocation> locations;
  const auto build_location = [&](const std::string& name, EndpointId id, bool is_vswitch,
                                  const proto::Member& host) {
    const Session* session = state.observations.find_session(host.incarnation());
    return EndpointLocation{.name = name,
                            .slice_id = slice.id(),
                            .endpoint_id = id,
                            .is_vswitch = is_vswitch,
                            .switch_name = host.switch_name(),
                            .connection = session != nullptr ? session->connection : std::nullopt};
  };
  for (const EndpointId id : list_shard_ids(slice)) {
    const Placement& placement = state.store.find_vswitch(id)->placement();
    locations.push_back(
        build_location(get_shard_name(slice, id), id, true, state.get_acting_primary(placement)));
    const auto& entry = get_vswitch_entry(slice, id);
    if (entry.id() == id) {
      locations.back().shards = entry.shards();
      locations.back().steering_version =
          std::max(entry.shards().steering_version(), entry.former_shards().version());
    }
    locations.back().has_buckets =
        !entry.has_shards() ||
        count_buckets(entry.shards().bucket_owners(), get_member_index(entry.shards(), id)) != 0;
  }
  for (const EndpointId id : slice.attachment_ids()) {
    const proto::AttachmentRecord& attachment = *state.store.find_attachment(id);
    const std::string& name = attachment.update().spec().name();
    locations.push_back(build_location(name, id, false, make_gateway_member(attachment)));
    if (attachment.update().has_lanes()) {
      for (const proto::Member& gateway : attachment.update().members()) {
        locations.back().lanes.push_back(
            build_location(name + ":" + gateway.switch_name(), id, false, gateway));
      }
    }
    locations.back().is_reachable = state.is_reachable(make_gateway_member(attachment));
    locations.back().suspecting_vswitch_id = find_suspecting_vswitch(state, attachment);
  }
  return locations;
}

}  // namespace zinnia::reconciler
