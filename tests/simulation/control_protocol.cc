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
                       static_cast<uint64_t>(replica.committed()),
                       static_cast<uint64_t>(replica.bucket_transfer().is_ready()),
                       static_cast<uint64_t>(replica.bucket_transfer().is_committed())});
    }
    record_progress(status.vswitch_id(), &sender, progress);
  }
}

void StepDetector::read_store_value(const std::string& value) {
  proto::StoreRecord record;
  if (!record.ParseFromString(value)) {
    return;
  }
  for (const proto::SliceRecord::VSwitch& vswitch : record.slice().vswitches()) {
    count_transfer(vswitch.id(), vswitch.shards().transfer());
  }
  if (!record.has_vswitch()) {
    return;
  }
  const proto::Placement& placement = record.vswitch().placement();
  if (cluster_.environment.is_tracing()) {
    cluster_.environment.write_trace("store: {}", placement.ShortDebugString());
  }
  record_progress(placement.vswitch_id(), nullptr, {placement.version()});
}

void StepDetector::count_transfer(EndpointId vswitch_id, proto::BucketTransfer transfer) {
  if (transfer.id() == 0 ||
      !transfer_phases_.emplace(vswitch_id, transfer.id(), transfer.phase()).second) {
    return;
  }
  Environment& environment = cluster_.environment;
  transfer.clear_buckets();
  environment.write_trace("store: transfer of vswitch {}: {}", vswitch_id,
                          transfer.ShortDebugString());
  if (transfer.phase() == proto::BucketTransfer::PHASE_PREPARING) {
    ++environment.counters["transfers"];
  } else if (transfer.phase() == proto::BucketTransfer::PHASE_REDIRECTING) {
    ++environment.counters["transfers.committed"];
  }
}

void StepDetector::record_progress(EndpointId vswitch_id, SimulatedSwitch* actor,
                                   const Progress& progress) {
  if (std::exchange(progress_[{vswitch_id, actor}], progress) != progress) {
    cluster_.notify_observers(&Observer::handle_protocol_step, vswitch_id, actor);
  }
}

}  // namespace zinnia::simulation
