#pragma once

// Store keys, and functions of single records.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/feature_level.h"
#include "base/protocol.h"
#include "zinnia/store.pb.h"

namespace zinnia::reconciler {

// Keys are relative to kStateKeyPrefix.
inline constexpr const char* kMetaKey = "meta";
inline constexpr const char* kFleetKey = "fleet";
inline constexpr const char* kExecutorKey = "executor";
inline constexpr const char* kPeaksKey = "peaks";
inline constexpr const char* kContractsKey = "contracts";
inline constexpr std::string_view kBarrierPrefix = "barriers/";
inline constexpr std::string_view kSwitchPrefix = "switches/";
inline constexpr std::string_view kSlicePrefix = "slices/";
inline constexpr std::string_view kKnownSlicePrefix = "known_slices/";
inline constexpr std::string_view kDeletionPrefix = "deletions/";
inline constexpr std::string_view kReservationPrefix = "reservations/";
inline constexpr std::string_view kQuarantinePrefix = "quarantines/";
inline constexpr std::string_view kVSwitchPrefix = "vswitches/";
inline constexpr std::string_view kAttachmentPrefix = "attachments/";
inline constexpr std::string_view kOperationPrefix = "operations/";
inline constexpr std::string_view kMovePrefix = "moves/";
inline constexpr std::string_view kReceiptPrefix = "receipts/";

std::string make_key(std::string_view prefix, std::string_view name);
std::string make_key(std::string_view prefix, uint64_t id);

// The bytes of Hello.incarnation.
using IncarnationId = std::string;
using MemberList = std::vector<const proto::Member*>;

template <typename Map, typename Key>
auto* find_value(Map& map, const Key& key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

struct SliceSize {
  // Vswitches and attachments. A sharded vswitch counts `max_shards` times.
  size_t endpoint_count = 0;
  size_t spec_bytes = 0;
};
SliceSize measure_slice(const proto::SliceRecord& slice);

const proto::Member& get_primary(const proto::ReplicaSet& set);
MemberList list_backups(const proto::ReplicaSet& set);
const proto::Member* find_member(const proto::ReplicaSet& set, const IncarnationId& incarnation);
bool has_replica(const proto::ReplicaSet& set, ReplicaId replica_id);
// Whether any `member_count` members of `set` include one of every majority, which is always two.
bool intersects_every_majority(const proto::ReplicaSet& set, ptrdiff_t member_count);
// Members of the current and pending sets, each once.
MemberList list_replicas(const proto::Placement& placement);
// The replicas, the retiring members, then the remote replicas. A switch may appear twice.
MemberList list_named_members(const proto::Placement& placement);
bool is_remote_replica(const proto::Placement& placement, const proto::Member& member);
// The end of a StateLost message. Empty unless the vswitch continued from a remote replica.
std::string describe_lost_copy(const proto::VSwitchRecord& vswitch);
const proto::Member* find_named_member(const proto::Placement& placement,
                                       const IncarnationId& incarnation);

// Whether the vswitch is between a fence and the handoff that ends the recovery.
bool is_recovering(const proto::Placement& placement);
// Whether it is recovering and has no survivor yet.
bool is_fenced(const proto::Placement& placement);
// The members that could commit in the current epoch. A recovery edits placement.current.
const proto::ReplicaSet& get_voting_set(const proto::VSwitchRecord& vswitch);
// Whether the source may have appended the handoff to placement.pending.
bool is_handoff_possible(const proto::Placement& placement);
bool is_finished(const proto::MoveRecord& move);
bool is_finished(const proto::OperationRecord& operation);
// Whether the operation is a drain, a rebalance, a consolidation or a spread.
bool is_planned(const proto::OperationRecord& operation);
// Whether the vswitch has no unfinished move and no recovery.
bool is_idle(const proto::VSwitchRecord& vswitch);

inline bool allows_unverified_moves(const proto::OperationView& operation) {
  return operation.request().move().allow_unverified() ||
         operation.request().drain().allow_unverified();
}

}  // namespace zinnia::reconciler
