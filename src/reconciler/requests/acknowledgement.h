#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Clears the StateLost condition of the selected vswitches. Repeating it changes nothing.
absl::Status acknowledge_state_loss(Step& step, const proto::AcknowledgeRequest& request);

}  // namespace zinnia::reconciler
