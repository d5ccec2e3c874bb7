#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Refuses an attachment of `slice` whose write in `step` uses a cordoned gateway without
// attachments, which a drain may have declared safe to stop.
absl::Status check_drained_gateways(Step& step, const proto::SliceRecord& slice);

}  // namespace zinnia::reconciler
