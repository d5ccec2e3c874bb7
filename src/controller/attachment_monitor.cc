#include "controller/attachment_monitor.h"

#include <fmt/core.h>

#include <utility>

namespace zinnia {

std::vector<proto::ClusterEvent> AttachmentMonitor::add_sample(
    const std::vector<proto::AttachmentView>& attachments) {
  const std::map<uint64_t, bool> previous = std::exchange(is_reported_by_id_, {});
  std::vector<proto::ClusterEvent> events;
  for (const proto::AttachmentView& view : attachments) {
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
