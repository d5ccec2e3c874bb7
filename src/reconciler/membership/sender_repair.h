#pragma once

// A primary that commits but cannot reach one of its senders. The reports cannot show whether a
// backup would do better, so a move to a backup starts, and is armed only if its target, which
// probes the senders meanwhile, reaches all of them.

#include "reconciler/membership/vswitch_step.h"

namespace zinnia::reconciler {

void move_primary_to_senders(const VSwitchStep& vswitch);

// For a copying move with `probes_senders`: whether it may be armed. Otherwise waits or aborts it.
bool check_sender_probes(const VSwitchStep& vswitch, const proto::MoveRecord& move);

}  // namespace zinnia::reconciler
