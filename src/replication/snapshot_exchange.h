#pragma once

#include <map>

#include "replication/snapshot_client.h"
#include "replication/snapshot_server.h"

namespace zinnia {

// One replica's part in snapshots: its own copy while it is a learner, and the copies that it
// serves once it is complete.
class SnapshotExchange {
 public:
  // `placement` is the switch's newest, and outlives this object.
  SnapshotExchange(const VSwitchContext& context, ReplicaId replica_id, const ReplicaLog& log,
                   const proto::Placement& placement, bool is_learner);

  bool is_complete() const { return is_complete_; }

  // See TableBuilder.
  bool accepts_changes() const { return is_complete_ || builder_->accepts_changes(); }

  // Starts, restarts or completes this learner's copy.
  void update_learning();

  // The log has committed or undone records.
  void handle_log_change() {
    for (const auto& [learner_id, server] : servers_) {
      server->handle_log_change();
    }
  }

  // The term of which this replica holds every record as the primary, or zero once it may undo
  // some. A change ends the tentative copies, whose chunks must all be from one log.
  void set_primary_term(Term term);

  // Ends the copies for learners that the placement no longer names.
  void drop_former_learners();

  // Takes a kSnapshotRequest, kSnapshotData or kSnapshotAck. Returns false if it is malformed.
  bool handle_message(MessageType type, Bytes body, Time now);

  uint64_t get_copied_entry_count() const { return builder_ ? builder_->get_entry_count() : 0; }
  uint64_t get_copied_byte_count() const { return client_ ? client_->get_byte_count() : 0; }

 private:
  const proto::Learner* find_learner(ReplicaId replica_id) const;
  void handle_request(const SnapshotHeader& header, const SnapshotRequest& request);

  const VSwitchContext& context_;
  ReplicaId replica_id_;
  const ReplicaLog& log_;
  const proto::Placement& placement_;
  bool is_complete_;
  uint64_t attempt_ = 0;
  Term primary_term_ = 0;
  // Null unless this replica began as a learner.
  std::unique_ptr<TableBuilder> builder_;
  // Stays after completion, to acknowledge retransmissions.
  std::unique_ptr<SnapshotClient> client_;
  std::map<ReplicaId, std::unique_ptr<SnapshotServer>> servers_;
};

}  // namespace zinnia
