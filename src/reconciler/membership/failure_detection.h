#pragma once

// The policy that turns suspicions into seals. A wrong decision costs time and never state.

#include "reconciler/membership/vswitch_step.h"

namespace zinnia::reconciler {

// Whether the primary of `set` is cut off from all its backups, and the evidence points at the
// primary rather than at them. Such a primary is replaced even if it answers the controllers.
bool is_primary_isolated(const VSwitchStep& vswitch, const proto::ReplicaSet& set);

// Whether every backup of `set` and at least two switches in all suspect its primary. It may not
// suspect them yet, since it may still receive their frames.
bool is_primary_unheard(const VSwitchStep& vswitch, const proto::ReplicaSet& set);

// Whether the primary of `set`, or two other switches that it exchanges data with, stalled
// recently. Silence is then more likely another stall than a failure.
bool is_stall_likely(const VSwitchStep& vswitch, const proto::ReplicaSet& set);

// Whether the process of `member` has answered no recent probe, and has had time for an
// outstanding one. Its control thread answers even while its packet thread stalls.
bool is_process_silent(const VSwitchStep& vswitch, const proto::Member& member);

// Seals the replicas if the current primary, or the target after a handoff, appears to have failed.
void seal_failed_primary(const VSwitchStep& vswitch);

}  // namespace zinnia::reconciler
