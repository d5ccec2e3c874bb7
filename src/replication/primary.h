#pragma once

#include <deque>

#include "link/route_barrier.h"
#include "replication/batch_processor.h"
#include "replication/output_carryover.h"
#include "replication/output_recovery.h"

namespace zinnia {

// The links of a primary, and the records that change them. Outputs and acknowledgements of inputs
// leave only when commit_records() reaches their record.
//
// Its owner calls run_turn() at get_turn_deadline(), and restore_outputs() after each event while
// needs_control() holds. The links transmit by themselves.
class Primary {
 public:
  // The caller then calls start_term().
  Primary(const VSwitchContext& context, ReplicaLog& log);
  Primary(const Primary&) = delete;
  Primary& operator=(const Primary&) = delete;
  ~Primary();

  // Appends the first record of the term in `replica_set`, whose first member this replica is,
  // unless the log ends with a handoff. `holders` are the switches that may have outputs which it
  // lacks. A new `generation` resets the links.
  void start_term(const proto::ReplicaSet& replica_set, uint32_t generation,
                  std::vector<Address> holders, Time now);

  // Each of these appends one record. `state_loss_count` is that of the placement. With a remote
  // replica, it applies only to the first configuration.
  void apply_config(const CompiledConfig& config, Time now, uint32_t state_loss_count = 0);
  void start_learner_log(Time now);
  void refuse_epoch(Epoch epoch, Time now);
  // Appends nothing if the log has the level of the switch.
  void log_feature_level(Time now);
  // Appends nothing if the log has the closures that stop this vswitch's input.
  void log_link_stops(Time now);
  // Starts the link to `peer_id` again, in a generation that no location has yet. It keeps the
  // outputs that no primary has transmitted, or if the peer is known to have delivered nothing from
  // `delivered_end` on, all of those.
  void reset_link(EndpointId peer_id, uint32_t peer_generation, Time now,
                  std::optional<uint64_t> delivered_end = {});
  // Logs the view in the location of `peer_id` as accepted, unless the log has it.
  void log_peer_view(EndpointId peer_id, Time now);
  // Input for a suspended link waits at its sender, as it does for a link without room.
  void set_link_suspended(EndpointId peer_id, bool is_suspended);
  // Logs the lane maps that follow from `decisions`, and their markers.
  void apply_lane_decisions(const LaneDecisions& decisions, Time now);
  void append_barrier(Time now);
  void append_handoff(const proto::ReplicaSet& replica_set, Time now);

  void handle_message(const LinkMessage& message, Time now);
  void handle_forwarding_change() { has_peer_change_ = true; }

  // Logs changes of the neighbors, and resets the links of those that have lost their state.
  void follow_peers(Time now) {
    if (has_peer_change_) {
      log_peer_changes(now);
    }
  }

  void unsettle_input(size_t link_index, Time now) {
    retention_.unsettle_input(link_index, now);
    request_turn();
  }
  // See Link::is_suspected().
  void set_lane_suspected(EndpointId lane_id, bool is_suspected, Time now);
  // Whether the link to `peer_id` is being drained for an update.
  bool is_input_stopped(EndpointId peer_id) const;
  void set_input_paused(size_t link_index, bool is_paused) {
    if (links_[link_index]->get_receiver().set_paused(is_paused)) {
      request_turn();
    }
  }
  // For all links. See LaneArbiter::report_outage().
  bool is_input_held() const { return processor_.is_input_held(); }
  void set_input_held(bool is_held) {
    if (is_held != is_input_held()) {
      processor_.set_input_held(is_held);
      request_turn();
      context_.task.wake();
    }
  }
  bool is_input_pinned(size_t link_index) const { return retention_.is_input_pinned(link_index); }
  bool uses_literal_policy() const { return processor_.uses_literal_policy(); }
  void pace_literals(uint64_t slowest_position) { retention_.pace_literals(slowest_position); }
  void limit_literals(uint64_t byte_count, bool has_unsent_log) {
    processor_.limit_literals(byte_count, has_unsent_log);
  }
  // Processes a bounded amount of input into one record.
  void run_turn(Time now);
  // Before this time run_turn() has no work.
  Time get_turn_deadline() const {
    return processor_.is_unblocked() ? Time::min() : turn_deadline_;
  }

  void request_turn() { turn_deadline_ = Time::min(); }
  // An event has made that deadline Time::min().
  bool is_turn_requested() const { return turn_deadline_ == Time::min(); }

  // The last turn left input unread for lack of room.
  bool is_blocked() const { return processor_.is_blocked(); }
  // Enqueues the item `id` once, when a link without room has some.
  void watch_capacity(TaskId id);

  // Commits the log up to `log_position`, and releases the outputs and inputs of those records.
  void commit_records(uint64_t log_position);

  // Whether follow_peers(), advance_transfer() or restore_outputs() may have work.
  bool needs_control() const {
    return has_peer_change_ || transfer_ != nullptr || recovery_ != nullptr ||
           !carryovers_.empty() || !retention_.is_settled();
  }

  // For Scheduler::check_work().
  bool has_due_turn(Time now) const {
    return get_turn_deadline() <= now || processor_.has_due_work(now);
  }
  absl::Status check_state() const;

  // Whether this shard is the source or the target of a bucket transfer.
  bool has_transfer() const { return transfer_ != nullptr; }
  // If so, appends at most one checkpoint for it. `are_lanes_confirmed` is whether every admitted
  // lane has confirmed its last marker. Returns the next deadline.
  Time advance_transfer(bool are_lanes_confirmed, Time now);
  // A link has been reset, and the target has yet to commit packets that may have come from it.
  bool is_forwarding_former_input() const {
    return input_position_ < std::min(commit_position_, reset_position_);
  }
  // `status` has `committed` and the links.
  void add_transfer_status(proto::ReplicaStatus& status) const;

  // Fills the holes of the output queues, and settles the outputs. Returns the next deadline.
  Time restore_outputs(Time now);

  // After a handoff: passes the unread input to the successor in the forwarding table.
  void redirect_senders();
  // Leaves only the transmission of released outputs running. The log then has the successor's
  // state, so only handle_draining_ack() may follow, which does not read it.
  void stop_receiving();
  void handle_draining_ack(const LinkMessage& message, Time now);

  // Backups retain the queues of a router, whose outputs are in the log.
  void set_backup_over_capacity(bool is_over_capacity) {
    if (std::exchange(is_backup_over_capacity_, is_over_capacity) != is_over_capacity) {
      update_queue_limits();
    }
  }
  const LinkSet& get_ports() const { return links_; }
  // Every follower could supply every retained output that this replica has or can rebuild.
  bool is_settled() const { return retention_.is_settled(); }
  bool has_unprotected_outputs() const { return retention_.has_unprotected_outputs(); }
  uint64_t count_unsettled_bytes() const { return retention_.count_unsettled_bytes(); }
  // Null unless this replica lacks outputs of a predecessor.
  OutputRecovery* get_recovery() const { return recovery_.get(); }
  uint64_t handle_neighbor_request(const RangeHeader& request) {
    return recovery_ != nullptr ? recovery_->handle_neighbor_request(request) : 0;
  }
  bool has_backlog() const;

  // What both a turn and its commit read, and what only the turn does. Neither lists the log.
  void list_commit_memory(WorkingSet& set) const;
  void list_turn_memory(WorkingSet& set) const;

  // Counts the packets that are lost with the vswitch.
  void count_deletion_drops();

 private:
  struct LinkReset {
    EndpointId peer_id;
    uint32_t peer_generation;
    // Of the outputs with which the new link starts.
    uint64_t output_size;
  };

  // The input of a committed record, which a bucket transfer's target has yet to confirm.
  struct DeferredInput {
    uint64_t log_position;
    uint32_t link_serial;
    uint64_t offset;
  };

  void handle_ack(uint32_t link_index, const LinkMessage& message, Time now);
  void unsettle_excessive_pins(Time now);
  void commit_deferred_inputs();
  void update_queue_limits();
  // Returns links_.size() unless `peer_id` is a neighbor.
  uint32_t find_link_index(EndpointId peer_id) const;
  // Returns the logged metadata, without configuration and links.
  proto::Checkpoint build_checkpoint() const;
  // Adds the links of `config`, or if that is null of the current one, and appends `checkpoint`.
  void append_checkpoint(proto::Checkpoint checkpoint, Time now,
                         const proto::VSwitchConfig* config = nullptr, const LinkReset& reset = {},
                         const LaneDecisions& decisions = {});
  // The later version of each peer's group, from the log or the forwarding table.
  PeerGroups find_peer_groups(const proto::VSwitchConfig& config) const;
  // Adds the TransferState, unless `checkpoint` has a new one, and the records for the links.
  void write_transfer(const proto::VSwitchConfig& config, const PeerGroups& groups,
                      proto::Checkpoint& checkpoint) const;
  // Makes `transfer_` and `barriers_` match the log and `links_`.
  void follow_transfers();
  void release_barriers();
  void handle_transfer_ack();
  void update_selectors();
  // Call before `link` ends.
  void count_link_drops(Link& link);
  // Makes `links_` match the logged links.
  void update_links(Time now);
  void log_peer_changes(Time now);
  Time recover_outputs(Time now);
  Time copy_carried_outputs(Time now);

  const VSwitchContext& context_;
  ReplicaLog& log_;
  Time turn_deadline_ = Time::min();
  bool has_peer_change_ = false;
  bool is_backup_over_capacity_ = false;
  // Whether `barriers_` has an element.
  bool has_barriers_ = false;
  uint64_t commit_position_ = 0;
  // The input of the records up to this position is acknowledged as committed.
  uint64_t input_position_ = 0;
  // The end of the last checkpoint.
  uint64_t checkpoint_position_ = 0;
  std::unique_ptr<TransferAgent> transfer_;
  // Null once no queue has a hole.
  std::unique_ptr<OutputRecovery> recovery_;
  std::vector<OutputCarryover> carryovers_;
  LinkSet links_;
  OutputRetention retention_;
  BatchProcessor processor_;
  View view_;
  // The end of the last checkpoint that replaced a link.
  uint64_t reset_position_ = 0;
  // By the link ID of each port whose peer has a bucket transfer.
  std::map<LinkId, RouteBarrier> barriers_;
  // Those of the records from `input_position_` to `commit_position_`.
  std::deque<DeferredInput> deferred_inputs_;
};

}  // namespace zinnia
