#pragma once

#include "failover/replica.h"
#include "node/vswitch_move_meter.h"

namespace zinnia {

// Everything that one switch holds of one vswitch while a placement names the switch: its replicas,
// and the relay towards the current primary. There are several replicas only if the vswitch returns
// before an earlier one has been freed.
class HostedVSwitch {
 public:
  // Changes of status are appended to `report`.
  HostedVSwitch(SliceContext& slice, RangeFetches& transfers, EndpointId id,
                EndpointCounters& counters, StateReclaimer& reclaimer, CopyWorker* copy_worker,
                proto::SwitchMessage& report);

  // True if `placement` gives this process any role.
  static bool is_named(const proto::Placement& placement, const Incarnation& incarnation);

  // The placement in `update` is at least as new as the last. `config` replaces its
  // configuration, and may be null.
  void apply_update(const proto::VSwitchUpdate& update, ConfigPointer config, Time now);
  // See Primary.
  void count_deletion_drops();
  void handle_forwarding_change(EndpointId endpoint_id);
  void handle_link_closure(const proto::LinkClosure& closure, Time now);

  void handle_link_message(const LinkMessage& message, Time now);
  void handle_gateway_message(const proto::GatewayMessage& message, Time now);

  // These return false if the message is malformed.
  bool handle_replica_message(MessageType type, Bytes body, Address sender, Time now);
  bool handle_snapshot_message(MessageType type, Bytes body, Time now);

  // A neighbor has no answer from the primary.
  void check_primary(Time now);
  // See Node::transfer_primaries(). Returns whether the vswitch counts for its result.
  bool request_transfer();

  // `prefix` is that of a RangeClient.
  RangeSource find_outputs(const RangeHeader& request, const LogPrefix& prefix) const;

  const proto::Placement& get_placement() const { return desired_.placement; }
  // The newest replica, or null.
  const Replica* get_replica() const {
    return replicas_.empty() ? nullptr : replicas_.back().get();
  }
  // As last reported.
  const proto::VSwitchStatus& get_status() const { return status_; }
  // An estimate for the configuration of the newest replica.
  uint64_t get_config_bytes() const;
  void add_statistics(proto::EndpointStatistics& statistics) const;

 private:
  void remove_obsolete_configs();
  void update_replicas(Time now);
  void handle_follower_link_message(const LinkMessage& message, Time now);
  void relay_segment(LinkHeader header, const Segment& segment, const Location& location, Time now);
  Time run(Time now);
  Time run_control(Time now);
  // Returns the next deadline of run_control().
  Time update_port_ledger(Time now);
  void update_account() const;
  void schedule_status(Time now);
  // Calls run_control(), and adds the status to `report_` if it has changed.
  void report_status(Time now);

  Task task_;
  VSwitchContext context_;
  // Ascending by ID.
  absl::InlinedVector<std::unique_ptr<Replica>, 1> replicas_;
  Task control_task_;
  Task status_task_;
  // Both describe the runs of `control_task_` since the last report_status().
  Time unreported_since_ = kNever;
  bool has_campaigned_ = false;
  proto::SwitchMessage& report_;
  DesiredVSwitch desired_;
  proto::VSwitchStatus status_;
  // The encoding of those fields of `status_` whose change causes a report.
  std::string status_key_;
  // One redirect answers a whole burst of misdirected messages.
  std::pair<Address, Time> last_redirect_;
  VSwitchMoveMeter move_meter_;
  // The newest replica's ID, and its view if it is the primary, when it last got the quarantines.
  std::pair<ReplicaId, View> port_ledger_owner_;
};

}  // namespace zinnia
