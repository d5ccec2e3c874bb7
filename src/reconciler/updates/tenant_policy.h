#pragma once

#include <absl/status/status.h>

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// Fails while the store's records under `slice_name` may be those of a deleted slice, whose name a
// lost write has given to another tenant.
absl::Status check_tenant_access(const ClusterState& state, const std::string& slice_name);

// Returns PERMISSION_DENIED unless `spec`, with defaults applied, uses only the resources that an
// operator has given to the existing slice of that name.
absl::Status check_tenant_change(const ClusterState& state, const proto::SliceSpec& spec);

// For the tenant of `slice_name`: `status` without the names of other slices' attachments, which
// messages have as "attachment SLICE/NAME".
absl::Status hide_other_slices(const absl::Status& status, const std::string& slice_name);

}  // namespace zinnia::reconciler
