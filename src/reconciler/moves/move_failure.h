#pragma once

#include "reconciler/replicas/vswitch_step.h"

namespace zinnia::reconciler {

struct MemberFailure {
  const proto::Member* member;
  std::string detail;
};

// Whether this controller replica lacks the learners' reports, and another has them.
bool is_copy_observed_only_elsewhere(const VSwitchStep& vswitch);

// Returns a pending member, or a snapshot source still in use, that keeps the move from finishing.
std::optional<MemberFailure> find_member_failure(const VSwitchStep& vswitch);

}  // namespace zinnia::reconciler
