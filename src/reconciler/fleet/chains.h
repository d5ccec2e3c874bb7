#pragma once

// Which vswitches prefer to share their switches. planner/chains.h has the reason.

#include "reconciler/state/store_cache.h"

namespace zinnia::reconciler {

// The vswitches that are linked to vswitch `id`. Shards spread over switches, so a vswitch with
// `sharding` has none and is none.
std::vector<EndpointId> list_linked_vswitch_ids(const proto::SliceRecord& slice, EndpointId id);

// Whether a `move` request or `initial_switch` has placed the primary, and nothing has displaced
// it.
bool is_at_requested_switch(const StoreCache& store, const proto::VSwitchRecord& vswitch);

// The linked vswitches, without those that an operator has placed apart from `vswitch`.
std::vector<const proto::VSwitchRecord*> list_chain(const StoreCache& store,
                                                    const proto::VSwitchRecord& vswitch);

}  // namespace zinnia::reconciler
