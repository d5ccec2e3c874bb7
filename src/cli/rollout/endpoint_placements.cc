#include "cli/rollout/endpoint_placements.h"

#include <fmt/core.h>

#include <algorithm>

#include "config/scalar_text.h"
#include "spec/request_text.h"
#include "spec/shard_names.h"

namespace zinnia::cli {
namespace {

template <typename View>
EndpointPlacement& add_placement(const proto::SliceView& slice, const View& view,
                                 EndpointPlacements& placements) {
  const std::string path = format_vswitch_path(slice.name(), view.name());
  EndpointPlacement& placement = placements[path];
  if (view.health() != proto::HEALTH_PROTECTED) {
    placement.problem =
        fmt::format("{} is {}: {}", path, format_enum(view.health()), view.detail());
  }
  return placement;
}

}  // namespace

bool EndpointPlacement::uses_machine(const Machine& machine) const {
  return std::ranges::any_of(switches,
                             [&](const std::string& name) { return machine.has_switch(name); });
}

EndpointPlacements list_endpoint_placements(const proto::SliceList& slices) {
  EndpointPlacements placements;
  for (const proto::SliceView& slice : slices.slices()) {
    for (const proto::VSwitchView* view : list_shard_views(slice)) {
      NameSet& switches = add_placement(slice, *view, placements).switches;
      switches.insert(view->primary());
      switches.insert(view->backups().begin(), view->backups().end());
    }
    for (const proto::AttachmentView& view : slice.attachments()) {
      EndpointPlacement& placement = add_placement(slice, view, placements);
      placement.is_attachment = true;
      placement.switches.insert(view.standbys().begin(), view.standbys().end());
      if (view.lanes().empty()) {
        placement.switches.insert(view.gateway());
      }
      for (const proto::LaneView& lane : view.lanes()) {
        if (lane.state() != proto::LaneView::STATE_STARTING &&
            lane.state() != proto::LaneView::STATE_FAILED) {
          placement.switches.insert(lane.gateway());
        }
      }
    }
  }
  return placements;
}

absl::Status check_redundancy(const EndpointPlacements& placements, const Machine& machine,
                              const std::vector<Machine>& busy_machines) {
  for (const auto& [path, placement] : placements) {
    if (!placement.uses_machine(machine)) {
      continue;
    }
    if (!placement.is_attachment && !placement.problem.empty()) {
      return absl::UnavailableError(placement.problem);
    }
    for (const Machine& other : busy_machines) {
      if (placement.uses_machine(other)) {
        return absl::UnavailableError(fmt::format("{} also uses machine {}", path, other.name));
      }
    }
  }
  return absl::OkStatus();
}

absl::Status check_protection(const EndpointPlacements& placements,
                              const EndpointPlacements& former_placements,
                              const NameSet& returning_gateways) {
  for (const auto& [path, former] : former_placements) {
    const auto entry = placements.find(path);
    if (entry == placements.end() || !former.problem.empty()) {
      continue;
    }
    const EndpointPlacement& current = entry->second;
    if (!current.problem.empty()) {
      return absl::UnavailableError(current.problem);
    }
    for (const std::string& name : returning_gateways) {
      if (former.switches.contains(name) && !current.switches.contains(name) &&
          current.switches.size() < former.switches.size()) {
        return absl::UnavailableError(
            fmt::format("gateway {} has not opened the port of {}", name, path));
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace zinnia::cli
