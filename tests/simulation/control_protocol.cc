#include "simulation/control_protocol.h"

#include "simulation/cluster.h"
#include "zinnia/store.pb.h"

namespace zinnia::simulation {

void StepDetector::read_report(SimulatedSwitch& sender, const proto::SwitchMessage& message) {
  if (cluster_.environment.is_tracing() && !message.has_load()) {
    cluster_.environment.write_trace("{} reports {}", sender.name, message.ShortDebugString());
  }
  for (const proto::VSwitchStatus& status : message.vswitches()) {
    Progress progress;
    for (const proto::ReplicaStatus& replica : status.replicas()) {
      progress.insert(progress.end(),
                      {static_cast<uint64_t>(replica.role()), replica.log_epoch(),
                       replica.log_term(), replica.undecided_epoch(), replica.fence_epoch(),
                       static_cast<uint64_t>(replica.committed())});
    }
    record_progress(status.vswitch_id(), &sender, progress);
  }
}

void StepDetector::read_store_value(const std::string& value) {
  proto::StoreRecord record;
  if (!record.ParseFromString(value) || !record.has_vswitch()) {
    return;
  }
  const proto::Placement& placement = record.vswitch().placement();
  if (cluster_.environment.is_tracing()) {
    cluster_.environment.write_trace("store: {}", placement.ShortDebugString());
  }
  record_progress(placement.vswitch_id(), nullptr, {placement.version()});
}

void StepDetector::record_progress(EndpointId vswitch_id, SimulatedSwitch* actor,
                                   const Progress& progress) {
  if (std::exchange(progress_[{vswitch_id, actor}], progress) != progress) {
    cluster_.notify_observers(&Observer::handle_protocol_step, vswitch_id, actor);
  }
}

}  // namespace zinnia::simulation
