#pragma once

#include "simulation/checkers/isolation_checker.h"
#include "simulation/checkers/liveness_checker.h"
#include "simulation/checkers/move_checker.h"
#include "simulation/checkers/replica_checker.h"
#include "simulation/checkers/shard_checker.h"
#include "simulation/checkers/state_checker.h"
#include "simulation/mesh_tenant.h"

namespace zinnia::simulation {

// One slice's tenant with the checkers of its record.
struct CheckedTenant {
  CheckedTenant(Cluster& cluster, const Slice& slice)
      : tenant(cluster, slice),
        protection(cluster, slice),
        delivery(cluster, tenant, protection),
        state(cluster, tenant, protection, delivery),
        liveness(cluster, slice, protection, delivery) {}

  Tenant tenant;
  ProtectionTracker protection;
  DeliveryChecker delivery;
  StateChecker state;
  LivenessChecker liveness;
};

// A cluster under all checkers. The caller adds traffic, requests and faults.
class Simulation {
 public:
  Simulation(const RunOptions& options, Profile profile);

  // Waits until the faults have ended and the cluster has converged, probes every link and flow,
  // and checks the final state. The caller has stopped its traffic, requests and faults.
  void finish_run();
  void wait_for_end_of_faults();
  // Includes the losses that are no violation.
  uint64_t count_lost_packets();

  Environment environment;
  Cluster cluster{environment};
  // In the order of the slices.
  std::deque<CheckedTenant> tenants;
  std::deque<MeshTenant> mesh_tenants;

 private:
  // Runs until `find_problem` returns an empty string. Returns false after a violation.
  bool wait_until_resolved(const std::function<std::string()>& find_problem);
  bool probe_links(size_t side);
  bool probe_mesh(MeshTenant& tenant);

  IsolationChecker isolation_{cluster};
  MoveChecker moves_{cluster};
  ReplicaChecker replicas_{cluster};
  ShardChecker shards_{cluster};
};

}  // namespace zinnia::simulation
