#pragma once

#include "reconciler/membership/vswitch_step.h"

namespace zinnia::reconciler {

// Starts a move with the primary unchanged if backups have failed, are missing or are in excess. A
// backup that may come back is dropped only together with gaining a new one.
void repair_backups(const VSwitchStep& vswitch);

}  // namespace zinnia::reconciler
