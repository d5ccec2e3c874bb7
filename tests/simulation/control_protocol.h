#pragma once

// The only part of the simulator that reads VSwitchStatus, Placement or the store's records. It
// serves the trace and the timing of faults, never a verdict.

#include <map>
#include <set>

#include "base/protocol.h"
#include "reconciler/interface.h"

namespace zinnia::simulation {

class Cluster;
class SimulatedSwitch;

// Traces reports and placements, and calls Observer::handle_protocol_step().
class StepDetector {
 public:
  explicit StepDetector(Cluster& cluster) : cluster_(cluster) {}

  void read_report(SimulatedSwitch& sender, const proto::SwitchMessage& message);
  void read_store_value(const std::string& value);

 private:
  // The values of the fields whose change is a step.
  using Progress = std::vector<uint64_t>;

  void count_transfer(EndpointId vswitch_id, proto::BucketTransfer transfer);
  void record_progress(EndpointId vswitch_id, SimulatedSwitch* actor, const Progress& progress);

  Cluster& cluster_;
  std::map<std::pair<EndpointId, const SimulatedSwitch*>, Progress> progress_;
  // By vswitch and transfer ID.
  std::set<std::tuple<EndpointId, uint64_t, proto::BucketTransfer::Phase>> transfer_phases_;
};

}  // namespace zinnia::simulation
