#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// A handoff proves paths only to its neighbors' present locations, so adjacent endpoints move in
// turn. Returns false while the vswitch or attachment `id` may hand off to a switch other than
// `target`, that of the caller's move, unless no controller replica can learn the outcome.
// Otherwise the step requires its record unchanged.
bool require_stationary_endpoint(Step& step, EndpointId id, const std::string& target);

}  // namespace zinnia::reconciler
