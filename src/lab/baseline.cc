#include "lab/baseline.h"

#include <algorithm>

#include "lab/slice_path.h"
#include "spec/shard_names.h"

namespace zinnia::lab {
namespace {

struct RequestedMove {
  const traffic::Window* operation_window;
  const proto::MoveView* view;
};

// In the order of their commits.
std::vector<RequestedMove> list_committed_moves(const EventResults& events,
                                                const InitialPlacement& tenant) {
  std::vector<RequestedMove> moves;
  for (const OperationRecord& operation : events.operations) {
    if (std::ranges::count(operation.window.tenants, tenant.id) == 0) {
      continue;
    }
    for (const proto::MoveView& move : operation.view.moves()) {
      if (move.state() == proto::MoveView::STATE_COMMITTED && !move.has_resharding() &&
          move.slice() == tenant.slice.name()) {
        moves.push_back({&operation.window, &move});
      }
    }
  }
  std::ranges::sort(moves, {}, [](const RequestedMove& move) {
    return std::pair(move.operation_window->end, move.view->finished_at_s());
  });
  return moves;
}

// The delay of each hop of `path`, plus the round trip from each primary to its nearest backup.
// Of several routes through shards, the longest counts.
Duration compute_propagation_delay(NetworkModel& links, const proto::SliceView& slice,
                                   const proto::TrafficPath& path) {
  const auto get_delay = [&](const std::string& source, const std::string& destination) {
    return links.draw_delay({source, destination, proto::CHANNEL_TUNNEL});
  };
  const auto find_gateway = [&](const std::string& name) {
    return std::ranges::find(slice.attachments(), name, &proto::AttachmentView::name)->gateway();
  };
  // By the switch that the packet has reached.
  std::map<std::string, Duration> delays{{find_gateway(path.client()), {}}};
  const auto get_arrival_delay = [&](const std::string& destination) {
    Duration longest{};
    for (const auto& [location, delay] : delays) {
      longest = std::max(longest, delay + get_delay(location, destination));
    }
    return longest;
  };
  for (const std::string& name : list_path_vswitches(slice.spec(), path)) {
    const auto& vswitch = *std::ranges::find(slice.vswitches(), name, &proto::VSwitchView::name);
    std::map<std::string, Duration> next_delays;
    for (const proto::VSwitchView* shard : list_shard_views(vswitch)) {
      Duration backup_delay = shard->backups().empty() ? Duration{} : kNever;
      for (const std::string& backup : shard->backups()) {
        backup_delay = std::min(backup_delay, get_delay(shard->primary(), backup));
      }
      Duration& delay = next_delays[shard->primary()];
      delay = std::max(delay, get_arrival_delay(shard->primary()) + 2 * backup_delay);
    }
    delays = std::move(next_delays);
  }
  return get_arrival_delay(find_gateway(path.server()));
}

void apply_move(const proto::MoveView& move,
                google::protobuf::RepeatedPtrField<proto::VSwitchView>& views) {
  for (proto::VSwitchView& view : views) {
    if (view.name() == move.vswitch()) {
      view.set_primary(move.target());
      *view.mutable_backups() = move.backups();
    }
    apply_move(move, *view.mutable_shards());
  }
}

void add_propagation(NetworkModel& links, const InitialPlacement& tenant,
                     const std::vector<RequestedMove>& moves, traffic::Baseline& baseline) {
  proto::SliceView slice = tenant.slice;
  for (size_t index = 0; index < moves.size(); ++index) {
    apply_move(*moves[index].view, *slice.mutable_vswitches());
    // Clients cannot see the handoff, so both placements apply during an operation.
    const traffic::Window window{
        moves[index].operation_window->begin - kInFlightTime,
        index + 1 < moves.size() ? moves[index + 1].operation_window->end : kNever,
        {tenant.id}};
    for (uint32_t path = 0; path < tenant.paths.size(); ++path) {
      const Duration added = compute_propagation_delay(links, slice, tenant.paths[path]) -
                             compute_propagation_delay(links, tenant.slice, tenant.paths[path]);
      if (added > 0s) {
        baseline.additions.push_back({window, path, added});
      }
    }
  }
}

}  // namespace

traffic::Baseline make_baseline(const Observations& observations) {
  traffic::Baseline baseline{
      {observations.traffic_window.begin, observations.events.first_event_time - kInFlightTime}};
  NetworkModel links(0);
  for (const NetworkRule& rule : observations.links) {
    links.add_rule(rule);
  }
  for (const InitialPlacement& tenant : observations.initial_placements) {
    add_propagation(links, tenant, list_committed_moves(observations.events, tenant), baseline);
  }
  return baseline;
}

}  // namespace zinnia::lab
