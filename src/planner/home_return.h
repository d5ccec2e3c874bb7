#pragma once

#include "planner/assignment.h"

namespace zinnia::planner {

// Moves displaced replicas back to VSwitch::home, or to the site of a home switch that is out of
// service, within fleet.max_utilization. Returns the sorted vswitches that it changed. `site`
// selects home switches, and is kNoIndex for all.
std::vector<Index> return_replicas(const Fleet& fleet, Index site, Assignment& assignment);

}  // namespace zinnia::planner
