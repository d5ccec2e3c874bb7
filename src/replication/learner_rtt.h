#pragma once

#include "replication/vswitch_context.h"

namespace zinnia {

// Adds the RTT to the `deadline` of a retry between a learner and the replica at `address`, and
// returns when to look again; the retry is due if that is not after `now`. A drain starts many
// learners at once, on unmeasured paths that may share one narrow link, so such a path counts as
// long until its measurement arrives.
inline Time compute_learner_retry_time(const VSwitchContext& context, Address address,
                                       Time deadline, Time now) {
  constexpr Duration kUnmeasuredRtt = 10ms;
  const std::optional<Duration> rtt = context.slice.local.monitor.get_rtt(address);
  return rtt.has_value() ? deadline + *rtt
                         : std::min(deadline + kUnmeasuredRtt, now + kMinRetryInterval);
}

}  // namespace zinnia
