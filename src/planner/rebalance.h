#pragma once

#include "planner/fleet.h"

namespace zinnia::planner {

// Returns displaced endpoints to their home. Then moves replicas and attachments within their site,
// off each switch above `hot_utilization` of any resource, until the switch is within
// fleet.max_utilization. No target exceeds fleet.max_utilization afterwards, so while that is below
// `hot_utilization` a move never causes another. `site` is kNoIndex for all.
Plan plan_rebalance(const Fleet& fleet, double hot_utilization, Index site = kNoIndex);

}  // namespace zinnia::planner
