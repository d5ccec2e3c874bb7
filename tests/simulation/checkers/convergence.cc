#include "simulation/checkers/convergence.h"

#include "simulation/checkers/protection_tracker.h"

namespace zinnia::simulation {
namespace {

std::string find_misplaced_replica(const Cluster& cluster, const proto::VSwitchView& vswitch) {
  proto::Query flow_query;
  flow_query.mutable_flows()->set_vswitch_id(vswitch.id());
  flow_query.mutable_flows()->set_limit(1);
  proto::Query primary_query;
  primary_query.mutable_mapping_log()->set_vswitch_id(vswitch.id());
  const Switches members = cluster.views.list_members(vswitch);
  for (const auto& host : cluster.switches) {
    const bool is_primary = host->answer_query(primary_query).error().empty();
    if (is_primary != (host->name == vswitch.primary())) {
      return fmt::format("{} {} as the primary of {}", host->name,
                         is_primary ? "answers" : "does not answer", vswitch.ShortDebugString());
    }
    if (std::ranges::count(members, host.get()) == 0 &&
        host->name != vswitch.remote_replica().switch_name() &&
        host->answer_query(flow_query).error().empty()) {
      return fmt::format("{} still holds flows of {}", host->name, vswitch.ShortDebugString());
    }
  }
  return "";
}

// The API, the gateways and the tenant must agree on the one active gateway.
std::string find_misplaced_attachment(const Cluster& cluster, const Slice& slice,
                                      const proto::SliceView& view) {
  for (int side = 0; side < view.attachments_size(); ++side) {
    const proto::AttachmentView& attachment = view.attachments(side);
    for (const auto& host : cluster.switches) {
      const bool is_named = host->name == attachment.gateway();
      const PortMode mode = host->get_port_mode(attachment.id());
      if (mode != (is_named ? PortMode::kActive : PortMode::kStandby) ||
          is_named != (slice.gateways[side] == host.get())) {
        return fmt::format("the tenant of {{{}}} uses {}, and the port of {} is in mode {}",
                           attachment.ShortDebugString(), slice.gateways[side]->name, host->name,
                           static_cast<int>(mode));
      }
    }
  }
  return "";
}

std::string find_unconverged_view(const Cluster& cluster, const Reconciler& api) {
  for (const auto& host : cluster.switches) {
    if (!is_registered(api, *host)) {
      return fmt::format("the running process of {} is not registered", host->name);
    }
  }
  for (const Slice& slice : cluster.slices) {
    proto::SliceView view = api.get_slice(slice.spec.name()).value_or(proto::SliceView());
    view.clear_spec();
    flatten_shards(view);
    const auto unsettled =
        std::ranges::max_element(view.vswitches(), {}, [](const proto::VSwitchView& vswitch) {
          return std::pair(vswitch.health(), vswitch.active_move_id());
        });
    if (unsettled != view.vswitches().end() &&
        (unsettled->health() != proto::HEALTH_PROTECTED || unsettled->active_move_id() != 0)) {
      return fmt::format(
          "{} has vswitch {{{}}} with move {{{}}}", slice.spec.name(),
          unsettled->ShortDebugString(),
          api.get_move(unsettled->active_move_id()).value_or(proto::MoveView()).ShortDebugString());
    }
    if (view.health() != proto::HEALTH_PROTECTED) {
      return fmt::format("{} is not protected: {}", slice.spec.name(), view.ShortDebugString());
    }
    if (std::string problem = find_misplaced_attachment(cluster, slice, view); !problem.empty()) {
      return problem;
    }
    for (const proto::VSwitchView& vswitch : view.vswitches()) {
      if (std::string problem = find_misplaced_replica(cluster, vswitch); !problem.empty()) {
        return problem;
      }
    }
  }
  for (const proto::MoveList list = api.list_moves(); const proto::MoveView& move : list.moves()) {
    if (!is_move_finished(move)) {
      return "a move is unfinished: " + move.ShortDebugString();
    }
  }
  for (const proto::OperationList list = api.list_operations();
       const proto::OperationView& operation : list.operations()) {
    if (operation.state() == proto::OperationView::STATE_RUNNING) {
      return "an operation is unfinished: " + operation.ShortDebugString();
    }
  }
  return "";
}

}  // namespace

std::string find_unconverged_state(const Cluster& cluster) {
  for (const auto& controller : cluster.controllers) {
    if (const std::string problem = find_unconverged_view(cluster, controller->get_reconciler());
        !problem.empty()) {
      return fmt::format("at {}, {}", controller->name, problem);
    }
  }
  return "";
}

std::string find_diverged_backup(const Cluster& cluster) {
  for (const Slice& slice : cluster.slices) {
    for (const proto::VSwitchView& vswitch : slice.view.vswitches()) {
      const auto count_entries = [&](const std::string& name) {
        return cluster.get_switch(name)
            .read_statistics(slice.view.id(), vswitch.id())
            .entry_count();
      };
      for (const std::string& backup : vswitch.backups()) {
        if (count_entries(backup) != count_entries(vswitch.primary())) {
          return fmt::format("backup {} of vswitch {} has {} entries, and primary {} has {}",
                             backup, vswitch.id(), count_entries(backup), vswitch.primary(),
                             count_entries(vswitch.primary()));
        }
      }
    }
  }
  return "";
}

}  // namespace zinnia::simulation
