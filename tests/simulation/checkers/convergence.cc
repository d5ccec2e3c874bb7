#include "simulation/checkers/convergence.h"

#include <absl/strings/match.h>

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

// A merge is refused during the recovery period of a shard's NAT, which outlasts every run.
bool awaits_refused_merge(const Reconciler& api, const std::string& slice_name,
                          const proto::VSwitchView& vswitch) {
  const proto::OperationList list = api.list_operations();
  return vswitch.health() == proto::HEALTH_STARTING &&
         vswitch.detail().starts_with("waiting for a merge") &&
         std::ranges::any_of(list.operations(), [&](const proto::OperationView& operation) {
           const proto::OperationRequest& request = operation.request();
           return request.idempotency_key().starts_with("automatic-resharding") &&
                  request.merge().slice() == slice_name &&
                  request.merge().vswitch() == vswitch.name() &&
                  absl::StrContains(operation.detail(), "its NAT avoids the ports");
         });
}

// `view` is not flattened.
bool has_final_health(const Reconciler& api, const proto::SliceView& view) {
  const auto is_protected = [](const auto& endpoint) {
    return endpoint.health() == proto::HEALTH_PROTECTED;
  };
  const auto awaits_merge = std::bind_front(awaits_refused_merge, std::cref(api), view.name());
  return is_protected(view) ||
         (view.health() == proto::HEALTH_STARTING &&
          std::ranges::any_of(view.vswitches(), awaits_merge) &&
          std::ranges::all_of(view.attachments(), is_protected) &&
          std::ranges::all_of(view.vswitches(), [&](const proto::VSwitchView& vswitch) {
            return is_protected(vswitch) || awaits_merge(vswitch);
          }));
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
    const bool is_health_final = has_final_health(api, view);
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
    if (!is_health_final) {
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
