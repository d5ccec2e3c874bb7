#include "simulation/control_protocol.h"

#include "simulation/cluster.h"
#include "zinnia/store.pb.h"

namespace zinnia::simulation {

void StepDetector::read_report(SimulatedSwitch& sender, const proto::SwitchMessage& message) {
  if (cluster_.environment.is_tracing() && !message.has_load()) {
    cluster_.environment.write_trace("{} reports {}", sender.name, message.ShortDebugString());
  }
  for (const proto::VSwitchStatus& status : message.vswitches()) {
    record_progress(
        status.vswitch_id(), &sender,
        {static_cast<uint64_t>(status.role()), status.log_epoch(), status.sealed_epoch(),
         status.voted_epoch(), static_cast<uint64_t>(status.committed())});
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

std::shared_ptr<proto::SwitchMessage> build_control_thread_answer(
    const proto::ControllerMessage& message) {
  if (!message.has_probe_time_ns()) {
    return nullptr;
  }
  auto answer = std::make_shared<proto::SwitchMessage>();
  answer->set_probe_time_ns(message.probe_time_ns());
  return answer;
}

}  // namespace zinnia::simulation
