#pragma once

// Runs the planner on the cluster state, and converts its result to records.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

struct OperationPlan {
  google::protobuf::RepeatedPtrField<proto::PlannedMove> moves;
  // Sorted.
  std::vector<std::string> vacated_switches;
  // They leave standby when the plan is installed.
  std::vector<std::string> activated_switches;
  // They stay on standby or cordoned despite a spread.
  std::vector<std::string> missed_switches;
  // What keeps a drain from starting, or hotspots that a rebalance cannot relieve.
  std::vector<std::string> blockers;
  // The attachments that cannot leave a switch, machine or rack. The rest of such a drain proceeds,
  // because a fixed attachment never can. In a site's drain, they are `blockers`.
  std::vector<std::string> attachment_blockers;
  google::protobuf::RepeatedPtrField<proto::DelayChange> delay_changes;
  std::vector<std::string> warnings;
  // Whether a move returns displaced replicas, separates racks or returns an attachment to its
  // site.
  bool has_returns = false;
};

// Plans a drain, rebalance, consolidation or spread from the present state. For a drain, and for a
// consolidation that is planned again, `operation` lists the switches that it has cordoned or put
// on standby.
//
// A large fleet is planned in the background. Until then the result is empty, `step.awaits_plan`
// is set, and a retry is scheduled. Such a plan is as of the present fleet record. It may predate
// changes of placements, like any plan by the time that its moves start.
OperationPlan plan_operation(Step& step, const proto::OperationRecord& operation);
// The first plan of a rebalance or a spread.
OperationPlan plan_request(Step& step, const proto::OperationRequest& request);

// The consolidated sites whose load has outgrown their switches in service.
std::vector<std::string> list_sites_to_spread(const Step& step);

// Whether a rebalance has just moved an endpoint, whose record has `rebalanced_at_s`.
bool is_in_cooldown(double rebalanced_at_s, double unix_time_s);

// Whether a connected switch is above `hot_utilization`. Much cheaper than a plan.
bool has_hotspot(const ClusterState& state, double hot_utilization);

}  // namespace zinnia::reconciler
