#pragma once

#include "replication/log_shipper.h"
#include "replication/retired_primary.h"

namespace zinnia {

// The packet path of a primary: reads the links, runs the pipeline and appends log records. Outputs
// and acknowledgements of inputs are staged under the record and leave only when commit() reaches
// it.
class Primary {
 public:
  // Continues from the cursors in `state`. The caller then appends a checkpoint.
  Primary(const VSwitchContext& context, ReplicaState& state, ByteQueue& log);

  // Makes the ports match the configuration, epoch and generation in `state`. The caller then
  // appends a checkpoint.
  void update_ports();

  // LinkSender explains `wait`.
  void set_skip_wait(Duration wait);

  void append_checkpoint(Time now);
  void append_batch(Time now);

  void handle_message(const LinkMessage& message, Time now);

  // Resets the links whose peer has lost its state.
  void follow_peer_generations(Time now);

  // Processes a bounded amount of input and timers into one record. Returns the next deadline.
  Time process_input(Duration commit_rtt, Time now);

  // Before this time process_input() has no work. Acknowledgements leave it unchanged.
  Time get_input_deadline() const { return input_deadline_; }

  void commit(uint64_t log_position);

  // Sends released outputs and acknowledgements. Returns the next deadline.
  Time transmit(Time now);

  // The first epoch of this unbroken period as primary.
  Epoch get_first_epoch() const { return first_epoch_; }
  const std::vector<std::unique_ptr<LinkPort>>& get_ports() const { return ports_; }

  // Hands the unread input to the successor in the forwarding table. Leaves this object unusable.
  std::unique_ptr<RetiredPrimary> convert_to_retired();

  void list_hot_memory(WorkingSet& set) const;

 private:
  struct UncommittedRecord {
    uint64_t end;
    Time appended_at;
  };

  std::unique_ptr<LinkPort> create_port(const proto::Port& port, const ReplicaState::Link& link);
  bool process_port(uint32_t port_index, Time clock);
  void queue_outputs(std::span<const Pipeline::Output> outputs, Bytes input);
  const std::vector<ReplicaState::Link>& collect_links();
  void stage_record(Time now);

  const VSwitchContext& context_;
  ReplicaState& state_;
  ByteQueue& log_;
  Epoch first_epoch_ = UINT64_MAX;
  // The last kEpochHistorySize epochs that this primary started, ascending.
  std::vector<Epoch> started_epochs_;
  Epoch epoch_;
  uint32_t generation_;
  std::vector<std::unique_ptr<LinkPort>> ports_;
  std::vector<ReplicaState::Link> links_;
  std::vector<const ByteQueue*> outputs_;
  InlineQueue<UncommittedRecord, 2> uncommitted_;
  Time input_deadline_ = Time::min();
  // Sends what a commit has released before the switch processes more input.
  Task release_task_;
};

}  // namespace zinnia
