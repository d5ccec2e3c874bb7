#pragma once

#include "reconciler/membership/vswitch_step.h"

namespace zinnia::reconciler {

// Removes each former primary that holds no outputs, once every sender uses the current location.
void remove_retired_members(const VSwitchStep& vswitch);

}  // namespace zinnia::reconciler
