#include "reconciler/attachments/lane_views.h"

#include <fmt/format.h>

#include "reconciler/attachments/attachment_adoption.h"
#include "reconciler/attachments/gateway_groups.h"
#include "reconciler/replicas/stalled_links.h"
#include "reconciler/state/attachment_records.h"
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

// For an open VXLAN lane that is not draining.
void set_anycast_state(const ClusterState& state, const proto::AttachmentRecord& attachment,
                       const proto::Member& gateway, LaneView& view) {
  const proto::AttachmentUpdate& update = attachment.update();
  const proto::AttachmentStatus& status = state.get_attachment_status(attachment, gateway);
  const auto has_bgp_session = [&](const proto::Member& member) {
    const proto::LaneStatus& lane = state.get_attachment_status(attachment, member).lane();
    return state.is_reachable(member) && lane.is_announced() && !lane.lacks_bgp_session();
  };
  const auto set_state = [&](LaneView::State lane_state, std::string_view cause) {
    view.set_state(lane_state);
    view.set_detail(fmt::format("gateway {} {}", view.gateway(), cause));
  };
  const bool is_started = status.lane().state() == proto::LaneStatus::STATE_STARTED;
  const bool may_announce = get_lane(update, gateway).may_announce();
  if (status.lane().lacks_bgp_session() && std::ranges::any_of(update.members(), has_bgp_session)) {
    set_state(LaneView::STATE_FAILED, "has no BGP session");
  } else if (is_started && status.lane().is_announced()) {
    view.set_state(LaneView::STATE_ACTIVE);
  } else if (!is_started && may_announce && status.version() >= update.version()) {
    set_state(LaneView::STATE_FAILED, "is not admitted by the vswitch");
  } else if (const proto::AttachmentRecord* other = find_unserved_attachment(
                 state.store, get_anycast_ip(update.spec()), gateway.incarnation());
             is_started && !may_announce && other != nullptr) {
    // A tenant can read the view.
    set_state(
        LaneView::STATE_IDLE,
        "does not announce the anycast address, because it has no lane of " +
            (other->slice_name() == attachment.slice_name() ? "attachment " + get_full_name(*other)
                                                            : "another slice of its group"));
  } else {
    view.set_state(LaneView::STATE_STARTING);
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
  } else if (get_lane(attachment.update(), gateway).is_draining()) {
    view.set_state(LaneView::STATE_DRAINING);
  } else if (attachment.update().spec().has_vxlan()) {
    set_anycast_state(state, attachment, gateway, view);
  } else {
    view.set_state(convert_state(status.lane().state()));
  }
  if (const EndpointLoad* load =
          find_value(state.observations.find_session(gateway.incarnation())->loads,
                     attachment.update().attachment_id())) {
    view.set_ingress_packets_per_s(static_cast<double>(load->resources.packets_per_s));
    view.set_egress_packets_per_s(load->output_packets_per_s);
  }
  return view;
}

// A stream without any session has no client. One whose sessions are all joining passes no frame.
void add_admission_waits(const ClusterState& state, const proto::AttachmentRecord& attachment,
                         std::vector<std::string>& waits) {
  const auto get_state = [&](const proto::Member& gateway) {
    return state.is_reachable(gateway)
               ? state.get_attachment_status(attachment, gateway).lane().state()
               : proto::LaneStatus::STATE_IDLE;
  };
  const auto& gateways = attachment.update().members();
  if (std::ranges::count(gateways, proto::LaneStatus::STATE_STARTED, get_state) != 0) {
    return;
  }
  for (const proto::Member& gateway : gateways) {
    if (get_state(gateway) == proto::LaneStatus::STATE_JOINING) {
      waits.push_back(
          "waiting for the vswitch or one of its shards to admit the session of gateway " +
          gateway.switch_name());
    }
  }
}

template <typename Item>
Item& find_or_add_item(google::protobuf::RepeatedPtrField<Item>& items, const std::string& key,
                       const auto& get_key) {
  const auto item = std::ranges::find(items, key, get_key);
  return item != items.end() ? *item : *items.Add();
}

}  // namespace

void add_lane_views(const ClusterState& state, const proto::AttachmentRecord& attachment,
                    proto::AttachmentView& view) {
  std::vector<std::string> failures;
  std::vector<std::string> waits;
  std::vector<std::string> withdrawals;
  const bool is_anycast = attachment.update().spec().has_vxlan();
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
    const bool is_open = status.has_lane() && status.error().empty() &&
                         !(is_anycast && lane.state() == LaneView::STATE_STARTING);
    view.set_ready(view.ready() || (is_open && (!is_anycast || status.lane().is_announced())));
    if (lane.state() == LaneView::STATE_IDLE && is_anycast) {
      withdrawals.push_back(lane.detail());
    }
    if (!is_open || status.version() < attachment.update().version()) {
      waits.push_back("waiting for gateway " + lane.gateway());
    }
  }
  if (!is_anycast) {
    add_admission_waits(state, attachment, waits);
  }
  const auto set_health = [&](proto::Health health, const std::vector<std::string>& details) {
    view.set_health(health);
    view.set_detail(fmt::to_string(fmt::join(details, "; ")));
  };
  if (std::cmp_equal(failures.size() + withdrawals.size(), view.lanes_size())) {
    failures.insert(failures.end(), withdrawals.begin(), withdrawals.end());
    set_health(proto::HEALTH_UNAVAILABLE, failures);
  } else if (const auto paths = list_stalled_paths(state, attachment); !paths.empty()) {
    set_health(proto::HEALTH_UNAVAILABLE, {paths.front()});
  } else if (!failures.empty()) {
    set_health(proto::HEALTH_DEGRADED, failures);
  } else {
    set_health(waits.empty() ? proto::HEALTH_PROTECTED : proto::HEALTH_STARTING, waits);
  }
}

ViewBuilder<proto::GatewayGroupList> scan_gateway_groups(const ClusterState& state) {
  using Group = proto::GatewayGroupView;
  const auto add_record = [&state](proto::GatewayGroupList& list,
                                   const proto::StoreRecord& record) {
    const proto::AttachmentRecord& attachment = record.attachment();
    if (get_anycast_ip(attachment.update().spec()) == 0) {
      return;
    }
    const std::string address = format_address(
        parse_vxlan_config(attachment.update().spec()).value_or(VxlanConfig()).local);
    Group& group = find_or_add_item(*list.mutable_groups(), address, &Group::address);
    group.set_address(address);
    group.add_attachments(get_full_name(attachment));
    for (const proto::Member& member : attachment.update().members()) {
      const LaneView lane = build_lane_view(state, attachment, member);
      Group::Gateway& gateway =
          find_or_add_item(*group.mutable_gateways(), lane.gateway(), &Group::Gateway::name);
      gateway.set_name(lane.gateway());
      gateway.set_lane_count(gateway.lane_count() + 1);
      gateway.set_ingress_packets_per_s(gateway.ingress_packets_per_s() +
                                        lane.ingress_packets_per_s());
      gateway.set_egress_packets_per_s(gateway.egress_packets_per_s() +
                                       lane.egress_packets_per_s());
      if (state.is_reachable(member) &&
          state.get_attachment_status(attachment, member).lane().is_announced()) {
        gateway.set_is_announcing(true);
      }
      if (gateway.detail().empty()) {
        gateway.set_detail(lane.detail());
      }
    }
  };
  return scan_records<proto::GatewayGroupList>(state.store, kAttachmentPrefix, add_record);
}

}  // namespace zinnia::reconciler
