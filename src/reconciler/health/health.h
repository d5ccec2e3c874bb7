#pragma once

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

struct Diagnosis {
  proto::Health health;
  // Why the health is not protected.
  std::string detail;
};

Diagnosis diagnose_vswitch(const ClusterState& state, const proto::VSwitchRecord& vswitch);

}  // namespace zinnia::reconciler
