#include "reconciler/membership/sealed_replicas.h"

#include <algorithm>

namespace zinnia::reconciler {
namespace {

using proto::Placement;

bool is_sealed(const ClusterState& state, const Placement& placement, const proto::Member& member) {
  return state.is_reachable(member) && state.has_complete_replica(placement, member) &&
         state.get_replica_status(placement, member).sealed_epoch() == placement.seal_epoch();
}

int get_member_index(const Placement& placement, const proto::Member& member) {
  const MemberList members = list_replicas(placement);
  return static_cast<int>(
      std::ranges::find(members, member.replica_id(), &proto::Member::replica_id) -
      members.begin());
}

const proto::VSwitchStatus* find_status(const SealedReplicas& replicas,
                                        const proto::Member& member) {
  for (const SealedReplica& replica : replicas) {
    if (replica.member->replica_id() == member.replica_id()) {
      return replica.status;
    }
  }
  return nullptr;
}

// A commit involves the primary and one backup, so it intersects the primary, or all backups.
bool has_quorum(const SealedReplicas& replicas, const proto::ReplicaSet& set) {
  const auto is_included = [&](const proto::Member* member) {
    return find_status(replicas, *member) != nullptr;
  };
  const MemberList backups = list_backups(set);
  return is_included(&get_primary(set)) ||
         (!backups.empty() && std::ranges::all_of(backups, is_included));
}

// Whether `base` wrote the newest epoch. The log of each member of the serving set is then a prefix
// of its log and stays one, whether or not the member is sealed. After a vote with an unknown
// outcome, the newest epoch is unknown too.
bool is_log_author(const VSwitchStep& vswitch, const SealedReplica& base) {
  const proto::ReplicaSet& serving = vswitch.state.get_serving_set(vswitch.placement);
  return (vswitch.placement.fallback_epoch() == 0 || allows_fallback(vswitch.placement)) &&
         base.member->replica_id() == get_primary(serving).replica_id() &&
         (&serving == &vswitch.placement.current() || base.status->log_epoch() == serving.epoch());
}

}  // namespace

SealedReplicas list_sealed_replicas(const ClusterState& state, const Placement& placement) {
  SealedReplicas replicas;
  for (const proto::Member* member : list_replicas(placement)) {
    if (is_sealed(state, placement, *member)) {
      replicas.push_back({member, &state.get_replica_status(placement, *member),
                          get_member_index(placement, *member)});
    }
  }
  const uint64_t primary_id = get_primary(state.get_serving_set(placement)).replica_id();
  std::ranges::sort(replicas, std::greater(), [&](const SealedReplica& replica) {
    return std::tuple(replica.status->log_epoch(), replica.status->log_position(),
                      replica.member->replica_id() == primary_id, -replica.index);
  });
  return replicas;
}

MemberList list_awaited_members(const ClusterState& state, const Placement& placement) {
  MemberList members = list_replicas(placement);
  std::erase_if(members, [&](const proto::Member* member) {
    const bool is_sealed_incomplete =
        state.get_switch_status(placement, *member).sealed_epoch() == placement.seal_epoch() &&
        !state.has_complete_replica(placement, *member);
    return state.is_gone(*member) || is_sealed(state, placement, *member) || is_sealed_incomplete;
  });
  return members;
}

bool hold_all_commits(const SealedReplicas& replicas, const Placement& placement) {
  if (!has_quorum(replicas, placement.current())) {
    return false;
  }
  if (is_handoff_possible(placement)) {
    const proto::VSwitchStatus* source = find_status(replicas, get_primary(placement.current()));
    const bool is_handoff_excluded =
        source != nullptr && source->log_epoch() < placement.pending().epoch();
    if (!is_handoff_excluded && !has_quorum(replicas, placement.pending())) {
      return false;
    }
  }
  // After a repeated seal, the set that was proposed for the first one may have started unnoticed.
  if (placement.has_proposal() && !has_quorum(replicas, placement.proposal().replica_set())) {
    return false;
  }
  return replicas.front().status->log_position() >= placement.base_position();
}

proto::ReplicaSet choose_replica_set(const VSwitchStep& vswitch, SealedReplicas replicas) {
  const ClusterState& state = vswitch.state;
  const Placement& placement = vswitch.placement;
  const proto::ReplicaSet& serving = state.get_serving_set(placement);
  if (is_log_author(vswitch, replicas.front())) {
    for (const proto::Member* backup : list_backups(serving)) {
      if (find_status(replicas, *backup) == nullptr && !state.is_gone(*backup) &&
          state.has_complete_replica(placement, *backup)) {
        replicas.push_back({backup, nullptr, get_member_index(placement, *backup)});
      }
    }
  }
  std::ranges::sort(replicas.begin() + 1, replicas.end(), {}, [&](const SealedReplica& replica) {
    return std::pair(find_member(serving, replica.member->incarnation()) == nullptr, replica.index);
  });
  const int backup_count =
      std::max<int>(state.store.get_slice_of(vswitch.record).spec().backups(), 1);
  const bool keeps_primary =
      replicas.front().member->replica_id() == get_primary(serving).replica_id();
  proto::ReplicaSet set;
  set.set_epoch(placement.seal_epoch());
  std::set<std::string> machines;
  for (const SealedReplica& replica : replicas) {
    if (set.members_size() <= backup_count &&
        !(keeps_primary && state.is_lagging(placement, *replica.member)) &&
        machines.insert(state.get_identity(replica.member->switch_name()).machine()).second) {
      *set.add_members() = *replica.member;
    }
  }
  return set;
}

}  // namespace zinnia::reconciler
