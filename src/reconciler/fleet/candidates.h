#pragma once

#include "planner/placement.h"
#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// Returns kUnavailable, on which a client tries the next controller replica, if only other replicas
// reach the switch.
absl::Status check_connection(const ClusterState& state, const std::string& name);

// Turns a refused selection of switches into kUnavailable if this replica may have a partial view,
// so that the client tries another. Returns any other `status` unchanged.
absl::Status defer_refusal(const ClusterState& state, const absl::Status& status);

// Checks that a switch is registered, connected and not a gateway.
absl::Status check_host_switch(const ClusterState& state, const std::string& name);

Resources get_capacity(const proto::Hello& identity);

// Collects the planner's input from the cluster state. Each result counts as load in later calls,
// so that the vswitches of one request are planned against each other.
class ReplicaSelector {
 public:
  // `excluded_switches` are used only where a request names them.
  explicit ReplicaSelector(const ClusterState& state, std::set<std::string> excluded_switches = {})
      : state_(state), excluded_switches_(std::move(excluded_switches)) {}

  void set_excluded_switches(std::set<std::string> names) { excluded_switches_ = std::move(names); }
  // Also offers responsive switches that are suspected or have a broken path to the primary.
  void set_suspicions_ignored(bool is_ignored) { are_suspicions_ignored_ = is_ignored; }
  // Accepts `name` as a requested primary although it is cordoned or on standby.
  void exempt_from_cordon(std::string name) { exempt_switch_ = std::move(name); }

  // Returns the primary's name, then the backups'. `vswitch` is empty for a new vswitch, for which
  // the result is kAborted while it depends on an RTT that is being measured. The result may
  // include switches on standby: see claim_switches().
  absl::StatusOr<std::vector<std::string>> select_replicas(const proto::VSwitchRecord& vswitch,
                                                           PlacementRequest request);
  // Returns a switch outside the site of `primary`, which may be on standby.
  absl::StatusOr<std::string> select_remote_replica(const proto::VSwitchRecord& vswitch,
                                                    const std::string& primary);
  // Like select_replicas(), for a move to `target`. If `backups` is empty the planner chooses them.
  // Refuses a named switch on standby, which the operator may be about to stop.
  absl::StatusOr<std::vector<std::string>> select_move_replicas(
      const proto::VSwitchRecord& vswitch, const std::string& target,
      const google::protobuf::RepeatedPtrField<std::string>& backups);

 private:
  absl::Status check_named_switches(const proto::ReplicaSet& current,
                                    const PlacementRequest& request, bool allows_standby) const;
  // Where the linked vswitches are, or are about to be.
  std::vector<std::string> list_chain_replicas(const proto::VSwitchRecord& vswitch) const;
  Candidate make_candidate(const proto::Placement& placement, const std::string& name) const;
  bool is_selectable(const proto::VSwitchRecord& vswitch, const PlacementRequest& request,
                     const std::string& name) const;
  std::vector<Candidate> collect_candidates(const proto::VSwitchRecord& vswitch,
                                            const PlacementRequest& request) const;

  const ClusterState& state_;
  std::set<std::string> excluded_switches_;
  std::string exempt_switch_;
  bool are_suspicions_ignored_ = false;
  // Only the usage and the counts are set.
  std::map<std::string, Candidate> reservations_;
  // The latest result for each vswitch.
  std::map<EndpointId, std::vector<std::string>> selections_;
};

}  // namespace zinnia::reconciler
