#pragma once

#include "reconciler/vswitch_step.h"

namespace zinnia::reconciler {

// Whether a recovery that could install `set` should wait longer for the answers of `awaited`. A
// member that is left out loses its copy, and a primary that is left out its unreleased packets.
bool should_await_members(const VSwitchStep& vswitch, const MemberList& awaited,
                          const proto::ReplicaSet& set);

}  // namespace zinnia::reconciler
