#pragma once

#include "reconciler/membership/sealed_replicas.h"

namespace zinnia::reconciler {

// Removes a primary that has answered from `replicas` if it reaches no backup. That equals a lost
// answer, so it is safe whenever the rest suffice. Returns false while the evidence is incomplete.
bool resolve_isolated_primary(const VSwitchStep& vswitch, SealedReplicas& replicas);

// Whether a recovery that could install `set` should wait longer for the answers of `awaited`. A
// member that is left out loses its copy, and a primary that is left out its unreleased packets.
bool should_await_members(const VSwitchStep& vswitch, const MemberList& awaited,
                          const proto::ReplicaSet& set);

}  // namespace zinnia::reconciler
