#pragma once

#include "replication/deposed_primary.h"
#include "replication/handoff_gate.h"
#include "replication/log_follower.h"
#include "replication/primary.h"
#include "replication/seal_vote.h"
#include "replication/snapshot_exchange.h"

namespace zinnia {

// The newest instructions of the controller for one vswitch.
struct DesiredVSwitch {
  proto::Placement placement;
  proto::VSwitchConfig config;
};

// One copy of a vswitch, and its changes of role.
//
// A learner becomes a follower when its snapshot is complete. A follower becomes the primary by
// applying a handoff that names it, or by being chosen after a seal. A primary becomes a follower
// by appending a handoff or by being deposed, and leaves a RetiredPrimary in `retired`.
//
// Safety rests on one rule: a sealed replica appends and acknowledges nothing in a lower epoch.
class Replica {
 public:
  using RetiredPrimaries = std::vector<std::unique_ptr<RetiredPrimary>>;

  // `desired` and `retired` outlive the replica. The caller then calls apply_desired_state().
  Replica(const VSwitchContext& context, const DesiredVSwitch& desired, RetiredPrimaries& retired,
          ReplicaId id, bool is_learner, Time now);

  void apply_desired_state(Time now);

  // These return false if the message is malformed.
  bool handle_log_data(Bytes body, Address sender, Time now);
  bool handle_log_ack(Bytes body, Time now);
  bool handle_seal_notice(Bytes body, Time now);
  bool handle_snapshot_message(MessageType type, Bytes body, Time now) {
    return snapshots_.handle_message(type, body, now);
  }

  // Retires this primary if `epoch`, which another one has started, is newer.
  void handle_successor(Epoch epoch);
  // A follower keeps input that is addressed to a later epoch, in case it is that epoch's primary.
  void handle_link_message(const LinkMessage& message, Time now);

  // Returns nullopt unless this is the primary of a later epoch that has committed.
  std::optional<CommitNotice> answer_commit_query(const CommitNotice& query) const;

  // Returns the next deadline.
  Time run(Time now);

  ReplicaId get_id() const { return id_; }
  const ReplicaState& get_state() const { return state_; }
  const Primary* get_primary() const { return primary_.get(); }
  const SnapshotExchange& get_snapshots() const { return snapshots_; }
  // Null unless this is a primary that is not sealed.
  const LogShipper* get_shipper() const { return primary_ ? shipper_.get() : nullptr; }
  // The followers that fell behind this primary's log. A seal keeps them for the recovery.
  const std::vector<ReplicaId>& get_lagging_ids() const {
    return get_shipper() != nullptr ? shipper_->get_lagging_ids() : lagging_ids_at_seal_;
  }
  proto::VSwitchStatus::Role get_role() const;
  bool is_sealed() const { return sealed_epoch_ > state_.get_epoch(); }
  Epoch get_sealed_epoch() const { return sealed_epoch_; }
  Epoch get_voted_epoch() const { return vote_ != nullptr ? vote_->get_voted_epoch() : 0; }
  Epoch get_refused_epoch() const { return refused_epoch_; }
  bool has_committed() const { return get_shipper() && shipper_->get_commit_position() != 0; }
  // From the handoff that started this primary's epoch to its first commit. The record's time in
  // flight is taken as half of the round trip to the source.
  Duration get_handoff_pause() const { return handoff_pause_; }

  void list_hot_memory(WorkingSet& set) const;

 private:
  bool is_primary_of(const proto::ReplicaSet& replica_set) const;
  void seal(Epoch epoch, Time now);
  bool is_voting() const { return is_sealed() && vote_ && vote_->get_epoch() == sealed_epoch_; }
  // Returns false if `announced` is over or superseded.
  bool join_vote(const proto::Seal& announced, Time now);
  void apply_vote_outcome(Time now);
  void start_recovered_epoch(const proto::ReplicaSet& replica_set, uint32_t generation, Time now);
  void step_down();
  void become_primary(Time now);
  void update_skip_wait();
  void start_epoch(Time now);
  void apply_primary_instructions(Time now);
  void hand_off(Time now);
  void retire_primary();
  void publish_location();
  Time run_role(Time now);
  Time run_follower(Time now);
  Time run_primary(Time now);
  Time run_handoff_gate(Time now);

  const VSwitchContext& context_;
  const DesiredVSwitch& desired_;
  RetiredPrimaries& retired_;
  ReplicaId id_;
  ReplicaState state_;
  ByteQueue log_;
  uint64_t log_start_ = 0;
  SnapshotExchange snapshots_;
  Epoch sealed_epoch_ = 0;
  Epoch refused_epoch_ = 0;
  DeposedPrimary deposed_;
  Time handoff_time_ = kNever;
  Duration handoff_pause_{};
  std::vector<ReplicaId> lagging_ids_at_seal_;

  // At most one of these two exists. A learner has neither before its first log message.
  std::unique_ptr<LogFollower> follower_;
  std::unique_ptr<Primary> primary_;
  // Outlives `primary_` after a handoff, until the successor has taken over the log.
  std::unique_ptr<LogShipper> shipper_;
  std::unique_ptr<HandoffGate> gate_;
  // Of the latest seal that allowed a fallback.
  std::unique_ptr<SealVote> vote_;
  // Link messages for a later epoch: each a MessageHeader and a body.
  ByteQueue early_messages_{context_.slice.local.allocator, 0};
};

}  // namespace zinnia
