#pragma once

#include <absl/container/node_hash_map.h>

#include "reconciler/state/cluster_state.h"
#include "reconciler/state/pass_queue.h"

namespace zinnia::reconciler {

// Decides which switches need which updates. It queues IDs and builds messages from the cache when
// a connection can take them, so a slow switch costs memory in proportion to its endpoints only.
class Distributor {
 public:
  explicit Distributor(const ClusterState& state) : state_(state) {}

  // Call after the cache has applied the whole batch that `change` belongs to.
  void handle_record_change(const RecordChange& change);
  // Queues everything that the process should hold or reports that it holds.
  void synchronize_connection(ConnectionId connection);
  // Corrects a switch that reports an endpoint which it should not hold.
  void handle_report(ConnectionId connection, const proto::SwitchMessage& message);
  void set_connection_blocked(ConnectionId connection, bool blocked);
  void remove_connection(ConnectionId connection);

  // An endpoint that the cache lacks may be newer than the cache. It is deleted only if it is still
  // missing after a barrier that started after the report.
  // This assigns `barrier` to the reports that have none, and returns whether there were any.
  bool assign_barrier(uint64_t barrier);
  void delete_unknown_endpoints(uint64_t completed_barrier);

  // Adds at most one message for each connection, within a TurnBudget.
  void build_messages(std::vector<OutgoingMessage>& messages);
  // Whether updates are left for another call of build_messages().
  bool has_backlog() const { return !pending_connections_.is_empty(); }

 private:
  struct Outbox {
    bool blocked = false;
    // Whether to tell the process which other one is registered under its name, if any.
    bool is_predecessor_due = false;
    // The feature level has changed. A gateway without attachments needs it for a restart in place.
    bool is_level_due = false;
    proto::Registration sent_registration;
    PassQueue<EndpointId> vswitches;
    PassQueue<EndpointId> attachments;
    PassQueue<EndpointId> forwarding;
    proto::ControllerMessage deletions;
    // The replica ID and configuration version last sent for each vswitch.
    std::map<EndpointId, std::pair<ReplicaId, uint64_t>> sent_configs;
  };
  struct UnknownEndpoint {
    SliceId slice_id = 0;
    bool is_vswitch = false;
    uint64_t barrier = 0;
  };

  // Marks the outbox as pending. Null if the process is not connected.
  Outbox* open_outbox(const IncarnationId& incarnation);
  Outbox& open_outbox(ConnectionId connection);
  void handle_slice_change(const RecordChange& change);
  void handle_switch_change(const RecordChange& change);
  void handle_meta_change(const RecordChange& change);
  void handle_vswitch_change(const RecordChange& change);
  void handle_attachment_change(const RecordChange& change);
  void queue_forwarding(EndpointId endpoint_id, EndpointId recipient_id);
  // Makes the gateway confirm each release that its record lists.
  void queue_pending_releases(const std::string& gateway);
  void check_held_endpoints(ConnectionId connection);
  void check_vswitch_status(ConnectionId connection, const proto::VSwitchStatus& status);
  void check_attachment_status(ConnectionId connection, const proto::AttachmentStatus& status);
  // Moves queued endpoints to `message` until it is full.
  void add_updates(const proto::Hello& recipient, Outbox& outbox,
                   proto::ControllerMessage& message) const;
  void add_vswitch_update(const proto::VSwitchRecord& vswitch, const IncarnationId& incarnation,
                          Outbox& outbox, proto::ControllerMessage& message) const;

  const ClusterState& state_;
  absl::node_hash_map<ConnectionId, Outbox> outboxes_;
  PassQueue<ConnectionId> pending_connections_;
  std::map<std::pair<ConnectionId, EndpointId>, UnknownEndpoint> unknown_endpoints_;
  // Endpoints that were spared as possibly lost by a restore may have become obsolete.
  bool is_endpoint_check_due_ = false;
};

}  // namespace zinnia::reconciler
