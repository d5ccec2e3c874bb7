#pragma once

#include "reconciler/membership/vswitch_step.h"

namespace zinnia::reconciler {

struct MemberFailure {
  const proto::Member* member;
  std::string detail;
};

// Returns a pending member, or a snapshot source still in use, that keeps the move from finishing.
std::optional<MemberFailure> find_member_failure(const VSwitchStep& vswitch);

}  // namespace zinnia::reconciler
