#include "reconciler/moves/move_failure.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/narrow_path.h"
#include "reconciler/state/endpoint_groups.h"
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

// A backup serves a snapshot only once it has the placement that names the learner. No other source
// can stand in for a primary that lacks the placement.
bool may_lack_placement(const VSwitchStep& vswitch, const proto::Member& source) {
  const ClusterState& state = vswitch.state;
  const proto::Placement& placement = vswitch.placement;
  if (is_learner(placement, source) ||
      source.replica_id() == state.get_acting_primary(placement).replica_id() ||
      state.is_reachable(source) ||
      state.get_switch_status(placement, source).placement_version() >= placement.version()) {
    return false;
  }
  // Another controller replica's loss of the switch triggers no evaluation.
  vswitch.step.schedule_retry(kMemberFailureTimeout);
  return !state.is_reachable_only_elsewhere({&source});
}

// Of two pending members, the next attempt can do without a backup, and best without a new one.
const proto::Member& choose_failed_end(const proto::Placement& placement, const proto::Member& near,
                                       uint64_t far_address) {
  const auto& members = placement.pending().members();
  const auto far = std::ranges::find(members, far_address, &proto::Member::address);
  const bool replaces_far = far != members.end() && far != members.begin() &&
                            (&near == &members[0] || is_learner(placement, *far));
  return replaces_far ? *far : near;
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
  if (near == members.end()) {
    return std::nullopt;
  }
  return MemberFailure{
      &choose_failed_end(vswitch.placement, *near, paths[0].address()),
      fmt::format("the path from {} to {} does not carry full-size datagrams", near->switch_name(),
                  vswitch.state.describe_address(paths[0].address()))};
}

// The log may overload a narrow link so far that its paths seem to be missing too.
std::optional<MemberFailure> find_narrow_path(const VSwitchStep& vswitch, bool has_missing_path) {
  const ClusterState& state = vswitch.state;
  const proto::ReplicaStatus& status = state.get_primary_status(vswitch.placement);
  const Time since =
      track_condition(vswitch.timers.narrow_path_since, status.has_narrow_path(), vswitch.step.now);
  // A repair may be waiting for the move.
  const Duration timeout =
      vswitch.timers.unreachable_since.empty() ? kNarrowPathTimeout : kMemberFailureTimeout;
  if (!vswitch.step.has_elapsed(since, has_missing_path ? Duration{} : timeout)) {
    return std::nullopt;
  }
  const proto::ReplicaStatus::NarrowPath& path = status.narrow_path();
  const proto::Member& target = get_primary(vswitch.placement.pending());
  return MemberFailure{
      &choose_failed_end(vswitch.placement, target, path.to_address()),
      describe_narrow_path(state.describe_address(path.from_address()),
                           state.describe_address(path.to_address()), path.measured_bytes_per_s(),
                           path.required_bytes_per_s())};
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
  MemberList sources;
  for (const proto::Learner& learner : placement.learners()) {
    if (!vswitch.state.has_complete_replica(placement, learner.member())) {
      sources.push_back(&learner.snapshot_source());
    }
  }
  members.insert(members.end(), sources.begin(), sources.end());
  for (const proto::Member* member : members) {
    if (const char* cause = find_failure_cause(vswitch, *member)) {
      return MemberFailure{member, fmt::format("switch {} {}", member->switch_name(), cause)};
    }
  }
  for (const proto::Member* source : sources) {
    if (may_lack_placement(vswitch, *source)) {
      return MemberFailure{source,
                           fmt::format("switch {} is not connected", source->switch_name())};
    }
  }
  const std::optional<MemberFailure> missing = find_missing_path(vswitch);
  const std::optional<MemberFailure> narrow = find_narrow_path(vswitch, missing.has_value());
  return narrow.has_value() ? narrow : missing;
}

}  // namespace zinnia::reconciler
