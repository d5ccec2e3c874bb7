#pragma once

#include "reconciler/replicas/vswitch_step.h"

namespace zinnia::reconciler {

// Takes the vswitch's next step, if there is one. Repairs are left to the caller, which batches
// them.
void reconcile_vswitch(const VSwitchStep& vswitch);

}  // namespace zinnia::reconciler
