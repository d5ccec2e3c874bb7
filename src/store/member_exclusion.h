#pragma once

#include <map>
#include <string>

#include "store/member_context.h"

namespace zinnia::kv {

// Lets the voters restart without a member that they no longer trust, because only a restart closes
// that member's connections to etcd. A revocation list holds no names, so this applies to every
// member whose supervisor is unreachable. One that is still trusted joins again when it returns.
class MemberExclusion {
 public:
  explicit MemberExclusion(MemberContext& context) : context_(context) {}

  // Call it with each view, before the other methods.
  void record_reachability(const ClusterView& view);

  // Removes the members that stay unreachable from etcd's cluster, if a majority remains. Returns
  // `view` without the names of unreachable members that are not in the cluster.
  ClusterView exclude_unreachable_members(ClusterView view);

  // Neither of two voters can stop without ending the quorum. So if it is the other voter's turn to
  // restart, this removes it, and closes the store to clients until it has joined again.
  void restart_other_voter(const ClusterView& view);

 private:
  bool has_stayed_unreachable(const std::string& name) const;
  void remove_member(const EtcdMember& member);
  absl::Status close_to_clients();

  MemberContext& context_;
  std::map<std::string, Time> unreachable_since_;
  // A member that only this one cannot reach joins again after each removal.
  Time next_removal_time_{};
};

}  // namespace zinnia::kv
