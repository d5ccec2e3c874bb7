#pragma once

#include <string>
#include <vector>

#include "cli/polling.h"

namespace zinnia::cli {

// The command line of `zinnia rollout`, whose --help describes each field.
struct RolloutOptions {
  std::string command;
  std::string name;
  bool selects_all = false;
  std::vector<std::string> sites;
  std::vector<std::string> machines;
  std::vector<std::string> excluded_machines;
  // Each is CONTROLLER[=MACHINE].
  std::vector<std::string> controller_machines;
  uint64_t max_parallel_count = 8;
  // Without a selector.
  proto::DrainRequest drain;
  Duration timeout = kDefaultWaitTimeout;
  bool dry_run = false;
  bool is_from_start = false;
  bool takes_over = false;
  bool is_restart_optional = false;
  bool restarts_gateways_in_place = false;
  bool allows_quorum_loss = false;
};

}  // namespace zinnia::cli
