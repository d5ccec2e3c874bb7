#pragma once

#include "reconciler/state/cluster_state.h"
#include "reconciler/state/record_scan.h"
#include "zinnia/gateway_group.pb.h"

namespace zinnia::reconciler {

// Sets the lanes of a confirmed attachment with `all_active`, and the health that they imply.
void add_lane_views(const ClusterState& state, const proto::AttachmentRecord& attachment,
                    proto::AttachmentView& view);

ViewBuilder<proto::GatewayGroupList> scan_gateway_groups(const ClusterState& state);

}  // namespace zinnia::reconciler
