#pragma once

#include "simulation/tenant.h"

namespace zinnia::simulation {

// The profile's random traffic for one tenant: a low base rate, bursts that build a backlog, and
// packets in flight at the steps of moves and failovers.
class Workload : public Observer {
 public:
  Workload(Cluster& cluster, Tenant& tenant, bool follows_protocol_steps);

  void stop_traffic() { is_stopped_ = true; }

 private:
  void handle_protocol_step(EndpointId vswitch_id, SimulatedSwitch* actor) override;

  void schedule_base_traffic();
  void schedule_burst();
  void schedule_packets(size_t remaining_count, Duration interval);

  Environment& environment_;
  // Separate from the environment's, so that the schedule does not depend on the requests.
  Random random_;
  Tenant& tenant_;
  // Absent if the traffic ignores protocol steps.
  std::optional<Time> last_step_time_;
  bool is_stopped_ = false;
};

}  // namespace zinnia::simulation
