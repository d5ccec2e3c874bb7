#pragma once

#include "planner/fleet.h"

namespace zinnia::planner {

// Returns displaced endpoints to their home, moves backups to the nearest site that can hold them,
// and evens the load of each site's switches and gateways. The caller ends their standby first.
// `site` is kNoIndex for all.
Plan plan_spread(const Fleet& fleet, Index site = kNoIndex);

// The consolidated sites whose load exceeds `max_utilization`: that of one switch,
// unless a single replica is the cause, or that of the site without one of its machines.
std::vector<Index> list_sites_to_spread(const Fleet& fleet, const Load& max_utilization);

}  // namespace zinnia::planner
