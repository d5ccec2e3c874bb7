#include "reconciler/updates/key_rotation.h"

#include <fmt/format.h>

#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/slice_records.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

constexpr size_t kSliceKeySize = 32;
constexpr Duration kCheckInterval = 100ms;
// The old key outlasts the frames that were in flight when the senders changed keys.
constexpr Duration kRetirementDelay = 2s;

struct KeyHolder {
  proto::Member member;
  uint64_t reported_version;
  // The primary of its vswitch works without it, or waits for its replacement.
  bool is_abandoned = false;
};

// Returns the switches that need the keys of `slice`, once for each of their endpoints.
std::vector<KeyHolder> list_key_holders(const ClusterState& state,
                                        const proto::SliceRecord& slice) {
  std::vector<KeyHolder> holders;
  for (const EndpointId id : list_shard_ids(slice)) {
    const proto::Placement& placement = state.store.find_vswitch(id)->placement();
    const proto::ReplicaStatus& primary = state.get_primary_status(placement);
    for (const proto::Member* member : list_named_members(placement)) {
      const bool is_abandoned =
          std::ranges::count(primary.unreachable_replica_ids(), member->replica_id()) != 0 ||
          (placement.survivor_id() != 0 && placement.survivor_id() != member->replica_id());
      if (!state.is_gone(*member)) {
        holders.push_back(
            {*member, state.get_switch_status(placement, *member).keys_version(), is_abandoned});
      }
    }
  }
  for (const EndpointId id : slice.attachment_ids()) {
    const proto::AttachmentRecord& attachment = *state.store.find_attachment(id);
    holders.push_back(
        {make_gateway_member(attachment), state.get_attachment_status(attachment).keys_version()});
    for (const proto::Member& member : attachment.update().members()) {
      holders.push_back({member, state.get_attachment_status(attachment, member).keys_version()});
    }
  }
  return holders;
}

proto::SliceRecord& edit_slice(Step& step, const proto::SliceRecord& slice) {
  proto::SliceRecord& record =
      *step.edit_record(make_key(kSlicePrefix, slice.spec().name())).mutable_slice();
  record.set_keys_changed_at_s(step.unix_time_s);
  record.mutable_keys()->set_version(step.store.get_successor(slice.keys().version()));
  return record;
}

void begin_rotation(Step& step, proto::SliceRecord& edited, const ReconcilerOptions& options) {
  edited.clear_is_rotation_queued();
  add_slice_key(step.store, options, *edited.mutable_keys());
  step.events.push_back(fmt::format("slice {} starts a key rotation", edited.spec().name()));
}

void advance_rotation(Step& step, const proto::SliceRecord& slice, const ReconcilerOptions& options,
                      KeyTimers& timers) {
  const uint32_t new_id = slice.keys().keys(1).id();
  const bool is_sent = slice.keys().send_key_id() == new_id;
  if (!build_key_status(step.state, slice).pending_switches().empty() ||
      !check_slice_confirmed(step.state, slice).ok()) {
    return;
  }
  if (timers.keys_version != slice.keys().version()) {
    timers = {slice.keys().version(), step.now};
  }
  if (is_sent && !step.has_elapsed(timers.confirmed_at, kRetirementDelay)) {
    return;
  }
  // A switch that joins the slice concurrently has confirmed nothing.
  for (const EndpointId id : list_shard_ids(slice)) {
    step.require_unchanged(make_key(kVSwitchPrefix, id));
  }
  for (const EndpointId id : slice.attachment_ids()) {
    step.require_unchanged(make_key(kAttachmentPrefix, id));
  }
  proto::SliceRecord& edited = edit_slice(step, slice);
  proto::SliceKeys& keys = *edited.mutable_keys();
  keys.set_send_key_id(new_id);
  if (is_sent) {
    keys.mutable_keys()->DeleteSubrange(0, 1);
  }
  step.events.push_back(fmt::format("slice {} {} key {}", slice.spec().name(),
                                    is_sent ? "accepts only" : "sends with", new_id));
  if (is_sent && slice.is_rotation_queued()) {
    begin_rotation(step, edited, options);
  }
}

// Keys of an earlier store generation that are later than the stored ones.
struct LostKeys {
  // Zero if no switch reports any.
  uint64_t version = 0;
  // Null if the switches that have `version` are of a release that does not return keys.
  const proto::SliceKeys* keys = nullptr;
};

LostKeys find_lost_keys(const ClusterState& state, const proto::SliceRecord& slice) {
  LostKeys lost;
  if (state.store.is_current(slice.keys().version())) {
    return lost;
  }
  const auto compare_status = [&](const Session& session, const auto* status) {
    if (status == nullptr || status->slice_id() != slice.id() ||
        status->keys_version() <= slice.keys().version() ||
        state.store.is_current(status->keys_version())) {
      return;
    }
    if (status->keys_version() > lost.version) {
      lost = {.version = status->keys_version()};
    }
    const proto::SliceKeys* keys = find_value(session.slice_keys, slice.id());
    if (keys != nullptr && keys->version() == lost.version) {
      lost.keys = keys;
    }
  };
  for (const EndpointId id : list_endpoint_ids(slice)) {
    for (const IncarnationId& incarnation : state.observations.get_reporting_switches(id)) {
      const Session& session = *state.observations.find_session(incarnation);
      compare_status(session, find_value(session.vswitches, id));
      compare_status(session, find_value(session.attachments, id));
    }
  }
  return lost;
}

// No rotation can start from unknown secrets, so one new key replaces them in a single step. A
// switch that missed it would be cut off, so all must be connected, except those that have
// failed: their replacements need the key.
void replace_lost_keys(Step& step, const proto::SliceRecord& slice,
                       const ReconcilerOptions& options) {
  const auto is_published = [&](EndpointId id) {
    return step.store.is_current(step.store.find_attachment(id)->update().version());
  };
  if (!check_slice_confirmed(step.state, slice).ok() ||
      !std::ranges::all_of(slice.attachment_ids(), is_published) ||
      !std::ranges::all_of(list_key_holders(step.state, slice), [&](const KeyHolder& holder) {
        return step.state.is_reachable(holder.member) ||
               (step.now >= step.state.generation_loaded_at + kReconnectTimeout &&
                (holder.is_abandoned ||
                 step.state.get_liveness(holder.member) >= Liveness::kUnresponsive));
      })) {
    return;
  }
  proto::SliceKeys& keys = *edit_slice(step, slice).mutable_keys();
  keys.clear_keys();
  // The new key must not have the ID of a lost one. A restore takes its generation from the clock.
  keys.set_send_key_id(std::max(keys.send_key_id(), step.store.get_generation()));
  add_slice_key(step.store, options, keys);
  step.events.push_back(
      fmt::format("slice {} gets a new key, because the store lost its keys", slice.spec().name()));
}

}  // namespace

void add_slice_key(const StoreCache& store, const ReconcilerOptions& options,
                   proto::SliceKeys& keys) {
  keys.set_version(store.get_successor(keys.version()));
  proto::SliceKeys::Key& key = *keys.add_keys();
  key.set_id(keys.send_key_id() + 1);
  key.set_secret(options.generate_random_bytes(kSliceKeySize));
  keys.set_send_key_id(keys.keys(0).id());
}

absl::Status start_key_rotation(Step& step, const std::string& slice_name,
                                const ReconcilerOptions& options, uint32_t& former_key_id) {
  const auto slice = get_slice_record(step.store, slice_name);
  if (!slice.ok()) {
    return slice.status();
  }
  if (absl::Status status = check_slice_confirmed(step.state, **slice); !status.ok()) {
    return status;
  }
  if ((*slice)->keys().keys().empty() || find_lost_keys(step.state, **slice).version != 0) {
    return absl::UnavailableError(fmt::format(
        "the restored store does not hold the keys of slice {} yet; connect all its switches",
        slice_name));
  }
  const uint32_t newest_id = (*slice)->keys().keys().rbegin()->id();
  if (former_key_id != 0 && former_key_id != newest_id) {
    return absl::OkStatus();
  }
  former_key_id = newest_id;
  if ((*slice)->keys().keys_size() == 1) {
    begin_rotation(step, edit_slice(step, **slice), options);
  } else if (!(*slice)->is_rotation_queued()) {
    step.edit_record(make_key(kSlicePrefix, slice_name))
        .mutable_slice()
        ->set_is_rotation_queued(true);
  }
  return absl::OkStatus();
}

void reconcile_keys(Step& step, const proto::SliceRecord& slice, const ReconcilerOptions& options,
                    KeyTimers& timers) {
  const LostKeys lost = find_lost_keys(step.state, slice);
  if (lost.keys != nullptr) {
    // They keep their version, so a switch that connects with later ones still prevails.
    *edit_slice(step, slice).mutable_keys() = *lost.keys;
    step.events.push_back(fmt::format("slice {} adopted key {} from the switches",
                                      slice.spec().name(), lost.keys->send_key_id()));
  } else if (lost.version != 0 || slice.keys().keys().empty()) {
    step.schedule_retry(kCheckInterval);
    replace_lost_keys(step, slice, options);
  } else if (slice.keys().keys_size() > 1) {
    step.schedule_retry(kCheckInterval);
    advance_rotation(step, slice, options, timers);
  }
}

proto::KeyStatus build_key_status(const ClusterState& state, const proto::SliceRecord& slice) {
  proto::KeyStatus status;
  status.set_send_key_id(slice.keys().send_key_id());
  for (const proto::SliceKeys::Key& key : slice.keys().keys()) {
    status.add_accepted_key_ids(key.id());
  }
  std::set<std::string> pending_names;
  for (const KeyHolder& holder : list_key_holders(state, slice)) {
    if (holder.reported_version != slice.keys().version()) {
      pending_names.insert(holder.member.switch_name());
    }
  }
  status.mutable_pending_switches()->Assign(pending_names.begin(), pending_names.end());
  return status;
}

}  // namespace zinnia::reconciler
