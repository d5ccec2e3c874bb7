#pragma once

#include <sys/types.h>

#include <functional>

#include "simulation/random_run.h"

namespace zinnia::simulation {

// Runs each seed in a child process, so that seeds run in parallel, and a crash or an endless loop
// is one seed's violation.
class SeedPool {
 public:
  void start_seed(uint64_t seed, const std::function<RunResult()>& run_seed);
  size_t get_running_count() const { return children_.size(); }
  // Returns the next seed that ends, and its result. One must be running.
  std::pair<uint64_t, RunResult> wait_for_result();

 private:
  struct Child {
    uint64_t seed;
    int result_descriptor;
  };

  std::map<pid_t, Child> children_;
};

}  // namespace zinnia::simulation
