#include "reconciler/claims/claim_releases.h"

#include "base/quarantine_time.h"
#include "reconciler/claims/claims.h"
#include "reconciler/claims/held_claim.h"
#include "reconciler/state/attachment_records.h"

namespace zinnia::reconciler {
namespace {

constexpr Duration kReleasePollInterval = 20ms;

// VXLAN output can outlive its process in the kernel.
bool awaits_orphaned_output(const proto::Hello& gateway, const PendingRelease& release) {
  return gateway.has_orphaned_output() && release.spec().has_vxlan() &&
         !(release.is_first_incarnation() && release.incarnation() == gateway.incarnation());
}

}  // namespace

bool is_released_by_restart(const proto::Hello& gateway, const PendingRelease& release) {
  return release.incarnation() != gateway.incarnation() &&
         !awaits_orphaned_output(gateway, release);
}

// A missing status proves nothing, because an earlier update may still be on its way.
bool is_released(const ClusterState& state, const proto::Hello& gateway,
                 const PendingRelease& release) {
  if (is_released_by_restart(gateway, release)) {
    return true;
  }
  const Session* session = state.observations.find_session(gateway.incarnation());
  const uint64_t* version = session != nullptr
                                ? find_value(session->attachment_versions, release.attachment_id())
                                : nullptr;
  if (version == nullptr || *version < release.version() ||
      awaits_orphaned_output(gateway, release)) {
    return false;
  }
  // A lane that its specification excludes keeps the port open until it has drained.
  const proto::AttachmentStatus* status = find_value(session->attachments, release.attachment_id());
  return status == nullptr || !status->has_lane() || is_gateway_allowed(status->spec(), gateway);
}

void begin_claim_releases(Step& step, const proto::AttachmentRecord& attachment,
                          const proto::AttachmentUpdate* successor) {
  const proto::AttachmentUpdate& update = attachment.update();
  for (const std::string& name : successor != nullptr
                                     ? subtract_claims(step.store, update.spec(), successor->spec())
                                     : list_allowed_gateways(step.store, update.spec())) {
    const proto::Hello& gateway = step.state.get_identity(name);
    if (!gateway.gateway()) {
      continue;
    }
    PendingRelease& release = *step.edit_record(make_key(kSwitchPrefix, name))
                                   .mutable_switch_record()
                                   ->add_pending_releases();
    release.set_incarnation(gateway.incarnation());
    release.set_is_first_incarnation(
        std::ranges::count(attachment.first_incarnations(), gateway.incarnation()) != 0);
    release.set_slice_id(update.slice_id());
    release.set_attachment_id(update.attachment_id());
    release.set_full_name(get_full_name(attachment));
    *release.mutable_spec() = extract_claimed_fields(update.spec(), name);
    release.set_version(successor != nullptr ? successor->version() : kDeletedVersion);
  }
}

void finish_claim_releases(Step& step, const std::string& gateway, ReleaseTimes& release_times) {
  const proto::SwitchRecord* record = step.store.find_switch(gateway);
  if (record == nullptr) {
    return;
  }
  std::vector<PendingRelease> remaining;
  ReleaseTimes previous_times = std::exchange(release_times, {});
  for (const PendingRelease& release : record->pending_releases()) {
    if (is_released(step.state, get_latest_identity(step.state, gateway), release)) {
      const std::pair key(release.attachment_id(), release.version());
      release_times[key] = previous_times.try_emplace(key, step.now).first->second;
      if (!release.spec().has_vxlan() || step.has_elapsed(release_times[key], kVniQuarantineTime)) {
        continue;
      }
    }
    remaining.push_back(release);
  }
  if (std::cmp_less(remaining.size(), record->pending_releases_size())) {
    step.edit_record(make_key(kSwitchPrefix, gateway))
        .mutable_switch_record()
        ->mutable_pending_releases()
        ->Assign(remaining.begin(), remaining.end());
  }
  if (!remaining.empty() && step.state.is_reachable(step.state.make_member(gateway))) {
    step.schedule_retry(kReleasePollInterval);
  }
}

void begin_gateway_quarantine(Step& step, const proto::SwitchRecord& record) {
  proto::SwitchRecord remainder;
  for (const PendingRelease& release : record.pending_releases()) {
    if (release.spec().has_vxlan()) {
      *remainder.add_pending_releases() = release;
    }
  }
  if (!remainder.pending_releases().empty()) {
    *remainder.mutable_identity() = record.identity();
    *step.edit_record(kMetaKey).mutable_meta()->add_quarantined_gateways() = std::move(remainder);
  }
}

void begin_release_quarantine(Step& step, const proto::ReservationRecord::Entry& entry) {
  proto::SwitchRecord record;
  *record.mutable_identity() = entry.gateway();
  PendingRelease& release = *record.add_pending_releases();
  release.set_slice_id(entry.slice_id());
  release.set_full_name(entry.slice_name() + "/" + entry.attachment_name());
  *release.mutable_spec() = entry.spec();
  // Gives a second release of the same address its own timer.
  release.set_version(step.store.get_latest_revision());
  begin_gateway_quarantine(step, record);
}

void finish_gateway_quarantines(Step& step, DeletionTimes& deletion_times) {
  const auto& records = step.store.get_meta().quarantined_gateways();
  google::protobuf::RepeatedPtrField<proto::SwitchRecord> remaining;
  DeletionTimes previous_times = std::exchange(deletion_times, {});
  for (const proto::SwitchRecord& record : records) {
    const std::string key = record.SerializeAsString();
    deletion_times[key] = previous_times.try_emplace(key, step.now).first->second;
    if (!step.has_elapsed(deletion_times[key], kVniQuarantineTime)) {
      *remaining.Add() = record;
    }
  }
  if (remaining.size() < records.size()) {
    *step.edit_record(kMetaKey).mutable_meta()->mutable_quarantined_gateways() =
        std::move(remaining);
  }
}

}  // namespace zinnia::reconciler
