#pragma once

// The time constants of a movable attachment. docs/gateways.md lists them.

#include "base/failover_timeouts.h"

namespace zinnia {

// A lease lasts this long plus two round trips. A standby takes over when the active gateway has
// been unreachable for as long.
inline constexpr Duration kGatewayLeaseTime = 50ms;
// A congested path needs a longer lease, which also delays a takeover.
inline constexpr Duration kMaxGatewayLeaseTime = 2s;
inline constexpr Duration kLeaseRenewalInterval = 10ms;

// Every gateway compares the attachment's location with the primary's at least this often.
inline constexpr Duration kLocationCheckInterval = 1s;

// Added to that if the standby does not suspect the active gateway. A change of the vswitch's
// primary, which loses no packet, may then suffice. A gateway that still sends gets it too.
inline constexpr Duration kDisputedTakeoverDelay = 500ms;
// It is also added above this round trip, because a congested WAN can be silent for a whole lease.
inline constexpr Duration kMaxLocalGatewayRtt = 2ms;

// The stages of a move: for the target to become ready, and for the tenant to follow.
inline constexpr Duration kTargetReadyTimeout = 5s;
inline constexpr Duration kPortDrainTimeout = 2s;

// The source of a move lets the target renew a floating address for this long plus two round trips.
inline constexpr Duration kAttractionLeaseTime = 400ms;

// The underlay must follow an announcement or a withdrawal of a floating address within this time.
inline constexpr Duration kRouteConvergenceTime = 1s;
// The underlay's delays from the remote endpoint to two gateways may differ by this much.
inline constexpr Duration kMaxUnderlaySkew = 5ms;

// The kernel removes a floating address that has not been refreshed for its lifetime.
inline constexpr Duration kAddressRefreshInterval = 250ms;
inline constexpr Duration kAddressLifetime = 2s;

static_assert(kTransferDelay < kGatewayLeaseTime && kSuccessorTimeout < kDisputedTakeoverDelay);
static_assert(kRouteConvergenceTime < kPortDrainTimeout);
static_assert(kAttractionLeaseTime < kDisputedTakeoverDelay);

}  // namespace zinnia
