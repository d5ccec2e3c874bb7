#pragma once

#include "replication/replica_state.h"

namespace zinnia {

// How long the receivers of the primary of `replica_set` wait for a silent former primary before
// they skip its outputs. The wait is short only if every former primary that may hold outputs is
// judged lost; see journal/receiver-decides-skips.md.
//
// `deposed_id` is the primary that this one replaced in a recovery, or zero. `placement` may be
// older than `replica_set`. `has_local_outputs` is true if this switch is itself a former primary.
Duration choose_skip_wait(const proto::Placement& placement, const proto::ReplicaSet& replica_set,
                          ReplicaId deposed_id, bool has_local_outputs, Duration failure_timeout);

}  // namespace zinnia
