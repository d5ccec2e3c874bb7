#pragma once

// Who owns each VNI, socket, TAP name and floating address. An attachment claims its own at every
// gateway that its specification permits, in service or not. When it gives one up, the gateway's
// record keeps the claim until that process has confirmed the release, restarted or been deleted.
// The release of a VNI also waits for the output that the gateway's kernel still holds, and then
// for a quarantine, in which the remote endpoint sends or drops the packets that it has queued.

#include "reconciler/state/step.h"
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {

// Fails with "PATH: CAUSE" if another attachment's claim excludes that of `spec` at one of
// `gateways`. The code is kAborted if that claim only awaits the confirmation of its release.
// It ignores the claims at gateways that have less than `min_scope` in common with those.
absl::Status check_claims(const ClusterState& state, const proto::SliceRecord& slice,
                          const proto::AttachmentSpec& spec,
                          const std::vector<std::string>& gateways,
                          ClaimScope min_scope = ClaimScope::kSite);

// The gateways at which `spec` has a claim that `other` lacks.
std::vector<std::string> subtract_claims(const StoreCache& store, const proto::AttachmentSpec& spec,
                                         const proto::AttachmentSpec& other);

// Makes the step conflict with any concurrent claim that could exclude one at `gateway`.
void guard_claims(Step& step, const std::string& gateway);

// Records the claims of the stored `attachment` that its next version lacks. `successor` is null if
// the attachment is deleted.
void begin_claim_releases(Step& step, const proto::AttachmentRecord& attachment,
                          const proto::AttachmentUpdate* successor);

// When this replica first saw each release confirmed, by attachment and version.
using ReleaseTimes = std::map<std::pair<EndpointId, uint64_t>, Time>;

// Frees the claims that `gateway` is known to have released.
void finish_claim_releases(Step& step, const std::string& gateway, ReleaseTimes& release_times);

// Keeps the pending VXLAN releases of a gateway that `step` deletes, for one quarantine.
void begin_gateway_quarantine(Step& step, const proto::SwitchRecord& record);

// When this replica first saw each quarantined gateway deleted.
using DeletionTimes = std::map<IncarnationId, Time>;

void finish_gateway_quarantines(Step& step, DeletionTimes& deletion_times);

struct MountTableWrite {
  // Serialized, while the write is not known to have committed.
  std::optional<std::string> replaced_table;
  std::optional<Time> commit_time;
};

// Stores the mounts that `gateway` has reported since its registration, for while it is down.
void record_mount_table(Step& step, const std::string& gateway, MountTableWrite& last_write);

// Whether an error message of check_claims() names a quarantine, which ends by itself.
bool names_quarantine(std::string_view message);

// Describes each stored attachment that shares an address with one of another slice.
std::vector<std::string> list_claim_conflicts(const ClusterState& state);

}  // namespace zinnia::reconciler
