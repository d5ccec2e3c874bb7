#include "reconciler/attachments/lanes.h"

#include <fmt/format.h>

#include <functional>

#include "base/narrow_path.h"
#include "base/sort_by_key.h"
#include "link/link_group.h"
#include "reconciler/attachments/attachment_moves.h"
#include "reconciler/attachments/gateway_groups.h"
#include "reconciler/claims/reservations.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/moves/move_machine.h"
#include "reconciler/replicas/majority_reports.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/operation_records.h"
#include "reconciler/state/slice_records.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/timeouts.h"
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {
namespace {

using Lane = proto::EndpointGroup::Member;
using proto::MoveView;

constexpr Duration kRetryInterval = 1s;
// The reports of a vswitch cause no evaluation of its attachments.
constexpr Duration kEvictionPollInterval = 50ms;

void raise_version(const StoreCache& store, proto::EndpointGroup& lanes) {
  lanes.set_version(store.get_successor(lanes.version()));
}

void set_recorded_gateway(proto::AttachmentRecord& attachment) {
  proto::AttachmentUpdate& update = *attachment.mutable_update();
  std::ranges::sort(*update.mutable_members(), {}, &proto::Member::switch_name);
  const auto recorded =
      std::ranges::find(update.members(), update.spec().gateway(), &proto::Member::switch_name);
  const proto::Member& member = recorded != update.members().end() ? *recorded : update.members(0);
  update.mutable_spec()->set_gateway(member.switch_name());
  update.set_incarnation(member.incarnation());
  attachment.set_address(member.address());
}

// A lane's gateway is named by its address while it is neither registered nor connected.
std::string find_gateway_name(const ClusterState& state, const auto& process) {
  const Session* session = state.observations.find_session(process.incarnation());
  return session != nullptr && !session->identity.name().empty()
             ? session->identity.name()
             : state.describe_address(process.address());
}

void derive_members(const ClusterState& state, proto::AttachmentRecord& attachment) {
  proto::AttachmentUpdate& update = *attachment.mutable_update();
  update.clear_members();
  for (const Lane& lane : update.lanes().members()) {
    proto::Member& member = *update.add_members();
    member.set_switch_name(find_gateway_name(state, lane));
    member.set_incarnation(lane.incarnation());
    member.set_address(lane.address());
  }
  set_recorded_gateway(attachment);
}

void add_lane(Step& step, const std::string& gateway, proto::AttachmentRecord& attachment) {
  step.require_unchanged(kFleetKey);
  step.require_unchanged(make_key(kSwitchPrefix, gateway));
  proto::AttachmentUpdate& update = *attachment.mutable_update();
  proto::EndpointGroup& lanes = *update.mutable_lanes();
  lanes.set_is_lane_group(true);
  // The index follows the version, so a link ID is not reused soon.
  const auto get_index = [&] {
    return 1 + static_cast<uint32_t>(lanes.version() % kMaxMemberIndex);
  };
  raise_version(step.store, lanes);
  while (std::ranges::count(lanes.members(), get_index(), &Lane::index) != 0) {
    raise_version(step.store, lanes);
  }
  const proto::Member& member = *update.add_members() = step.state.make_member(gateway);
  Lane& lane = *lanes.add_members();
  lane.set_index(get_index());
  lane.set_endpoint_id(allocate_endpoint_id(step));
  lane.set_address(member.address());
  lane.set_incarnation(member.incarnation());
  std::ranges::sort(*lanes.mutable_members(), {}, &Lane::index);
}

void remove_lane(const StoreCache& store, const IncarnationId& incarnation,
                 proto::AttachmentRecord& attachment) {
  proto::AttachmentUpdate& update = *attachment.mutable_update();
  auto& lanes = *update.mutable_lanes()->mutable_members();
  lanes.erase(std::ranges::find(lanes, incarnation, &Lane::incarnation));
  update.mutable_members()->erase(
      std::ranges::find(update.members(), incarnation, &proto::Member::incarnation));
  raise_version(store, *update.mutable_lanes());
  attachment.set_lane_removal_version(update.lanes().version());
}

void set_draining(const StoreCache& store, const std::string& gateway, bool is_draining,
                  proto::AttachmentUpdate& update) {
  const IncarnationId& incarnation =
      std::ranges::find(update.members(), gateway, &proto::Member::switch_name)->incarnation();
  Lane& lane = *std::ranges::find(*update.mutable_lanes()->mutable_members(), incarnation,
                                  &Lane::incarnation);
  lane.set_is_draining(is_draining);
  lane.clear_may_announce();
  raise_version(store, *update.mutable_lanes());
}

bool is_evicted_everywhere(const ClusterState& state, const proto::SliceRecord& slice,
                           const proto::AttachmentUpdate& update, const proto::Member& gateway) {
  return std::ranges::all_of(list_member_ids(slice, update.port().peer_id()), [&](EndpointId id) {
    const proto::VSwitchRecord* shard = state.store.find_vswitch(id);
    return shard != nullptr && is_lane_evicted(state.get_primary_status(shard->placement()),
                                               get_lane(update, gateway).endpoint_id());
  });
}

// Whether the lane of `gateway`, whose name another process has registered, may be removed.
bool may_remove_replaced_lane(const ClusterState& state, const proto::SliceRecord& slice,
                              const proto::AttachmentUpdate& update, const proto::Member& gateway) {
  const proto::Member successor = state.make_member(gateway.switch_name());
  // A removal waits for no lease, and a VXLAN lane sends until its process has exited. The last
  // lane is never evicted.
  const bool needs_eviction =
      update.spec().has_vxlan() && successor.address() != gateway.address() &&
      std::ranges::any_of(update.members(), [&](const proto::Member& other) {
        return !state.is_gone(other) && state.is_reachable(other);
      });
  // After a restore, the registered process may be an earlier one than that of the lane.
  return (state.is_reachable(successor) && !needs_eviction) ||
         is_evicted_everywhere(state, slice, update, gateway);
}

struct LaneChanges {
  std::vector<IncarnationId> removed_incarnations;
  std::vector<std::string> added_gateways;
};

// A gateway that is out of service gets a lane only if the attachment would have no other. With
// `is_port_replaced`, a gateway that the specification no longer allows must not open the new port.
LaneChanges plan_lane_changes(Step& step, const proto::SliceRecord& slice,
                              const proto::AttachmentUpdate& update, bool is_port_replaced) {
  const ClusterState& state = step.state;
  LaneChanges changes;
  std::vector<std::string> candidates = list_allowed_gateways(step.store, update.spec());
  size_t lane_count = 0;
  size_t remaining_count = 0;
  for (const proto::Member& member : update.members()) {
    const bool is_allowed = std::ranges::count(candidates, member.switch_name()) != 0;
    const bool is_replaced =
        state.is_gone(member) && may_remove_replaced_lane(state, slice, update, member);
    if (is_replaced || (is_port_replaced && !is_allowed)) {
      changes.removed_incarnations.push_back(member.incarnation());
      continue;
    }
    if (state.is_gone(member)) {
      step.schedule_retry(kRetryInterval);
    }
    std::erase_if(candidates, [&](const std::string& name) {
      return name == member.switch_name() ||
             state.get_identity(name).incarnation() == member.incarnation();
    });
    ++lane_count;
    remaining_count += is_allowed && !get_lane(update, member).is_draining() ? 1 : 0;
  }
  // Until its drain, a cordoned gateway attracts the frames of a group's new attachments too.
  const auto is_announcing = [&,
                              anycast_ip = get_anycast_ip(update.spec())](const std::string& name) {
    const proto::Member member = state.make_member(name);
    return may_announce(step.store, anycast_ip, member.incarnation()) && state.is_reachable(member);
  };
  const auto is_usable = [&](const std::string& name) {
    return is_in_service(step.store, state.get_identity(name)) || is_announcing(name);
  };
  // Any other gateway may have been declared safe to stop.
  std::erase_if(candidates, [&](const std::string& name) {
    return !is_usable(name) && name != update.spec().gateway();
  });
  // Racks take turns, because a site may have more gateways than an attachment has lanes.
  std::map<std::string, size_t> counts_by_rack;
  const auto count_in_rack = [&](const std::string& name) {
    const std::string rack = get_rack_path(state.get_identity(name));
    return rack.empty() ? 0 : counts_by_rack[rack]++;
  };
  std::ranges::for_each(update.members(), count_in_rack, &proto::Member::switch_name);
  sort_by_key(candidates, [&](const std::string& name) {
    return std::tuple(!is_announcing(name), !is_usable(name), count_in_rack(name), name);
  });
  for (const std::string& name : candidates) {
    const proto::Hello& identity = state.get_identity(name);
    if (!identity.gateway() || lane_count == kMaxGroupSize ||
        remaining_count >= (is_usable(name) ? kMaxGatewayCount : 1)) {
      continue;
    }
    if (!may_open_address(state, slice, update.spec(), identity)) {
      step.schedule_retry(kRetryInterval);
      continue;
    }
    changes.added_gateways.push_back(name);
    ++lane_count;
    ++remaining_count;
  }
  // A group is never empty.
  return lane_count != 0 ? changes : LaneChanges{};
}

void apply_lane_changes(Step& step, const LaneChanges& changes,
                        proto::AttachmentRecord& attachment) {
  for (const IncarnationId& incarnation : changes.removed_incarnations) {
    remove_lane(step.store, incarnation, attachment);
  }
  for (const std::string& name : changes.added_gateways) {
    add_lane(step, name, attachment);
  }
  set_recorded_gateway(attachment);
}

std::string describe_undrained_lane(const ClusterState& state,
                                    const proto::AttachmentRecord& attachment,
                                    const proto::Member& gateway) {
  if (!state.is_reachable(gateway)) {
    return fmt::format("gateway {} is not connected, and the vswitch may still use its lane",
                       gateway.switch_name());
  }
  const proto::AttachmentStatus& status = state.get_attachment_status(attachment, gateway);
  if (is_narrow_path_description(status.error())) {
    return status.error();
  }
  const proto::LaneStatus& lane = status.lane();
  if (attachment.update().spec().has_vxlan()) {
    return lane.is_announced()
               ? "no other gateway announces the anycast address, or the routers use no other route"
               : "the underlay still sends to the gateway, or the lane has not "
                 "delivered its packets; its vswitch may be unavailable";
  }
  return lane.state() == proto::LaneStatus::STATE_STARTED
             ? "no other lane has taken its flows; the client must connect to another gateway"
             : "the lane has not delivered its packets; a client may have stopped reading";
}

// Returns whether it has finished the move.
bool advance_lane_move(Step& step, const proto::AttachmentRecord& attachment, const MoveView& move,
                       Time start_time) {
  const proto::AttachmentUpdate& update = attachment.update();
  const auto finish_move = [&](MoveView::State state,
                               const std::string& detail) -> proto::AttachmentRecord& {
    set_final_state(step, move.id(), state, detail);
    proto::AttachmentRecord& edited = step.edit_attachment(update.attachment_id());
    edited.mutable_lane_move_ids()->erase(std::ranges::find(edited.lane_move_ids(), move.id()));
    return edited;
  };
  const auto keep_lane = [&](MoveView::State state, const std::string& detail) {
    set_draining(step.store, move.source(), false, *finish_move(state, detail).mutable_update());
  };
  const auto gateway =
      std::ranges::find(update.members(), move.source(), &proto::Member::switch_name);
  const proto::OperationRecord* operation = step.store.find_operation(move.operation_id());
  if (gateway == update.members().end() || !get_lane(update, *gateway).is_draining()) {
    finish_move(MoveView::STATE_ABORTED, "the lane ended before its drain was recorded");
  } else if (operation != nullptr
                 ? operation->cancel_requested()
                 : is_gateway_allowed(update.spec(), step.state.get_identity(move.source()))) {
    keep_lane(MoveView::STATE_CANCELLED, "");
  } else if (const bool is_drained = is_lane_drained(step.state, attachment, *gateway);
             update.members_size() > 1 &&
             (is_drained || (is_gateway_abandoned(step, *gateway) &&
                             are_peer_primaries_reachable(step.state, attachment)))) {
    proto::AttachmentRecord& edited = finish_move(
        MoveView::STATE_COMMITTED,
        is_drained ? "" : "the gateway is not connected, and its lane's packets are lost");
    remove_lane(step.store, gateway->incarnation(), edited);
    set_recorded_gateway(edited);
  } else if (operation != nullptr && step.has_elapsed(start_time, kLaneDrainTimeout)) {
    keep_lane(MoveView::STATE_ABORTED, describe_undrained_lane(step.state, attachment, *gateway));
  } else {
    step.schedule_retry(kEvictionPollInterval);
    return false;
  }
  return true;
}

// After a restore, a gateway may also report a draining lane whose move the store has lost.
void start_or_stop_drains(Step& step, const proto::AttachmentRecord& attachment) {
  const proto::AttachmentUpdate& update = attachment.update();
  const auto is_excluded = [&](const std::string& name) {
    return !is_gateway_allowed(update.spec(), step.state.get_identity(name));
  };
  for (const proto::Member& member : update.members()) {
    const std::string& name = member.switch_name();
    if (std::ranges::any_of(attachment.lane_move_ids(), [&](uint64_t id) {
          return step.store.find_move(id)->view().source() == name;
        })) {
      continue;
    }
    if (is_excluded(name)) {
      std::vector<std::string> targets = list_remaining_gateways(update);
      std::erase_if(targets, is_excluded);
      MoveView view =
          build_attachment_move(attachment, name, fmt::to_string(fmt::join(targets, ",")));
      view.set_reason("the slice no longer lists gateway " + name);
      start_lane_move(step, update.attachment_id(), std::move(view));
    } else if (get_lane(update, member).is_draining()) {
      set_draining(step.store, name, false,
                   *step.edit_attachment(update.attachment_id()).mutable_update());
    }
  }
}

// Until a stored shard has a primary, nothing shows which lanes it has admitted. One without a
// majority gets a primary only after the `apply` that adopts its outdated slice.
bool awaits_primary(const ClusterState& state, EndpointId shard_id) {
  const proto::VSwitchRecord* shard = state.store.find_vswitch(shard_id);
  return shard != nullptr &&
         (!is_slice_outdated(state, state.store.get_slice_of(*shard)) ||
          is_reported_by_majority(state, find_newest_placement(state, shard->placement())));
}

}  // namespace

bool is_lane_drained(const ClusterState& state, const proto::AttachmentRecord& attachment,
                     const proto::Member& gateway) {
  const proto::AttachmentStatus& status = state.get_attachment_status(attachment, gateway);
  if (state.is_reachable(gateway) && status.has_lane()) {
    return status.version() >= attachment.update().version() && status.lane().is_drained();
  }
  return !state.is_reachable_only_elsewhere({&gateway}) &&
         is_evicted_everywhere(state, *state.store.find_slice(attachment.slice_name()),
                               attachment.update(), gateway);
}

absl::Status check_lanes(const ClusterState& state, SliceId slice_id, EndpointId id,
                         const proto::AttachmentSpec& spec) {
  const proto::AttachmentRecord* stored = state.store.find_attachment(id);
  const auto is_changed = [&](const auto& get_field) {
    const auto differs = [&](const AttachmentReport& report) {
      return get_field(report.status->spec()) != get_field(spec);
    };
    return stored != nullptr
               ? get_field(stored->update().spec()) != get_field(spec)
               : std::ranges::any_of(list_attachment_reports(state, slice_id, id), differs);
  };
  if (is_changed(std::mem_fn(&proto::AttachmentSpec::all_active))) {
    return absl::FailedPreconditionError(
        fmt::format("all_active: cannot change in the existing attachment {}; replace it with an "
                    "attachment of another name",
                    spec.name()));
  }
  if (is_changed(get_anycast_ip)) {
    return absl::FailedPreconditionError(
        fmt::format("vxlan.listen: the anycast address cannot change in the existing attachment "
                    "{}; replace it with an attachment of another name",
                    spec.name()));
  }
  return absl::OkStatus();
}

absl::Status write_lanes(Step& step, const proto::SliceRecord& slice,
                         const proto::AttachmentSpec& former_spec,
                         proto::AttachmentRecord& attachment) {
  proto::AttachmentUpdate& update = *attachment.mutable_update();
  const LaneChanges changes = plan_lane_changes(
      step, slice, update, former_spec.stream().listen() != update.spec().stream().listen());
  if (update.members().empty() && changes.added_gateways.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("no gateway may open the address of attachment {}", update.spec().name()));
  }
  apply_lane_changes(step, changes, attachment);
  return absl::OkStatus();
}

bool may_have_unreported_lane(const ClusterState& state, const proto::SliceRecord& slice) {
  std::vector<EndpointId> known_ids = list_endpoint_ids(slice);
  std::set<EndpointId> shard_ids;
  const auto add_lanes = [&](const proto::EndpointGroup& lanes, EndpointId vswitch_id) {
    if (!lanes.members().empty()) {
      std::ranges::transform(lanes.members(), std::back_inserter(known_ids), &Lane::endpoint_id);
      std::ranges::copy(list_member_ids(slice, vswitch_id),
                        std::inserter(shard_ids, shard_ids.end()));
    }
  };
  for (const EndpointId id : slice.attachment_ids()) {
    if (const proto::AttachmentRecord* stored = state.store.find_attachment(id)) {
      add_lanes(stored->update().lanes(), stored->update().port().peer_id());
    }
    for (const auto& [gateway, status] : list_attachment_reports(state, slice.id(), id)) {
      add_lanes(status->lane().group(), status->link().peer_id());
    }
  }
  // A connected gateway that does not report the lane has restarted or removed it.
  const auto is_unreported = [&](const proto::LinkStatus& link) {
    return link.peer_generation() != 0 && std::ranges::count(known_ids, link.peer_id()) == 0 &&
           !state.is_reachable(state.make_member(state.describe_address(link.peer_address())));
  };
  return std::ranges::any_of(shard_ids, [&](EndpointId id) {
    bool lacks_primary = awaits_primary(state, id);
    for (const IncarnationId& incarnation : state.observations.get_reporting_switches(id)) {
      const Session& session = *state.observations.find_session(incarnation);
      const proto::VSwitchStatus* status = find_value(session.vswitches, id);
      if (!session.reachable || status == nullptr) {
        continue;
      }
      for (const proto::ReplicaStatus& replica : status->replicas()) {
        if (std::ranges::any_of(replica.links(), is_unreported)) {
          return true;
        }
        lacks_primary &= !replica.committed();
      }
    }
    return lacks_primary;
  });
}

bool may_use_removed_lane(const ClusterState& state, const proto::AttachmentRecord& attachment,
                          const proto::Member& gateway) {
  const proto::AttachmentUpdate& update = attachment.update();
  const proto::SliceRecord* slice = state.store.find_slice(attachment.slice_name());
  if (slice == nullptr) {
    return false;
  }
  // Another process may have taken the gateway's address.
  std::vector<EndpointId> known_ids = list_endpoint_ids(*slice);
  for (const EndpointId id : slice->attachment_ids()) {
    if (const proto::AttachmentRecord* other = state.store.find_attachment(id)) {
      std::ranges::transform(other->update().lanes().members(), std::back_inserter(known_ids),
                             &Lane::endpoint_id);
    }
  }
  const auto is_removed_lane = [&](const proto::LinkStatus& link) {
    return link.peer_address() == gateway.address() &&
           std::ranges::count(known_ids, link.peer_id()) == 0;
  };
  const auto may_have_link = [&](EndpointId id) {
    const proto::VSwitchRecord* shard = state.store.find_vswitch(id);
    if (shard == nullptr) {
      return false;
    }
    const proto::Placement& placement = shard->placement();
    const auto& links =
        state.get_replica_status(placement, state.get_acting_primary(placement)).links();
    return links.empty()
               ? is_gateway_allowed(update.spec(), state.get_identity(gateway.switch_name()))
               : std::ranges::any_of(links, is_removed_lane);
  };
  return std::ranges::any_of(list_member_ids(*slice, update.port().peer_id()), may_have_link);
}

void adopt_lanes(const ClusterState& state, const proto::AttachmentStatus& status,
                 proto::AttachmentRecord& attachment) {
  proto::AttachmentUpdate& update = *attachment.mutable_update();
  const proto::EndpointGroup& lanes = status.lane().group();
  if (lanes.version() <= update.lanes().version() || lanes.members().empty()) {
    return;
  }
  *update.mutable_lanes() = lanes;
  derive_members(state, attachment);
}

void reconcile_lanes(Step& step, const proto::AttachmentRecord& attachment, LaneMoveTimes& times) {
  LaneMoveTimes previous_times = std::exchange(times, {});
  for (const uint64_t id : attachment.lane_move_ids()) {
    times[id] = previous_times.try_emplace(id, step.now).first->second;
  }
  if (std::ranges::any_of(attachment.update().members(), [&](const proto::Member& member) {
        return step.state.is_reachable(member) &&
               member.switch_name() != find_gateway_name(step.state, member);
      })) {
    derive_members(step.state, step.edit_attachment(attachment.update().attachment_id()));
    return;
  }
  const LaneChanges changes = plan_lane_changes(
      step, *step.store.find_slice(attachment.slice_name()), attachment.update(), false);
  if (!changes.removed_incarnations.empty() || !changes.added_gateways.empty()) {
    proto::AttachmentRecord& edited = step.edit_attachment(attachment.update().attachment_id());
    apply_lane_changes(step, changes, edited);
    step.events.push_back(fmt::format("attachment {} has lanes at {}", get_full_name(attachment),
                                      fmt::join(list_remaining_gateways(edited.update()), ", ")));
    return;
  }
  for (const auto& [id, start_time] : times) {
    if (advance_lane_move(step, attachment, step.store.find_move(id)->view(), start_time)) {
      return;
    }
  }
  start_or_stop_drains(step, attachment);
}

std::vector<std::string> list_remaining_gateways(const proto::AttachmentUpdate& update) {
  std::vector<std::string> names;
  for (const proto::Member& member : update.members()) {
    if (!get_lane(update, member).is_draining()) {
      names.push_back(member.switch_name());
    }
  }
  return names;
}

void start_lane_move(Step& step, EndpointId attachment_id, MoveView view) {
  proto::AttachmentRecord& edited = step.edit_attachment(attachment_id);
  set_draining(step.store, view.source(), true, *edited.mutable_update());
  edited.add_lane_move_ids(record_attachment_move(step, attachment_id, std::move(view)));
}

}  // namespace zinnia::reconciler
