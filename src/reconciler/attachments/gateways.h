#pragma once

// Which gateways hold an attachment. For a movable one the controller chooses the standbys and the
// first active gateway, and afterwards records which one reports being active.

#include "reconciler/state/slice_records.h"
#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Checks attachment `index` of `slice` against the fleet, and writes its record if it has changed.
absl::Status write_attachment(Step& step, const CompiledSlice& slice, int index);

// Whether the gateway is active in a later view than that of `update`.
bool is_later(const proto::AttachmentStatus& status, const proto::AttachmentUpdate& update);

// Records the view in which `member` reports being active.
void set_active_gateway(proto::AttachmentRecord& attachment, const proto::Member& member,
                        const proto::AttachmentStatus& status);

// Follows restarts, cordons, handoffs and takeovers.
void reconcile_attachment(Step& step, const proto::AttachmentRecord& attachment);

// For a recovery that loses state, and with it the takeovers in the discarded logs. Gives each
// movable attachment of `vswitch` an epoch above those that the abandoned replicas can order.
void supersede_takeovers(Step& step, const proto::VSwitchRecord& vswitch);

// Starts a new link at `standby`. The packets inside the active gateway are lost.
void force_takeover(Step& step, const proto::AttachmentRecord& attachment,
                    const std::string& standby);

// The standbys that are connected and have the port open.
std::vector<std::string> list_ready_standbys(const ClusterState& state,
                                             const proto::AttachmentRecord& attachment);

std::vector<const proto::AttachmentRecord*> list_active_attachments(const StoreCache& store,
                                                                    const std::string& gateway);

}  // namespace zinnia::reconciler
