#pragma once

#include <absl/status/status.h>

#include "reconciler/state/capacity_ledger.h"
#include "reconciler/state/fleet_totals.h"
#include "reconciler/state/load_history.h"
#include "reconciler/state/observations.h"
#include "reconciler/state/store_cache.h"

namespace zinnia::reconciler {

// What is known of a switch process. It is suspected if a switch that it does not suspect in turn
// gets no answer from it: a mutual suspicion shows that both are running.
enum class Liveness {
  kAlive,
  // Connected to this controller replica, but suspected.
  kSuspected,
  // Not connected, but not suspected either.
  kDisconnected,
  // Not connected, and suspected. It may still return with its memory.
  kUnresponsive,
  // Another process has registered under its name, so its memory is gone.
  kRestarted,
};

// An epoch and a term.
using View = std::pair<Epoch, uint32_t>;

// Desired and observed state, with the queries that join them.
struct ClusterState {
  StoreCache store;
  Observations observations;
  LoadHistory load_history;
  // As of the start of the last poll.
  FleetTotals totals;
  // Read it through get_ledger().
  mutable CapacityLedger ledger;
  // The live controller replicas other than this one.
  std::vector<std::string> other_replica_names;
  // One of them reaches every switch that this replica reaches, and more.
  bool has_partial_view = false;
  // Like `has_partial_view`, but set at once, and so also while the others are about to publish the
  // same loss of a switch.
  bool may_have_partial_view = false;
  // When this replica first read the present generation of the store.
  Time generation_loaded_at{};

  // Forgets the processes that are neither connected nor registered. A snapshot of the store does
  // not tell which registrations it has replaced.
  void erase_unregistered_sessions();

  // Unlike `totals`, it always matches `store`, because admission relies on the cached revisions.
  const CapacityLedger& get_ledger() const {
    ledger.apply_changes(*this);
    return ledger;
  }

  FeatureLevel get_feature_level() const { return store.get_feature_level(); }
  // Refuses `feature`, a singular noun phrase, while a level below `level` is active.
  absl::Status check_feature_level(FeatureLevel level, std::string_view feature) const;

  // Null if the controller replica has not published its connections.
  const proto::BarrierRecord* find_barrier(const std::string& replica_name) const;

  // The registered process of a switch, with a replica ID of zero.
  proto::Member make_member(const std::string& switch_name) const;
  const proto::Hello& get_identity(const std::string& switch_name) const;

  // Returns "SWITCH on machine MACHINE".
  std::string describe_switch(const std::string& switch_name) const;
  // Returns the name of the switch at a tunnel address, or else the address.
  std::string describe_address(uint64_t address) const;

  Liveness get_liveness(const proto::Member& member) const;
  // Short for Liveness::kRestarted.
  bool is_gone(const proto::Member& member) const;
  // Whether the process is connected to this controller replica, so that its reports are current.
  bool is_reachable(const proto::Member& member) const;
  // Whether another live controller replica reaches all of `members`, and this one does not. A step
  // that discards or aborts for lack of their reports is left to that replica.
  bool is_reachable_only_elsewhere(const MemberList& members) const;
  // The same for every registered switch and gateway.
  bool are_all_switches_reachable() const;
  // Reachable, and heard since any suspicion began that it does not return. A lost or cut-off
  // process stays reachable for kSilenceTimeout.
  bool is_responsive(const proto::Member& member) const;
  // kNever if it is reachable.
  Time get_unreachable_since(const proto::Member& member) const;
  // Whether either switch suspects the other.
  bool is_path_broken(const proto::Member& first, const proto::Member& second) const;

  // What the member's switch reports of the vswitch; empty if nothing.
  const proto::VSwitchStatus& get_switch_status(const proto::Placement& placement,
                                                const proto::Member& member) const;
  // The same for the member's replica.
  const proto::ReplicaStatus& get_replica_status(const proto::Placement& placement,
                                                 const proto::Member& member) const;
  const proto::AttachmentStatus& get_attachment_status(
      const proto::AttachmentRecord& attachment) const;
  // The same for any of its gateways.
  const proto::AttachmentStatus& get_attachment_status(const proto::AttachmentRecord& attachment,
                                                       const proto::Member& member) const;
  bool has_complete_replica(const proto::Placement& placement, const proto::Member& member) const;
  // The replica that claims the role in the latest view, which the store may not have recorded yet.
  // Without a claim, the recorded primary.
  const proto::Member& get_acting_primary(const proto::Placement& placement) const;
  // Empty unless the acting primary is reachable and claims the role.
  const proto::ReplicaStatus& get_primary_status(const proto::Placement& placement) const;
  // Whether the primary reports that its log can no longer bring `member` up to date.
  bool is_lagging(const proto::Placement& placement, const proto::Member& member) const;
  // The pending or the resumption set, if a replica reports that the handoff to it committed.
  const proto::ReplicaSet* find_observed_set(const proto::Placement& placement) const;
  bool is_handoff_observed(const proto::Placement& placement) const {
    return find_observed_set(placement) != nullptr;
  }
  // Whether any replica reports that the refusal of placement.pending committed.
  bool is_handoff_refused(const proto::Placement& placement) const;
  // Whether the acting primary can commit through `backup`.
  bool is_backup_healthy(const proto::Placement& placement, const proto::Member& backup) const;

  // The highest load that a member reports, because a new primary's report may predate the move.
  // The CPU share is at least that of get_commitment().
  Resources get_demand(const proto::Placement& placement) const;
  // What the contracts of its slice commit of the primary's switch.
  Resources get_commitment(const proto::Placement& placement) const;
  // The highest snapshot progress among the learners, or their sum if `total`.
  uint64_t count_copied_entries(const proto::Placement& placement, bool total) const;
  // The gateways and primaries that send packets to the vswitch.
  std::vector<proto::Member> list_senders(const proto::VSwitchRecord& vswitch) const;
};

proto::Member make_gateway_member(const proto::AttachmentRecord& attachment);
// The gateway of each lane, or else the active one.
std::vector<proto::Member> list_active_gateways(const proto::AttachmentRecord& attachment);
bool is_in_site_of(const ClusterState& state, const std::string& switch_name,
                   const proto::Member& member);
// The other members of `set` in the site of the one with `replica_id`.
std::vector<std::string> list_members_in_site_of(const ClusterState& state,
                                                 const proto::ReplicaSet& set,
                                                 ReplicaId replica_id);
View get_log_view(const proto::ReplicaStatus& status);
// Whether a recovery of `vswitch` has continued from an earlier log than one of `view`.
bool is_discarded(const proto::VSwitchRecord& vswitch, View view);

}  // namespace zinnia::reconciler
