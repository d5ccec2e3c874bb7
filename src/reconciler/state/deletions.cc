#include "reconciler/state/deletions.h"

#include <algorithm>
#include <cmath>

namespace zinnia::reconciler {
namespace {

// Exceeds kSilenceTimeout, so a reachable switch has reported an endpoint that it had just
// received.
constexpr Duration kMinDeletionAge = 10s;
// Keeps a transaction within the store's operation limit.
constexpr size_t kMaxErasuresPerTransaction = 1000;

// After a rebuild from old disks, the switches run IDs of this generation that the store has not
// issued. They then confirm none of its vswitches, and the controller raises the generation.
bool may_repeat_generation(const StoreCache& store) {
  return store.get_indexes().vswitch_count != 0 && store.get_indexes().confirmed_vswitch_count == 0;
}

}  // namespace

bool has_all_endpoints(const StoreCache& store, SliceId slice_id) {
  const RecordPointer record = store.find_record(make_key(kKnownSlicePrefix, slice_id));
  return (record ? record->known_slice().store_generation() : slice_id >> 32) ==
         store.get_generation();
}

void record_known_slice(Step& step, SliceId slice_id) {
  if (!has_all_endpoints(step.store, slice_id)) {
    step.edit_record(make_key(kKnownSlicePrefix, slice_id))
        .mutable_known_slice()
        ->set_store_generation(step.store.get_generation());
  }
}

void record_deletion(Step& step, SliceId slice_id, EndpointId id) {
  proto::DeletionRecord& deletion =
      *step.edit_record(make_key(kDeletionPrefix, slice_id)).mutable_deletion();
  deletion.set_slice_id(slice_id);
  deletion.add_endpoint_ids(id);
  deletion.set_deleted_at_s(step.unix_time_s);
}

bool is_deleted(const StoreCache& store, SliceId slice_id, EndpointId id) {
  const RecordPointer record = store.find_record(make_key(kDeletionPrefix, slice_id));
  return (record && std::ranges::count(record->deletion().endpoint_ids(), id) != 0) ||
         ((id >> 32 == store.get_generation() || has_all_endpoints(store, slice_id)) &&
          !(store.is_current(id) && may_repeat_generation(store)));
}

void trim_deletions(Step& step) {
  const ClusterState& state = step.state;
  const std::vector<const proto::StoreRecord*> records = step.store.list_records(kDeletionPrefix);
  if (records.empty()) {
    return;
  }
  step.schedule_retry(kMinDeletionAge);
  if (!state.are_all_switches_reachable()) {
    return;
  }
  const auto is_held = [&](EndpointId id) {
    return std::ranges::any_of(
        state.observations.get_reporting_switches(id), [&](const IncarnationId& incarnation) {
          const Session& session = *state.observations.find_session(incarnation);
          return session.vswitches.contains(id) || session.attachments.contains(id);
        });
  };
  for (const proto::StoreRecord* record : records) {
    const proto::DeletionRecord& deletion = record->deletion();
    const std::chrono::duration<double> age(std::abs(step.unix_time_s - deletion.deleted_at_s()));
    // A switch that was deleted since may return with the endpoints.
    if (deletion.deleted_at_s() > step.store.get_meta().switch_deleted_at_s() &&
        step.writes.size() < kMaxErasuresPerTransaction && age >= kMinDeletionAge &&
        std::ranges::none_of(deletion.endpoint_ids(), is_held)) {
      step.erase_record(make_key(kDeletionPrefix, deletion.slice_id()));
    }
  }
}

}  // namespace zinnia::reconciler
