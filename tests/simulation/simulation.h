#pragma once

#include "simulation/environment.h"

namespace zinnia::simulation {

struct SimulationOptions {
  uint64_t seed = 1;
  // Faults and requests stop after this many moves, or after a minute of virtual time.
  uint64_t move_count = 100;
  // Receives a line for each fault, report and decision. Tracing does not change the run.
  std::ostream* trace = nullptr;
};

struct SimulationResult {
  // Starts with the name of the promise, or with "convergence". Empty if the run passed.
  std::string violation;
  uint64_t digest = 0;
  Counters counters;
};

// The result depends on `options` alone.
SimulationResult run_simulation(const SimulationOptions& options);

}  // namespace zinnia::simulation
