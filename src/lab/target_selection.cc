#include "lab/target_selection.h"

#include <algorithm>
#include <set>

#include "lab/status_macros.h"
#include "spec/shard_names.h"

namespace zinnia::lab {
namespace {

using Names = std::set<std::string>;

Names find_switches_without_replica(const std::vector<NodeSpec>& nodes,
                                    const std::vector<proto::VSwitchView>& vswitches) {
  Names used_machines;
  for (const NodeSpec& node : nodes) {
    for (const proto::VSwitchView& vswitch : vswitches) {
      if (holds_replica(vswitch, node.name)) {
        used_machines.insert(node.machine);
      }
    }
  }
  Names names;
  for (const NodeSpec& node : nodes) {
    if (node.kind == NodeSpec::Kind::kSwitch && !used_machines.contains(node.machine)) {
      names.insert(node.name);
    }
  }
  return names;
}

absl::StatusOr<Names> find_store_leader(Lab& lab) {
  Names names;
  ZINNIA_RETURN_IF_ERROR(lab.wait_until([&]() -> absl::Status {
    ZINNIA_ASSIGN_OR_RETURN(const proto::ClusterStatus status, lab.get_api().get_status());
    for (const auto& controller : status.controllers()) {
      if (controller.store_leader() && lab.get_cluster().is_running(controller.name())) {
        names.insert(controller.name());
      }
    }
    return names.empty() ? absl::UnavailableError("the store has no leader") : absl::OkStatus();
  }));
  return names;
}

absl::StatusOr<Names> find_names_by_role(Lab& lab, proto::Target::Role role,
                                         const std::vector<proto::VSwitchView>& vswitches,
                                         const proto::MoveView& latest_move) {
  const std::vector<NodeSpec>& nodes = lab.get_cluster().get_nodes();
  Names names;
  switch (role) {
    case proto::Target::ROLE_PRIMARY:
      for (const proto::VSwitchView& vswitch : vswitches) {
        names.insert(vswitch.primary());
      }
      return names;
    case proto::Target::ROLE_BACKUP:
      for (const proto::VSwitchView& vswitch : vswitches) {
        names.insert(vswitch.backups().begin(), vswitch.backups().end());
      }
      return names;
    case proto::Target::ROLE_NO_REPLICA:
      return find_switches_without_replica(nodes, vswitches);
    case proto::Target::ROLE_SOURCE:
      return Names{latest_move.source()};
    case proto::Target::ROLE_TARGET:
      return Names{latest_move.target()};
    case proto::Target::ROLE_STORE_LEADER:
      return find_store_leader(lab);
    default:
      for (const NodeSpec& node : nodes) {
        if (role == proto::Target::ROLE_UNSPECIFIED || node.kind == NodeSpec::Kind::kController) {
          names.insert(node.name);
        }
      }
      return names;
  }
}

}  // namespace

absl::StatusOr<std::vector<const NodeSpec*>> find_candidates(
    Lab& lab, const proto::Target& target, const std::vector<proto::VSwitchView>& vswitches,
    const proto::MoveView& latest_move, Random& random) {
  ZINNIA_ASSIGN_OR_RETURN(const Names names,
                          find_names_by_role(lab, target.role(), vswitches, latest_move));
  std::vector<const NodeSpec*> candidates;
  for (const NodeSpec& node : lab.get_cluster().get_nodes()) {
    if (names.contains(node.name) && matches_pattern(target.name(), node.name) &&
        matches_pattern(target.site(), node.site) && lab.get_cluster().is_running(node.name)) {
      candidates.push_back(&node);
    }
  }
  if (candidates.empty()) {
    return absl::NotFoundError("no running process matches {" + target.ShortDebugString() + "}");
  }
  std::ranges::shuffle(candidates, random);
  return candidates;
}

std::vector<const NodeSpec*> expand_scope(const Cluster& cluster,
                                          const std::vector<const NodeSpec*>& nodes,
                                          proto::Event::Fault::Scope scope) {
  std::vector<const NodeSpec*> members;
  for (const NodeSpec& member : cluster.get_nodes()) {
    if (cluster.is_running(member.name) && std::ranges::any_of(nodes, [&](const NodeSpec* node) {
          return shares_failure_domain(member, *node, scope);
        })) {
      members.push_back(&member);
    }
  }
  return members;
}

bool holds_replica(const proto::VSwitchView& vswitch, const std::string& switch_name) {
  return vswitch.primary() == switch_name || std::ranges::count(vswitch.backups(), switch_name) > 0;
}

bool is_on_packet_path(const proto::SliceView& slice, const std::string& switch_name) {
  return std::ranges::count(list_shard_views(slice), switch_name, &proto::VSwitchView::primary) >
             0 ||
         std::ranges::any_of(slice.attachments(), [&](const proto::AttachmentView& view) {
           return view.gateway() == switch_name ||
                  std::ranges::count(view.lanes(), switch_name, &proto::LaneView::gateway) > 0;
         });
}

bool uses_switch(const proto::SliceView& slice, const std::string& switch_name) {
  return std::ranges::any_of(
             list_shard_views(slice),
             [&](const auto* shard) { return holds_replica(*shard, switch_name); }) ||
         is_on_packet_path(slice, switch_name);
}

}  // namespace zinnia::lab
