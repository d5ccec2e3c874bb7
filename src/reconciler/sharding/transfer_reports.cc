#include "reconciler/sharding/transfer_reports.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/narrow_path.h"
#include "reconciler/health/health.h"
#include "reconciler/replicas/survivor_rules.h"
#include "reconciler/slices/bucket_plan.h"
#include "reconciler/state/endpoint_groups.h"

namespace zinnia::reconciler {
namespace {

using proto::BucketTransfer;

// Empty until the store has the view of the primary.
const proto::ReplicaStatus& get_recorded_status(const ClusterState& state,
                                                const proto::Placement& placement) {
  const proto::ReplicaStatus& status = state.get_primary_status(placement);
  return get_log_view(status) <= get_recorded_view(placement)
             ? status
             : proto::ReplicaStatus::default_instance();
}

std::string describe_awaited_vswitch(const ClusterState& state,
                                     const proto::VSwitchRecord& vswitch) {
  const std::string detail = diagnose_vswitch(state, vswitch).detail;
  return fmt::format("waiting for {}{}", get_shard_name(state.store, vswitch),
                     detail.empty() ? "" : " (" + detail + ")");
}

// The lowest among the links of `sender` to `shard_id`, each of which has its own route barrier.
// Zero without such a link.
uint64_t get_followed_map_version(const proto::ReplicaStatus& sender, EndpointId shard_id) {
  std::optional<uint64_t> version;
  for (const proto::LinkStatus& link : sender.links()) {
    if (link.peer_id() == shard_id) {
      version = std::min(version.value_or(UINT64_MAX), link.shard_map_version());
    }
  }
  return version.value_or(0);
}

std::string describe_lagging_gateway(const ClusterState& state,
                                     const proto::AttachmentRecord& attachment,
                                     const proto::Placement& source, uint64_t version) {
  const proto::AttachmentUpdate& update = attachment.update();
  for (const proto::Member& gateway : list_active_gateways(attachment)) {
    const bool is_evicted =
        update.has_lanes() && is_lane_evicted(get_recorded_status(state, source),
                                              get_lane(update, gateway).endpoint_id());
    const proto::LinkStatus& link =
        get_link_status(state.get_attachment_status(attachment, gateway), source.vswitch_id());
    if (!is_evicted && link.shard_map_version() < version) {
      return fmt::format("waiting for attachment {} at gateway {}", update.spec().name(),
                         gateway.switch_name());
    }
  }
  return "";
}

std::string describe_unprepared_end(const ClusterState& state, const proto::VSwitchRecord& source,
                                    const proto::VSwitchRecord& target) {
  for (const proto::VSwitchRecord* shard : {&source, &target}) {
    if (get_recorded_status(state, shard->placement()).committed_config_version() !=
            state.store.get_config(*shard).version() ||
        (shard == &target && diagnose_vswitch(state, target).health != proto::HEALTH_PROTECTED)) {
      return describe_awaited_vswitch(state, *shard);
    }
  }
  return "";
}

// The transfer of `map` has finished its copy.
std::string describe_missing_proof(const ClusterState& state, const proto::EndpointGroup& map,
                                   const proto::VSwitchRecord& source,
                                   const proto::VSwitchRecord& target) {
  const auto& source_status = get_transfer_status(state, map, source.placement());
  const auto& target_status = get_transfer_status(state, map, target.placement());
  if (source_status.has_narrow_path()) {
    const proto::ReplicaStatus::NarrowPath& path = source_status.narrow_path();
    return "waiting for capacity: " +
           describe_narrow_path(state.describe_address(path.from_address()),
                                state.describe_address(path.to_address()),
                                path.measured_bytes_per_s(), path.required_bytes_per_s());
  }
  if (!target_status.is_ready()) {
    return describe_awaited_vswitch(state, target);
  }
  uint64_t address = target_status.unproven_address();
  for (const proto::LinkStatus& link : get_recorded_status(state, source.placement()).links()) {
    if (link.peer_generation() != 0 && state.store.find_vswitch(link.peer_id()) == nullptr &&
        is_lane_evicted(get_recorded_status(state, target.placement()), link.peer_id())) {
      address = link.peer_address();
    }
  }
  const std::string& switch_name = state.get_acting_primary(target.placement()).switch_name();
  if (address != 0) {
    return fmt::format("waiting for the path from {} to {} to carry full-size datagrams",
                       switch_name, state.describe_address(address));
  }
  return source_status.lacks_capacity_proof()
             ? fmt::format("waiting for the proof that the paths of {} carry the traffic",
                           switch_name)
             : "";
}

// A shard without buckets is removed next, and may be the only witness of a peer's view.
std::string describe_unrecorded_peer(const ClusterState& state,
                                     const proto::VSwitchRecord& source) {
  for (const proto::LinkStatus& link : get_recorded_status(state, source.placement()).links()) {
    const proto::VSwitchRecord* peer = state.store.find_vswitch(link.peer_id());
    if (peer != nullptr &&
        View{link.accepted_epoch(), link.accepted_term()} > get_recorded_view(peer->placement())) {
      return describe_awaited_vswitch(state, *peer);
    }
  }
  return "";
}

// `peer_id` is a vswitch, an attachment or a lane.
std::string describe_blocking_peer(const StoreCache& store, EndpointId peer_id) {
  std::string name = "the client of a lane";
  if (const proto::VSwitchRecord* vswitch = store.find_vswitch(peer_id)) {
    name = get_shard_name(store, *vswitch);
  } else if (const proto::AttachmentRecord* attachment = store.find_attachment(peer_id)) {
    name = "attachment " + attachment->update().spec().name();
  }
  return fmt::format("waiting for {} to take its packets", name);
}

}  // namespace

const proto::VSwitchRecord& get_shard(const StoreCache& store, const proto::EndpointGroup& map,
                                      uint32_t shard_index) {
  return *store.find_vswitch(map.members(static_cast<int>(shard_index)).endpoint_id());
}

const proto::BucketTransferStatus& get_transfer_status(const ClusterState& state,
                                                       const proto::EndpointGroup& map,
                                                       const proto::Placement& placement) {
  const proto::BucketTransferStatus& status =
      get_recorded_status(state, placement).bucket_transfer();
  return status.id() == map.transfer().id() ? status
                                            : proto::BucketTransferStatus::default_instance();
}

std::string describe_lagging_owner(const ClusterState& state, const proto::EndpointGroup& map) {
  for (const proto::EndpointGroup::Member& member : map.members()) {
    const proto::VSwitchRecord& shard = get_shard(state.store, map, member.index());
    if (count_buckets(map.bucket_owners(), member.index()) != 0 &&
        get_recorded_status(state, shard.placement()).shard_map_version() < map.version()) {
      return describe_awaited_vswitch(state, shard);
    }
  }
  return "";
}

std::string describe_lagging_endpoint(const ClusterState& state, const proto::EndpointGroup& map) {
  for (const proto::EndpointGroup::Member& member : map.members()) {
    const proto::VSwitchRecord& shard = get_shard(state.store, map, member.index());
    if (get_recorded_status(state, shard.placement()).shard_map_version() < map.version()) {
      return describe_awaited_vswitch(state, shard);
    }
  }
  const proto::VSwitchRecord& source = get_shard(state.store, map, map.transfer().source_index());
  for (const EndpointId id : list_peer_ids(state.store, source)) {
    if (const proto::VSwitchRecord* sender = state.store.find_vswitch(id)) {
      if (get_followed_map_version(get_recorded_status(state, sender->placement()),
                                   source.placement().vswitch_id()) < map.version()) {
        return describe_awaited_vswitch(state, *sender);
      }
    } else if (std::string blocker = describe_lagging_gateway(
                   state, *state.store.find_attachment(id), source.placement(), map.version());
               !blocker.empty()) {
      return blocker;
    }
  }
  return "";
}

std::string describe_transfer_blocker(const ClusterState& state, const proto::EndpointGroup& map) {
  const BucketTransfer::Phase phase = map.transfer().phase();
  const proto::VSwitchRecord& source = get_shard(state.store, map, map.transfer().source_index());
  const proto::VSwitchRecord& target = get_shard(state.store, map, map.transfer().target_index());
  const proto::BucketTransferStatus& status = get_transfer_status(state, map, source.placement());
  if (phase == BucketTransfer::PHASE_COPYING) {
    return status.is_ready() ? describe_missing_proof(state, map, source, target)
                             : fmt::format("waiting for the copy from {} to {}",
                                           get_shard_name(state.store, source),
                                           get_shard_name(state.store, target));
  }
  if (phase == BucketTransfer::PHASE_ARMED) {
    return status.blocking_peer_id() != 0
               ? describe_blocking_peer(state.store, status.blocking_peer_id())
               : describe_awaited_vswitch(state, source);
  }
  if (std::string blocker =
          phase == BucketTransfer::PHASE_ABORTING ? "" : describe_lagging_endpoint(state, map);
      !blocker.empty() || phase == BucketTransfer::PHASE_REDIRECTING) {
    return blocker;
  }
  if (phase == BucketTransfer::PHASE_PREPARING) {
    return describe_unprepared_end(state, source, target);
  }
  for (const proto::VSwitchRecord* shard : {&source, &target}) {
    if (!get_transfer_status(state, map, shard->placement()).is_finished()) {
      return describe_awaited_vswitch(state, *shard);
    }
  }
  return count_buckets(map.bucket_owners(), map.transfer().source_index()) == 0
             ? describe_unrecorded_peer(state, source)
             : "";
}

}  // namespace zinnia::reconciler
