#pragma once

#include "reconciler/vswitch_step.h"

namespace zinnia::reconciler {

// Whether a primary that has answered, but that the suspicions show as isolated, may yet reach a
// backup.
bool should_await_isolated_primary(const VSwitchStep& vswitch);

// Whether a recovery that could install `set` should wait longer for the answers of `awaited`. A
// member that is left out loses its copy, and a primary that is left out its unreleased packets.
bool should_await_members(const VSwitchStep& vswitch, const MemberList& awaited,
                          const proto::ReplicaSet& set);

}  // namespace zinnia::reconciler
