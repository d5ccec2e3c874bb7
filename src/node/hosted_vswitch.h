#pragma once

#include "replication/replica.h"

namespace zinnia {

// Everything that one switch holds of one vswitch while a placement names the switch: at most one
// replica, the outputs of former primaries, and the relay towards the current one.
class HostedVSwitch {
 public:
  // Changes of status are appended to `report`.
  HostedVSwitch(SliceContext& slice, EndpointId id, EndpointCounters& counters,
                StateReclaimer& reclaimer, proto::SwitchMessage& report);

  // True if `placement` gives this process any role.
  static bool is_named(const proto::Placement& placement, const Incarnation& incarnation);

  // The placement in `update` is at least as new as the last.
  void apply_update(const proto::VSwitchUpdate& update, Time now);
  void handle_forwarding_change(EndpointId endpoint_id);

  // Another switch has announced that it is the primary in `epoch`.
  void handle_successor(Epoch epoch);
  void handle_link_message(const LinkMessage& message, Time now);

  // Takes a log, commit, seal or snapshot message. Returns false if it is malformed.
  bool handle_replication_message(MessageType type, Bytes body, Address sender, Time now);

  const proto::Placement& get_placement() const { return desired_.placement; }
  const Replica* get_replica() const { return replica_.get(); }
  const Replica::RetiredPrimaries& get_retired_primaries() const { return retired_; }
  proto::VSwitchStatus build_status() const;
  void add_statistics(proto::EndpointStatistics& statistics) const;

  void list_hot_memory(WorkingSet& set) const;

 private:
  // The fields of the status that change without an update from the controller.
  struct StatusSummary {
    proto::VSwitchStatus::Role role = proto::VSwitchStatus::ROLE_NONE;
    Epoch log_epoch = 0;
    Epoch sealed_epoch = 0;
    Epoch voted_epoch = 0;
    uint64_t config_version = 0;
    size_t lagging_count = 0;
    std::vector<ReplicaId> unresponsive_ids;
    bool has_committed = false;
    bool holds_outputs = false;

    bool operator==(const StatusSummary&) const = default;
  };

  void update_replica(Time now);
  void relay_link_message(const LinkMessage& message, const Location& location, Time now);
  bool handle_commit_message(MessageType type, Bytes body, Address sender);
  Time run_replica(Time now);
  Time run(Time now);
  std::vector<const proto::Member*> list_probed_primaries() const;
  StatusSummary summarize_status() const;
  void update_watches();

  Task task_;
  VSwitchContext context_;
  proto::SwitchMessage& report_;
  DesiredVSwitch desired_;
  // Oldest first.
  Replica::RetiredPrimaries retired_;
  std::unique_ptr<Replica> replica_;
  std::vector<PeerMonitor::Watch> watches_;
  StatusSummary reported_summary_;
  uint64_t reported_keys_version_ = 0;
  bool is_report_due_ = false;
  // One redirect answers a whole burst of misdirected messages.
  std::pair<Address, Time> last_redirect_;
};

}  // namespace zinnia
