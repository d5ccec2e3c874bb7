#pragma once

// A store that has lost writes lacks the claims of later slices and updates. Only the gateway
// processes that served them know their addresses.

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// Whether the program of `gateway` fills SwitchMessage.former_attachments. Release 0.3.0 does not.
bool reports_former_attachments(const proto::Hello& gateway);

// Fails with "PATH: CAUSE" if `spec`, the attachment `id` of `slice`, has a new address that one of
// those claims may exclude, and no gateway has reported that claim.
absl::Status check_unknown_claims(const ClusterState& state, const proto::SliceRecord& slice,
                                  EndpointId id, const proto::AttachmentSpec& spec);

}  // namespace zinnia::reconciler
