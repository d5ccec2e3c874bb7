#include "reconciler/state/retirement.h"

#include <algorithm>
#include "reconciler/state/endpoint_groups.h"

namespace zinnia::reconciler {
namespace {

// One that returns has retained its packets, and gets the location from a controller.
bool is_sender_down(const ClusterState& state, const proto::Member& sender) {
  const Liveness liveness = state.get_liveness(sender);
  return liveness == Liveness::kUnresponsive || liveness == Liveness::kRestarted;
}

bool is_sender_updated(const ClusterState& state, const proto::Placement& placement,
                       EndpointId sender_id) {
  const Epoch epoch = placement.current().epoch();
  if (const proto::AttachmentRecord* attachment = state.store.find_attachment(sender_id)) {
    return std::ranges::all_of(list_active_gateways(*attachment), [&](const auto& gateway) {
      const proto::AttachmentStatus& status = state.get_attachment_status(*attachment, gateway);
      // Such a gateway gets the location with its first update of the attachment.
      const bool is_withheld =
          status.version() == 0 && state.is_reachable(gateway) &&
          std::ranges::count(attachment->unconfirmed_gateways(), gateway.switch_name()) != 0;
      return get_link_status(status, placement.vswitch_id()).peer_epoch() >= epoch || is_withheld ||
             is_sender_down(state, gateway) ||
             is_lane_evicted(state.get_primary_status(placement),
                             get_lane(attachment->update(), gateway).endpoint_id());
    });
  }
  const proto::VSwitchRecord* neighbor = state.store.find_vswitch(sender_id);
  if (neighbor == nullptr) {
    return true;
  }
  const proto::Member& sender = state.get_acting_primary(neighbor->placement());
  const proto::ReplicaStatus& status = state.get_replica_status(neighbor->placement(), sender);
  const auto is_outdated = [&](const proto::LinkStatus& link) {
    return link.peer_id() == placement.vswitch_id() && link.peer_epoch() < epoch;
  };
  return (!status.links().empty() && std::ranges::none_of(status.links(), is_outdated)) ||
         is_sender_down(state, sender);
}

}  // namespace

bool is_current_set_independent(const ClusterState& state, const proto::Placement& placement) {
  const proto::ReplicaStatus& primary = state.get_primary_status(placement);
  return !is_recovering(placement) && primary.committed() && primary.is_settled() &&
         std::ranges::all_of(placement.current().members(), [&](const proto::Member& member) {
           return state.get_replica_status(placement, member).log_epoch() >=
                  placement.current().epoch();
         });
}

bool are_senders_updated(const ClusterState& state, const proto::VSwitchRecord& vswitch) {
  return std::ranges::all_of(list_peer_ids(state.store, vswitch), [&](EndpointId id) {
    return is_sender_updated(state, vswitch.placement(), id);
  });
}

}  // namespace zinnia::reconciler
