#pragma once

// The API's views of the cluster state.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

proto::VSwitchView build_vswitch_view(const ClusterState& state,
                                      const proto::VSwitchRecord& vswitch);
// Without the specification. Tolerates endpoints that are not in the cache, as in a dry run.
// The writes of `planned`, a dry run, take precedence over the cached endpoints.
proto::SliceView build_slice_view(const ClusterState& state, const proto::SliceRecord& slice,
                                  const Step* planned = nullptr);
// The stored specification, with an explicit `separate_vlans: false` for each NAT without the key,
// which would mean true in a new slice.
proto::SliceSpec build_spec_view(const proto::SliceRecord& slice);
proto::AttachmentView build_attachment_view(const ClusterState& state,
                                            const proto::AttachmentRecord& attachment);
proto::SwitchView build_switch_view(const ClusterState& state, const proto::Hello& identity);
proto::MoveView build_move_view(const ClusterState& state, const proto::MoveRecord& move);
proto::OperationView build_operation_view(const ClusterState& state,
                                          const proto::OperationRecord& operation,
                                          bool include_moves = true);
ViewBuilder<proto::ClusterStatus> scan_cluster_status(const ClusterState& state);
std::vector<EndpointLocation> list_endpoint_locations(const ClusterState& state,
                                                      const proto::SliceRecord& slice);

}  // namespace zinnia::reconciler
