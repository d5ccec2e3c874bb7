#pragma once

// The splits and merges that no operator requests by name. See journal/automatic-scaling.md.

#include <map>

#include "reconciler/sharding/rate_trend.h"
#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Of the vswitches of one slice, by the ID of their first shard.
using RateTrends = std::map<EndpointId, RateTrend>;

// Must be called at least once a second, also during a split or merge.
void sample_packet_rates(const Step& step, const proto::SliceRecord& slice, RateTrends& trends);

// Starts an operation for a vswitch of `slice` whose shard count is outside its limits, or that has
// a shard that is busy or soon will be.
void scale_vswitches(Step& step, const proto::SliceRecord& slice, const RateTrends& trends);

// Empty if the sharded vswitch `entry` runs as the specification of `slice` requires.
std::string describe_pending_sharding(const StoreCache& store, const proto::SliceRecord& slice,
                                      const proto::SliceRecord::VSwitch& entry);

// The merges that the consolidation `operation` has yet to start. Empty for any other operation.
std::vector<proto::MoveView> list_planned_merges(const Step& step,
                                                 const proto::OperationRecord& operation);
// Starts one of them, if the limits allow it. Returns false once all have ended.
bool dispatch_merges(Step& step, const proto::OperationRecord& operation);

// For a hotspot that no move relieves: "; " and how to divide a vswitch that overloads the switch
// by itself. Empty if there is none.
std::string describe_sharding_remedy(const ClusterState& state, const std::string& switch_name);

}  // namespace zinnia::reconciler
