#include "reconciler/membership/move_failure.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

bool is_learner(const proto::Placement& placement, const proto::Member& member) {
  return !has_replica(placement.current(), member.replica_id());
}

// Null if `member` has not failed.
const char* find_failure_cause(const VSwitchStep& vswitch, const proto::Member& member) {
  const ClusterState& state = vswitch.state;
  const bool needs_copy = is_learner(vswitch.placement, member);
  if (state.is_gone(member)) {
    return "restarted";
  }
  if (state.is_lagging(vswitch.placement, member)) {
    return "fell behind the primary's log";
  }
  if (vswitch.has_been_unreachable(member, needs_copy && state.is_reachable(member)
                                               ? kLearnerPathTimeout
                                               : kMemberFailureTimeout)) {
    return "does not answer the primary";
  }
  const Time disconnected_since =
      std::max(state.get_unreachable_since(member), vswitch.timers.phase_started_at);
  if (needs_copy && vswitch.step.has_elapsed(disconnected_since, kUnreachableLearnerTimeout)) {
    vswitch.step.schedule_retry(kMemberFailureTimeout);
    return is_copy_observed_only_elsewhere(vswitch) ? nullptr : "is not connected";
  }
  return nullptr;
}

std::optional<MemberFailure> find_missing_path(const VSwitchStep& vswitch) {
  const auto& paths = vswitch.state.get_primary_status(vswitch.placement).missing_paths();
  const Time since =
      track_condition(vswitch.timers.missing_path_since, !paths.empty(), vswitch.step.now);
  if (!vswitch.step.has_elapsed(since, kLearnerPathTimeout)) {
    return std::nullopt;
  }
  const auto& members = vswitch.placement.pending().members();
  const auto near = std::ranges::find(members, paths[0].replica_id(), &proto::Member::replica_id);
  const auto far = std::ranges::find(members, paths[0].address(), &proto::Member::address);
  if (near == members.end()) {
    return std::nullopt;
  }
  // Of two pending members, the next attempt can do without a backup, and best without a new one.
  const bool replaces_far = far != members.end() && far != members.begin() &&
                            (near == members.begin() || is_learner(vswitch.placement, *far));
  return MemberFailure{
      replaces_far ? &*far : &*near,
      fmt::format("the path from {} to {} does not carry full-size datagrams", near->switch_name(),
                  vswitch.state.describe_address(paths[0].address()))};
}

}  // namespace

bool is_copy_observed_only_elsewhere(const VSwitchStep& vswitch) {
  MemberList learners;
  for (const proto::Learner& learner : vswitch.placement.learners()) {
    learners.push_back(&learner.member());
  }
  return vswitch.state.is_reachable_only_elsewhere(learners);
}

std::optional<MemberFailure> find_member_failure(const VSwitchStep& vswitch) {
  const proto::Placement& placement = vswitch.placement;
  MemberList members;
  for (const proto::Member& member : placement.pending().members()) {
    members.push_back(&member);
  }
  for (const proto::Learner& learner : placement.learners()) {
    if (!vswitch.state.has_complete_replica(placement, learner.member())) {
      members.push_back(&learner.snapshot_source());
    }
  }
  for (const proto::Member* member : members) {
    if (const char* cause = find_failure_cause(vswitch, *member)) {
      return MemberFailure{member, fmt::format("switch {} {}", member->switch_name(), cause)};
    }
  }
  return find_missing_path(vswitch);
}

}  // namespace zinnia::reconciler
