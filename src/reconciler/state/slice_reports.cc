#include "reconciler/state/slice_reports.h"

#include <fmt/format.h>

#include "reconciler/state/deletions.h"
#include "reconciler/state/endpoint_groups.h"

namespace zinnia::reconciler {

const proto::Placement& find_newest_placement(const ClusterState& state,
                                              const proto::Placement& stored) {
  const proto::Placement* newest = &stored;
  for (const IncarnationId& incarnation :
       state.observations.get_reporting_switches(stored.vswitch_id())) {
    const Session& session = *state.observations.find_session(incarnation);
    const proto::Placement* reported = find_value(session.placements, stored.vswitch_id());
    if (reported != nullptr && reported->slice_id() == stored.slice_id() &&
        reported->version() > newest->version()) {
      newest = reported;
    }
  }
  return *newest;
}

std::vector<AttachmentReport> list_attachment_reports(const ClusterState& state, SliceId slice_id,
                                                      EndpointId id) {
  std::vector<AttachmentReport> reports;
  for (const IncarnationId& incarnation : state.observations.get_reporting_switches(id)) {
    const Session& session = *state.observations.find_session(incarnation);
    const proto::AttachmentStatus* status = find_value(session.attachments, id);
    if (status != nullptr && status->slice_id() == slice_id) {
      proto::Member& gateway = reports.emplace_back(AttachmentReport{{}, status}).gateway;
      gateway.set_switch_name(session.identity.name());
      gateway.set_incarnation(incarnation);
      gateway.set_address(session.identity.address());
    }
  }
  return reports;
}

bool has_reported_attachment(const ClusterState& state, const proto::SliceRecord& slice) {
  return std::ranges::any_of(slice.attachment_ids(), [&](EndpointId id) {
    return !list_attachment_reports(state, slice.id(), id).empty();
  });
}

std::vector<EndpointId> list_endpoint_ids(const proto::SliceRecord& slice) {
  std::vector<EndpointId> ids = list_shard_ids(slice);
  ids.insert(ids.end(), slice.attachment_ids().begin(), slice.attachment_ids().end());
  return ids;
}

const proto::LinkStatus& find_latest_link(const ClusterState& state,
                                          const proto::SliceRecord& slice, EndpointId peer_id) {
  const proto::LinkStatus* latest = &proto::LinkStatus::default_instance();
  const auto compare_link = [&](const proto::LinkStatus& link) {
    if (link.peer_id() == peer_id && link.peer_epoch() > latest->peer_epoch()) {
      latest = &link;
    }
  };
  for (const EndpointId id : list_endpoint_ids(slice)) {
    for (const IncarnationId& incarnation : state.observations.get_reporting_switches(id)) {
      const Session& session = *state.observations.find_session(incarnation);
      if (const proto::AttachmentStatus* attachment = find_value(session.attachments, id)) {
        compare_link(get_link_status(*attachment, peer_id));
      } else if (const proto::VSwitchStatus* vswitch = find_value(session.vswitches, id)) {
        for (const proto::ReplicaStatus& replica : vswitch->replicas()) {
          std::ranges::for_each(replica.links(), compare_link);
        }
      }
    }
  }
  return *latest;
}

bool is_slice_outdated(const ClusterState& state, const proto::SliceRecord& slice) {
  if (has_all_endpoints(state.store, slice.id())) {
    return false;
  }
  uint64_t running_generation = 0;
  for (const EndpointId id : list_shard_ids(slice)) {
    for (const IncarnationId& incarnation : state.observations.get_reporting_switches(id)) {
      const proto::Placement* placement =
          find_value(state.observations.find_session(incarnation)->placements, id);
      if (placement == nullptr || placement->slice_id() != slice.id()) {
        continue;
      }
      if (placement->outline().config().version() >
          get_vswitch_entry(slice, id).config().version()) {
        return true;
      }
      running_generation = std::max(running_generation, placement->outline().slice_generation());
    }
  }
  bool has_later_attachment = false;
  for (const EndpointId id : slice.attachment_ids()) {
    const uint64_t stored_version = state.store.find_attachment(id)->update().version();
    for (const auto& [gateway, status] : list_attachment_reports(state, slice.id(), id)) {
      running_generation = std::max(running_generation, status->slice_generation());
      has_later_attachment |=
          status->version() > stored_version && !state.store.is_current(status->version());
    }
  }
  // If no controller has sent generations, any change of an attachment may be one of its address.
  return running_generation == 0 ? has_later_attachment : running_generation > slice.generation();
}

absl::Status check_slice_confirmed(const ClusterState& state, const proto::SliceRecord& slice) {
  if (is_slice_outdated(state, slice)) {
    return absl::FailedPreconditionError(fmt::format(
        "slice {} runs a newer configuration than the store holds; an operator must apply it again",
        slice.spec().name()));
  }
  for (const EndpointId id : list_shard_ids(slice)) {
    if (!is_confirmed(state.store, state.store.find_vswitch(id)->placement())) {
      return absl::UnavailableError(
          fmt::format("the store was rebuilt or restored, and vswitch {}/{} is not confirmed yet",
                      slice.spec().name(), get_shard_name(slice, id)));
    }
  }
  return absl::OkStatus();
}

}  // namespace zinnia::reconciler
