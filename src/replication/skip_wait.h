#pragma once

#include "replication/deposed_primary.h"

namespace zinnia {

// A stall of a former primary that is not lost must cost time and not packets.
inline constexpr Duration kLivePrimaryWait = 2s;

// How long the receivers of the primary of `replica_set` wait for a silent former primary before
// they skip its outputs. The wait is short only if every former primary that may hold outputs is
// judged lost; see journal/receiver-decides-skips.md.
//
// `placement` may be older than `replica_set`. `has_local_outputs` is true if this switch is itself
// a former primary.
Duration choose_skip_wait(const proto::Placement& placement, const proto::ReplicaSet& replica_set,
                          const DeposedPrimary& deposed, bool has_local_outputs,
                          Duration failure_timeout);

}  // namespace zinnia
