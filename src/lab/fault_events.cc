// The `kill`, `pause` and `restart` events of EventRunner.
#include <absl/strings/str_join.h>

#include <algorithm>

#include "lab/console.h"
#include "lab/event_runner.h"
#include "lab/status_macros.h"
#include "lab/wait.h"

namespace zinnia::lab {
namespace {

std::string join_names(const std::vector<const NodeSpec*>& nodes) {
  return absl::StrJoin(nodes, ", ",
                       [](std::string* text, const NodeSpec* node) { *text += node->name; });
}

}  // namespace

absl::StatusOr<std::vector<const NodeSpec*>> EventRunner::select_fault_targets(Action& action) {
  const proto::Event::Fault& fault = *find_fault(action.state.event);
  const proto::Target& target = fault.target();
  VSwitchName name = parse_vswitch_name(target.of());
  std::vector<proto::VSwitchView> vswitches;
  if (!target.of().empty()) {
    ZINNIA_ASSIGN_OR_RETURN(vswitches, select_vswitches(name, action.random));
  }
  ZINNIA_ASSIGN_OR_RETURN(
      auto nodes, find_candidates(lab_, target, vswitches, find_latest_move(name), action.random));
  nodes.resize(std::min<size_t>(nodes.size(), std::max(target.count(), 1U)));
  return expand_scope(lab_.get_cluster(), nodes, fault.scope());
}

absl::StatusOr<std::vector<uint32_t>> EventRunner::find_affected_tenants(
    const std::vector<const NodeSpec*>& nodes) {
  std::vector<uint32_t> tenants;
  if (std::ranges::all_of(
          nodes, [](const NodeSpec* node) { return node->kind == NodeSpec::Kind::kController; })) {
    return tenants;
  }
  ZINNIA_ASSIGN_OR_RETURN(const proto::SliceList list,
                          lab_.fetch_value([](ApiClient& api) { return api.list_slices(); }));
  for (const proto::SliceView& slice : list.slices()) {
    // A move's target may become the primary before the API says so.
    const proto::MoveView move = find_latest_move({slice.name(), ""});
    const std::optional<uint32_t> id = workload_.find_tenant_id(slice.name());
    if (id.has_value() && std::ranges::any_of(nodes, [&](const NodeSpec* node) {
          return uses_switch(slice, node->name) ||
                 (!is_finished(move) && move.target() == node->name);
        })) {
      tenants.push_back(*id);
    }
  }
  return tenants;
}

absl::Status EventRunner::inject_fault(Action& action) {
  const proto::Event& event = action.state.event;
  const proto::Event::Fault& fault = *find_fault(event);
  Cluster& cluster = lab_.get_cluster();
  ZINNIA_ASSIGN_OR_RETURN(const auto nodes, select_fault_targets(action));
  FaultRecord record;
  ZINNIA_ASSIGN_OR_RETURN(record.injection.tenants, find_affected_tenants(nodes));

  record.injection.begin = workload_.get_time();
  for (const NodeSpec* node : nodes) {
    event.has_pause() ? cluster.pause_node(node->name) : cluster.kill_node(node->name);
  }
  record.repair_time = record.injection.end = workload_.get_time();
  print_progress("{} {}", event.has_pause() ? "paused" : "killed", join_names(nodes));

  if (event.has_restart() || fault.duration_s() > 0) {
    ZINNIA_RETURN_IF_ERROR(lab_.sleep_for(from_seconds(fault.duration_s())));
    for (const NodeSpec* node : nodes) {
      if (event.has_pause()) {
        cluster.resume_node(node->name);
      } else {
        ZINNIA_RETURN_IF_ERROR(cluster.restart_node(node->name, fault.empty_disk()));
      }
    }
    record.repair_time = workload_.get_time();
    print_progress("{} {}", event.has_pause() ? "resumed" : "restarted", join_names(nodes));
  }
  const std::scoped_lock lock(mutex_);
  results_.faults.push_back(std::move(record));
  return absl::OkStatus();
}

}  // namespace zinnia::lab
