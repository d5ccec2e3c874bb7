#pragma once

#include "replication/vswitch_context.h"

namespace zinnia {

// The RTT for retries between a learner and the replica at `address`, in either direction. A drain
// starts many learners at once, on unmeasured paths that may share one narrow link.
inline Duration estimate_learner_rtt(const VSwitchContext& context, Address address) {
  constexpr Duration kUnmeasuredRtt = 10ms;
  return context.slice.local.monitor.get_rtt(address).value_or(kUnmeasuredRtt);
}

}  // namespace zinnia
