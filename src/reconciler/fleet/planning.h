#pragma once

// Runs the planner on the cluster state, and converts its result to records.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

struct OperationPlan {
  google::protobuf::RepeatedPtrField<proto::PlannedMove> moves;
  // Sorted.
  std::vector<std::string> vacated_switches;
  // Vswitches that a drain cannot place, or hotspots that a rebalance cannot relieve.
  std::vector<std::string> blockers;
};

// Plans a drain, rebalance or consolidation from the present state. For a drain, and for a
// consolidation that is planned again, `operation` lists the switches that it has cordoned or put
// on standby.
OperationPlan plan_operation(const Step& step, const proto::OperationRecord& operation);

// Whether a connected switch is above `hot_utilization`. Much cheaper than a plan.
bool has_hotspot(const ClusterState& state, double hot_utilization);

}  // namespace zinnia::reconciler
