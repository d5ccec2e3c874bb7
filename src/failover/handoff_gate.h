#pragma once

#include "failover/path_check.h"
#include "failover/traffic_meter.h"
#include "replication/log_shipper.h"

namespace zinnia {

// Decides when a primary appends the handoff of a move.
//
// Each new member must reach the new set and every neighbor that the primary reaches, and the new
// paths of a planned move must carry the present traffic. The pause lasts as long as the target
// needs to reach the handoff, so the gate then times a barrier record: if the target and one of its
// backups apply it in little more than the usual round trip, they have no backlog.
class HandoffGate {
 public:
  enum class Action { kWait, kAppendBarrier, kHandOff };

  // A gate that is not armed only checks the paths.
  HandoffGate(const VSwitchContext& context, const ReplicaHeader& header, uint64_t series,
              const ReplicaLog& log, proto::ReplicaSet pending, bool is_armed);

  // Returns the next deadline.
  Time check_paths(const proto::Placement& placement, const TrafficMeter& traffic, Time now);
  void handle_check_reply(ReplicaId replica_id, ByteReader reader) {
    check_.handle_reply(replica_id, reader);
  }
  // The required paths that a member has found unreachable.
  const std::vector<std::pair<ReplicaId, Address>>& get_missing_paths() const {
    return missing_paths_;
  }
  const CapacityCheck& get_capacity_check() const { return capacity_check_; }
  // Whether the learners' log may be too much for a new path: it is narrow, or not yet measured.
  bool may_congest_paths() const {
    return is_armed_ ? capacity_check_.get_narrow_path().has_value() : lacks_capacity();
  }

  // See GatewayArbiter::is_deciding().
  void set_takeover_pending(bool is_pending) { is_takeover_pending_ = is_pending; }
  // After kAppendBarrier the caller appends a record at once.
  Action get_action(const LogShipper& shipper, Time now);

  const proto::ReplicaSet& get_pending() const { return pending_; }
  bool is_armed() const { return is_armed_; }

 private:
  // The neighbors to which the new members must prove a path.
  std::vector<Address> list_required_neighbors(const proto::Placement& placement, Time now);
  bool has_applied(const LogShipper& shipper, const proto::Member& member, uint64_t position) const;
  bool has_unreachable_member() const;
  // A queue of the slice has no room for the pause, or a takeover is pending. A repair never waits
  // for those.
  bool is_postponed(Time now) const;
  bool accepts_any_pause() const;
  // A move that has to replace a failed member waits for no verdict that is still open.
  bool lacks_capacity() const;
  Duration estimate_commit_duration(const LogShipper& shipper) const;
  // What a move that restores a backup adds to allowed_lag_. Requires an earlier barrier.
  Duration compute_repair_margin(Time now) const;

  const VSwitchContext& context_;
  ReplicaId source_id_;
  const ReplicaLog& log_;
  proto::ReplicaSet pending_;
  bool is_armed_;
  bool is_takeover_pending_ = false;
  uint64_t armed_position_;
  PathCheck check_;
  CapacityCheck capacity_check_;
  bool are_paths_proven_ = false;
  std::vector<std::pair<ReplicaId, Address>> missing_paths_;
  // Since when each neighbor has been unreachable from the source.
  std::map<Address, Time> neighbor_loss_times_;
  // The barrier is the record that starts here.
  uint64_t barrier_position_ = 0;
  Time barrier_time_ = kNever;
  Time first_barrier_time_ = kNever;
  // Grows with each slow barrier, so that a move also completes on a loaded machine.
  Duration allowed_lag_ = 250us;
};

}  // namespace zinnia
