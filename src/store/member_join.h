#pragma once

#include "store/member_context.h"

namespace zinnia::kv {

// Replaces this member's previous identity in the report's cluster by a learner with an empty
// directory, and returns when that has become a voter. `view` shows `sponsor_name` with a quorum.
absl::StatusOr<RunningMember> join_cluster(MemberContext& context, const ClusterView& view,
                                           const std::string& sponsor_name);

}  // namespace zinnia::kv
