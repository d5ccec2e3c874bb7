#pragma once

#include <span>

#include "planner/fleet.h"

namespace zinnia::planner {

struct EvacuationOptions {
  // A vswitch may go down to one backup.
  bool allow_degraded = false;
  // CPU load limits no switch.
  bool allow_overload = false;
};

// Moves every replica off `evacuated_switches`, which must be cordoned, and spreads their load
// evenly. A primary prefers its own site, then the nearest site within its bounds. Switches on
// standby are used before headroom, and headroom only if nothing else fits.
Plan plan_evacuation(const Fleet& fleet, std::span<const Index> evacuated_switches,
                     const EvacuationOptions& options = {});

}  // namespace zinnia::planner
