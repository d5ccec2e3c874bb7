#pragma once

// The time constants of an update that ends a link. See proto::LinkClosure.

#include "base/time.h"

namespace zinnia {

// The update fails unless it can stop the link's input within the first of these, and then finds
// the link empty within the second. The queues of a slice hold 2 s of traffic meanwhile.
inline constexpr Duration kLinkClosureTimeout = 8s;
inline constexpr Duration kLinkDrainTimeout = 1500ms;
inline constexpr Duration kLinkClosureInterval = 200ms;
// At a switch, which then asks the controllers to fence a request that has stopped its input.
inline constexpr Duration kLinkClosureLifetime = 5s;

static_assert(kLinkClosureTimeout + kLinkDrainTimeout < 10s, "the default timeout of a client");

}  // namespace zinnia
