#pragma once

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// Collects what `zinnia status` says of endpoints that are not where the placement policy requires.
class PlacementProblems {
 public:
  explicit PlacementProblems(const ClusterState& state) : state_(state) {}

  void add_vswitch(const proto::VSwitchRecord& vswitch);
  void add_attachment(const proto::AttachmentRecord& attachment);
  std::vector<std::string> list_problems() const;

 private:
  const ClusterState& state_;
  std::vector<std::string> site_problems_;
  // Full names by SITE/RACK. A site with too few racks affects all of its endpoints.
  std::map<std::string, std::vector<std::string>> vswitches_by_rack_;
  std::map<std::string, std::vector<std::string>> attachments_by_rack_;
};

// Whether a rebalance may have a move with OperationPlan::has_returns. Much cheaper than a plan.
bool has_displaced_endpoint(const ClusterState& state);

}  // namespace zinnia::reconciler
