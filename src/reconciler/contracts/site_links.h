#pragma once

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// Refuses the settings of contracts below feature level 5.
// `settings` ends with the `site_links` of `changes`. Keeps the last entry of each pair of sites,
// unless that has no rate. A link may shrink below its commitments, which are then at risk.
absl::Status merge_site_links(const ClusterState& state, const proto::PlannerSettings& changes,
                              proto::PlannerSettings& settings);

}  // namespace zinnia::reconciler
