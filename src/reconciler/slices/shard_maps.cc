#include "reconciler/slices/shard_maps.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/slices/bucket_plan.h"
#include "reconciler/state/deletions.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/operation_records.h"
#include "shard/shard_map.h"
#include "spec/request_text.h"
#include "spec/shard_names.h"

namespace zinnia::reconciler {

using Member = proto::EndpointGroup::Member;

bool is_shard_map_stable(const proto::EndpointGroup& map) {
  return !map.has_transfer() && std::ranges::all_of(map.members(), [&](const Member& member) {
    return count_buckets(map.bucket_owners(), member.index()) != 0;
  });
}

proto::SliceRecord& edit_slice(Step& step, const proto::SliceRecord& slice) {
  return *step.edit_record(make_key(kSlicePrefix, slice.spec().name())).mutable_slice();
}

proto::EndpointGroup& edit_shard_map(Step& step, const proto::SliceRecord& slice, int index) {
  // A placement version thereby implies a map, which shows an outdated Hello after a restore.
  for (const EndpointId id : list_shard_ids(slice.vswitches(index))) {
    if (is_confirmed(step.store, step.store.find_vswitch(id)->placement())) {
      step.edit_vswitch(id);
    }
  }
  proto::EndpointGroup& map = *edit_slice(step, slice).mutable_vswitches(index)->mutable_shards();
  if (!step.store.is_lossless_since(map.version())) {
    retire_unused_indexes(map);
  }
  map.set_version(step.store.get_successor(slice.vswitches(index).shards().version()));
  return map;
}

void record_cut_over(proto::EndpointGroup& map) {
  for (const uint8_t bucket : map.transfer().buckets()) {
    (*map.mutable_bucket_owners())[bucket] = static_cast<char>(map.transfer().target_index());
  }
  map.set_steering_version(map.version());
  map.mutable_transfer()->set_phase(proto::BucketTransfer::PHASE_REDIRECTING);
}

void retire_unused_indexes(proto::EndpointGroup& map) {
  for (uint32_t index = map.members_size(); index < kMaxShardCount; ++index) {
    map.add_members()->set_index(index);
    remove_shard(map, index);
  }
}

void remove_empty_members(proto::EndpointGroup& map) {
  for (const auto members = map.members(); const Member& member : members) {
    if (count_buckets(map.bucket_owners(), member.index()) == 0) {
      remove_shard(map, member.index());
    }
  }
}

void erase_removed_shards(Step& step, SliceId slice_id, const proto::EndpointGroup& former_map,
                          const proto::EndpointGroup& map) {
  for (const Member& member : former_map.members()) {
    const EndpointId id = member.endpoint_id();
    if (std::ranges::count(map.members(), id, &Member::endpoint_id) != 0) {
      continue;
    }
    if (const proto::VSwitchRecord* shard = step.store.find_vswitch(id)) {
      for (const uint64_t move_id : shard->move_ids()) {
        set_final_state(step, move_id, proto::MoveView::STATE_ABORTED, "the shard was removed");
      }
      // The vswitch's view must keep an unacknowledged loss of state, and its count of failovers.
      proto::VSwitchRecord& first =
          *step.edit_record(make_key(kVSwitchPrefix, map.members(0).endpoint_id()))
               .mutable_vswitch();
      first.set_state_lost_at_s(std::max(first.state_lost_at_s(), shard->state_lost_at_s()));
      first.set_failover_count(first.failover_count() + shard->failover_count());
      step.erase_record(make_key(kVSwitchPrefix, id));
    }
    record_deletion(step, slice_id, id);
  }
}

void record_resharding_end(Step& step, const proto::SliceRecord& slice, int index,
                           bool is_committed) {
  proto::SliceRecord& edited = edit_slice(step, slice);
  edited.clear_resharding_move_id();
  proto::SliceRecord::VSwitch& entry = *edited.mutable_vswitches(index);
  entry.set_resharded_at_s(step.unix_time_s);
  entry.set_failed_resharding_count(is_committed ? 0 : entry.failed_resharding_count() + 1);
}

absl::Status check_no_resharding(const StoreCache& store, const proto::SliceRecord& slice) {
  if (const proto::MoveRecord* move = store.find_move(slice.resharding_move_id())) {
    const proto::MoveView& view = move->view();
    return absl::FailedPreconditionError(fmt::format(
        "vswitch {}/{} is in a {}; wait for operation {} or cancel it. It will leave {}{}",
        view.slice(), view.vswitch(), get_move_kind(view), view.operation_id(),
        format_shard_count(view.resharding().shard_count()),
        view.reason().empty() ? "" : ", and the controller started it: " + view.reason()));
  }
  for (const proto::SliceRecord::VSwitch& entry : slice.vswitches()) {
    if (!is_shard_map_stable(entry.shards())) {
      return absl::AbortedError(
          fmt::format("vswitch {}/{} is still ending an interrupted split or merge; try again",
                      slice.spec().name(), entry.config().name()));
    }
  }
  return absl::OkStatus();
}

}  // namespace zinnia::reconciler
