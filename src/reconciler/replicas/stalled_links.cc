#include "reconciler/replicas/stalled_links.h"

#include <fmt/format.h>

#include <algorithm>
#include "reconciler/state/endpoint_groups.h"

namespace zinnia::reconciler {
namespace {

constexpr Duration kReportPollInterval = 250ms;

std::string describe_endpoint(const StoreCache& store, EndpointId id) {
  if (const proto::AttachmentRecord* attachment = store.find_attachment(id)) {
    return "attachment " + attachment->update().spec().name();
  }
  const proto::VSwitchRecord* vswitch = store.find_vswitch(id);
  return vswitch != nullptr ? "vswitch " + get_shard_name(store, *vswitch)
                            : fmt::format("endpoint {}", id);
}

// Returns `peer_id`, or the ID of its attachment if it is a lane.
EndpointId find_logical_peer(const StoreCache& store, const proto::VSwitchRecord& vswitch,
                             EndpointId peer_id) {
  for (const EndpointId id : list_peer_ids(store, vswitch)) {
    const proto::AttachmentRecord* attachment = store.find_attachment(id);
    if (attachment != nullptr && get_member_index(attachment->update().lanes(), peer_id) != 0) {
      return id;
    }
  }
  return peer_id;
}

void add_stalled_path(const ClusterState& state, const std::string& switch_name,
                      const proto::LinkStatus& link, std::vector<std::string>& paths) {
  if (link.is_stalled()) {
    paths.push_back(fmt::format("the link to {} makes no progress on the path from {} to {}",
                                describe_endpoint(state.store, link.peer_id()), switch_name,
                                state.describe_address(link.peer_address())));
  }
}

// Whether `member` has reported after `time`. Otherwise `step` is evaluated again.
bool await_report(Step& step, const proto::Member& member, Time time) {
  if (step.state.observations.find_session(member.incarnation())->last_heard > time) {
    return true;
  }
  step.schedule_retry(kReportPollInterval);
  return false;
}

}  // namespace

std::vector<std::string> list_stalled_paths(const ClusterState& state,
                                            const proto::VSwitchRecord& vswitch) {
  const std::string& primary = state.get_acting_primary(vswitch.placement()).switch_name();
  std::vector<std::string> paths;
  for (const proto::LinkStatus& link : state.get_primary_status(vswitch.placement()).links()) {
    if (link.is_stalled()) {
      proto::LinkStatus logical_link = link;
      logical_link.set_peer_id(find_logical_peer(state.store, vswitch, link.peer_id()));
      add_stalled_path(state, primary, logical_link, paths);
    }
  }
  return paths;
}

std::vector<std::string> list_stalled_paths(const ClusterState& state,
                                            const proto::AttachmentRecord& attachment) {
  std::vector<std::string> paths;
  for (const proto::Member& gateway : list_active_gateways(attachment)) {
    // The vswitch may have evicted such a lane since its last report.
    if (attachment.update().has_lanes() && !state.is_reachable(gateway)) {
      continue;
    }
    const proto::AttachmentStatus& status = state.get_attachment_status(attachment, gateway);
    add_stalled_path(state, gateway.switch_name(), status.link(), paths);
    for (const proto::LinkStatus& link : status.shard_links()) {
      add_stalled_path(state, gateway.switch_name(), link, paths);
    }
  }
  return paths;
}

// A controller replica without a current report must not undo what another has recorded. A silent
// connection counts as reachable for kSilenceTimeout.
void record_stalled_paths(Step& step, const proto::VSwitchRecord& vswitch, Time changed_at) {
  const std::vector<std::string> paths = list_stalled_paths(step.state, vswitch);
  if (!std::ranges::equal(paths, vswitch.stalled_paths()) &&
      step.state.get_primary_status(vswitch.placement()).replica_id() != 0 &&
      await_report(step, step.state.get_acting_primary(vswitch.placement()), changed_at)) {
    step.edit_record(make_key(kVSwitchPrefix, vswitch.placement().vswitch_id()))
        .mutable_vswitch()
        ->mutable_stalled_paths()
        ->Assign(paths.begin(), paths.end());
  }
}

void record_stalled_paths(Step& step, const proto::AttachmentRecord& attachment, Time changed_at) {
  const std::vector<std::string> paths = list_stalled_paths(step.state, attachment);
  if (!std::ranges::equal(paths, attachment.stalled_paths()) &&
      step.state.is_reachable(make_gateway_member(attachment)) &&
      await_report(step, make_gateway_member(attachment), changed_at)) {
    step.edit_record(make_key(kAttachmentPrefix, attachment.update().attachment_id()))
        .mutable_attachment()
        ->mutable_stalled_paths()
        ->Assign(paths.begin(), paths.end());
  }
}

}  // namespace zinnia::reconciler
