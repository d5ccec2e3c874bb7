#pragma once

// The rules that choose a replica set from the answers to a seal.

#include "reconciler/membership/vswitch_step.h"

namespace zinnia::reconciler {

struct SealedReplica {
  const proto::Member* member;
  const proto::VSwitchStatus* status;
  // Position in the placement, which breaks ties deterministically.
  int index;
};

// Sorted by descending (epoch, position), so that the base is first.
using SealedReplicas = std::vector<SealedReplica>;

SealedReplicas list_sealed_replicas(const ClusterState& state, const proto::Placement& placement);

// The replicas that have neither answered the seal nor restarted.
MemberList list_awaited_members(const ClusterState& state, const proto::Placement& placement);

// Whether the first of `replicas` holds every committed record, and no further one can commit.
bool hold_all_commits(const SealedReplicas& replicas, const proto::Placement& placement);

// The base, then backups on distinct machines. Their logs are prefixes of the base's log.
proto::ReplicaSet choose_replica_set(const VSwitchStep& vswitch, SealedReplicas replicas);

}  // namespace zinnia::reconciler
