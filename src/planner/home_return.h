#pragma once

#include "planner/assignment.h"

namespace zinnia::planner {

// Moves displaced replicas and attachments back to their home, or else to its site, and a primary
// without a home to its required site, if the targets keep their headroom. Then moves backups out
// of shared racks. Lists the changed endpoints in `plan`. `site` selects the destination, and is
// kNoIndex for all.
void return_endpoints(const Fleet& fleet, Index site, Assignment& assignment, Plan& plan);

}  // namespace zinnia::planner
