#pragma once

// The values of Placement.state_loss_count, which select a NAT's ports.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// The count of `vswitch` after a loss of state in `step`.
uint32_t compute_next_state_loss_count(const Step& step, const proto::VSwitchRecord& vswitch);
// The count with which a new shard avoids the ports that `sibling` avoids.
uint32_t compute_inherited_state_loss_count(const Step& step, const proto::VSwitchConfig& config,
                                            const proto::VSwitchRecord& sibling);

}  // namespace zinnia::reconciler
