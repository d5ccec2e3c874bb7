#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Before an update excludes the active gateway of a movable attachment, moves that attachment to a
// gateway that it keeps. Ending the link instead would lose the frames that are on their way to it.
class ExcludedGatewayMover {
 public:
  // kAborted while the last move is unfinished, and a refusal if it has failed.
  absl::Status check_move(const StoreCache& store) const;
  // If `spec` needs a further move, writes its operation to the empty `step`.
  absl::Status start_move(Step& step, const proto::SliceSpec& spec,
                          const ReconcilerOptions& options);

 private:
  // Of the last operation, or empty.
  std::string idempotency_key_;
};

}  // namespace zinnia::reconciler
