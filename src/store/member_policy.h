#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "store/etcd_json.h"
#include "store/member_report.h"

// A supervisor's decisions, as pure functions of the members' reports.
namespace zinnia::kv {

struct ClusterView {
  MemberReport self;
  std::vector<MemberReport> peers;  // those that answered
};

struct Decision {
  enum class Action { kWait, kJoin, kExport, kCreate };

  Action action = Action::kWait;
  std::string description;
  // kJoin: the voter that changes the membership. kCreate: the member that has exported `source`.
  // Otherwise the member that holds `source`.
  std::string join_source_name;
  // kJoin: the cluster to join. kCreate: the cluster to create, without its ID.
  ClusterIdentity cluster;
  // kExport, and kCreate in a rebuild: the highest log. kWait: the same if the exports give no
  // result. Otherwise empty.
  StoredLog source;
  // kCreate: the disks that take part include one of every majority of the former cluster.
  bool is_lossless = false;
};

std::vector<std::string> list_unreachable_names(const ClusterView& view);

// Decides for a member in MemberPhase::kWaiting. `unix_time_s` is the lowest generation for a
// restore or a rebuild that may lose writes, which cannot know every generation that was in use.
Decision decide_start(const ClusterView& view, uint64_t unix_time_s);

// True if all peers of `before`, and no others, have been waiting without interruption. A member
// announces kCreating before it polls `after`, so of two creators at least one sees the other.
bool is_creation_confirmed(const ClusterView& before, const ClusterView& after);

// True if a voter without a quorum should stop, so that the store can be rebuilt. `members` is its
// etcd's member list. `stall_duration` is the time for which is_cluster_stalled() has been true.
// Stopping is always safe, but costs a rebuild if the quorum could have returned.
bool should_stop_voter(const ClusterView& view, const std::vector<EtcdMember>& members,
                       Duration stall_duration);

// True if a voter that has needed a restart for `wait_duration` may stop now. Voters restart one at
// a time, in name order, and never while a member is unreachable.
bool can_restart_voter(const ClusterView& view, Duration wait_duration);

// True if a reachable peer has yet to join.
bool has_non_voting_peer(const ClusterView& view);

// True if all members answer, none has a quorum, and one of them needs a quorum to join.
bool is_cluster_stalled(const ClusterView& view);

// The operator's explanation for a voter without a quorum.
std::string describe_missing_quorum(const ClusterView& view);

}  // namespace zinnia::kv
