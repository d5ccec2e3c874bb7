#pragma once

#include <map>
#include <set>

#include "simulation/simulated_controller.h"

namespace zinnia::simulation {

using Switches = std::vector<SimulatedSwitch*>;

inline bool is_move_finished(const proto::MoveView& move) {
  return move.state() == proto::MoveView::STATE_COMMITTED ||
         move.state() == proto::MoveView::STATE_ABORTED ||
         move.state() == proto::MoveView::STATE_CANCELLED;
}

// A client that reads the slices and the moves from whichever controller has the newest views. It
// updates Slice::view and tells the observers.
class ApiViews {
 public:
  explicit ApiViews(Cluster& cluster) : cluster_(cluster) {}

  void read_if_newer(const SimulatedController& controller);
  // Health changes without a store write, and differs between controllers, so each call reads
  // from the next one.
  void poll_next_controller();
  // Reports each StateLost once. The replica that raises one shows it before any watch does.
  void report_state_losses(const proto::SliceList& list);

  // Whether the views show every committed write, as a linearizable read does.
  bool is_current() const;
  // Whether exactly one transaction lies between these views and the previous ones.
  bool is_consecutive() const { return revision_ == previous_revision_ + 1; }
  // The primary, then the backups. A survivor has none, so the last set's members follow it.
  Switches list_members(const proto::VSwitchView& vswitch) const;
  // The same for the set that a move is forming. Empty unless one has started.
  Switches list_pending_members(const proto::VSwitchView& vswitch) const;
  // The set that an unfinished move has left. Empty until its new set is the view's.
  Switches list_former_members(const proto::VSwitchView& vswitch) const;
  // The members and the pending members.
  Switches list_participants(const proto::VSwitchView& vswitch) const;

 private:
  void read_slices(const Reconciler& api);
  void read_moves(const Reconciler& api);

  Cluster& cluster_;
  int64_t revision_ = 0;
  int64_t previous_revision_ = 0;
  size_t poll_count_ = 0;
  // Pairs of a vswitch ID and its state_lost_at_s.
  std::set<std::pair<uint64_t, double>> state_losses_;
  std::map<uint64_t, proto::MoveView> moves_;
  // By vswitch ID, the members in the latest view that had backups.
  std::map<uint64_t, Switches> last_sets_;
};

// Replaces each sharded vswitch by its shards, which the checkers treat as vswitches.
void flatten_shards(proto::SliceView& view);

}  // namespace zinnia::simulation
