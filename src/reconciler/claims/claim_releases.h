#pragma once

// When an attachment gives an address up, the gateway's record keeps the claim until that process
// has confirmed the release, restarted or been deleted. The release of a VNI also waits for the
// output that the gateway's kernel still holds, and then for a quarantine, in which the remote
// endpoint sends or drops the packets that it has queued.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

using PendingRelease = proto::SwitchRecord::PendingRelease;

bool is_released_by_restart(const proto::Hello& gateway, const PendingRelease& release);
// Whether `gateway` is known to have closed the port, and to hold none of its output.
bool is_released(const ClusterState& state, const proto::Hello& gateway,
                 const PendingRelease& release);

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

// The same for a reservation that `step` ends.
void begin_release_quarantine(Step& step, const proto::ReservationRecord::Entry& entry);

// When this replica first saw each serialized entry of MetaRecord.quarantined_gateways.
using DeletionTimes = std::map<std::string, Time>;

void finish_gateway_quarantines(Step& step, DeletionTimes& deletion_times);

}  // namespace zinnia::reconciler
