#pragma once

#include "store/member_context.h"

namespace zinnia::kv {

// etcd allows one learner, so a stalled learner stops if a peer also has to join.
struct JoinBackoff {
  // A learner is stalled after this long without a write to its directory. Each expiry doubles the
  // timeout, so that a slow learner joins even if its progress causes no writes.
  Duration stall_timeout = 10s;
  // After a stall, the member does not join before this time, unless all reachable peers vote.
  Time retry_time = Time::min();
};

// Replaces this member's previous identity in the report's cluster by a learner with an empty
// directory, and returns when that has become a voter. `view` shows `join_source_name` with a
// quorum. A stall updates `backoff`.
absl::StatusOr<RunningMember> join_cluster(MemberContext& context, const ClusterView& view,
                                           const std::string& join_source_name,
                                           JoinBackoff& backoff);

}  // namespace zinnia::kv
