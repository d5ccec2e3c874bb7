#pragma once

#include "replication/replica_state.h"
#include "replication/view_history.h"

namespace zinnia {

// One replica's log, and the state that it has produced.
//
// A primary changes the state and then appends the record. A follower applies only committed
// records. So only the author of the log's last records has anything to undo, and it keeps the
// means until they commit. A handoff takes effect when it commits.
class ReplicaLog {
 public:
  ReplicaLog(const VSwitchContext& context, Time now);

  // Starts the empty log of a new vswitch.
  void create_epoch(const proto::ReplicaSet& replica_set, uint32_t generation);
  // Starts a learner's empty log at `position`.
  void start_learning(uint64_t position);

  ReplicaState& get_state() { return state_; }
  const ReplicaState& get_state() const { return state_; }
  // A follower receives records above get_position().
  ByteQueue& get_bytes() { return bytes_; }
  const ByteQueue& get_bytes() const { return bytes_; }
  const ViewHistory& get_history() const { return history_; }
  View get_view() const { return history_.get_last_view(); }
  // The ends of the last applied record, and of the last that is known to be committed.
  uint64_t get_position() const { return position_; }
  uint64_t get_commit_position() const {
    return uncommitted_.empty() ? position_ : uncommitted_.front().begin;
  }
  LogPrefix get_prefix() const { return {get_view(), position_}; }
  // When the first uncommitted record was appended, or kNever.
  Time get_uncommitted_since() const {
    return uncommitted_.empty() ? kNever : uncommitted_.front().appended_at;
  }
  // No record below this position has an edit that a successor needs.
  uint64_t get_edit_floor() const {
    return std::max(uncommitted_.empty() ? edit_floor_ : uncommitted_.front().edit_floor,
                    bytes_.get_begin());
  }
  // Without the uncommitted checkpoints. The cursors are not meaningful.
  const ReplicaState::Metadata& get_committed_metadata() const;
  // Null unless the log ends with a handoff that is not known to be committed.
  const proto::Handoff* get_undecided_handoff() const { return undecided_handoff_.get(); }
  // Null unless the log ends with a committed handoff.
  const proto::Handoff* get_final_handoff() const {
    return position_ == handoff_end_ ? &last_handoff_ : nullptr;
  }

  // The outputs that this replica may give to a primary whose log contains `prefix`.
  RangeSource find_outputs(const LinkStreamId& stream, const LogPrefix& prefix) const;

  // Primary side. Returns false, and appends nothing, if the configuration is invalid.
  bool append_checkpoint(proto::Checkpoint checkpoint, Time now);
  // The tables and the output queues have already changed.
  void append_batch(std::span<const LinkUpdate> updates, std::span<const LiteralHeader> literals,
                    Bytes edits, uint64_t edit_floor, Time now);
  void append_handoff(const proto::Handoff& handoff, Time now);
  // Starts a term without a record, because nothing may follow the undecided handoff.
  void resume_handoff(const View& view);
  void undo_handoff();

  // Notes that the records which end at or below `position` are committed.
  void commit(uint64_t position);

  // Follower side: applies the committed `record`, which follows get_position(). Returns false if
  // it is malformed.
  bool apply_record(Bytes record, Time latest_append_time);

  // Undoes the records that the log with `history` lacks. Returns false, and changes nothing, if
  // one of them is committed or the logs have no view in common.
  bool undo_conflicts(std::span<const ViewStart> history);

  // Without the links and tables of the state.
  void list_hot_members(WorkingSet& set) const;

 private:
  struct UncommittedRecord {
    uint64_t begin = 0;
    uint64_t edit_floor = 0;
    Time appended_at{};
    ReplicaState::RestorePoint before;
    // Null if there are none. They count at the commit, because a successor would repeat them.
    std::unique_ptr<DropCounters> drops;
    // These also count at the commit.
    TrafficCounts traffic;
  };

  // Appends the headers of a record. The caller appends its `body_size` other bytes.
  void begin_record(RecordType type, size_t body_size, ReplicaState::RestorePoint before, Time now);
  bool apply_checkpoint(proto::Checkpoint checkpoint);
  void apply_handoff(const proto::Handoff& handoff);
  void undo_records(uint64_t position);

  const VSwitchContext& context_;
  ReplicaState state_;
  // The processed traffic as of the last record.
  TrafficCounts logged_traffic_;
  ByteQueue bytes_;
  uint64_t position_ = 0;
  uint64_t edit_floor_ = 0;
  // Follows the table changes of the last record.
  UndoLog::Mark undo_mark_ = 0;
  InlineQueue<UncommittedRecord, 2> uncommitted_;
  std::unique_ptr<proto::Handoff> undecided_handoff_;
  ViewHistory history_;
  proto::Handoff last_handoff_;
  uint64_t handoff_end_ = UINT64_MAX;
};

}  // namespace zinnia
