#pragma once

#include <span>

#include "planner/fleet.h"

namespace zinnia::planner {

// Moves every replica off `evacuated_switches`, which must be cordoned. A primary prefers the
// promotion of a backup, then its own site, then the nearest site within its bounds. Headroom is
// used only if nothing else fits. With `allow_degraded`, a vswitch may go down to one backup.
Plan plan_evacuation(const Fleet& fleet, std::span<const Index> evacuated_switches,
                     bool allow_degraded);

}  // namespace zinnia::planner
