#include "planner/delay.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>

namespace zinnia::planner {
namespace {

using Locator = std::function<std::span<const Index>(Endpoint)>;

// The RTT of the shortest path from `origin` to each endpoint that it reaches.
std::map<Endpoint, double> compute_path_rtts(const Fleet& fleet, Endpoint origin,
                                             const Locator& get_switches) {
  std::map<Endpoint, double> rtts_ms;
  for (std::set<std::pair<double, Endpoint>> queue{{0, origin}}; !queue.empty();) {
    const auto [rtt_ms, endpoint] = queue.extract(queue.begin()).value();
    if (!rtts_ms.emplace(endpoint, rtt_ms).second) {
      continue;
    }
    for (const Endpoint neighbor : endpoint.is_attachment
                                       ? fleet.attachments[endpoint.index].neighbors
                                       : fleet.vswitches[endpoint.index].neighbors) {
      double link_rtt_ms = 0;
      for (const Index host : get_switches(endpoint)) {
        link_rtt_ms = std::max(
            link_rtt_ms, find_max_rtt_ms(fleet, fleet.switches[host].site, get_switches(neighbor)));
      }
      queue.emplace(rtt_ms + link_rtt_ms, neighbor);
    }
  }
  return rtts_ms;
}

// A path ends at another attachment, or at a vswitch if the slice has only one attachment.
std::optional<DelayChange> find_largest_change(const Fleet& fleet, Index slice,
                                               const Locator& get_present_switches,
                                               const Locator& get_planned_switches) {
  const std::vector<Index>& attachments = fleet.slices[slice].attachments;
  const auto get_rank = [](const DelayChange& change) {
    return std::pair(
        change.planned_rtt_ms == kInfinity ? kInfinity : change.planned_rtt_ms - change.rtt_ms,
        change.planned_rtt_ms);
  };
  std::optional<DelayChange> largest;
  for (const Index attachment : attachments) {
    const Endpoint origin{true, attachment};
    const auto planned_rtts_ms = compute_path_rtts(fleet, origin, get_planned_switches);
    for (const auto& [endpoint, rtt_ms] : compute_path_rtts(fleet, origin, get_present_switches)) {
      const DelayChange change{slice, rtt_ms, planned_rtts_ms.at(endpoint)};
      if (endpoint != origin && (endpoint.is_attachment || attachments.size() == 1) &&
          (!largest || get_rank(change) > get_rank(*largest))) {
        largest = change;
      }
    }
  }
  return largest;
}

}  // namespace

double find_max_rtt_ms(const Fleet& fleet, Index site, std::span<const Index> hosts) {
  double rtt_ms = 0;
  for (const Index host : hosts) {
    rtt_ms = std::max(rtt_ms, fleet.site_rtts_ms[site][fleet.switches[host].site]);
  }
  return rtt_ms;
}

bool keeps_rtt_bound(const Fleet& fleet, Index vswitch, Index site, Index attachment,
                     Index gateway) {
  const Index gateway_site = fleet.switches[gateway].site;
  const double rtt_ms = fleet.site_rtts_ms[site][gateway_site];
  const Index former_site = fleet.switches[fleet.vswitches[vswitch].replicas.front()].site;
  return rtt_ms <= fleet.slices[fleet.attachments[attachment].slice].max_rtt_ms ||
         (site == former_site &&
          std::ranges::any_of(fleet.attachments[attachment].gateways, [&](Index former_gateway) {
            return fleet.switches[former_gateway].site == gateway_site;
          }));
}

std::vector<DelayChange> list_delay_changes(const Fleet& fleet, const Assignment& assignment) {
  const Locator get_present_switches = [&](Endpoint endpoint) {
    return endpoint.is_attachment ? std::span(fleet.attachments[endpoint.index].gateways)
                                  : std::span(fleet.vswitches[endpoint.index].replicas).first(1);
  };
  const Locator get_planned_switches =
      std::bind_front(&Assignment::get_active_switches, &assignment);
  const auto has_site_change = [&](bool is_attachment, const std::vector<Index>& indexes) {
    const auto get_site = [&](Index host) { return fleet.switches[host].site; };
    return std::ranges::any_of(indexes, [&](Index index) {
      return !std::ranges::equal(get_present_switches({is_attachment, index}),
                                 get_planned_switches({is_attachment, index}), {}, get_site,
                                 get_site);
    });
  };
  std::vector<DelayChange> changes;
  for (Index slice = 0; slice < fleet.slices.size(); ++slice) {
    if (has_site_change(false, fleet.slices[slice].vswitches) ||
        has_site_change(true, fleet.slices[slice].attachments)) {
      if (const auto change =
              find_largest_change(fleet, slice, get_present_switches, get_planned_switches)) {
        changes.push_back(*change);
      }
    }
  }
  return changes;
}

}  // namespace zinnia::planner
