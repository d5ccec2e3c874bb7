#include "lab/placement_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <set>

#include "lab/report.h"
#include "lab/status_macros.h"
#include "lab/wait.h"
#include "spec/shard_names.h"

namespace zinnia::lab {
namespace {

// Flows, packets per second and bytes of memory.
using Amounts = std::array<double, 3>;

constexpr size_t kTimedMoveCount = 300;

bool holds_replica(const proto::SwitchView& view) {
  return !view.primaries().empty() || !view.backups().empty();
}

// After a consolidation, an empty switch that it has kept in service as a spare counts too.
double count_used_switches(const PlacementSnapshot& snapshot) {
  const auto& views = snapshot.switches.switches();
  const bool is_consolidated = std::ranges::any_of(views, &proto::SwitchView::standby);
  return static_cast<double>(std::ranges::count_if(views, [&](const proto::SwitchView& view) {
    return holds_replica(view) || (is_consolidated && view.connected() && !view.gateway() &&
                                   !view.standby() && !view.cordoned());
  }));
}

// The highest CPU utilization of a switch, and the highest share of a flow or packet capacity.
std::pair<double, double> find_highest_loads(const PlacementSnapshot& snapshot) {
  double cpu = 0;
  double utilization = 0;
  for (const proto::SwitchView& view : snapshot.switches.switches()) {
    if (!view.gateway()) {
      cpu = std::max(cpu, view.cpu_utilization());
      utilization = std::max(
          {utilization, view.packets_per_s() / static_cast<double>(view.capacity().packets_per_s()),
           static_cast<double>(view.flow_count()) / static_cast<double>(view.capacity().flows())});
    }
  }
  return {cpu, utilization};
}

// By endpoint ID, the site of each primary and of each attachment without lanes.
std::map<uint64_t, std::string> list_endpoint_sites(const PlacementSnapshot& snapshot) {
  std::map<std::string, std::string> sites_by_switch;
  for (const proto::SwitchView& view : snapshot.switches.switches()) {
    sites_by_switch[view.name()] = view.site();
  }
  std::map<uint64_t, std::string> sites;
  for (const proto::SliceView& slice : snapshot.slices.slices()) {
    for (const proto::VSwitchView* shard : list_shard_views(slice)) {
      sites[shard->id()] = sites_by_switch[shard->primary()];
    }
    for (const proto::AttachmentView& attachment : slice.attachments()) {
      if (attachment.lanes().empty()) {
        sites[attachment.id()] = sites_by_switch[attachment.gateway()];
      }
    }
  }
  return sites;
}

double count_displaced_endpoints(const PlacementSnapshot& before, const PlacementSnapshot& after) {
  const std::map<uint64_t, std::string> former_sites = list_endpoint_sites(before);
  return static_cast<double>(
      std::ranges::count_if(list_endpoint_sites(after), [&](const auto& entry) {
        return former_sites.contains(entry.first) && former_sites.at(entry.first) != entry.second;
      }));
}

void add_operation(const OperationRecord& operation, proto::Report::Placement& placement) {
  const proto::OperationView& view = operation.view;
  if ((view.request().has_drain() || view.request().consolidate().cordon()) &&
      view.state() == proto::OperationView::STATE_SUCCEEDED) {
    placement.set_safe_to_stop_s(std::max(
        placement.safe_to_stop_s(), to_seconds(operation.window.end - operation.window.begin)));
  }
  std::vector<double> finish_times_s;
  for (const proto::MoveView& move : view.moves()) {
    if (move.state() == proto::MoveView::STATE_COMMITTED && !move.has_resharding() &&
        move.source() != move.target() &&
        std::ranges::count(move.former_backups(), move.target()) == 0 &&
        move.entries_copied() > 0) {
      finish_times_s.push_back(move.finished_at_s());
    }
  }
  placement.set_primary_copy_moves(placement.primary_copy_moves() +
                                   static_cast<double>(finish_times_s.size()));
  if (finish_times_s.size() >= kTimedMoveCount) {
    std::ranges::sort(finish_times_s);
    placement.set_first_300_moves_s(finish_times_s[kTimedMoveCount - 1] -
                                    view.moves(0).started_at_s());
  }
}

}  // namespace

absl::StatusOr<PlacementSnapshot> read_placement(Lab& lab) {
  PlacementSnapshot snapshot;
  ZINNIA_ASSIGN_OR_RETURN(snapshot.switches,
                          lab.fetch_value([](ApiClient& api) { return api.list_switches(); }));
  ZINNIA_ASSIGN_OR_RETURN(snapshot.slices,
                          lab.fetch_value([](ApiClient& api) { return api.list_slices(); }));
  ZINNIA_ASSIGN_OR_RETURN(snapshot.settings,
                          lab.fetch_value([](ApiClient& api) { return api.get_settings(); }));
  return snapshot;
}

size_t compute_lower_bound(const PlacementSnapshot& snapshot) {
  struct Site {
    Amounts demand{};
    Amounts largest_capacity{};
    // The most replicas of one vswitch.
    size_t replica_count = 0;
    std::set<std::string> machines;
  };
  std::map<std::string, Site> sites;
  std::map<std::string, Site*> sites_by_switch;
  for (const proto::SwitchView& view : snapshot.switches.switches()) {
    Site& site = *(sites_by_switch[view.name()] = &sites[view.site()]);
    if (!view.gateway()) {
      site.machines.insert(view.machine());
    }
    const std::array capacity{view.capacity().flows(), view.capacity().packets_per_s(),
                              view.capacity().memory_bytes()};
    for (size_t index = 0; index < capacity.size() && !view.gateway(); ++index) {
      site.largest_capacity.at(index) =
          std::max(site.largest_capacity.at(index), static_cast<double>(capacity.at(index)));
    }
  }
  for (const proto::SliceView& slice : snapshot.slices.slices()) {
    for (const proto::VSwitchView* shard : list_shard_views(slice)) {
      std::map<Site*, size_t> replica_counts{{sites_by_switch.at(shard->primary()), 1}};
      replica_counts.begin()->first->demand[1] += shard->packets_per_s();
      for (const std::string& backup : shard->backups()) {
        ++replica_counts[sites_by_switch.at(backup)];
      }
      for (const auto& [site, count] : replica_counts) {
        site->demand[0] += static_cast<double>(count * shard->flow_count());
        site->demand[2] += static_cast<double>(count * shard->state_bytes());
        site->replica_count = std::max(site->replica_count, count);
      }
    }
  }
  size_t bound = 0;
  for (const auto& [name, site] : sites) {
    if (site.replica_count == 0) {
      continue;
    }
    size_t switch_count = 0;
    for (size_t index = 0; index < site.demand.size(); ++index) {
      const double usable = site.largest_capacity.at(index) * snapshot.settings.max_utilization();
      switch_count =
          std::max(switch_count, static_cast<size_t>(std::ceil(site.demand.at(index) / usable)));
    }
    // The surviving machines must hold `switch_count` switches, so one of them has at least its
    // even share, and the lost machine has as many.
    if (const size_t survivor_count = site.machines.size() - 1; survivor_count > 0) {
      switch_count += (switch_count + survivor_count - 1) / survivor_count;
    }
    bound += std::max(switch_count, std::min(site.replica_count + 1, site.machines.size()));
  }
  return bound;
}

void add_placement(const Observations& observations, proto::Report& report) {
  const std::optional<PlacementSnapshot>& before = observations.events.placement_before;
  if (!before) {
    return;
  }
  const PlacementSnapshot& after = observations.placement_after;
  proto::Report::Placement& placement = *report.mutable_placement();
  placement.set_creation_s(to_seconds(observations.creation_duration));
  placement.set_final_shards(find_max_shard_count(after.slices));
  placement.set_max_shards(
      std::max<double>(observations.replicas.get_max_shard_count(), placement.final_shards()));
  placement.set_displaced_endpoints(count_displaced_endpoints(*before, after));
  placement.set_switches_before(count_used_switches(*before));
  placement.set_switches_after(count_used_switches(after));
  placement.set_lower_bound(static_cast<double>(compute_lower_bound(*before)));
  placement.set_max_cpu_before(find_highest_loads(*before).first);
  placement.set_max_cpu_after(find_highest_loads(after).first);
  placement.set_max_utilization_before(find_highest_loads(*before).second);
  placement.set_max_utilization_after(find_highest_loads(after).second);
  for (const OperationRecord& operation : observations.events.operations) {
    if (!operation.view.request().has_move()) {
      add_operation(operation, placement);
    }
  }
  for (const proto::SwitchView& view : after.switches.switches()) {
    if (view.standby() && holds_replica(view)) {
      report.add_violations(
          fmt::format("switch {} is on standby and holds a replica", view.name()));
    }
  }
}

}  // namespace zinnia::lab
