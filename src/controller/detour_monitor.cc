#include "controller/detour_monitor.h"

#include <fmt/format.h>

#include <utility>

#include "reconciler/fleet/detours.h"

namespace zinnia {

std::vector<proto::ClusterEvent> DetourMonitor::add_sample(
    const std::vector<proto::DetourView>& detours) {
  std::set<std::string> ended_pairs = std::exchange(site_pairs_, {});
  std::vector<proto::ClusterEvent> events;
  const auto add_event = [&](const char* type, const std::string& message) {
    proto::ClusterEvent& event = events.emplace_back();
    event.set_type(type);
    event.set_message(message);
  };
  for (const proto::DetourView& detour : detours) {
    const std::string sites = fmt::to_string(fmt::join(detour.sites(), " and "));
    site_pairs_.insert(sites);
    if (ended_pairs.erase(sites) == 0) {
      add_event("DetourStarted", reconciler::describe_detour(detour));
    }
  }
  for (const std::string& sites : ended_pairs) {
    add_event("DetourEnded", fmt::format("no tunnel between sites {} takes a detour", sites));
  }
  return events;
}

}  // namespace zinnia
