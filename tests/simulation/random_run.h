#pragma once

#include "simulation/environment.h"

namespace zinnia::simulation {

struct RunResult {
  Violations violations;
  uint64_t digest = 0;
  Counters counters;
};

RunResult collect_result(Environment& environment);
void add_counters(const Counters& counters, Counters& totals);

enum class RunVariant {
  kChains,
  // Attachments move and fail over too.
  kStandbys,
  // The same with one flow, and the default `queue_delay_ms` of floating addresses.
  kManagedQueues,
  // The last slice is a mesh.
  kRouters,
  // See run_with_lanes().
  kLanes,
  kVxlanLanes,
  // A tenant's program replaces each exact meter.
  kPrograms,
};

enum class Sharding { kNone, kFixed, kSplitsAndMerges };

// Runs the seed's profile. Faults and requests stop after `move_count` moves, or after a minute of
// virtual time. The result depends on the arguments alone. `has_site_diversity` sets that field in
// the last slice and in about half of the others.
RunResult run_with_faults(const RunOptions& options, uint64_t move_count, RunVariant variant,
                          bool has_site_diversity = false, Sharding sharding = Sharding::kNone);

// Runs `request_count` drains, uncordons and moves in a LaneSimulation, on the seed's network.
RunResult run_with_lanes(const RunOptions& options, uint64_t request_count, bool has_transfers,
                         bool uses_vxlan);

// Runs the seed's traffic, bursts, slow readers and narrow links without and with moves. Each move
// may need only the further room in the ingress queues that one round trip plus 3 ms fills.
RunResult compare_with_and_without_moves(const RunOptions& options);

}  // namespace zinnia::simulation
