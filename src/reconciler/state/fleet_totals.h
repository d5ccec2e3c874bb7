#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "reconciler/state/observations.h"

namespace zinnia::reconciler {

struct ClusterState;

// What the current and pending replica sets place on one switch process.
struct SwitchTotals {
  Resources usage;
  size_t primary_count = 0;
  size_t replica_count = 0;
  // The switches that hold the backups of its primaries.
  std::map<std::string, BackupPeer> backup_peers;

  bool operator==(const SwitchTotals&) const = default;
};

// The values that depend on every vswitch or every switch. The handle_* functions note what an
// input invalidates, and apply_changes() recomputes only that.
class FleetTotals {
 public:
  // The site and the name of a switch.
  using HostKey = std::pair<std::string, std::string>;

  void handle_record_change(const RecordChange& change);
  void handle_report(const StoreCache& store, const Session& session,
                     const proto::SwitchMessage& message);
  void handle_liveness_changes(const ClusterState& state, const LivenessChanges& changes);
  void apply_changes(const ClusterState& state);

  // The totals of a process without the replicas of vswitch `excluded_id`.
  SwitchTotals get_switch_totals(const IncarnationId& incarnation, EndpointId excluded_id) const;
  // The registered switches, without gateways, that are not reachable.
  const std::set<HostKey>& get_unreachable_hosts() const { return unreachable_hosts_; }

  // Whether a computation from all records gives the same values.
  bool matches_recomputation(const ClusterState& state) const;

 private:
  // What the totals include of one vswitch.
  struct Contribution {
    RecordPointer record;
    Resources demand;
  };

  void invalidate_replicas(const StoreCache& store, const IncarnationId& incarnation);
  void update_vswitch(const ClusterState& state, EndpointId id);
  void update_members(const Contribution& contribution, bool is_added);

  absl::flat_hash_set<EndpointId> invalid_vswitch_ids_;
  std::set<std::string> invalid_switch_names_;
  absl::flat_hash_map<EndpointId, Contribution> contributions_;
  absl::flat_hash_map<IncarnationId, SwitchTotals> totals_;
  std::set<HostKey> unreachable_hosts_;
};

}  // namespace zinnia::reconciler
