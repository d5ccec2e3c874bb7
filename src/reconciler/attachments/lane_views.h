#pragma once

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// Sets the lanes of a confirmed attachment with `all_active`, and the health that they imply.
void add_lane_views(const ClusterState& state, const proto::AttachmentRecord& attachment,
                    proto::AttachmentView& view);

}  // namespace zinnia::reconciler
