#include "cli/rollout/inventory.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/suggestion.h"

namespace zinnia::cli {
namespace {

absl::Status check_name(std::string_view option, const std::string& name, const NameSet& names) {
  return names.contains(name) ? absl::OkStatus()
                              : absl::NotFoundError(fmt::format(
                                    "{}: unknown name \"{}\"; {}", option, name,
                                    suggest_name(name, std::vector(names.begin(), names.end()))));
}

}  // namespace

absl::StatusOr<Inventory> Inventory::build_inventory(const RolloutOptions& options,
                                                     const proto::ClusterStatus& status,
                                                     const proto::SwitchList& switches,
                                                     size_t silent_endpoint_count) {
  Inventory inventory;
  for (const proto::SwitchView& view : switches.switches()) {
    Machine& machine = inventory.add_machine(view.machine());
    machine.sites.insert(view.site());
    (view.gateway() ? machine.gateways : machine.switches).insert(view.name());
  }
  std::map<std::string, std::string> machines_by_controller;
  for (const proto::ClusterStatus::Controller& controller : status.controllers()) {
    inventory.controllers_.insert(controller.name());
    machines_by_controller[controller.name()] = controller.name();
    if (!inventory.has_machine(controller.name())) {
      inventory.unlocated_controllers_.insert(controller.name());
    }
  }
  for (const std::string& text : options.controller_machines) {
    const std::pair<std::string, std::string> names = absl::StrSplit(text, absl::MaxSplits('=', 1));
    if (status.has_external_store() && silent_endpoint_count > 0 &&
        inventory.controllers_.insert(names.first).second) {
      --silent_endpoint_count;
    }
    if (absl::Status error =
            check_name("--controller-machines", names.first, inventory.controllers_);
        !error.ok()) {
      return error;
    }
    machines_by_controller[names.first] = names.second.empty() ? names.first : names.second;
    inventory.unlocated_controllers_.erase(names.first);
  }
  for (const auto& [controller, name] : machines_by_controller) {
    inventory.add_machine(name).controllers.insert(controller);
  }
  for (auto& [name, machine] : inventory.machines_) {
    machine.may_run_controller =
        !machine.controllers.empty() || !inventory.unlocated_controllers_.empty();
  }
  return inventory;
}

absl::StatusOr<std::vector<Machine>> Inventory::select_machines(
    const RolloutOptions& options) const {
  NameSet names;
  NameSet sites;
  std::vector<Machine> selected_machines;
  for (const auto& [name, machine] : machines_) {
    names.insert(name);
    sites.insert(machine.sites.begin(), machine.sites.end());
    if (options.selects_all || std::ranges::count(options.machines, name) != 0 ||
        std::ranges::find_first_of(options.sites, machine.sites) != options.sites.end()) {
      selected_machines.push_back(machine);
    }
  }
  absl::Status status;
  for (const std::string& name : options.machines) {
    // An excluded machine may have been deleted since the rollout began.
    if (std::ranges::count(options.excluded_machines, name) == 0) {
      status.Update(check_name("--machine", name, names));
    }
  }
  for (const std::string& site : options.sites) {
    status.Update(check_name("--site", site, sites));
  }
  if (selected_machines.empty()) {
    status.Update(absl::NotFoundError("no machine is selected"));
  }
  if (!status.ok()) {
    return status;
  }
  return selected_machines;
}

Machine Inventory::get_machine(const std::string& name) const {
  return has_machine(name) ? machines_.at(name) : Machine{name};
}

bool Inventory::is_needed_for_quorum(const Machine& machine) const {
  return !machine.controllers.empty() && 2 * machine.controllers.size() >= controllers_.size();
}

absl::Status Inventory::check_store_majority(const Machine& machine,
                                             const NameSet& serving_controllers) const {
  std::vector<std::string> missing_names;
  size_t remaining_count = 0;
  bool may_run_another = false;
  for (const std::string& name : controllers_) {
    if (machine.controllers.contains(name)) {
      continue;
    }
    if (serving_controllers.contains(name)) {
      ++remaining_count;
      may_run_another |= !machine.sites.empty() && unlocated_controllers_.contains(name);
    } else {
      missing_names.push_back(name);
    }
  }
  if (!machine.may_run_controller || missing_names.empty() ||
      2 * (remaining_count - (may_run_another ? 1 : 0)) > controllers_.size()) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(
      fmt::format("the store {} lose its majority, because controller {} does not answer{}",
                  may_run_another ? "could" : "would", fmt::join(missing_names, ", "),
                  may_run_another ? " and --controller-machines is incomplete" : ""));
}

bool are_exclusive(const Machine& first, const Machine& second) {
  return (first.may_run_controller && second.may_run_controller) ||
         std::ranges::find_first_of(first.sites, second.sites) != first.sites.end();
}

}  // namespace zinnia::cli
