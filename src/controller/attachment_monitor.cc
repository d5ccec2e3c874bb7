#include "controller/attachment_monitor.h"

#include <fmt/core.h>

#include <utility>

namespace zinnia {

void AttachmentMonitor::add_lane_events(const proto::AttachmentView& view,
                                        const LaneStates& previous,
                                        std::vector<proto::ClusterEvent>& events) {
  for (const proto::LaneView& lane : view.lanes()) {
    const auto add_event = [&](const char* type, const std::string& state) {
      proto::ClusterEvent& event = events.emplace_back();
      event.set_type(type);
      event.set_message(fmt::format("the lane of attachment {}/{} at gateway {} is {}",
                                    view.slice(), view.name(), lane.gateway(), state));
      event.set_slice(view.slice());
      event.set_switch_name(lane.gateway());
    };
    const std::pair key(view.id(), lane.gateway());
    const bool was_failed = previous.contains(key);
    const bool is_reported = was_failed && previous.at(key);
    const bool is_failed = lane.state() == proto::LaneView::STATE_FAILED;
    if (is_reported && (lane.state() == proto::LaneView::STATE_ACTIVE ||
                        lane.state() == proto::LaneView::STATE_IDLE)) {
      add_event("LaneReady", "ready again");
    } else if (is_reported) {
      is_reported_by_lane_[key] = true;
    } else if (is_failed && !view.has_partial_view()) {
      is_reported_by_lane_[key] = was_failed;
      if (was_failed) {
        add_event("LaneDown", "down: " + lane.detail());
      }
    }
  }
}

std::vector<proto::ClusterEvent> AttachmentMonitor::add_sample(
    const std::vector<proto::AttachmentView>& attachments) {
  const std::map<uint64_t, bool> previous = std::exchange(is_reported_by_id_, {});
  const LaneStates previous_lanes = std::exchange(is_reported_by_lane_, {});
  std::vector<proto::ClusterEvent> events;
  for (const proto::AttachmentView& view : attachments) {
    add_lane_events(view, previous_lanes, events);
    const auto add_event = [&](const char* type, const std::string& state) {
      proto::ClusterEvent& event = events.emplace_back();
      event.set_type(type);
      event.set_message(fmt::format("attachment {}/{} is {}", view.slice(), view.name(), state));
      event.set_slice(view.slice());
      event.set_switch_name(view.gateway());
    };
    const bool was_unavailable = previous.contains(view.id());
    const bool is_reported = was_unavailable && previous.at(view.id());
    if (is_reported && view.ready()) {
      add_event("AttachmentReady", "ready again");
    } else if (is_reported) {
      is_reported_by_id_[view.id()] = true;
    } else if (!view.ready() && view.health() == proto::HEALTH_UNAVAILABLE &&
               !view.has_partial_view()) {
      is_reported_by_id_[view.id()] = was_unavailable;
      if (was_unavailable) {
        add_event("AttachmentDown", "down: " + view.detail());
      }
    }
  }
  return events;
}

}  // namespace zinnia
