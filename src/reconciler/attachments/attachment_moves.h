#pragma once

// The move of an attachment is armed at once, because it copies nothing. Its source gateway then
// hands off or refuses, and the controller records which.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

proto::MoveView build_attachment_move(const proto::AttachmentRecord& attachment,
                                      const std::string& source, const std::string& target);
// Writes the armed MoveRecord of `view`, and returns its ID.
uint64_t record_attachment_move(Step& step, EndpointId attachment_id, proto::MoveView view);

// Returns null unless `request` names an attachment.
const proto::AttachmentRecord* find_moved_attachment(const StoreCache& store,
                                                     const proto::MoveRequest& request);

// Starts the move that `operation` requests, unless the attachment is already at its target.
absl::Status start_requested_move(Step& step, const proto::AttachmentRecord& attachment,
                                  proto::OperationRecord& operation);

// Starts a move that the active gateway requests, passes on a cancellation, or records the outcome.
void advance_attachment_move(Step& step, const proto::AttachmentRecord& attachment);

// What remains to be done for the active attachments of the switches that a drain vacates, or
// for the displaced attachments in a rebalance.
struct AttachmentPlan {
  std::vector<std::pair<const proto::AttachmentRecord*, proto::MoveView>> moves;
  std::vector<std::string> blockers;
};

AttachmentPlan plan_attachment_moves(const ClusterState& state,
                                     const proto::OperationRecord& operation);
// Returns whether a move waits for the handoff of its attachment's neighbor.
bool dispatch_attachment_moves(Step& step, const proto::OperationRecord& operation);

// Why the attachment keeps `gateway` from being stopped.
std::string describe_gateway_use(const proto::AttachmentRecord& attachment,
                                 const std::string& gateway);

}  // namespace zinnia::reconciler
