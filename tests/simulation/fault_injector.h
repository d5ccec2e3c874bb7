#pragma once

#include "simulation/cluster.h"

namespace zinnia::simulation {

// Injects the profile's faults at random times, and against the participants of a move or a
// recovery right after its steps. Every fault ends by itself.
class FaultInjector : public Observer {
 public:
  explicit FaultInjector(Cluster& cluster);

  void stop_faults() { is_stopped_ = true; }
  size_t get_active_fault_count() const { return active_fault_count_; }

 private:
  // Is called with 1 when the fault starts and with -1 when it ends.
  using Toggle = std::function<void(int step)>;
  using PathCounter = int Network::PathFaults::*;
  using Processes = std::vector<Process*>;

  void handle_report(const SimulatedSwitch& sender, const proto::SwitchMessage& message) override;
  void handle_transaction(const std::vector<RecordWrite>& writes) override;

  void schedule_random_fault();
  void schedule_targeted_fault(const proto::Placement& placement);
  // `fault_target` and `peer` are used by the kinds that affect one switch or one path.
  void inject_fault(SimulatedSwitch& fault_target, SimulatedSwitch& peer);
  Toggle create_switch_fault(FaultKind kind, SimulatedSwitch& fault_target, SimulatedSwitch& peer);
  Toggle create_controller_fault(FaultKind kind, SimulatedSwitch& fault_target,
                                 SimulatedSwitch& peer);
  Toggle create_majority_loss(SimulatedSwitch& suspect, SimulatedSwitch& reporter);
  Toggle create_stale_suspicion(SimulatedSwitch& suspect, SimulatedSwitch& reporter);
  Toggle create_crash(Processes processes);
  // Affects the paths from `side` to `others`, the reverse paths, or both.
  Toggle create_path_fault(const Processes& side, const Processes& others, PathCounter counter);
  Processes list_processes(const std::function<bool(const Process&)>& predicate) const;
  Processes list_controllers() const;

  Cluster& cluster_;
  Environment& environment_;
  Random& random_;
  size_t active_fault_count_ = 0;
  bool is_stopped_ = false;
  // The highest epoch that any switch has reported, by vswitch ID.
  std::map<EndpointId, Epoch> reported_epochs_;
};

}  // namespace zinnia::simulation
