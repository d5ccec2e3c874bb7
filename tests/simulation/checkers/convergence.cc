#include "simulation/checkers/convergence.h"

#include <ranges>

#include "node/attachment.h"
#include "reconciler/state/records.h"

namespace zinnia::simulation {
namespace {

std::string find_unconverged_vswitch(const Cluster& cluster, const proto::SliceRecord& slice,
                                     const proto::SliceRecord::VSwitch& vswitch) {
  const proto::VSwitchRecord& record = cluster.store.get_vswitch(vswitch.id());
  const proto::Placement& placement = record.placement();
  if (placement.phase() != proto::Placement::PHASE_STABLE || !placement.retiring().empty() ||
      !record.move_ids().empty() ||
      placement.current().members_size() != static_cast<int>(slice.spec().backups()) + 1) {
    return "the placement is not final: " + format_placement(placement);
  }
  for (const auto& host : cluster.switches) {
    const HostedVSwitch* hosted = host->find_vswitch(vswitch.id());
    const proto::Member* member =
        reconciler::find_member(placement.current(), host->get_incarnation());
    if (hosted == nullptr && member == nullptr) {
      continue;
    }
    const proto::VSwitchStatus status =
        hosted != nullptr ? hosted->build_status() : proto::VSwitchStatus();
    if (member == nullptr || status.replica_id() != member->replica_id() ||
        status.role() < proto::VSwitchStatus::ROLE_FOLLOWER || status.holds_outputs() ||
        status.log_epoch() != placement.current().epoch() ||
        status.config_version() != vswitch.config().version()) {
      return fmt::format("{} has status {{{}}} under {}", host->name, status.ShortDebugString(),
                         format_placement(placement));
    }
  }
  const auto is_destroyed = [&](const auto& member) { return cluster.is_destroyed(member); };
  return std::ranges::any_of(placement.current().members(), is_destroyed)
             ? "a member has crashed: " + format_placement(placement)
             : "";
}

std::string find_unconverged_record(const Cluster& cluster, const proto::StoreRecord& record) {
  if ((record.has_move() && !reconciler::is_finished(record.move())) ||
      (record.has_operation() && !reconciler::is_finished(record.operation()))) {
    return "a record is unfinished: " + record.ShortDebugString();
  }
  if (record.has_switch_record()) {
    const proto::Hello& identity = record.switch_record().identity();
    const auto& host = *std::ranges::find(cluster.switches, identity.name(), &Process::name);
    return identity.incarnation() == host->get_incarnation()
               ? ""
               : fmt::format("the running process of {} is not registered", host->name);
  }
  for (const proto::SliceRecord::VSwitch& vswitch : record.slice().vswitches()) {
    if (std::string reason = find_unconverged_vswitch(cluster, record.slice(), vswitch);
        !reason.empty()) {
      return reason;
    }
  }
  return "";
}

}  // namespace

std::string find_unconverged_state(const Cluster& cluster) {
  // In reverse order of keys, so that a placement is described in preference to its move.
  for (const auto& [key, record] : cluster.store.get_records() | std::views::reverse) {
    if (std::string reason = find_unconverged_record(cluster, record); !reason.empty()) {
      return reason;
    }
  }
  for (const auto& controller : cluster.controllers) {
    for (const Slice& slice : cluster.slices) {
      proto::SliceView view =
          controller->get_reconciler().get_slice(slice.spec.name()).value_or(proto::SliceView());
      if (view.health() != proto::HEALTH_PROTECTED) {
        view.clear_spec();
        return fmt::format("{} does not report {} as protected: {}", controller->name,
                           slice.spec.name(), view.ShortDebugString());
      }
    }
  }
  return "";
}

std::string find_backlog(const Cluster& cluster) {
  for (const EndpointId id : cluster.vswitch_ids) {
    const proto::Placement& placement = cluster.store.get_vswitch(id).placement();
    const Replica& primary = *cluster.get_switch(placement.current().members(0)).find_replica(id);
    if (!primary.has_committed() || primary.get_shipper()->get_backup_lag() != 0) {
      return fmt::format("a backup of vswitch {} is behind its primary", id);
    }
    for (const auto& port : primary.get_primary()->get_ports()) {
      if (!port->get_sender().is_drained()) {
        return fmt::format("vswitch {} retains packets for {}", id, port->get_end().peer_id);
      }
    }
  }
  for (const Slice& slice : cluster.slices) {
    for (size_t side = 0; side < 2; ++side) {
      const Attachment* attachment =
          slice.gateways[side]->find_attachment(slice.attachment_ids[side]);
      if (attachment == nullptr || !attachment->get_link().get_sender().is_drained()) {
        return fmt::format("attachment {} is missing or retains packets",
                           slice.attachment_ids[side]);
      }
    }
  }
  return "";
}

}  // namespace zinnia::simulation
