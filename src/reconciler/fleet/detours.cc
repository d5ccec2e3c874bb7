#include "reconciler/fleet/detours.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

std::vector<proto::DetourView> list_detours(const ClusterState& state) {
  struct SitePair {
    std::set<std::pair<uint64_t, uint64_t>> tunnels;
    std::set<std::string> relay_sites;
  };
  const auto get_site = [&](uint64_t address) {
    const auto& switches = state.store.get_indexes().sites_by_address.get_values(address);
    return switches.empty() ? state.describe_address(address) : switches.begin()->first;
  };
  std::map<std::set<std::string>, SitePair> pairs;
  for (const auto& [incarnation, session] : state.observations.get_sessions()) {
    for (const proto::Detour& detour : session.reported_suspicions.detours()) {
      if (session.reachable) {
        SitePair& pair = pairs[{session.identity.site(), get_site(detour.peer_address())}];
        pair.tunnels.insert(std::minmax({session.identity.address(), detour.peer_address()}));
        pair.relay_sites.insert(get_site(detour.relay_address()));
      }
    }
  }
  std::vector<proto::DetourView> views;
  for (const auto& [sites, pair] : pairs) {
    proto::DetourView& view = views.emplace_back();
    view.mutable_sites()->Assign(sites.begin(), sites.end());
    view.mutable_relay_sites()->Assign(pair.relay_sites.begin(), pair.relay_sites.end());
    view.set_tunnel_count(pair.tunnels.size());
  }
  return views;
}

std::string describe_detour(const proto::DetourView& detour) {
  return fmt::format(
      "{} between sites {} {} a detour through {}",
      detour.tunnel_count() == 1 ? "1 tunnel" : fmt::format("{} tunnels", detour.tunnel_count()),
      fmt::join(detour.sites(), " and "), detour.tunnel_count() == 1 ? "takes" : "take",
      fmt::join(detour.relay_sites(), ", "));
}

void add_detours(const ClusterState& state, proto::ClusterStatus& status) {
  for (proto::DetourView& detour : list_detours(state)) {
    status.add_problems(describe_detour(detour));
    *status.add_detours() = std::move(detour);
  }
}

}  // namespace zinnia::reconciler
