#pragma once

#include "failover/election.h"
#include "failover/primary_term.h"
#include "replication/log_follower.h"
#include "replication/snapshot_exchange.h"

namespace zinnia {

// One copy of a vswitch, and the state machine of its role. docs/failover.md has the diagram.
class Replica {
 public:
  using Role = proto::ReplicaStatus::Role;

  // `desired` outlives the replica. One that is no learner starts the empty log of the current set.
  Replica(const VSwitchContext& context, const DesiredVSwitch& desired, ReplicaId id,
          bool is_learner, Time now);

  // Takes a message that starts with a ReplicaHeader. Returns false if it is malformed.
  bool handle_message(MessageType type, Bytes body, Address sender, Time now) {
    return type == MessageType::kLogData  ? handle_log_data(ByteReader(body), sender, now)
           : type == MessageType::kLogAck ? handle_log_ack(ByteReader(body), now)
                                          : handle_control_message(type, body, sender, now);
  }
  bool handle_snapshot_message(MessageType type, Bytes body, Time now) {
    return snapshots_.handle_message(type, body, now);
  }

  // A follower keeps input that is addressed to a later view, in case it is that view's primary.
  void handle_link_message(const LinkMessage& message, Time now);
  void handle_forwarding_change();

  // A neighbor has no answer from the primary, so this replica probes it too.
  void check_primary(Time now);

  // Appends a record that commits only if this replica is still the primary. Returns false if it
  // cannot expect one to commit.
  bool append_barrier(Time now) const;

  // Both return the next deadline. run() handles the rare work on links and logs, and run_control()
  // the controller's instructions, elections and checks.
  Time run(Time now);
  Time run_control(Time now);

  ReplicaId get_id() const { return id_; }
  Role get_role() const { return role_; }
  const ReplicaLog& get_log() const { return log_; }
  Pipeline& get_pipeline() { return log_.get_state().get_pipeline(); }
  const SnapshotExchange& get_snapshots() const { return snapshots_; }
  // Null unless the role is primary.
  PrimaryTerm* get_term() const { return term_.get(); }
  proto::ReplicaStatus build_status() const;
  // Of a remote replica: how long ago its last record was appended. Zero for any other.
  Duration get_copy_age() const;

 private:
  bool is_complete() const { return snapshots_.is_complete() && !follower_.has_failed(); }
  bool is_member() const;
  bool is_remote() const { return find_remote_replica(desired_.placement, id_) != nullptr; }
  bool is_fenced() const;
  // The primary needs it to log a new configuration, or a handoff to this replica's set.
  bool is_status_awaited() const;
  bool may_campaign() const;
  Role decide_role(Time now) const;
  bool lacks_majority() const;

  // Returns false, and may answer, if the message is of a view in which this replica takes no part.
  bool admit_message(const ReplicaHeader& header, Address sender);
  // Whether a working sender of a view after `view` is sending this replica its log.
  bool is_following_later_view(const View& view, Time now) const;
  bool handle_control_message(MessageType type, Bytes body, Address sender, Time now);
  bool handle_log_start(ByteReader reader, Address sender, Time now);
  bool handle_log_data(ByteReader reader, Address sender, Time now);
  bool handle_log_ack(ByteReader reader, Time now);
  bool handle_vote(ByteReader reader, Address sender, Time now);

  // Acts on whatever has changed the log.
  void follow_log(Time now) {
    snapshots_.handle_log_change();
    if (log_.get_view() != followed_view_) [[unlikely]] {
      follow_view(now);
    }
  }
  void follow_view(Time now);
  void record_term_primary();
  void finish_handoff(Time now);
  Time ship_handoff(Time now);
  void enter_view(const View& view, Time now);
  void become_primary(std::unique_ptr<Primary> primary, Time now);
  void become_survivor(const proto::Member& member, Time now);
  void announce_location(Time now);
  // Tells the backups, through the neighbors, if the primary reaches none. Returns the next
  // deadline.
  Time report_isolation(Time now);
  void start_term(const proto::ReplicaSet& replica_set, uint32_t generation,
                  std::unique_ptr<Primary> primary, Time now);
  void step_down();
  void drain_outputs(std::unique_ptr<Primary> primary, Time now);
  void publish_location();
  // These two are the functions of `log_work_`.
  Time apply_log(Time now);
  bool has_due_log_work(Time now) const;
  // Continues the transmissions of a former primary or member. Returns the next deadline.
  Time drain_former_role(Time now);
  void update_watches();

  ReplicaLog log_;
  // Each message of the log reads the members from here to `follower_`.
  const VSwitchContext& context_;
  const DesiredVSwitch& desired_;
  ReplicaId id_;
  Role role_ = proto::ReplicaStatus::ROLE_LEARNER;
  std::unique_ptr<PrimaryTerm> term_;
  // Passes a committed handoff on, until the new epoch's primary is heard.
  std::unique_ptr<LogShipper> handoff_shipper_;
  // Finishes transmitting after a planned change of primary, until `drain_deadline_`.
  std::unique_ptr<Primary> draining_primary_;
  // The view of the log when follow_log() last ran.
  View followed_view_;
  // Applies and acknowledges what `follower_` has received. Another switch's packets wait for that,
  // so it precedes the turns.
  WorkItem log_work_{context_.slice.local.scheduler, Priority::kRelease,
                     bind_work<&Replica::apply_log, &Replica::has_due_log_work>(*this)};
  LogFollower follower_;
  SnapshotExchange snapshots_;
  Election election_;
  // The members of `followed_view_`.
  Members followed_members_;
  // The latest terms of the log's epoch.
  std::vector<proto::ReplicaStatus::TermPrimary> term_primaries_;
  // The last view in which this replica was the primary.
  View authored_view_;
  Time drain_deadline_{};
  Time announcement_deadline_{};
  Time isolation_report_time_{};
  PeerWatches watches_;
  CheckResponder responder_;
  // Link data for a later view, one message per record.
  ByteQueue early_messages_;
};

}  // namespace zinnia
