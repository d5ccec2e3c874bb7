#pragma once

// A gateway group serves the all-active VXLAN attachments that share one anycast address. It has no
// record. The underlay sends any attachment's frames to any gateway that announces the address, so
// a gateway may announce it only while it has a lane of each. See journal/gateway-groups.md.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Fails with "PATH: CAUSE" if attachment `index` of `slice` would join a group without one of its
// gateways, or would leave the group no gateway.
absl::Status check_gateway_group(const ClusterState& state, const proto::SliceRecord& slice,
                                 int index);

// Whether a lane of the group at the process `incarnation` has `may_announce`.
bool may_announce(const StoreCache& store, uint32_t anycast_ip, const IncarnationId& incarnation);

// A confirmed attachment of the group whose lane at `incarnation` is missing or draining, or null.
const proto::AttachmentRecord* find_unserved_attachment(const StoreCache& store,
                                                        uint32_t anycast_ip,
                                                        const IncarnationId& incarnation);

// Sets and clears `may_announce` in the lanes of the group.
void reconcile_gateway_group(Step& step, uint32_t anycast_ip);

}  // namespace zinnia::reconciler
