#pragma once

#include <deque>

#include "replication/cut_over_gate.h"
#include "replication/replica_log.h"
#include "replication/transfer_pacer.h"
#include "replication/transfer_state.h"

namespace zinnia {

// What the primary of a bucket transfer's source or target does. A successor continues from the
// logged stage and position of the scan, and repeats an erasure.
class TransferAgent {
 public:
  // What the owner knows about the outputs of the source.
  struct OutputState {
    // False for a survivor, and while outputs may have to be sent again.
    bool may_cut_over;
    // See CutOverGate.
    bool are_lanes_confirmed;
  };
  // The content of a checkpoint.
  struct Step {
    std::optional<proto::TransferState> state;
    bool marks_lanes = false;
  };

  // The logged group has a transfer in which this shard has `role`.
  TransferAgent(const VSwitchContext& context, ReplicaLog& log, LinkSet& links, TransferRole role);

  uint64_t get_id() const { return id_; }
  // The other end.
  EndpointId get_peer_id() const { return peer_id_; }
  uint32_t get_link_index() const { return link_index_; }
  // Follows each checkpoint, with the index of the link to the other end.
  void follow_checkpoint(uint32_t link_index);

  // Returns nullopt if there is nothing to log.
  std::optional<Step> take_step(const OutputState& outputs, Time now);
  // When take_step() is due without any message.
  Time get_step_deadline() const { return is_armed() ? gate_.get_deadline() : kNever; }

  // The remaining calls belong to a turn of the BatchProcessor.
  bool may_read_link(uint32_t link_index) const;
  // Whether timers and reports wait.
  bool is_paused() const;
  // Whether the link to the other end drops no packet. The transfer then bounds its queue.
  bool bounds_queue() const {
    return is_source() && (is_copy_stage(get_stage()) || is_forwarding());
  }
  // Moves the `bodies` from `port` that the target must process to `forwarded`.
  void select_forwarded(uint32_t port, std::vector<MutableBytes>& bodies,
                        std::vector<MutableBytes>& forwarded) const;
  // The next record has forwarded packets, up to the cursor of the link to the target.
  void record_forwarding();
  // Both return false if the record must stay in the link. `send_clock` is on this shard's clock.
  bool accept_stage_record(Bytes record);
  bool accept_entries(Bytes record, Time send_clock, Time now);
  // Does a bounded part of the scan or the erasure. `mark` precedes the turn's changes. Returns a
  // record for the other end, which may be empty. The turn has spent `function_time` in the
  // functions, and with `has_more_input` its whole budget.
  Bytes finish_turn(UndoLog::Mark mark, Duration function_time, bool has_more_input, Time now);
  // When finish_turn() has more to do without any message.
  Time get_turn_deadline() const;

  // The target has committed what the records up to this position have forwarded.
  uint64_t update_confirmed_position();

  // `status` is that of the committed state.
  void add_progress(proto::BucketTransferStatus& status) const;

 private:
  using State = proto::TransferState;

  struct Forwarding {
    // Precedes the record.
    uint64_t log_position;
    uint64_t link_offset;
  };

  bool is_source() const { return role_ == TransferRole::kSource; }
  const State& get_state() const { return log_.get_state().get_metadata().transfer; }
  TransferStage get_stage() const { return get_state().stage(); }
  const proto::EndpointGroup& get_shards() const {
    return *log_.get_state().get_metadata().find_shards();
  }
  LinkSender& get_sender() const { return links_[link_index_]->get_sender(); }
  bool is_armed() const;
  bool is_forwarding() const;
  bool is_erasing() const;
  bool may_scan() const;
  // Empty unless the source has just finished its scan.
  SteeringRanges list_steering_exceptions() const;
  // A new generation has an empty or an outdated log, and resets the link between the ends.
  bool has_lost_state() const;
  bool is_link_reset() const;
  bool has_finished_forwarding() const;
  TransferStage select_source_stage();
  TransferStage select_target_stage();
  void send_neighbor_locations() const;
  State build_state(TransferStage stage, Time now) const;
  void scan_entries(uint64_t step_count, Time now);
  void erase_entries(uint64_t step_count);

  const VSwitchContext& context_;
  ReplicaLog& log_;
  LinkSet& links_;
  const TransferRole role_;
  // As of the last checkpoint.
  proto::BucketTransfer transfer_;
  const uint64_t id_;
  const EndpointId peer_id_;
  BucketSet buckets_;
  uint32_t link_index_ = 0;
  uint32_t link_serial_ = 0;
  // That of the members below, or nullopt before the first checkpoint.
  std::optional<TransferStage> followed_stage_;
  // That of the unconsumed record at the link's cursor.
  TransferStage peer_stage_ = State::STAGE_IDLE;
  // Of the stage's scan or erasure.
  EntryCopier::Cursor cursor_;
  bool is_cursor_at_end_ = false;
  // In the last turn, during which a stage record may have waited.
  bool has_erased_ = false;
  bool has_residue_ = true;
  TransferPacer pacer_;
  // The target has nothing from beyond `cursor_`.
  bool is_first_scan_ = false;
  Time next_scan_time_ = Time::min();
  std::string refusal_;
  CutOverGate gate_;
  std::deque<Forwarding> unconfirmed_;
  ByteVector record_;
};

}  // namespace zinnia
