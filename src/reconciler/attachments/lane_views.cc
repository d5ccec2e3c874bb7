#include "reconciler/attachments/lane_views.h"

#include <fmt/format.h>

#include "reconciler/attachments/attachment_adoption.h"
#include "reconciler/membership/stalled_links.h"
#include "reconciler/state/endpoint_groups.h"
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {
namespace {

using proto::LaneView;

LaneView::State convert_state(proto::LaneStatus::State state) {
  switch (state) {
    case proto::LaneStatus::STATE_STARTED:
      return LaneView::STATE_ACTIVE;
    case proto::LaneStatus::STATE_JOINING:
    case proto::LaneStatus::STATE_STOPPED:
      return LaneView::STATE_STARTING;
    default:
      return LaneView::STATE_IDLE;
  }
}

LaneView build_lane_view(const ClusterState& state, const proto::AttachmentRecord& attachment,
                         const proto::Member& gateway) {
  const proto::AttachmentStatus& status = state.get_attachment_status(attachment, gateway);
  LaneView view;
  view.set_gateway(gateway.switch_name());
  view.set_state(LaneView::STATE_FAILED);
  if (!state.is_reachable(gateway)) {
    view.set_detail(fmt::format("gateway {} is not connected", view.gateway()));
    return view;
  }
  if (!is_gateway_confirmed(attachment, view.gateway())) {
    view.set_detail(std::string(check_stored_address(state, attachment).message()));
  } else if (!status.has_lane() || status.error() == kPortOpeningMessage) {
    view.set_state(LaneView::STATE_STARTING);
  } else if (!status.error().empty()) {
    view.set_detail(fmt::format("gateway {}: {}", view.gateway(), status.error()));
  } else {
    view.set_state(get_lane(attachment.update(), gateway).is_draining()
                       ? LaneView::STATE_DRAINING
                       : convert_state(status.lane().state()));
  }
  if (const EndpointLoad* load =
          find_value(state.observations.find_session(gateway.incarnation())->loads,
                     attachment.update().attachment_id())) {
    view.set_ingress_packets_per_s(static_cast<double>(load->resources.packets_per_s));
    view.set_egress_packets_per_s(load->output_packets_per_s);
  }
  return view;
}

}  // namespace

void add_lane_views(const ClusterState& state, const proto::AttachmentRecord& attachment,
                    proto::AttachmentView& view) {
  std::vector<std::string> failures;
  std::vector<std::string> waits;
  view.set_ready(false);
  for (const proto::Member& gateway : attachment.update().members()) {
    const LaneView& lane = *view.add_lanes() = build_lane_view(state, attachment, gateway);
    const proto::AttachmentStatus& status = state.get_attachment_status(attachment, gateway);
    if (lane.state() == LaneView::STATE_FAILED) {
      failures.push_back(lane.detail());
      view.set_has_partial_view(view.has_partial_view() ||
                                state.is_reachable_only_elsewhere({&gateway}));
      continue;
    }
    const bool is_open = status.has_lane() && status.error().empty();
    view.set_ready(view.ready() || is_open);
    if (!is_open || status.version() < attachment.update().version()) {
      waits.push_back("waiting for gateway " + lane.gateway());
    }
  }
  const auto set_health = [&](proto::Health health, const std::vector<std::string>& details) {
    view.set_health(health);
    view.set_detail(fmt::to_string(fmt::join(details, "; ")));
  };
  if (std::cmp_equal(failures.size(), view.lanes_size())) {
    set_health(proto::HEALTH_UNAVAILABLE, failures);
  } else if (const auto paths = list_stalled_paths(state, attachment); !paths.empty()) {
    set_health(proto::HEALTH_UNAVAILABLE, {paths.front()});
  } else if (!failures.empty()) {
    set_health(proto::HEALTH_DEGRADED, failures);
  } else {
    set_health(waits.empty() ? proto::HEALTH_PROTECTED : proto::HEALTH_STARTING, waits);
  }
}

}  // namespace zinnia::reconciler
