#pragma once

// The state machine of one move: queued, copying, armed, and then committed or aborted.

#include "reconciler/replicas/vswitch_step.h"

namespace zinnia::reconciler {

// Appends a move to the queue of `vswitch`. An `operation_id` of zero marks a repair.
proto::MoveRecord& enqueue_move(Step& step, const proto::VSwitchRecord& vswitch,
                                uint64_t operation_id, const std::string& target);
// Starts copying to `switch_names`: the pending primary, then its backups.
void start_move(const VSwitchStep& vswitch, proto::MoveRecord& move,
                const std::vector<std::string>& switch_names);
// Records the final state of a move and removes it from the queue.
void finish_move(const VSwitchStep& vswitch, const proto::MoveRecord& move,
                 proto::MoveView::State state, const std::string& detail);
// Drops the pending set, if any. Its move is queued again, or ends if it has been cancelled, is a
// repair, is the planner's or has no attempt left.
void interrupt_move(const VSwitchStep& vswitch, const std::string& reason);

// The first move, unless it is queued. Null also for a pending set that was adopted from the
// switches. Without a pending set, its handoff is recorded and its new set has yet to commit.
const proto::MoveRecord* find_started_move(const VSwitchStep& vswitch);
bool is_copy_complete(const ClusterState& state, const proto::Placement& placement);
// Whether `move`, the first of the vswitch, may replace a failed member much later than a repair
// would: it cannot be armed yet, and is capped, leads to another site or waits for other moves.
bool may_delay_protection(const VSwitchStep& vswitch, const proto::MoveRecord& move);
bool has_rollback(const StoreCache& store, const proto::OperationRecord& operation,
                  EndpointId vswitch_id);
// Whether a whole-slice move has moved `vswitch` and may yet enqueue its rollback. Later requests
// wait for that decision, and for the rollback.
bool may_roll_back(const StoreCache& store, const proto::VSwitchRecord& vswitch);

// Whether `vswitch` has `target` as its present and planned primary, and all of `backups`.
bool is_at_destination(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                       const std::string& target,
                       const google::protobuf::RepeatedPtrField<std::string>& backups);

// Makes the pending set current once any replica reports that the handoff has committed.
void record_handoff(const VSwitchStep& vswitch);
// Takes any other step of the first move.
void advance_move(const VSwitchStep& vswitch);
// Ends the moves that have not started and whose operation was cancelled or has failed.
void stop_queued_moves(const VSwitchStep& vswitch);

}  // namespace zinnia::reconciler
