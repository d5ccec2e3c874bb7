#pragma once

#include <span>

#include "planner/fleet.h"

namespace zinnia::planner {

struct EvacuationOptions {
  // A vswitch may go down to one backup, or else give up its site diversity.
  bool allow_degraded = false;
  // CPU load limits no switch.
  bool allow_overload = false;
  // If not empty, the only sites that take anything from another site. They override each
  // VSwitch::required_site.
  std::vector<Index> target_sites;
};

// Moves every replica and attachment off `evacuated_switches`, which must be cordoned, and spreads
// their load evenly. Each prefers its own site, and then the one within its slice's bounds that is
// nearest to its neighbors. Within a site, the order is that of policy.h. Other replicas move
// only to free capacity for one that fits nowhere.
Plan plan_evacuation(const Fleet& fleet, std::span<const Index> evacuated_switches,
                     const EvacuationOptions& options = {});

}  // namespace zinnia::planner
