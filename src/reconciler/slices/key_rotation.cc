#include "reconciler/slices/key_rotation.h"

#include <fmt/format.h>

#include <cmath>

#include "reconciler/slices/slices.h"

namespace zinnia::reconciler {
namespace {

constexpr size_t kSliceKeySize = 32;
constexpr Duration kCheckInterval = 100ms;
// The old key outlasts the frames that were in flight when the senders changed keys.
constexpr double kRetirementDelayS = 2;

// Returns the name and the reported keys_version of each switch that needs the keys of `slice`.
std::set<std::pair<std::string, uint64_t>> list_reported_versions(const ClusterState& state,
                                                                  const proto::SliceRecord& slice) {
  std::set<std::pair<std::string, uint64_t>> versions;
  for (const proto::SliceRecord::VSwitch& entry : slice.vswitches()) {
    const proto::Placement& placement = state.store.find_vswitch(entry.id())->placement();
    for (const proto::Member* member : list_named_members(placement)) {
      if (!state.is_gone(*member)) {
        versions.emplace(member->switch_name(),
                         state.get_switch_status(placement, *member).keys_version());
      }
    }
  }
  for (const EndpointId id : slice.attachment_ids()) {
    const proto::AttachmentRecord& attachment = *state.store.find_attachment(id);
    versions.emplace(attachment.update().spec().gateway(),
                     state.get_attachment_status(attachment).keys_version());
    for (const proto::Member& member : attachment.update().members()) {
      versions.emplace(member.switch_name(),
                       state.get_attachment_status(attachment, member).keys_version());
    }
  }
  return versions;
}

proto::SliceRecord& edit_slice(Step& step, const proto::SliceRecord& slice) {
  proto::SliceRecord& record =
      *step.edit_record(make_key(kSlicePrefix, slice.spec().name())).mutable_slice();
  record.set_keys_changed_at_s(step.unix_time_s);
  record.mutable_keys()->set_version(step.store.get_successor(slice.keys().version()));
  return record;
}

void advance_rotation(Step& step, const proto::SliceRecord& slice) {
  const uint32_t new_id = slice.keys().keys(1).id();
  const bool is_sent = slice.keys().send_key_id() == new_id;
  if (!build_key_status(step.state, slice).pending_switches().empty() ||
      (is_sent && std::abs(step.unix_time_s - slice.keys_changed_at_s()) < kRetirementDelayS)) {
    return;
  }
  // A switch that joins the slice concurrently has confirmed nothing.
  for (const proto::SliceRecord::VSwitch& entry : slice.vswitches()) {
    step.require_unchanged(make_key(kVSwitchPrefix, entry.id()));
  }
  for (const EndpointId id : slice.attachment_ids()) {
    step.require_unchanged(make_key(kAttachmentPrefix, id));
  }
  proto::SliceKeys& keys = *edit_slice(step, slice).mutable_keys();
  keys.set_send_key_id(new_id);
  if (is_sent) {
    keys.mutable_keys()->DeleteSubrange(0, 1);
  }
  step.events.push_back(fmt::format("slice {} {} key {}", slice.spec().name(),
                                    is_sent ? "accepts only" : "sends with", new_id));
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
                                const ReconcilerOptions& options) {
  const auto slice = get_slice_record(step.store, slice_name);
  if (slice.ok() && (*slice)->keys().keys_size() == 1) {
    add_slice_key(step.store, options, *edit_slice(step, **slice).mutable_keys());
    step.events.push_back(fmt::format("slice {} starts a key rotation", slice_name));
  }
  return slice.status();
}

void reconcile_keys(Step& step, const proto::SliceRecord& slice) {
  const uint64_t version = slice.keys().version();
  // A backup may predate a rotation. The switches then ignore its keys, which are the only ones
  // that a new replica can get, until they have a version of this store's generation.
  if (version >> 32 < step.store.get_generation() &&
      std::ranges::any_of(list_reported_versions(step.state, slice),
                          [&](const auto& reported) { return reported.second > version; })) {
    edit_slice(step, slice);
    step.events.push_back(
        fmt::format("slice {} returns to the keys of the restored store", slice.spec().name()));
  } else if (slice.keys().keys_size() > 1) {
    step.schedule_retry(kCheckInterval);
    advance_rotation(step, slice);
  }
}

proto::KeyStatus build_key_status(const ClusterState& state, const proto::SliceRecord& slice) {
  proto::KeyStatus status;
  status.set_send_key_id(slice.keys().send_key_id());
  for (const proto::SliceKeys::Key& key : slice.keys().keys()) {
    status.add_accepted_key_ids(key.id());
  }
  for (const auto& [name, version] : list_reported_versions(state, slice)) {
    if (version != slice.keys().version()) {
      status.add_pending_switches(name);
    }
  }
  return status;
}

}  // namespace zinnia::reconciler
