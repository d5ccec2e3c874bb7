#pragma once

#include "reconciler/operations/planning.h"

namespace zinnia::reconciler {

// A remote replica is replaced outside the plan, once its switch is out of service. For each one on
// plan.vacated_switches that no switch can take, a drain gets a blocker, and a consolidation keeps
// that switch in service.
void check_remote_replicas(const ClusterState& state, const proto::OperationRequest& request,
                           OperationPlan& plan);

}  // namespace zinnia::reconciler
