#pragma once

#include "planner/assignment.h"

namespace zinnia::planner {

// Frees capacity for a replica that fits on no switch, although its site has enough in total, by
// moving other replicas within that site.
class Defragmentation {
 public:
  // No switch that gains a replica exceeds `max_utilization`.
  Defragmentation(const Fleet& fleet, Assignment& assignment, const Load& max_utilization,
                  std::function<bool(Index)> may_move_vswitch)
      : fleet_(fleet),
        assignment_(assignment),
        max_utilization_(max_utilization),
        may_move_vswitch_(std::move(may_move_vswitch)) {}

  // Assigns the replica to the switch of its site that lacks least, among those from which enough
  // can move. Changes nothing if there is none.
  void free_capacity(Index vswitch, size_t replica_index);

  bool has_moves() const { return !former_replicas_.empty(); }
  // Restores the replicas that have moved to free capacity, apart from the first `kept_count`.
  void undo_moves(size_t kept_count = 0);

 private:
  // The sum of the shares of `host` by which `load` would exceed its limits.
  double compute_deficit(Index host, const Load& usage, const Load& load) const;
  // Takes the smallest replica that ends the deficit, or else the one that lowers it most.
  bool move_replica_off(Index host, const Load& load, Index placed_vswitch);

  const Fleet& fleet_;
  Assignment& assignment_;
  Load max_utilization_;
  std::function<bool(Index)> may_move_vswitch_;
  std::vector<Move> former_replicas_;
};

}  // namespace zinnia::planner
