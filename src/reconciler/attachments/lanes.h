#pragma once

// The lanes of an attachment with `all_active`. Each member of its record is one gateway process
// with one lane, and `spec.gateway` is any of them. The vswitch moves flows between the lanes by
// itself, so the controller only adds lanes, asks them to drain, and removes them.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// When this replica first saw each unfinished move of a lane.
using LaneMoveTimes = std::map<uint64_t, Time>;

// Refuses a change of `all_active` or of the anycast address in attachment `id`.
absl::Status check_lanes(const ClusterState& state, SliceId slice_id, EndpointId id,
                         const proto::AttachmentSpec& spec);

// Completes the edited `attachment` of an `apply`, which had `former_spec`.
absl::Status write_lanes(Step& step, const proto::SliceRecord& slice,
                         const proto::AttachmentSpec& former_spec,
                         proto::AttachmentRecord& attachment);

// Whether a vswitch of `slice` may use a lane that neither the store nor a gateway's report names.
// An adoption would remove that lane, so it waits for the report or for the lane's eviction.
bool may_have_unreported_lane(const ClusterState& state, const proto::SliceRecord& slice);

// By the gateway's own report, or without one, by the vswitch's eviction of the lane.
bool is_lane_drained(const ClusterState& state, const proto::AttachmentRecord& attachment,
                     const proto::Member& gateway);

// For a `gateway` that has no lane in the record. Whether a neighboring primary has last reported a
// link to it, or has reported no links while the specification allows that gateway.
bool may_use_removed_lane(const ClusterState& state, const proto::AttachmentRecord& attachment,
                          const proto::Member& gateway);

// Takes the lanes that a gateway reports, if the store has lost them.
void adopt_lanes(const ClusterState& state, const proto::AttachmentStatus& status,
                 proto::AttachmentRecord& attachment);

// Follows restarts and uncordons, drains the lanes that the specification no longer allows, and
// finishes the moves of lanes.
void reconcile_lanes(Step& step, const proto::AttachmentRecord& attachment, LaneMoveTimes& times);

// The gateways whose lanes are not draining.
std::vector<std::string> list_remaining_gateways(const proto::AttachmentUpdate& update);

// Starts the move that drains and removes the lane of gateway `view.source`.
void start_lane_move(Step& step, EndpointId attachment_id, proto::MoveView view);

}  // namespace zinnia::reconciler
