#pragma once

#include "planner/fleet.h"

namespace zinnia::planner {

// Packs each site's replicas onto the fewest of its switches that can still protect them all after
// the loss of one machine, within fleet.max_utilization and on distinct machines. It keeps the
// switches with the most state, so that little is copied. No replica changes its site, so site,
// latency and diversity constraints stay satisfied. A site for which no packing is found is left as
// it is. `site` is kNoIndex for all.
Plan plan_consolidation(const Fleet& fleet, Index site = kNoIndex);

}  // namespace zinnia::planner
