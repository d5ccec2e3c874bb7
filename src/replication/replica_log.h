#pragma once

#include <absl/functional/function_ref.h>

#include "replication/log_cursors.h"
#include "replication/view_history.h"

namespace zinnia {

// One replica's log, and the state that it has produced.
//
// A primary changes the state and then appends the record. A follower applies only committed
// records. So only the author of the log's last records has anything to undo, and it keeps the
// means until they commit. A handoff takes effect when it commits.
class ReplicaLog {
 public:
  // Takes the `cursors` that the committed record which ends at `record_end` gives to the link with
  // the present index `link_index`.
  using LinkCommitHandler =
      absl::FunctionRef<void(uint32_t link_index, const LinkCursors& cursors, uint64_t record_end)>;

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
  View get_view() const { return cursors_.view; }
  // The ends of the last applied record, and of the last that is known to be committed.
  uint64_t get_position() const { return cursors_.end.position; }
  uint64_t get_commit_position() const { return cursors_.committed.position; }
  // See LogCursors.
  uint64_t get_checkpoint_end() const { return cursors_.checkpoint_end; }
  LogPrefix get_prefix() const { return {get_view(), get_position()}; }
  // When the first uncommitted record was appended, or kNever.
  Time get_uncommitted_since() const {
    return cursors_.pending_records.empty() ? kNever : cursors_.pending_records.front().appended_at;
  }
  // No record below this position has an edit that a successor needs.
  uint64_t get_edit_floor() const {
    return std::max(cursors_.committed.edit_floor, bytes_.get_begin());
  }
  // Without the uncommitted checkpoints. The cursors are not meaningful.
  const ReplicaState::Metadata& get_committed_metadata() const;
  // Null unless the log ends with a handoff that is not known to be committed.
  const proto::Handoff* get_undecided_handoff() const { return undecided_handoff_.get(); }
  // Null unless the log ends with a committed handoff.
  const proto::Handoff* get_final_handoff() const {
    return get_position() == handoff_end_ ? &last_handoff_ : nullptr;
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

  // Notes that the records which end at or below `position` are committed. Calls `handle_link` for
  // each of their PendingLinks, in log order, unless a later checkpoint has removed or reset the
  // link. It must not change the log.
  void commit_records(uint64_t position, LinkCommitHandler handle_link);
  void commit_records(uint64_t position) {
    if (!cursors_.pending_records.empty()) {
      commit_records(position, [](uint32_t, const LinkCursors&, uint64_t) {});
    }
  }
  // Wakes the control task once the log has committed to `position`, which is at most
  // get_position(). The commit of a checkpoint or a handoff always does.
  void watch_commit(uint64_t position);

  // Follower side: applies the committed `records`, which follow get_position(). Stops and returns
  // false at one that is malformed.
  bool apply_records(std::span<const MutableBytes> records, Time latest_append_time);

  // Undoes the records that the log with `history` lacks. Returns false, and changes nothing, if
  // one of them is committed or the logs have no view in common.
  bool undo_conflicts(std::span<const ViewStart> history);

  // Starts to load what the receipt of a record reads.
  void prefetch_cursors() const { prefetch_members(bytes_, cursors_.committed); }
  // What a record and its commit read, without the functions.
  void list_hot_memory(WorkingSet& set) const;

 private:
  // Appends the headers of a record. The caller appends its `body_size` other bytes.
  template <typename... Header>
  PendingRecord& begin_record(RecordType type, size_t body_size, Time now, const Header&... header);
  void add_all_links(PendingRecord& record);
  void publish_record(const PendingRecord& record);
  void add_view(const View& view);
  void remove_views_after(const View& view);
  // Returns the number of pending records that begin below `position`.
  size_t count_pending_records(uint64_t position) const;
  // `index` may be the number of pending records.
  const LogPoint& get_record_begin(size_t index) const {
    return index == 0 ? cursors_.committed : cursors_.pending_records[index - 1].end;
  }
  // Leaves a batch's table changes in `staged_changes`, so that those of several records are
  // applied together.
  bool stage_record(Bytes record, ByteVector& staged_changes, Time latest_append_time);
  void apply_staged_changes(ByteVector& staged_changes);
  bool apply_checkpoint(proto::Checkpoint checkpoint);
  void apply_handoff(const proto::Handoff& handoff);
  void undo_changes(const PendingRecord& record);
  void undo_records(uint64_t position);

  const VSwitchContext& context_;
  std::unique_ptr<proto::Handoff> undecided_handoff_;
  // The processed traffic as of the last record.
  TrafficCounts logged_traffic_;
  ByteQueue bytes_;
  LogCursors cursors_;
  ReplicaState state_;
  ViewHistory history_;
  proto::Handoff last_handoff_;
  uint64_t handoff_end_ = UINT64_MAX;
};

}  // namespace zinnia
