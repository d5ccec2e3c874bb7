#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Before an update excludes the active gateway of a movable attachment, moves that attachment to a
// gateway that it keeps. Ending the link instead would lose the frames that are on their way to it.
class ExcludedGatewayMover {
 public:
  // kAborted while the last move is unfinished.
  absl::Status check_move(const StoreCache& store);
  // If `spec` needs a further move, writes its operation to the empty `step`. Refuses the update
  // once an attachment's move has failed for every target.
  absl::Status start_move(Step& step, const proto::SliceSpec& spec,
                          const ReconcilerOptions& options);

 private:
  // Of the last operation, or empty.
  std::string idempotency_key_;
  // The cause of each failed move, by attachment name and target.
  std::map<std::pair<std::string, std::string>, std::string> failures_;
};

// For a dry run: refuses `spec` if an attachment would have to move, and has no usable target.
absl::Status check_excluded_gateways(const ClusterState& state, const proto::SliceSpec& spec);

}  // namespace zinnia::reconciler
