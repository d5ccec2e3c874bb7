#include "reconciler/state/records.h"

#include <fmt/format.h>

#include <algorithm>

namespace zinnia::reconciler {

std::string make_key(std::string_view prefix, std::string_view name) {
  std::string key;
  key.reserve(prefix.size() + name.size());
  key.append(prefix).append(name);
  return key;
}

std::string make_key(std::string_view prefix, uint64_t id) {
  const fmt::format_int digits(id);
  return make_key(prefix, std::string_view(digits.data(), digits.size()));
}

SliceSize measure_slice(const proto::SliceRecord& slice) {
  size_t endpoint_count = slice.attachment_ids_size();
  for (const proto::VSwitchSpec& vswitch : slice.spec().vswitches()) {
    endpoint_count += std::max(vswitch.sharding().max_shards(), 1U);
  }
  return {endpoint_count, slice.spec().ByteSizeLong()};
}

const proto::Member& get_primary(const proto::ReplicaSet& set) {
  return set.members().empty() ? proto::Member::default_instance() : set.members(0);
}

MemberList list_backups(const proto::ReplicaSet& set) {
  MemberList backups;
  for (int index = 1; index < set.members_size(); ++index) {
    backups.push_back(&set.members(index));
  }
  return backups;
}

const proto::Member* find_member(const proto::ReplicaSet& set, const IncarnationId& incarnation) {
  for (const proto::Member& member : set.members()) {
    if (member.incarnation() == incarnation) {
      return &member;
    }
  }
  return nullptr;
}

bool has_replica(const proto::ReplicaSet& set, ReplicaId replica_id) {
  return std::ranges::count(set.members(), replica_id, &proto::Member::replica_id) != 0;
}

bool intersects_every_majority(const proto::ReplicaSet& set, ptrdiff_t member_count) {
  return member_count >= std::max(set.members_size() - 1, 1);
}

MemberList list_replicas(const proto::Placement& placement) {
  MemberList members;
  for (const proto::Member& member : placement.current().members()) {
    members.push_back(&member);
  }
  for (const proto::Learner& learner : placement.learners()) {
    members.push_back(&learner.member());
  }
  return members;
}

MemberList list_named_members(const proto::Placement& placement) {
  MemberList members = list_replicas(placement);
  for (const proto::Member& member : placement.retiring()) {
    members.push_back(&member);
  }
  for (const proto::Learner& remote : placement.remote_replicas()) {
    members.push_back(&remote.member());
  }
  return members;
}

bool is_remote_replica(const proto::Placement& placement, const proto::Member& member) {
  return std::ranges::any_of(placement.remote_replicas(), [&](const proto::Learner& remote) {
    return remote.member().replica_id() == member.replica_id();
  });
}

std::string describe_lost_copy(const proto::VSwitchRecord& vswitch) {
  return vswitch.lost_copy_age_s() == 0
             ? ""
             : fmt::format("; its remote replica's copy was {:.1f} s old when the recovery began",
                           vswitch.lost_copy_age_s());
}

const proto::Member* find_named_member(const proto::Placement& placement,
                                       const IncarnationId& incarnation) {
  for (const proto::Member* member : list_named_members(placement)) {
    if (member->incarnation() == incarnation) {
      return member;
    }
  }
  return nullptr;
}

bool is_recovering(const proto::Placement& placement) {
  return placement.fence_epoch() > placement.current().epoch();
}

bool is_fenced(const proto::Placement& placement) {
  return is_recovering(placement) && placement.survivor_id() == 0;
}

const proto::ReplicaSet& get_voting_set(const proto::VSwitchRecord& vswitch) {
  return vswitch.has_superseded_set() ? vswitch.superseded_set() : vswitch.placement().current();
}

bool is_handoff_possible(const proto::Placement& placement) {
  return placement.has_pending() && placement.phase() != proto::Placement::PHASE_COPYING;
}

bool is_finished(const proto::MoveRecord& move) {
  const auto state = move.view().state();
  return state == proto::MoveView::STATE_COMMITTED || state == proto::MoveView::STATE_ABORTED ||
         state == proto::MoveView::STATE_CANCELLED;
}

bool is_finished(const proto::OperationRecord& operation) {
  return operation.view().state() != proto::OperationView::STATE_RUNNING;
}

bool is_planned(const proto::OperationRecord& operation) {
  const proto::OperationRequest& request = operation.view().request();
  return request.has_drain() || request.has_rebalance() || request.has_consolidate() ||
         request.has_spread();
}

bool is_idle(const proto::VSwitchRecord& vswitch) {
  return vswitch.move_ids().empty() && !is_recovering(vswitch.placement()) &&
         vswitch.placement().phase() == proto::Placement::PHASE_STABLE;
}

}  // namespace zinnia::reconciler
