#include "reconciler/updates/orphaned_drains.h"

#include "reconciler/state/slice_reports.h"

namespace zinnia::reconciler {
namespace {

// The status of a primary or of an active gateway. Empty for any other.
struct ActiveEnd {
  std::string slice_name;
  uint64_t slice_generation = 0;
  bool awaits_fence = false;
  std::vector<EndpointId> peer_ids;
  google::protobuf::RepeatedPtrField<proto::LinkDrain> drains;
};

std::optional<ActiveEnd> find_active_end(const StoreCache& store, const Session& session,
                                         EndpointId id) {
  if (const proto::AttachmentStatus* status = find_value(session.attachments, id)) {
    if (status->epoch() == 0 || store.is_current(status->version())) {
      return std::nullopt;
    }
    ActiveEnd end{status->slice_name(),
                  status->slice_generation(),
                  status->awaited_drain_fence() != 0,
                  {status->link().peer_id()},
                  status->link_drains()};
    std::ranges::transform(status->shard_links(), std::back_inserter(end.peer_ids),
                           &proto::LinkStatus::peer_id);
    return end;
  }
  const proto::VSwitchStatus* status = find_value(session.vswitches, id);
  const proto::Placement* placement = find_value(session.placements, id);
  if (status == nullptr || placement == nullptr || store.is_current(status->placement_version())) {
    return std::nullopt;
  }
  const auto primary = std::ranges::find(status->replicas(), proto::ReplicaStatus::ROLE_PRIMARY,
                                         &proto::ReplicaStatus::role);
  if (primary == status->replicas().end()) {
    return std::nullopt;
  }
  ActiveEnd end{placement->outline().slice_name(),
                status->slice_generation(),
                status->awaited_drain_fence() != 0,
                {},
                primary->link_drains()};
  std::ranges::transform(primary->links(), std::back_inserter(end.peer_ids),
                         &proto::LinkStatus::peer_id);
  return end;
}

// Whether no connected process has a later generation of the slice than `end`, and each peer of
// `end` is among them. The links of `end` then still have their other ends.
bool is_update_undelivered(const ClusterState& state, const ActiveEnd& end) {
  std::set<EndpointId> silent_ids(end.peer_ids.begin(), end.peer_ids.end());
  for (const auto& [incarnation, id] : state.observations.get_slice_reports(end.slice_name)) {
    const Session& session = *state.observations.find_session(incarnation);
    const proto::VSwitchStatus* vswitch = find_value(session.vswitches, id);
    const proto::AttachmentStatus* attachment = find_value(session.attachments, id);
    if ((vswitch != nullptr && vswitch->slice_generation() > end.slice_generation) ||
        (attachment != nullptr && attachment->slice_generation() > end.slice_generation)) {
      return false;
    }
    if (session.reachable && attachment != nullptr) {
      silent_ids.erase(attachment->lane().lane_id());
    }
    if (session.reachable && find_active_end(state.store, session, id).has_value()) {
      silent_ids.erase(id);
    }
  }
  return silent_ids.empty();
}

}  // namespace

void OrphanedDrains::handle_report(ConnectionId connection, const proto::SwitchMessage& message) {
  for (const proto::VSwitchStatus& status : message.vswitches()) {
    if (status.awaited_drain_fence() != 0) {
      waiting_endpoints_.emplace(connection, status.vswitch_id());
    }
  }
  for (const proto::AttachmentStatus& status : message.attachments()) {
    if (status.awaited_drain_fence() != 0) {
      waiting_endpoints_.emplace(connection, status.attachment_id());
    }
  }
}

void OrphanedDrains::add_resumptions(std::vector<OutgoingMessage>& messages) {
  std::erase_if(waiting_endpoints_, [&](const auto& entry) {
    const auto& [connection, id] = entry;
    const Session* session = state_.observations.find_connection(connection);
    const std::optional<ActiveEnd> end =
        session != nullptr ? find_active_end(state_.store, *session, id) : std::nullopt;
    if (!end.has_value() || !end->awaits_fence) {
      return true;
    }
    // A store that is not outdated may hold the committed update.
    const proto::SliceRecord* slice = state_.store.find_slice(end->slice_name);
    if ((slice != nullptr &&
         (slice->generation() >= end->slice_generation || !is_slice_outdated(state_, *slice))) ||
        !is_update_undelivered(state_, *end)) {
      return false;
    }
    proto::ControllerMessage& message =
        messages.emplace_back(OutgoingMessage{.connection = connection}).message;
    for (const proto::LinkDrain& drain : end->drains) {
      proto::LinkClosure& closure = *message.add_link_closures();
      session->attachments.contains(id) ? closure.set_attachment_id(id)
                                        : closure.set_vswitch_id(id);
      closure.set_link_id(drain.link_id());
      closure.set_drain_id(drain.drain_id());
      closure.set_drain_fence(drain.drain_fence());
    }
    return true;
  });
}

}  // namespace zinnia::reconciler
