#pragma once

// The time constants of an update that ends a link. See proto::LinkClosure.

#include "base/time.h"

namespace zinnia {

// The update fails unless it can stop the link's input within the first of these, and then finds
// the link empty within the second. The queues of a slice hold 2 s of traffic meanwhile.
inline constexpr Duration kLinkClosureTimeout = 8s;
inline constexpr Duration kLinkDrainTimeout = 1500ms;
inline constexpr Duration kLinkClosureInterval = 200ms;
// After this time without a closure, a switch turns to the next request, and asks the controllers
// to fence one that has stopped its input. The queues must hold this time and the fence's commit.
inline constexpr Duration kLinkClosureRenewalTimeout = 4 * kLinkClosureInterval;
// A primary keeps logging literal outputs for this time, so a repeated request finds them logged.
inline constexpr Duration kLinkClosureLifetime = 5s;

static_assert(kLinkClosureTimeout + kLinkDrainTimeout < 10s, "the default timeout of a client");

}  // namespace zinnia
