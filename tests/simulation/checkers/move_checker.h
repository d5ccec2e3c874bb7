#pragma once

#include <set>

#include "simulation/cluster.h"

namespace zinnia::simulation {

// P5, from the API's views. A move ends once, and its new set has the primary if it commits. An
// attachment ends at the target, or else at the source unless a takeover ends the move. Epochs
// never go back, each has one set of members on distinct machines, and only an apply request
// changes a slice.
class MoveChecker : public Observer {
 public:
  explicit MoveChecker(Cluster& cluster) : cluster_(cluster) { cluster.add_observer(*this); }

 private:
  void handle_move_change(const proto::MoveView& before, const proto::MoveView& after) override;
  void handle_views(const Reconciler& api) override;

  void check_resharding(const proto::MoveView& move);
  void check_move_without_vswitch(const proto::MoveView& move);
  void check_attachment_move(const proto::MoveView& move);
  void count_move(const proto::MoveView& move);
  void check_members(const proto::VSwitchView& vswitch);
  void check_spec(Slice& slice, const proto::SliceSpec& spec);

  Cluster& cluster_;
  // The latest values, by vswitch ID and by slice index.
  std::map<EndpointId, uint64_t> epochs_;
  std::map<EndpointId, uint64_t> member_masks_;
  std::map<size_t, uint64_t> generations_;
  // The slice and vswitch names of all splits and merges so far.
  std::set<std::pair<std::string, std::string>> resharded_vswitches_;
  // Checked after all moves of the same views, which may include the merge.
  std::vector<proto::MoveView> moves_without_vswitch_;
};

}  // namespace zinnia::simulation
