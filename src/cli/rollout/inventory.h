#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cli/rollout/options.h"

namespace zinnia::cli {

using NameSet = std::set<std::string>;

struct Machine {
  bool has_switch(const std::string& switch_name) const {
    return switches.contains(switch_name) || gateways.contains(switch_name);
  }

  std::string name;
  NameSet sites{};
  NameSet controllers{};
  // Without the gateways.
  NameSet switches{};
  NameSet gateways{};
  // Also true for every machine while that of some controller is unknown.
  bool may_run_controller = true;
};

// The machines of a cluster, and which of them may stop.
class Inventory {
 public:
  // A controller is on the machine that options.controller_machines names, or else on one with its
  // own name. Its machine counts as unknown if no switch confirms the latter. With an external
  // store, `status` omits stopped controllers, so the option may name one for each silent endpoint.
  static absl::StatusOr<Inventory> build_inventory(const RolloutOptions& options,
                                                   const proto::ClusterStatus& status,
                                                   const proto::SwitchList& switches,
                                                   size_t silent_endpoint_count);

  // Sorted by name, and with the excluded ones.
  absl::StatusOr<std::vector<Machine>> select_machines(const RolloutOptions& options) const;
  const std::map<std::string, Machine>& get_machines() const { return machines_; }
  bool has_machine(const std::string& name) const { return machines_.contains(name); }
  // Another rollout may know a controller's machine under a name that this one does not.
  Machine get_machine(const std::string& name) const;
  const NameSet& get_unlocated_controllers() const { return unlocated_controllers_; }

  // Whether the other machines have no majority of the controllers.
  bool is_needed_for_quorum(const Machine& machine) const;
  // Returns UNAVAILABLE if stopping `machine` may leave no majority of `serving_controllers`,
  // although it would with all controllers serving.
  absl::Status check_store_majority(const Machine& machine,
                                    const NameSet& serving_controllers) const;

 private:
  Machine& add_machine(const std::string& name) {
    return machines_.try_emplace(name, Machine{name}).first->second;
  }

  std::map<std::string, Machine> machines_;
  NameSet controllers_;
  NameSet unlocated_controllers_;
};

// At most one machine of each site, and one controller, is out of service at a time.
bool are_exclusive(const Machine& first, const Machine& second);

}  // namespace zinnia::cli
