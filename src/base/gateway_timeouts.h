#pragma once

// The time constants of a movable attachment. docs/gateways.md lists them.

#include "base/failover_timeouts.h"

namespace zinnia {

// A lease lasts this long plus two round trips.
inline constexpr Duration kGatewayLeaseTime = 50ms;
// A congested path needs a longer lease, which also delays a takeover.
inline constexpr Duration kMaxGatewayLeaseTime = 2s;
inline constexpr Duration kLeaseRenewalInterval = 10ms;

// Every gateway compares the attachment's location with the primary's at least this often.
inline constexpr Duration kLocationCheckInterval = 1s;
// The primary suspects an active gateway that has not done so for this long, even if its address is
// reachable: another switch may have that address now.
inline constexpr Duration kMaxAttachmentSilence = 2500ms;

// A standby takes over when the active gateway has been unreachable for a lease and this long, so a
// shorter stall loses nothing. The sum stays below the 0.5 s that an ingress queue holds.
inline constexpr Duration kMaxGatewayStall = 300ms;
// Replaces that if the standby does not suspect the active gateway. A change of the vswitch's
// primary, which loses no packet, may then suffice. A gateway that still sends gets it too.
inline constexpr Duration kDisputedTakeoverDelay = 500ms;
// A takeover waits at most this long for a gateway whose kernel still answers, and only until a
// queue of the slice is nearly full. A floating address would expire soon after the second time.
inline constexpr Duration kMaxGatewayPause = 3s;
inline constexpr Duration kMaxFloatingGatewayPause = 1500ms;
// kDisputedTakeoverDelay also applies above this round trip, because a congested WAN can be silent
// for a whole lease.
inline constexpr Duration kMaxLocalGatewayRtt = 2ms;
// A planned move of a vswitch waits at most this long for its primary to decide a takeover.
inline constexpr Duration kMaxTakeoverDecisionTime = 1s;

// After a takeover or a stream client's backlog, egress waits at most this long for neighbors to
// answer. One that is down delays the others, while the ingress queue that holds the backlog fills.
inline constexpr Duration kNeighborWaitTimeout = 100ms;

// The stages of a move: for the target to become ready, and for the tenant to follow.
inline constexpr Duration kTargetReadyTimeout = 5s;
inline constexpr Duration kPortDrainTimeout = 2s;
// A floating address moves without a proof of the target's path if the source has none either after
// this time. The remote endpoint is then down, which must not prevent a drain.
inline constexpr Duration kTenantPathTimeout = 3s;

// The source of a move lets the target renew a floating address for this long plus two round trips.
inline constexpr Duration kAnnouncementLeaseTime = 400ms;

// The underlay must follow an announcement or a withdrawal of a floating address within this time.
inline constexpr Duration kRouteConvergenceTime = 1s;
// The underlay's delays from the remote endpoint to two gateways may differ by this much.
inline constexpr Duration kMaxUnderlaySkew = 5ms;

// The kernel removes a floating address that has not been refreshed for its lifetime.
inline constexpr Duration kAddressRefreshInterval = 250ms;
inline constexpr Duration kAddressLifetime = 2s;

// An active gateway reports a fault of its underlay that has lasted this long. A standby that has
// the same fault notices it sooner, and then causes no takeover.
inline constexpr Duration kUnderlayTimeout = kLocationCheckInterval + 500ms;
// Between the unanswered echo requests of a move.
inline constexpr Duration kEchoRequestInterval = 200ms;
// A gateway that suspects its route asks for no move this long after an aborted one, so that
// operators' moves, updates and restarts get their turn.
inline constexpr Duration kMoveRequestInterval = 5s;

static_assert(kTransferDelay < kGatewayLeaseTime && kSuccessorTimeout < kDisputedTakeoverDelay);
static_assert(kMaxGatewayStall < kDisputedTakeoverDelay &&
              kTenantPathTimeout < kTargetReadyTimeout);
static_assert(kMaxFloatingGatewayPause + kAddressRefreshInterval < kAddressLifetime);
static_assert(kRouteConvergenceTime < kPortDrainTimeout);
static_assert(kAnnouncementLeaseTime < kDisputedTakeoverDelay);

}  // namespace zinnia
