#include "reconciler/fleet/site_selection.h"

#include <algorithm>
#include <cmath>

#include "base/sort_by_key.h"
#include "reconciler/fleet/fleet_policy.h"

namespace zinnia::reconciler {

std::set<std::string> list_gateway_sites(const ClusterState& state, const proto::SliceRecord& slice,
                                         const Step* step) {
  std::set<std::string> sites;
  for (const EndpointId id : slice.attachment_ids()) {
    const std::string key = make_key(kAttachmentPrefix, id);
    if (const RecordPointer record =
            step != nullptr ? step->find_written_record(key) : state.store.find_record(key)) {
      for (const proto::Member& gateway : list_active_gateways(record->attachment())) {
        sites.insert(state.get_identity(gateway.switch_name()).site());
      }
    }
  }
  return sites;
}

absl::StatusOr<std::vector<std::string>> select_new_replicas(const Step& step,
                                                             ReplicaSelector& selector,
                                                             const proto::SliceRecord& slice,
                                                             PlacementRequest request,
                                                             const std::string& required_site) {
  const LoadHistory& history = step.state.load_history;
  const std::set<std::string> gateway_sites = list_gateway_sites(step.state, slice, &step);
  const std::string preferred_site = request.site;
  const auto find_max_rtt_ms = [&](const std::string& site) {
    double rtt_ms = 0;
    for (const std::string& gateway_site : gateway_sites) {
      rtt_ms = std::max(rtt_ms, history.get_site_rtt_ms(step.store, site, gateway_site));
    }
    return rtt_ms;
  };
  const auto exceeds_bound = [&](const std::string& site) {
    return slice.spec().max_rtt_ms() != 0 && find_max_rtt_ms(site) > slice.spec().max_rtt_ms();
  };
  const auto select_in_site = [&](const std::string& site) {
    request.site = site;
    return selector.select_replicas({}, request);
  };
  const auto is_final = [](const auto& names) {
    return names.ok() || absl::IsAborted(names.status());
  };
  if (!request.primary.empty() || !required_site.empty() || !exceeds_bound(preferred_site)) {
    if (auto names = select_in_site(required_site.empty() ? preferred_site : required_site);
        is_final(names) || !request.primary.empty()) {
      return names;
    }
  }
  std::vector<std::string> sites = list_evacuation_targets(step.store, required_site);
  if (required_site.empty()) {
    for (const auto& [site, names] : step.store.get_indexes().switches_by_site.get_entries()) {
      if (find_max_rtt_ms(site) != planner::kInfinity) {
        sites.push_back(site);
      } else if (history.has_pending_rtt(site)) {
        return absl::AbortedError("the RTTs from site " + site + " are being measured");
      } else if (site == preferred_site) {
        sites.insert(sites.begin(), site);
      }
    }
  }
  sort_by_key(sites, [&](const std::string& site) {
    return std::tuple(exceeds_bound(site), site != preferred_site,
                      std::floor(find_max_rtt_ms(site)),
                      // Spreads the slices over equally distant sites.
                      (std::ranges::find(sites, site) - sites.begin() + slice.id()) % sites.size());
  });
  for (const std::string& site : sites) {
    if (auto names = select_in_site(site); is_final(names)) {
      return names;
    }
  }
  return select_in_site(required_site);
}

}  // namespace zinnia::reconciler
