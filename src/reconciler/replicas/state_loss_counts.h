#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// The Placement.state_loss_count of a new shard of `entry`. Below kPortClaimLevel, only that count
// keeps its NAT away from the ports that a sibling has lost.
uint32_t compute_inherited_state_loss_count(const Step& step,
                                            const proto::SliceRecord::VSwitch& entry);

}  // namespace zinnia::reconciler
