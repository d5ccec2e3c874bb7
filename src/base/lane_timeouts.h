#pragma once

// The leases of VXLAN lanes. docs/lanes.md lists them.

#include "base/gateway_timeouts.h"

namespace zinnia {

// A lease ends this long after its primary appended a record that has since committed.
inline constexpr Duration kLaneLeaseTime = 300ms;
inline constexpr Duration kLaneRenewalInterval = 50ms;
// By then, the frames that a lane wrote under a lease have reached the tenant.
inline constexpr Duration kLaneFencingTime = kGatewayLeaseTime + kMaxGatewayStall;
// After a failed capacity proof, whose padding delays the other traffic of a narrow path.
inline constexpr Duration kProofRetryInterval = 1s;

static_assert(kLaneLeaseTime + kMaxUnderlaySkew < kLaneFencingTime);

}  // namespace zinnia
