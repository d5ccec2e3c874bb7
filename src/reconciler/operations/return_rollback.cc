#include "reconciler/operations/return_rollback.h"

#include <algorithm>

#include "base/narrow_path.h"
#include "reconciler/attachments/attachment_moves.h"
#include "reconciler/fleet/candidates.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/operation_records.h"

namespace zinnia::reconciler {
namespace {

using proto::MoveView;
using MovesByEndpoint = std::map<EndpointId, const MoveView*>;

// The returns of one slice that change a site.
struct SliceReturns {
  MovesByEndpoint committed_moves;
  // Of the endpoints that have failed a capacity proof and not returned since. The value is the
  // number of failures since the operation's last committed return.
  std::map<EndpointId, int> failure_counts;
};

const std::string& get_site(const ClusterState& state, const std::string& switch_name) {
  return state.get_identity(switch_name).site();
}

// Empty if the endpoint has been deleted.
std::string find_endpoint_site(const ClusterState& state, EndpointId id) {
  if (const proto::VSwitchRecord* vswitch = state.store.find_vswitch(id)) {
    return get_site(state, get_primary(vswitch->placement().current()).switch_name());
  }
  const proto::AttachmentRecord* attachment = state.store.find_attachment(id);
  return attachment != nullptr ? get_site(state, attachment->update().spec().gateway()) : "";
}

// Whether the endpoint of the committed `move` exists, and no later move has placed it.
bool is_latest_move(const StoreCache& store, const proto::MoveRecord& move) {
  if (const proto::VSwitchRecord* vswitch = store.find_vswitch(move.vswitch_id())) {
    return vswitch->placement().current().epoch() == move.move_key() && vswitch->move_ids().empty();
  }
  const proto::AttachmentRecord* attachment = store.find_attachment(move.attachment_id());
  return attachment != nullptr && !attachment->update().has_move() &&
         attachment->update().spec().gateway() == move.view().target();
}

std::map<std::string, SliceReturns> collect_returns(const ClusterState& state,
                                                    const proto::OperationRecord& operation) {
  std::map<std::string, SliceReturns> returns_by_slice;
  std::vector<int*> raised_counts;
  for (const uint64_t move_id : state.store.list_move_ids(operation)) {
    const proto::MoveRecord& move = *state.store.find_move(move_id);
    const MoveView& view = move.view();
    const EndpointId id = std::max(move.vswitch_id(), move.attachment_id());
    if (!view.reason().starts_with(kReturnReasonPrefix) ||
        get_site(state, view.source()) == get_site(state, view.target())) {
      continue;
    }
    if (view.state() == MoveView::STATE_COMMITTED) {
      for (int* count : std::exchange(raised_counts, {})) {
        *count = 0;
      }
      returns_by_slice[view.slice()].failure_counts.erase(id);
      if (is_latest_move(state.store, move)) {
        returns_by_slice[view.slice()].committed_moves[id] = &view;
      }
    } else if (is_narrow_path_description(view.detail())) {
      ++*raised_counts.emplace_back(&returns_by_slice[view.slice()].failure_counts[id]);
    }
  }
  return returns_by_slice;
}

// The links of `slice` between two sites, if `reverted_moves` had not committed.
size_t count_site_crossings(const ClusterState& state, const proto::SliceRecord& slice,
                            const MovesByEndpoint& reverted_moves) {
  const auto find_site = [&](EndpointId id) {
    const auto* move = find_value(reverted_moves, id);
    return move != nullptr ? get_site(state, (*move)->source()) : find_endpoint_site(state, id);
  };
  size_t crossing_count = 0;
  for (const EndpointId id : list_shard_ids(slice)) {
    for (const EndpointId peer_id : list_peer_ids(state.store, *state.store.find_vswitch(id))) {
      // A link between two vswitches counts at one of its ends.
      if (id < peer_id || state.store.find_vswitch(peer_id) == nullptr) {
        crossing_count += find_site(id) != find_site(peer_id) ? 1 : 0;
      }
    }
  }
  return crossing_count;
}

// The former primary and backups, with substitutes for unusable backups. Empty without a choice.
std::vector<std::string> select_former_switches(const ClusterState& state,
                                                const proto::VSwitchRecord& vswitch,
                                                const MoveView& move) {
  for (const auto& backups :
       {move.former_backups(), google::protobuf::RepeatedPtrField<std::string>()}) {
    if (auto names = ReplicaSelector(state).select_move_replicas(vswitch, move.source(), backups);
        names.ok()) {
      return *std::move(names);
    }
  }
  return {};
}

void add_rollbacks(const ClusterState& state, const proto::SliceRecord& slice,
                   MovesByEndpoint moves, OperationPlan& plan) {
  // The former switch may have failed or been cordoned since.
  std::erase_if(moves, [&](const auto& entry) {
    const auto& [id, move] = entry;
    const proto::VSwitchRecord* vswitch = state.store.find_vswitch(id);
    return vswitch != nullptr
               ? select_former_switches(state, *vswitch, *move).empty()
               : !describe_blocker(state, *state.store.find_attachment(id), move->source()).empty();
  });
  if (count_site_crossings(state, slice, moves) >= count_site_crossings(state, slice, {})) {
    return;
  }
  for (const auto& [id, move] : moves) {
    proto::PlannedMove& planned = *plan.moves.Add();
    planned.set_reason(std::string(kReturnRollbackReason));
    if (const proto::VSwitchRecord* vswitch = state.store.find_vswitch(id)) {
      const std::vector<std::string> names = select_former_switches(state, *vswitch, *move);
      planned.set_vswitch_id(id);
      planned.set_epoch(vswitch->placement().current().epoch());
      planned.mutable_switches()->Assign(names.begin(), names.end());
      continue;
    }
    const proto::AttachmentUpdate& update = state.store.find_attachment(id)->update();
    planned.set_attachment_id(id);
    planned.set_source_gateway(update.spec().gateway());
    planned.add_switches(move->source());
    if (const auto* neighbor_move = find_value(moves, update.port().peer_id())) {
      planned.set_neighbor_id(update.port().peer_id());
      planned.set_neighbor_site(get_site(state, (*neighbor_move)->source()));
    }
  }
}

}  // namespace

OperationPlan plan_return_rollbacks(const ClusterState& state,
                                    const proto::OperationRecord& operation, bool is_final) {
  OperationPlan plan;
  for (const auto& [slice_name, returns] : collect_returns(state, operation)) {
    const proto::SliceRecord* slice = state.store.find_slice(slice_name);
    if (slice != nullptr && std::ranges::any_of(returns.failure_counts, [&](const auto& entry) {
          return is_final || entry.second > 1;
        })) {
      add_rollbacks(state, *slice, returns.committed_moves, plan);
    }
  }
  return plan;
}

void remove_reverted_returns(const StoreCache& store, const proto::OperationRecord& operation,
                             OperationPlan& plan) {
  std::set<std::string> slice_names;
  for (const uint64_t id : store.list_move_ids(operation)) {
    if (const MoveView& view = store.find_move(id)->view();
        view.reason() == kReturnRollbackReason) {
      slice_names.insert(view.slice());
    }
  }
  const auto is_reverted = [&](const proto::PlannedMove& planned) {
    const proto::VSwitchRecord* vswitch = store.find_vswitch(planned.vswitch_id());
    const proto::AttachmentRecord* attachment = store.find_attachment(planned.attachment_id());
    return planned.reason().starts_with(kReturnReasonPrefix) &&
           ((vswitch != nullptr && slice_names.contains(vswitch->slice_name())) ||
            (attachment != nullptr && slice_names.contains(attachment->slice_name())));
  };
  plan.moves.erase(std::remove_if(plan.moves.begin(), plan.moves.end(), is_reverted),
                   plan.moves.end());
}

}  // namespace zinnia::reconciler
