#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// A vswitch's successor rebuilds its outputs from the input that their senders retain. Before an
// update removes or resets a link, the primary must therefore log the outputs of that input.
//
// Adds a LinkClosure to `messages` for each link of the slice that `step` removes or resets.
// Returns kAborted while a primary has yet to log such outputs.
absl::Status request_link_closures(const Step& step, const std::string& slice_name,
                                   std::vector<OutgoingMessage>& messages);

}  // namespace zinnia::reconciler
