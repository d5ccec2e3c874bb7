#pragma once

// The RTTs between sites as a slice experiences them: its bound, and the length of its paths.

#include "planner/assignment.h"

namespace zinnia::planner {

// Whether the primary of `vswitch` may be in `site` while `attachment` is active at `gateway`. Only
// their present pair of sites may exceed Slice::max_rtt_ms.
bool keeps_rtt_bound(const Fleet& fleet, Index vswitch, Index site, Index attachment,
                     Index gateway);

// The highest RTT from `site` to one of `hosts`.
double find_max_rtt_ms(const Fleet& fleet, Index site, std::span<const Index> hosts);

std::vector<DelayChange> list_delay_changes(const Fleet& fleet, const Assignment& assignment);

}  // namespace zinnia::planner
