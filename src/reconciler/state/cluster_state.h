#pragma once

#include "reconciler/state/load_history.h"
#include "reconciler/state/observations.h"
#include "reconciler/state/store_cache.h"

namespace zinnia::reconciler {

// Desired and observed state, with the queries that join them.
struct ClusterState {
  StoreCache store;
  Observations observations;
  LoadHistory load_history;

  // The registered process of a switch, with a replica ID of zero.
  proto::Member make_member(const std::string& switch_name) const;
  const proto::Hello& get_identity(const std::string& switch_name) const;

  // Returns "SWITCH on machine MACHINE".
  std::string describe_switch(const std::string& switch_name) const;

  // Whether another process has registered under the member's switch name.
  bool is_gone(const proto::Member& member) const;
  bool is_reachable(const proto::Member& member) const;
  // The functions that return a start time return kNever if the condition does not hold.
  Time get_unreachable_since(const proto::Member& member) const;
  // Since when the process has been unreachable, or has left a probe of this replica unanswered.
  Time get_unanswered_since(const proto::Member& member) const;
  Time get_suspected_since(const proto::Member& reporter, const proto::Member& suspect) const;
  // Whether either switch suspects the other.
  bool is_path_broken(const proto::Member& first, const proto::Member& second) const;
  // Whether some switch suspects `member` and is not suspected by it. A mutual suspicion shows that
  // both are running.
  bool is_suspected_dead(const proto::Member& member) const;

  // What the member's switch reports of the vswitch; empty if nothing.
  const proto::VSwitchStatus& get_switch_status(const proto::Placement& placement,
                                                const proto::Member& member) const;
  // The same, but empty also if the report concerns another replica.
  const proto::VSwitchStatus& get_replica_status(const proto::Placement& placement,
                                                 const proto::Member& member) const;
  const proto::AttachmentStatus& get_attachment_status(
      const proto::AttachmentRecord& attachment) const;
  bool has_complete_replica(const proto::Placement& placement, const proto::Member& member) const;
  // Whether the primary reports that `member` fell behind its log.
  bool is_lagging(const proto::Placement& placement, const proto::Member& member) const;
  // Whether any replica reports the handoff to placement.pending.
  bool is_handoff_observed(const proto::Placement& placement) const;
  // The pending set after an observed handoff, and otherwise the current set.
  const proto::ReplicaSet& get_serving_set(const proto::Placement& placement) const;
  // Whether the primary of the serving set can commit through `backup`.
  bool is_backup_healthy(const proto::Placement& placement, const proto::Member& backup) const;

  // The highest load that a member reports, because a new primary's report may predate the move.
  Resources get_demand(const proto::Placement& placement) const;
  // The highest snapshot progress among the learners, or their sum if `total`.
  uint64_t count_copied_entries(const proto::Placement& placement, bool total) const;
  // The gateways and primaries that send packets to the vswitch.
  std::vector<proto::Member> list_senders(const proto::VSwitchRecord& vswitch) const;
};

proto::Member make_gateway_member(const proto::AttachmentRecord& attachment);

}  // namespace zinnia::reconciler
