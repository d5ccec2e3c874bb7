// The fault events of EventRunner.
#include <absl/strings/str_join.h>

#include <algorithm>

#include "lab/console.h"
#include "lab/event_runner.h"
#include "lab/status_macros.h"
#include "lab/wait.h"
#include "spec/shard_names.h"

namespace zinnia::lab {
namespace {

using Fault = proto::Event::Fault;
using Nodes = std::vector<const NodeSpec*>;

bool is_controller(const NodeSpec* node) { return node->kind == NodeSpec::Kind::kController; }

NodeNames get_names(const Nodes& nodes) {
  NodeNames names;
  for (const NodeSpec* node : nodes) {
    names.insert(node->name);
  }
  return names;
}

NetworkRule make_rule(const proto::Event& event, const Nodes& nodes, const Nodes& peers) {
  const Fault& fault = *find_fault(event);
  NetworkRule rule{.sources = get_names(nodes),
                   .destinations = get_names(peers),
                   .is_symmetric = fault.direction() <= Fault::DIRECTION_BOTH,
                   .channels = get_channels(fault),
                   .is_blocked = event.has_partition(),
                   .impairment = fault.impairment()};
  if (fault.direction() == Fault::DIRECTION_INBOUND) {
    std::swap(rule.sources, rule.destinations);
  }
  return rule;
}

std::string describe_fault(const proto::Event& event, const Nodes& nodes, const Nodes& peers) {
  return fmt::format("{} of {}{}{}",
                     event.GetDescriptor()->FindFieldByNumber(event.action_case())->name(),
                     nodes.empty() ? "all" : absl::StrJoin(get_names(nodes), ", "),
                     peers.empty() ? "" : " towards ", absl::StrJoin(get_names(peers), ", "));
}

// The machines that can hold a replica once `lost_nodes` have ended.
size_t count_remaining_machines(const Cluster& cluster, const Nodes& lost_nodes) {
  std::set<std::string> machines;
  for (const NodeSpec& node : cluster.get_nodes()) {
    if (node.kind == NodeSpec::Kind::kSwitch && std::ranges::count(lost_nodes, &node) == 0 &&
        cluster.is_running(node.name)) {
      machines.insert(node.machine);
    }
  }
  return machines.size();
}

// Adds what `slice` loses with the process of `node`.
void add_losses(const proto::SliceView& slice, uint32_t tenant, const NodeSpec& node,
                size_t remaining_machine_count, FaultRecord& record) {
  for (const proto::VSwitchView* shard : list_shard_views(slice)) {
    if (holds_replica(*shard, node.name)) {
      record.lost_replicas.push_back(
          {tenant, shard->id(), shard->epoch(), node.name, node.machine,
           std::cmp_greater(remaining_machine_count, shard->backups_size())});
    }
  }
}

}  // namespace

absl::StatusOr<Nodes> EventRunner::select_nodes(const proto::Target& target, size_t default_count,
                                                Action& action) {
  VSwitchName name = parse_vswitch_name(target.of());
  std::vector<proto::VSwitchView> vswitches;
  if (!target.of().empty()) {
    ZINNIA_ASSIGN_OR_RETURN(vswitches, select_vswitches(name, action));
  }
  ZINNIA_ASSIGN_OR_RETURN(
      Nodes nodes, find_candidates(lab_, target, vswitches, find_latest_move(name), action.random));
  size_t count = target.count() > 0 ? target.count() : default_count;
  if (target.role() == proto::Target::ROLE_CONTROLLER_MAJORITY) {
    count = lab_.get_cluster().get_api_endpoints().size() / 2 + 1;
  }
  nodes.resize(std::min(nodes.size(), count));
  return expand_scope(lab_.get_cluster(), nodes, find_fault(*action.event)->scope());
}

FaultRecord EventRunner::make_fault_record(const proto::Event& event, const Nodes& nodes,
                                           const proto::SliceList& slices) {
  FaultRecord record{.is_kill = event.has_kill() || event.has_restart(),
                     .expects_no_loss = find_fault(event)->expect_no_loss()};
  if (!get_channels(*find_fault(event)).contains(proto::CHANNEL_TUNNEL)) {
    return record;
  }
  const bool ends_processes = event.has_kill() || event.has_crash() || event.has_restart();
  const size_t remaining_machine_count = count_remaining_machines(lab_.get_cluster(), nodes);
  for (const proto::SliceView& slice : slices.slices()) {
    const std::optional<uint32_t> id = workload_.find_tenant_id(slice.name());
    // The API lags behind a handoff, and a source holds its last outputs for a moment after it.
    const proto::MoveView move = find_latest_move({slice.name(), ""});
    const bool is_on_path = std::ranges::any_of(nodes, [&](const NodeSpec* node) {
      return is_on_packet_path(slice, node->name) ||
             (!is_finished(move) && (move.target() == node->name || move.source() == node->name));
    });
    const bool has_replica = std::ranges::any_of(
        nodes, [&](const NodeSpec* node) { return uses_switch(slice, node->name); });
    if (!id.has_value() || !(is_on_path || has_replica)) {
      continue;
    }
    record.injection.tenants.push_back(*id);
    if (!is_on_path) {
      record.backup_tenants.push_back(*id);
    }
    for (const proto::AttachmentView& attachment : slice.attachments()) {
      const bool is_movable = workload_.is_attachment_movable(*id, attachment.name());
      for (const proto::LaneView& lane : attachment.lanes()) {
        if (std::ranges::count(nodes, lane.gateway(), &NodeSpec::name) > 0) {
          record.lane_tenants.insert(*id);
          record.lane_gateways.insert(lane.gateway());
        }
      }
      if (attachment.lanes().empty() &&
          std::ranges::count(nodes, attachment.gateway(), &NodeSpec::name) > 0 &&
          (ends_processes || is_movable)) {
        (is_movable ? record.standby_tenants : record.gateway_tenants).push_back(*id);
      }
    }
    if (ends_processes) {
      for (const NodeSpec* node : nodes) {
        add_losses(slice, *id, *node, remaining_machine_count, record);
      }
    }
  }
  return record;
}

absl::Status EventRunner::check_refusals(const std::string& vswitch_name) {
  Cluster& cluster = lab_.get_cluster();
  const VSwitchName name = parse_vswitch_name(vswitch_name);
  proto::OperationRequest request;
  request.mutable_move()->set_slice(name.slice);
  request.mutable_move()->set_vswitch(name.vswitch);
  for (const NodeSpec& node : cluster.get_nodes()) {
    if (node.kind == NodeSpec::Kind::kSwitch && cluster.is_running(node.name)) {
      request.mutable_move()->set_to(node.name);
    }
  }
  for (const NodeSpec& node : cluster.get_nodes()) {
    if (!is_controller(&node) || !cluster.is_running(node.name) ||
        cluster.can_reach_quorum(node.name)) {
      continue;
    }
    const absl::Status status = lab_.get_api(node.name).start_operation(request).status();
    print_progress("move requested from {} without a quorum: {}", node.name, status.ToString());
    const std::scoped_lock lock(mutex_);
    if (status.ok()) {
      results_.violations.push_back(
          fmt::format("controller {} accepted a move without a quorum", node.name));
    } else {
      ++results_.refused_count;
    }
  }
  return lab_.get_failure();
}

absl::Status EventRunner::check_expectations(const Fault& fault, Time injection_time) {
  if (!fault.expect_refusal_of().empty()) {
    ZINNIA_RETURN_IF_ERROR(check_refusals(fault.expect_refusal_of()));
  }
  ZINNIA_RETURN_IF_ERROR(
      lab_.sleep_for(injection_time + from_seconds(fault.duration_s()) - workload_.get_time()));
  if (!fault.expect_traffic()) {
    return absl::OkStatus();
  }
  const Time now = workload_.get_time();
  const absl::Status status = lab_.wait_until([&] {
    return workload_.get_delivered_send_time() > now ? absl::OkStatus()
                                                     : absl::UnavailableError("no traffic");
  });
  if (absl::IsDeadlineExceeded(status)) {
    const std::scoped_lock lock(mutex_);
    results_.violations.push_back(
        fmt::format("traffic did not resume during the fault {{{}}}", fault.ShortDebugString()));
  }
  return lab_.get_failure();
}

absl::Status EventRunner::repair_nodes(const proto::Event& event, const Nodes& nodes) {
  Cluster& cluster = lab_.get_cluster();
  for (const NodeSpec* node : nodes) {
    if (event.has_pause()) {
      cluster.resume_node(node->name);
      continue;
    }
    if (find_fault(event)->old_disk() && is_controller(node)) {
      ZINNIA_RETURN_IF_ERROR(cluster.restore_disk(node->name));
    }
    ZINNIA_RETURN_IF_ERROR(cluster.restart_node(node->name, find_fault(event)->empty_disk()));
  }
  return absl::OkStatus();
}

absl::Status EventRunner::inject_fault(Action& action) {
  const proto::Event& event = *action.event;
  const Fault& fault = *find_fault(event);
  Cluster& cluster = lab_.get_cluster();
  const proto::SliceList& slices = action.slices.emplace(slice_monitor_.read_slices());
  Nodes nodes;
  Nodes peers;
  if (fault.has_target() || !event.has_impair()) {
    ZINNIA_ASSIGN_OR_RETURN(nodes, select_nodes(fault.target(), 1, action));
  }
  if (fault.has_peers()) {
    ZINNIA_ASSIGN_OR_RETURN(peers, select_nodes(fault.peers(), SIZE_MAX, action));
  }
  FaultRecord record = make_fault_record(event, nodes, slices);
  {
    const std::scoped_lock lock(mutex_);
    ++active_fault_count_;
  }

  std::optional<NetworkModel::RuleId> rule_id;
  record.injection.begin = workload_.get_time();
  if (event.has_partition() || event.has_impair()) {
    rule_id = cluster.get_network().add_rule(make_rule(event, nodes, peers));
  } else {
    // Also before a kill, so that the time to free memory does not widen the fault window.
    std::ranges::for_each(nodes, [&](const NodeSpec* node) { cluster.pause_node(node->name); });
  }
  record.repair_time = record.injection.end = workload_.get_time();
  if (event.has_kill() || event.has_restart()) {
    std::ranges::for_each(nodes, [&](const NodeSpec* node) { cluster.kill_node(node->name); });
  }
  record.disables_controllers =
      !cluster.has_quorum() ||
      (event.has_partition() && get_channels(fault).contains(proto::CHANNEL_CONTROL));
  const std::string description = describe_fault(event, nodes, peers);
  print_progress("{}", description);

  ZINNIA_RETURN_IF_ERROR(check_expectations(fault, record.injection.end));
  if (event.has_restart() || fault.duration_s() > 0) {
    record.is_repaired = true;
    record.repair_time = workload_.get_time();
    if (rule_id.has_value()) {
      cluster.get_network().remove_rule(*rule_id);
    } else {
      ZINNIA_RETURN_IF_ERROR(repair_nodes(event, nodes));
    }
    print_progress("repaired the {}", description);
  }
  const std::scoped_lock lock(mutex_);
  --active_fault_count_;
  results_.faults.push_back(std::move(record));
  return absl::OkStatus();
}

}  // namespace zinnia::lab
