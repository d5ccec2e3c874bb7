#pragma once

#include "replication/log_shipper.h"

namespace zinnia {

// Decides when an armed primary appends the handoff. The pause lasts as long as the target needs to
// reach that record, so the gate first times a barrier record: if the target and one of its backups
// apply it in little more than a round trip, they are live and have no backlog.
class HandoffGate {
 public:
  enum class Action { kWait, kAppendBarrier, kHandOff };

  HandoffGate(const VSwitchContext& context, ReplicaId source_id, proto::ReplicaSet pending,
              uint64_t log_position, Time now);

  // After kAppendBarrier the caller appends a record at once.
  Action get_action(const LogShipper& shipper, uint64_t log_position, Time now);

  // When get_action() must be called even without an acknowledgement.
  Time get_deadline() const { return barrier_time_ == kNever ? slow_backup_deadline_ : kNever; }

  const proto::ReplicaSet& get_pending() const { return pending_; }

 private:
  bool has_applied(const LogShipper& shipper, const proto::Member& member, uint64_t position) const;

  const VSwitchContext& context_;
  ReplicaId source_id_;
  proto::ReplicaSet pending_;
  uint64_t armed_position_;
  Time slow_backup_deadline_;
  // The barrier is the record that starts here.
  uint64_t barrier_position_ = 0;
  Time barrier_time_ = kNever;
  // Grows with each slow barrier, so that a move also completes on a loaded machine.
  Duration allowed_lag_ = 250us;
};

}  // namespace zinnia
