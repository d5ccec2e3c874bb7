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

// Whether a running drain with `allow_packet_loss` is emptying `gateway`.
bool is_packet_loss_allowed(const StoreCache& store, const std::string& gateway);
// The same, and no controller has reached that process for kSilenceTimeout. It may keep serving,
// but learns of no move.
bool is_gateway_abandoned(Step& step, const proto::Member& gateway);

// Starts a move that the active gateway requests, passes on a cancellation, or records the outcome.
void advance_attachment_move(Step& step, const proto::AttachmentRecord& attachment);

// Returns an empty string if the attachment can move to gateway `name`.
std::string describe_blocker(const ClusterState& state, const proto::AttachmentRecord& attachment,
                             const std::string& name);
// The gateways whose lanes stay after `operation`. They take the flows of a drained lane.
std::vector<std::string> list_lane_targets(const proto::AttachmentRecord& attachment,
                                           const proto::OperationRecord& operation);
// Returns an empty string if one of the lanes at `targets` can take flows.
std::string describe_lane_blocker(const ClusterState& state,
                                  const proto::AttachmentRecord& attachment,
                                  std::span<const std::string> targets);

// Requires that `planned` has no blocker. Returns false while the attachment's neighbor hands off.
bool start_planned_move(Step& step, const proto::AttachmentRecord& attachment,
                        const proto::OperationRecord& operation, const proto::PlannedMove& planned);

// Why the attachment keeps `gateway` from being stopped.
std::string describe_gateway_use(const proto::AttachmentRecord& attachment,
                                 const std::string& gateway);

// A primary without a controller would not learn of a lane's removal or of a forced takeover.
bool are_peer_primaries_reachable(const ClusterState& state,
                                  const proto::AttachmentRecord& attachment);

// Empty if `source` is connected, or if a drain can take the attachment or its lane from it
// nevertheless. For a dry run: a real drain gives the gateway time to connect.
std::string describe_disconnected_source(const ClusterState& state,
                                         const proto::AttachmentRecord& attachment,
                                         const std::string& source, bool allows_packet_loss);

// Empty unless `source` has reported a stream client, and each of `targets` has reported none. For
// a dry run: a real move asks the gateways, and gives the client time to connect.
std::string describe_missing_client(const ClusterState& state,
                                    const proto::AttachmentRecord& attachment,
                                    const std::string& source,
                                    std::span<const std::string> targets);

}  // namespace zinnia::reconciler
