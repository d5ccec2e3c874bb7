#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// A handoff to another switch that may happen at any time.
struct Relocation {
  const proto::Member& target;
  // False if the source has no majority or no controller, so that it may never end.
  bool is_observable;
};

// For the vswitch or attachment `id`.
std::optional<Relocation> find_relocation(const ClusterState& state, EndpointId id);

// A handoff proves paths to its neighbors' present locations, so adjacent endpoints move in turn.
// Returns false while `id` may hand off to a switch other than `target`, that of the caller's move.
// The step requires the record of `id` unchanged.
bool require_stationary_endpoint(Step& step, EndpointId id, const std::string& target);

}  // namespace zinnia::reconciler
