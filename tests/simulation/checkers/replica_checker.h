#pragma once

#include "simulation/cluster.h"

namespace zinnia::simulation {

// P1. Complete replicas with the same log have the same tables. Clients would notice a difference
// only if that backup became the primary, so this checker reads the replicas.
class ReplicaChecker : public Observer {
 public:
  explicit ReplicaChecker(Cluster& cluster) : cluster_(cluster) { cluster.add_observer(*this); }

 private:
  void handle_tick() override;
  void check_final_state() override;

  void compare_replicas(EndpointId vswitch_id);

  Cluster& cluster_;
  // For each vswitch and pair of replicas, the log position of the next comparison of digests.
  std::map<std::array<uint64_t, 3>, uint64_t> next_positions_;
};

}  // namespace zinnia::simulation
