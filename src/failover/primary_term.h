#pragma once

#include "failover/arbiter/gateway_arbiter.h"
#include "failover/arbiter/lane_arbiter.h"
#include "failover/bucket_path_check.h"
#include "failover/handoff_gate.h"
#include "failover/primary_transfer_policy.h"
#include "replication/primary.h"

namespace zinnia {

// What a replica does during one term as the primary: it commits its log, follows the controller's
// instructions, and prepares a handoff or a transfer. Replica ends the term.
//
// A packet needs only two work items, which its messages enqueue: a turn, and the transmission of
// the log and the links. See journal/turns-on-events.md.
class PrimaryTerm {
 public:
  // `replica_set` has the term, and this replica as its first member. `primary` continues from the
  // previous term, or is null.
  PrimaryTerm(const VSwitchContext& context, const DesiredVSwitch& desired, ReplicaLog& log,
              const proto::ReplicaSet& replica_set, uint32_t generation,
              std::unique_ptr<Primary> primary, Time now);

  void handle_log_ack(const LogAckHeader& header, const Ack& ack, Time now);
  void handle_link_message(const LinkMessage& message, Time now);
  void handle_check_reply(const ReplicaHeader& header, ByteReader reader);
  void handle_gateway_message(const proto::GatewayMessage& message, Time now);

  // Both return the next deadline. run() has the steps that wait for the log or for the links:
  // those of a handoff, a bucket transfer and a recovery. Only while there is one does each event
  // wake it.
  Time run(Time now);
  Time run_control(Time now);

  // The member that is to take over and holds the whole log, or zero.
  ReplicaId get_ready_successor_id() const;

  // False for a survivor, and while a handoff or a transfer awaits the end of the log.
  bool may_append_barrier() const { return !is_sole_member_ && !is_log_ended(); }

  // Whether the only backup is so lossy that commits stall. Its replacement then needs a recovery,
  // because a repair would wait for several commits.
  bool is_backup_stalled() const { return stall_expiry_ != kNever; }

  const View& get_view() const { return header_.view; }
  Primary& get_primary() const { return *primary_; }
  LogShipper& get_shipper() const { return *shipper_; }
  const TrafficMeter& get_traffic() const { return traffic_; }
  void add_status(proto::ReplicaStatus& status) const;

  // These leave the object unusable.
  std::unique_ptr<Primary> take_primary() { return std::move(primary_); }
  std::unique_ptr<LogShipper> take_shipper() { return std::move(shipper_); }

 private:
  // Why no turn runs.
  enum class TurnHold {
    // No record may follow an undecided handoff, or precede the successor's term.
    kEndOfLog,
    // The log waits for its path or for a late commit.
    kLogBacklog
  };

  Time run_turn(Time now);
  // Starts to load what the next turn reads.
  void prefetch_turn();
  void list_hot_memory();
  Time transmit_streams(Time now);
  Time transmit_log(Time now);
  bool is_turn_queued() const { return turn_.is_queued() && !turn_.is_held(); }
  // Call after a step that may have changed the turn's deadline.
  void schedule_turn(Time now);
  // Call when the log may have room again.
  void retry_held_turn(Time now);
  // Call after each message.
  void wake_control_steps(Time now);
  bool has_log_capacity(Time now) const {
    return shipper_->has_capacity() && !shipper_->is_commit_overdue(now);
  }
  bool is_log_ended() const {
    return log_.get_undecided_handoff() != nullptr || transfer_.get_successor_id() != 0;
  }
  // Call after each step that may start or end the term's end.
  void update_term_end();
  // For Scheduler::check_work().
  bool has_due_turn(Time now) const { return primary_->has_due_turn(now); }
  bool has_due_transmission(Time now) const;
  absl::Status check_state(Time now) const;

  Time run_control_steps(Time now);
  void apply_instructions(Time now);
  bool have_followers_compiled(uint64_t config_version) const;
  void update_config(Time now);
  void add_pending_followers(const proto::ReplicaSet& pending, Time now);
  // Complete remote replicas get the log from `first_position`.
  void add_remote_followers(uint64_t first_position, Time now);
  bool awaits_remote_replica(const proto::ReplicaSet& pending, Time now) const;
  // Returns the time of the next call.
  Time append_heartbeat(Time now);
  void prepare_resumption(Time now);
  // The switches that may have outputs which this replica lacks.
  std::vector<Address> list_holders() const;
  void log_gateway_inputs(Time now);
  Time drain_closing_links(Time now);
  bool is_lossy_backup(const proto::Member& member) const;
  // Returns the next deadline.
  Time check_only_backup(Time now);
  Time advance_bucket_transfer(Time now);
  void run_handoff_gate(HandoffGate* gate, Time now);
  void relay_input(const proto::ReplicaSet& next_set);

  const VSwitchContext& context_;
  const DesiredVSwitch& desired_;
  ReplicaLog& log_;
  // The survivor of a recovery without a majority.
  bool is_sole_member_;
  // The next event may end the term, or bring its end closer.
  bool is_ending_ = false;
  // A turn has run since the last transmission.
  bool follows_turn_ = false;
  std::unique_ptr<Primary> primary_;
  std::unique_ptr<LogShipper> shipper_;
  std::unique_ptr<HandoffGate> gate_;
  // When a configuration that waits for the followers is applied regardless, or kNever.
  Time config_deadline_ = kNever;
  WorkItem turn_;
  WorkItem transmission_;
  uint32_t prefetch_count_ = 0;
  // What both a turn and its commit read, and what only the turn does.
  WorkingSet log_memory_;
  WorkingSet turn_memory_;
  // Without an addressee.
  ReplicaHeader header_;
  bool has_settled_ = false;
  bool had_unprotected_outputs_ = false;
  // For Placement.resumption_set.
  std::unique_ptr<HandoffGate> resumption_gate_;
  Time heartbeat_time_{};
  // When is_backup_stalled() ends, unless another commit is late.
  Time stall_expiry_ = kNever;
  // Where and when the log of the latest learners began.
  uint64_t learner_position_ = 0;
  Time learner_time_{};
  uint64_t last_series_ = 0;
  PrimaryTransferPolicy transfer_;
  // When the handoff that started this term was appended, until the first commit.
  Time handoff_time_ = kNever;
  Duration handoff_pause_{};
  Time start_time_;
  TrafficMeter traffic_{context_.slice, log_};
  BucketPathCheck transfer_proof_{context_, log_};
  GatewayArbiter arbiter_{context_, log_, start_time_};
  // An eviction lets other lanes send the flows of packets that this shard may still be forwarding.
  LaneArbiter lane_arbiter_{context_, log_,
                            [this] { return primary_->is_forwarding_former_input(); }};
};

}  // namespace zinnia
