#pragma once

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

ViewBuilder<proto::SiteList> scan_sites(const ClusterState& state);

}  // namespace zinnia::reconciler
