#pragma once

#include "planner/assignment.h"

namespace zinnia::planner {

struct Replica {
  Index vswitch = 0;
  Index replica_index = 0;
  // The switch that holds it before the plan.
  Index origin = 0;
  Load load{};
  double copy_bytes = 0;
};

// Vector bin packing with anti-affinity, starting from the present placement: worst-fit decreasing
// for the displaced replicas, then a local search that removes overload by moves and exchanges.
// See journal/consolidation-packing.md.
class SitePacker {
 public:
  // `limits` is indexed by switch. `scale` makes the resources comparable.
  SitePacker(const Fleet& fleet, Assignment& assignment, const std::vector<Load>& limits,
             std::vector<Replica> replicas, const Load& scale);

  // Assigns every replica to one of `hosts` within its limit. If that fails, restores the original
  // placement and returns false.
  bool pack_replicas(std::span<const Index> hosts);
  void restore_origins();

 private:
  struct Bin {
    Index host = 0;
    std::vector<const Replica*> replicas;
  };
  // Moves `outgoing` to `target`, and `incoming`, if set, the other way.
  struct Exchange {
    double score = 0;
    const Replica* outgoing = nullptr;
    Bin* target = nullptr;
    const Replica* incoming = nullptr;
  };

  bool place_replicas();
  bool remove_overload(Bin& bin);
  void find_exchange(const Bin& source, Bin& target, Exchange& best) const;
  double weigh_displacement(const Replica* replica, const Bin& bin) const;
  void add_replica(Bin& bin, const Replica& replica);
  double compute_overload(Index host, const Load& usage) const;

  const Fleet& fleet_;
  Assignment& assignment_;
  const std::vector<Load>& limits_;
  // Largest first.
  std::vector<Replica> replicas_;
  Load scale_;
  double mean_copy_bytes_ = 0;
  std::vector<Bin> bins_;
  size_t next_target_index_ = 0;
};

}  // namespace zinnia::planner
