#include "reconciler/sharding/resharding_start.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/sharding/transfer_reports.h"
#include "reconciler/slices/bucket_plan.h"
#include "reconciler/slices/shard_maps.h"
#include "reconciler/slices/shards.h"
#include "reconciler/slices/vswitch_creation.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/slice_records.h"
#include "reconciler/state/slice_reports.h"
#include "spec/request_text.h"
#include "spec/shard_names.h"

namespace zinnia::reconciler {
namespace {

absl::StatusOr<int> select_vswitch_index(const StoreCache& store, const proto::SliceRecord& slice,
                                         const std::string& name) {
  if (is_shard_name(name)) {
    return absl::InvalidArgumentError(
        fmt::format("a split or merge applies to a whole vswitch; name {} instead of the shard {}",
                    strip_shard_index(name), name));
  }
  if (const auto shards = select_vswitches(store, slice.spec().name(), name); !shards.ok()) {
    return shards.status();
  }
  const auto& vswitches = slice.spec().vswitches();
  const auto is_selected = [&](const proto::VSwitchSpec& vswitch) {
    return vswitch.has_sharding() && selects_shard(name, vswitch.name());
  };
  const ptrdiff_t count = std::ranges::count_if(vswitches, is_selected);
  if (count == 0) {
    return absl::FailedPreconditionError(
        fmt::format("{} has no `sharding`; apply the slice with min_shards and max_shards, which "
                    "keeps its flows",
                    format_vswitch_path(slice.spec().name(), name)));
  }
  if (count > 1) {
    return absl::InvalidArgumentError(fmt::format(
        "slice {} has {} vswitches with `sharding`; name one", slice.spec().name(), count));
  }
  return std::ranges::find_if(vswitches, is_selected) - vswitches.begin();
}

absl::Status check_shard_count(const proto::VSwitchSpec& vswitch, bool is_split,
                               uint32_t former_count, uint32_t count) {
  const proto::ShardingSpec& sharding = vswitch.sharding();
  if (is_split ? count < former_count : count > former_count) {
    return absl::FailedPreconditionError(
        fmt::format("vswitch {} has {}; `zinnia {}` changes that to {}", vswitch.name(),
                    format_shard_count(former_count), is_split ? "merge" : "split", count));
  }
  if (count < sharding.min_shards() || count > sharding.max_shards()) {
    return absl::FailedPreconditionError(fmt::format(
        "vswitch {} cannot have {}, because its min_shards is {} and its max_shards is {}; apply "
        "the slice with other limits",
        vswitch.name(), format_shard_count(count), sharding.min_shards(), sharding.max_shards()));
  }
  return absl::OkStatus();
}

absl::Status add_shards(Step& step, const proto::SliceRecord& slice, int index,
                        uint32_t shard_count) {
  const proto::SliceRecord::VSwitch& entry = slice.vswitches(index);
  const Resources total = sum_demand(step.state, entry);
  const Resources demand{total.flows / shard_count, total.packets_per_s / shard_count,
                         total.memory_bytes / shard_count, total.cpu / shard_count};
  ReplicaSelector selector(step.state);
  for (uint32_t shard = entry.shards().members_size(); shard < shard_count; ++shard) {
    proto::EndpointGroup::Member& member = *edit_shard_map(step, slice, index).add_members();
    member.set_index(shard);
    member.set_endpoint_id(allocate_endpoint_id(step));
    if (absl::Status status = create_shard(step, selector, edit_slice(step, slice), index,
                                           member.endpoint_id(), demand);
        !status.ok()) {
      return add_field_path(status, fmt::format("shard {} cannot be placed", shard));
    }
  }
  return absl::OkStatus();
}

// Checks each transfer to an existing shard as a move of its buckets to that shard's switches.
absl::Status check_target_capacity(const ClusterState& state, const proto::EndpointGroup& map,
                                   uint32_t shard_count) {
  ReplicaSelector selector(state);
  for (const PlannedTransfer& transfer : plan_transfers(map.bucket_owners(), shard_count)) {
    if (std::cmp_greater_equal(transfer.target, map.members_size())) {
      continue;
    }
    proto::VSwitchRecord source = get_shard(state.store, map, transfer.source);
    const Resources total = state.get_demand(source.placement());
    // The selector would otherwise reserve the demand of the whole shard.
    source.mutable_placement()->clear_vswitch_id();
    const auto scale = [&](auto amount) {
      return amount * transfer.buckets.size() / count_buckets(map.bucket_owners(), transfer.source);
    };
    const auto& members =
        get_shard(state.store, map, transfer.target).placement().current().members();
    PlacementRequest request;
    request.demand = {scale(total.flows), scale(total.packets_per_s), scale(total.memory_bytes)};
    request.primary = members[0].switch_name();
    for (int index = 1; index < members.size(); ++index) {
      request.required_backups.push_back(members[index].switch_name());
    }
    request.backup_count = request.required_backups.size();
    // A cordoned or disconnected switch is no reason to refuse: drains and repairs replace it.
    if (const absl::Status status = selector.select_replicas(source, request).status();
        absl::IsResourceExhausted(status)) {
      return add_field_path(status, fmt::format("shard {} cannot take the flows of shard {}",
                                                transfer.target, transfer.source));
    }
  }
  return absl::OkStatus();
}

std::string describe_plan(Step& step, const proto::SliceRecord& slice, const proto::MoveView& view,
                          int index) {
  const proto::EndpointGroup& map = edit_slice(step, slice).vswitches(index).shards();
  std::string text =
      fmt::format("{} of {} buckets", view.resharding().bucket_count(), map.bucket_owners().size());
  for (int shard = slice.vswitches(index).shards().members_size(); shard < map.members_size();
       ++shard) {
    const proto::Placement& placement =
        step.edit_vswitch(map.members(shard).endpoint_id()).placement();
    text += fmt::format("; shard {} on {}", shard, get_primary(placement.current()).switch_name());
  }
  return text;
}

}  // namespace

Resources sum_demand(const ClusterState& state, const proto::SliceRecord::VSwitch& entry) {
  Resources total;
  for (const EndpointId id : list_shard_ids(entry)) {
    total += state.get_demand(state.store.find_vswitch(id)->placement());
  }
  return total;
}

proto::MoveView plan_resharding(const ClusterState& state, const proto::SliceRecord& slice,
                                const proto::SliceRecord::VSwitch& entry, uint32_t shard_count) {
  proto::MoveView view;
  view.set_slice(slice.spec().name());
  view.set_vswitch(entry.config().name());
  view.set_state(proto::MoveView::STATE_QUEUED);
  proto::MoveView::Resharding& resharding = *view.mutable_resharding();
  resharding.set_former_shard_count(entry.shards().members_size());
  resharding.set_shard_count(shard_count);
  resharding.set_is_merge(shard_count < resharding.former_shard_count());
  const std::string& owners = entry.shards().bucket_owners();
  for (const PlannedTransfer& transfer : plan_transfers(owners, shard_count)) {
    resharding.set_bucket_count(resharding.bucket_count() + transfer.buckets.size());
  }
  view.set_entries_total(sum_demand(state, entry).flows * resharding.bucket_count() /
                         owners.size());
  return view;
}

absl::Status check_resharding(const Step& step, const proto::SliceRecord& slice,
                              const proto::SliceRecord::VSwitch& entry, uint32_t shard_count) {
  const ClusterState& state = step.state;
  absl::Status status = check_slice_confirmed(state, slice);
  status.Update(check_no_resharding(state.store, slice));
  status.Update(check_transfer_allowed(slice.spec(), entry, shard_count));
  return status.ok() ? check_target_capacity(state, entry.shards(), shard_count) : status;
}

absl::StatusOr<proto::MoveRecord*> start_resharding(Step& step, const proto::SliceRecord& slice,
                                                    int index, uint32_t shard_count,
                                                    const proto::OperationView& operation) {
  absl::Status status = check_resharding(step, slice, slice.vswitches(index), shard_count);
  if (status.ok()) {
    status = add_shards(step, slice, index, shard_count);
  }
  if (!status.ok()) {
    return status;
  }
  const uint64_t id = step.allocate_id();
  edit_slice(step, slice).set_resharding_move_id(id);
  proto::MoveRecord& move = step.edit_move(id);
  move.set_vswitch_id(slice.vswitches(index).id());
  move.set_created_at_s(step.unix_time_s);
  move.set_copy_bytes_per_s(operation.request().copy_bytes_per_s());
  proto::MoveView& view = *move.mutable_view();
  view = plan_resharding(step.state, slice, slice.vswitches(index), shard_count);
  view.set_id(id);
  view.set_operation_id(operation.id());
  view.set_started_at_s(step.unix_time_s);
  return &move;
}

absl::Status start_requested_resharding(Step& step, proto::OperationRecord& operation) {
  const bool is_split = operation.view().request().has_split();
  const proto::ReshardRequest& request = *find_reshard_request(operation.view().request());
  const auto slice = get_slice_record(step.store, request.slice());
  const absl::StatusOr<int> index =
      slice.ok() ? select_vswitch_index(step.store, **slice, request.vswitch()) : slice.status();
  if (!index.ok()) {
    return index.status();
  }
  const uint32_t former_count = (*slice)->vswitches(*index).shards().members_size();
  const uint32_t default_count = is_split ? former_count + 1 : former_count - 1;
  const uint32_t count = request.shards() != 0 ? request.shards() : default_count;
  absl::Status status = check_no_resharding(step.store, **slice);
  status.Update(
      check_shard_count((*slice)->spec().vswitches(*index), is_split, former_count, count));
  const auto move =
      status.ok() ? start_resharding(step, **slice, *index, count, operation.view()) : status;
  if (!move.ok()) {
    return move.status();
  }
  (*move)->mutable_view()->mutable_resharding()->set_is_merge(!is_split);
  operation.add_move_ids((*move)->view().id());
  if (operation.view().request().dry_run()) {
    (*move)->mutable_view()->set_reason(describe_plan(step, **slice, (*move)->view(), *index));
  }
  return absl::OkStatus();
}

}  // namespace zinnia::reconciler
