#include "reconciler/slices/cycle_ports.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/state/slice_reports.h"

namespace zinnia::reconciler {
namespace {

constexpr Duration kRetryInterval = 1s;

// By the index of a vswitch, and then by link: the index of the vswitch at the other end.
using LinkGraph = std::vector<std::map<LinkId, size_t>>;

LinkGraph build_link_graph(const proto::SliceRecord& slice) {
  LinkGraph graph;
  const auto& entries = slice.vswitches();
  for (const proto::SliceRecord::VSwitch& entry : entries) {
    auto& links = graph.emplace_back();
    for (const proto::Port& port : entry.config().ports()) {
      const auto peer =
          std::ranges::find(entries, port.peer_id(), &proto::SliceRecord::VSwitch::id);
      if (peer != entries.end()) {
        links.emplace(port.link_id(), peer - entries.begin());
      }
    }
  }
  return graph;
}

// Also removes each vswitch that is left with one link, because no closed walk passes it.
void remove_vswitch(LinkGraph& graph, size_t index) {
  for (const auto& [link_id, peer_index] : std::exchange(graph[index], {})) {
    graph[peer_index].erase(link_id);
    if (graph[peer_index].size() == 1) {
      remove_vswitch(graph, peer_index);
    }
  }
}

bool is_on_ring(const LinkGraph& graph, size_t start_index) {
  std::set<LinkId> visited_ids;
  const std::function<bool(size_t)> reaches_start = [&](size_t index) {
    return std::ranges::any_of(graph[index], [&](const auto& link) {
      return visited_ids.insert(link.first).second &&
             (link.second == start_index || reaches_start(link.second));
    });
  };
  return reaches_start(start_index);
}

// Slices with one ring keep the configurations that earlier releases have stored.
uint32_t get_cycle_port_count(const CyclePorts& cycle_ports, const proto::Port& port) {
  return port.closes_cycle() && cycle_ports.size() > 2 ? cycle_ports.size() : 0;
}

bool has_marks(const CyclePorts& cycle_ports, EndpointId id, const proto::VSwitchConfig& config) {
  return std::ranges::all_of(config.ports(), [&](const proto::Port& port) {
    return port.closes_cycle() == cycle_ports.contains({id, port.link_id()}) &&
           port.cycle_port_count() == get_cycle_port_count(cycle_ports, port);
  });
}

// A new version of a restored configuration would replace any later one that a switch runs.
bool runs_stored_configs(const ClusterState& state, const proto::SliceRecord& slice) {
  return check_slice_confirmed(state, slice).ok() &&
         std::ranges::all_of(slice.vswitches(), [&](const proto::SliceRecord::VSwitch& entry) {
           const proto::Placement& placement = state.store.find_vswitch(entry.id())->placement();
           return state.get_replica_status(placement, state.get_acting_primary(placement))
                      .config_version() == entry.config().version();
         });
}

}  // namespace

CyclePorts find_cycle_ports(const proto::SliceRecord& slice) {
  LinkGraph graph = build_link_graph(slice);
  for (size_t index = 0; index < graph.size(); ++index) {
    if (graph[index].size() == 1) {
      remove_vswitch(graph, index);
    }
  }
  for (CyclePorts cycle_ports;;) {
    // The vswitch with the fewest links turns the fewest routes into literals.
    std::optional<size_t> best_index;
    for (size_t index = 0; index < graph.size(); ++index) {
      if ((!best_index || graph[index].size() < graph[*best_index].size()) &&
          is_on_ring(graph, index)) {
        best_index = index;
      }
    }
    if (!best_index) {
      return cycle_ports;
    }
    for (const auto& [link_id, peer_index] : graph[*best_index]) {
      cycle_ports.emplace(slice.vswitches(static_cast<int>(*best_index)).id(), link_id);
    }
    remove_vswitch(graph, *best_index);
  }
}

void mark_cycle_ports(const CyclePorts& cycle_ports, proto::SliceRecord::VSwitch& entry) {
  for (proto::Port& port : *entry.mutable_config()->mutable_ports()) {
    port.set_closes_cycle(cycle_ports.contains({entry.id(), port.link_id()}));
    port.set_cycle_port_count(get_cycle_port_count(cycle_ports, port));
  }
}

void reconcile_cycle_ports(Step& step, const proto::SliceRecord& slice) {
  const CyclePorts cycle_ports = find_cycle_ports(slice);
  for (int index = 0; index < slice.vswitches_size(); ++index) {
    const proto::SliceRecord::VSwitch& entry = slice.vswitches(index);
    if (has_marks(cycle_ports, entry.id(), entry.config())) {
      continue;
    }
    const proto::Placement& placement = step.store.find_vswitch(entry.id())->placement();
    const proto::VSwitchMetadata& running = find_newest_placement(step.state, placement).outline();
    // The store is then restored from a backup that precedes this correction.
    const bool is_corrected = running.slice_generation() == slice.generation() &&
                              running.config().version() > entry.config().version() &&
                              has_marks(cycle_ports, entry.id(), running.config());
    if (!is_corrected && !runs_stored_configs(step.state, slice)) {
      step.schedule_retry(kRetryInterval);
      continue;
    }
    proto::SliceRecord::VSwitch& edited =
        *step.edit_record(make_key(kSlicePrefix, slice.spec().name()))
             .mutable_slice()
             ->mutable_vswitches(index);
    mark_cycle_ports(cycle_ports, edited);
    edited.mutable_config()->set_version(is_corrected
                                             ? running.config().version()
                                             : step.store.get_successor(entry.config().version()));
    if (is_confirmed(step.store, placement)) {
      step.edit_vswitch(entry.id());
    } else {
      step.require_unchanged(make_key(kVSwitchPrefix, entry.id()));
    }
    step.events.push_back(fmt::format("vswitch {}/{} has its ring ports marked in configuration {}",
                                      slice.spec().name(), entry.config().name(),
                                      edited.config().version()));
  }
}

}  // namespace zinnia::reconciler
