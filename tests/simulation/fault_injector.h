#pragma once

#include "simulation/faults.h"
#include "simulation/simulation.h"

namespace zinnia::simulation {

// Injects the profile's faults at random times, and against the participants of a move or a
// failover right after its steps. Every fault ends by itself.
class FaultInjector : public Observer {
 public:
  explicit FaultInjector(Simulation& simulation);

  void stop_faults() { is_stopped_ = true; }

 private:
  void handle_protocol_step(EndpointId vswitch_id, SimulatedSwitch* actor) override;

  void schedule_random_fault();
  bool may_crash(const SimulatedSwitch& target) const;
  // `target` and `peer` are used by the kinds that affect one switch or one path.
  void inject_random_fault(SimulatedSwitch& target, SimulatedSwitch& peer);
  Fault draw_switch_fault(FaultKind kind, SimulatedSwitch& target, SimulatedSwitch& peer);
  Fault draw_controller_fault(FaultKind kind, SimulatedSwitch& target);
  Fault draw_majority_loss(SimulatedSwitch& suspect);
  Fault draw_wrong_suspicion(SimulatedSwitch& suspect);
  Fault draw_path_fault(PathEffect effect, const Processes& side, const Processes& others);

  const Simulation& simulation_;
  Cluster& cluster_;
  Environment& environment_;
  // Separate from the environment's, so that untargeted faults do not depend on the requests.
  Random random_;
  bool is_stopped_ = false;
};

}  // namespace zinnia::simulation
