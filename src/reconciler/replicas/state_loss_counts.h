#pragma once

// The values of Placement.state_loss_count, which select a NAT's ports.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// The Unix time of the last loss of state of `vswitch`, or of a shard whose buckets it got during
// the recovery period. Zero if there was none.
double get_latest_loss_time_s(const proto::VSwitchRecord& vswitch);

// The count of `vswitch` after a loss of state in `step`.
uint32_t compute_next_state_loss_count(const Step& step, const proto::VSwitchRecord& vswitch);
// The count with which a new shard of `entry` avoids the ports that its siblings avoid.
uint32_t compute_inherited_state_loss_count(const Step& step,
                                            const proto::SliceRecord::VSwitch& entry);

// Refuses a transfer of buckets after which their NAT could allocate the ports of lost mappings.
// The target may be a new shard that `entry` still lacks. The resharding has created its new shards
// at Unix time `started_at_s`.
absl::Status check_transfer_after_loss(const Step& step, const proto::SliceRecord::VSwitch& entry,
                                       uint32_t source_index, uint32_t target_index,
                                       double started_at_s);
// Precedes that transfer. Sets StateLossCount::has_mixed_ranges and `received_state_lost_at_s` of
// the target if necessary.
void record_transferred_ranges(Step& step, const proto::SliceRecord::VSwitch& entry,
                               uint32_t source_index, uint32_t target_index);

}  // namespace zinnia::reconciler
