#include "reconciler/requests/site_views.h"

#include <algorithm>

#include "reconciler/fleet/candidates.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/state/turn_budget.h"

namespace zinnia::reconciler {
namespace {

using planner::Load;

// Stands for an unlimited capacity, so that sums can be subtracted.
constexpr double kUnlimitedCapacity = 1e15;

planner::Load get_switch_usage(const ClusterState& state, const proto::Hello& identity) {
  if (!identity.gateway()) {
    return convert_usage(state.totals.get_switch_totals(identity.incarnation(), 0).usage);
  }
  const Session* session = state.observations.find_session(identity.incarnation());
  return convert_usage(session != nullptr && session->reachable ? sum_usage(*session)
                                                                : Resources());
}

proto::SiteView::Pool build_pool(const ClusterState& state, const std::set<std::string>& names) {
  proto::SiteView::Pool pool;
  pool.set_switch_count(names.size());
  Load usage{};
  Load total_capacity{};
  std::map<std::string, Load> capacities_by_domain;
  for (const std::string& name : names) {
    const proto::Hello& identity = state.get_identity(name);
    usage = usage + get_switch_usage(state, identity);
    if (state.is_reachable(state.make_member(name)) && !is_cordoned(state.store, identity)) {
      pool.set_usable_switch_count(pool.usable_switch_count() + 1);
      Load capacity = convert_capacity(get_capacity(identity));
      std::ranges::replace(capacity, planner::kInfinity, kUnlimitedCapacity);
      Load& domain_capacity =
          capacities_by_domain[identity.rack().empty() ? "machine " + identity.machine()
                                                       : "rack " + identity.rack()];
      domain_capacity = domain_capacity + capacity;
      total_capacity = total_capacity + capacity;
    }
  }
  if (!capacities_by_domain.empty()) {
    pool.set_headroom(1 - planner::compute_utilization(usage, total_capacity));
    pool.set_largest_failure(capacities_by_domain.begin()->first);
  }
  if (capacities_by_domain.size() > 1) {
    const auto get_rank = [&](const auto& entry) {
      return std::pair(planner::compute_utilization(usage, total_capacity - entry.second),
                       entry.second[planner::kCpu]);
    };
    const auto largest = std::ranges::max_element(capacities_by_domain, {}, get_rank);
    pool.set_largest_failure(largest->first);
    pool.set_headroom_after_failure(1 - get_rank(*largest).first);
  }
  return pool;
}

proto::SiteView build_site_view(const ClusterState& state, const std::string& site) {
  const StoreIndexes& indexes = state.store.get_indexes();
  const proto::FleetRecord& fleet = state.store.get_fleet();
  proto::SiteView view;
  view.set_name(site);
  view.set_cordoned(std::ranges::binary_search(fleet.cordoned_sites(), site));
  for (const std::string& target : list_evacuation_targets(state.store, site)) {
    view.add_evacuated_to(target);
  }
  *view.mutable_switches() = build_pool(state, indexes.switches_by_site.get_values(site));
  *view.mutable_gateways() = build_pool(state, indexes.gateways_by_site.get_values(site));
  std::set<std::string> racks;
  std::set<std::string> machines;
  for (const auto* index : {&indexes.switches_by_site, &indexes.gateways_by_site}) {
    for (const std::string& name : index->get_values(site)) {
      const proto::Hello& identity = state.get_identity(name);
      racks.insert(identity.rack());
      machines.insert(identity.machine());
      for (const EndpointId id :
           indexes.vswitches_by_incarnation.get_values(identity.incarnation())) {
        const proto::ReplicaSet& set = state.store.find_vswitch(id)->placement().current();
        if (const proto::Member* member = find_member(set, identity.incarnation());
            member == &get_primary(set)) {
          view.set_primary_count(view.primary_count() + 1);
        } else if (member != nullptr) {
          view.set_backup_count(view.backup_count() + 1);
        }
      }
      view.set_attachment_count(view.attachment_count() +
                                indexes.attachments_by_active_gateway.get_values(name).size());
    }
  }
  view.set_rack_count(racks.size() - racks.count(""));
  view.set_machine_count(machines.size());
  const proto::PlannerSettings& settings = fleet.settings();
  view.set_consolidate_at(
      find_site_time(settings, site, false).value_or(settings.consolidate_at()));
  view.set_spread_at(find_site_time(settings, site, true).value_or(settings.spread_at()));
  return view;
}

}  // namespace

ViewBuilder<proto::SiteList> scan_sites(const ClusterState& state) {
  return [&state, sites = list_sites(state.store),
          list = proto::SiteList()]() mutable -> std::optional<proto::SiteList> {
    const TurnBudget budget(state.store);
    while (!sites.empty()) {
      *list.add_sites() = build_site_view(state, sites.extract(sites.begin()).value());
      if (budget.is_exhausted()) {
        return std::nullopt;
      }
    }
    return std::move(list);
  };
}

}  // namespace zinnia::reconciler
