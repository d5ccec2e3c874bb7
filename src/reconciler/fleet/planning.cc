#include "reconciler/fleet/planning.h"

#include <fmt/format.h>

#include <algorithm>

#include "planner/assignment.h"
#include "planner/consolidation.h"
#include "planner/evacuation.h"
#include "planner/rebalance.h"
#include "reconciler/fleet/fleet_policy.h"

namespace zinnia::reconciler {
namespace {

using planner::Load;

// The CPU time that a backup spends on a packet's log record, relative to the primary's packet.
constexpr double kBackupCpuShare = 0.25;
// CPU load is noisy and not additive, so its limit is this far below max_utilization.
constexpr double kCpuMargin = 0.1;
// A rebalance does not move a vswitch again within this time, whatever the measurements say.
constexpr double kRebalanceCooldownS = 300;

Load convert_resources(const Resources& resources) {
  return {{static_cast<double>(resources.flows), static_cast<double>(resources.packets_per_s),
           static_cast<double>(resources.memory_bytes), 0}};
}

Load get_capacity(const proto::Hello& identity) {
  const proto::SwitchCapacity& capacity = identity.capacity();
  Load load =
      convert_resources({capacity.flows(), capacity.packets_per_s(), capacity.memory_bytes()});
  std::ranges::replace(load, 0.0, planner::kInfinity);
  load[planner::kCpu] = 1;
  return load;
}

// A spike, such as that of a state copy, counts as just under `hot_utilization`.
double get_cpu_load(const Session& session, double hot_utilization) {
  return std::min(session.cpu_utilization,
                  std::max(session.average_cpu_utilization, hot_utilization - 0.001));
}

// The planner's input, with the records that its indexes stand for.
class FleetSnapshot {
 public:
  FleetSnapshot(const Step& step, const proto::OperationRecord& operation)
      : step_(step),
        operation_(operation),
        request_(operation.view().request()),
        settings_(get_settings(step.store)) {
    const double limit = settings_.max_utilization();
    fleet_.max_utilization = {{limit, limit, limit, limit - kCpuMargin}};
    add_switches();
    for (const proto::StoreRecord* record : step.store.list_records(kVSwitchPrefix)) {
      add_vswitch(record->vswitch());
    }
    add_site_rtts();
    if (!request_.has_consolidate()) {
      attribute_cpu_load();
    }
  }

  OperationPlan build_plan() {
    planner::Plan plan;
    OperationPlan result;
    if (request_.has_drain()) {
      avoid_failed_targets();
      plan = planner::plan_evacuation(fleet_, vacated_hosts_, request_.drain().allow_degraded());
      result.vacated_switches.assign(operation_.vacated_switches().begin(),
                                     operation_.vacated_switches().end());
    } else if (request_.has_rebalance()) {
      plan = planner::plan_rebalance(fleet_, settings_.hot_utilization(),
                                     find_site(request_.rebalance().site()));
    } else {
      plan = planner::plan_consolidation(fleet_, find_site(request_.consolidate().site()));
    }
    const planner::Assignment before(fleet_);
    for (const planner::Move& move : plan.moves) {
      const proto::Placement& placement = vswitches_[move.vswitch]->placement();
      proto::PlannedMove& planned = *result.moves.Add();
      planned.set_vswitch_id(placement.vswitch_id());
      planned.set_epoch(placement.current().epoch());
      planned.set_reason(describe_reason(before, move));
      for (const planner::Index host : move.replicas) {
        planned.add_switches(identities_[host]->name());
      }
    }
    for (const planner::Index host : plan.vacated_switches) {
      result.vacated_switches.push_back(identities_[host]->name());
    }
    for (const planner::Index vswitch : plan.unplaced_vswitches) {
      result.blockers.push_back(fmt::format(
          "vswitch {}: no switch in service has the capacity, machine, site and RTT that it needs",
          step_.store.get_full_name(*vswitches_[vswitch])));
    }
    for (const planner::Index host : plan.remaining_hotspots) {
      result.blockers.push_back(
          fmt::format("{} stays hot: no switch of its site can take its load, or the load has just "
                      "been moved",
                      describe_utilization(before, host)));
    }
    return result;
  }

 private:
  static planner::Index intern_name(std::map<std::string, planner::Index>& indexes,
                                    const std::string& name) {
    return indexes.try_emplace(name, indexes.size()).first->second;
  }

  planner::Index find_site(const std::string& name) {
    return name.empty() ? planner::kNoIndex : sites_.at(name);
  }

  void add_switches() {
    const auto& vacated = operation_.vacated_switches();
    std::map<std::string, planner::Index> machines;
    for (const proto::StoreRecord* record : step_.store.list_records(kSwitchPrefix)) {
      const proto::Hello& identity = record->switch_record().identity();
      const proto::Member process = step_.state.make_member(identity.name());
      const bool is_vacated = std::binary_search(vacated.begin(), vacated.end(), identity.name());
      if (is_vacated) {
        vacated_hosts_.push_back(identities_.size());
      }
      hosts_[identity.name()] = identities_.size();
      identities_.push_back(&identity);
      // A consolidation may reconsider the switches that it has put on standby itself.
      const bool is_withheld =
          is_vacated ? request_.has_drain() : is_on_standby(step_.store, identity);
      fleet_.switches.push_back(
          {.site = intern_name(sites_, identity.site()),
           .machine = intern_name(machines, identity.machine()),
           .capacity = get_capacity(identity),
           .is_available = step_.state.get_liveness(process) == Liveness::kAlive,
           .is_cordoned = identity.gateway() || is_withheld || is_cordoned(step_.store, identity)});
    }
  }

  void add_vswitch(const proto::VSwitchRecord& record) {
    const proto::Placement& placement = record.placement();
    vswitches_.push_back(&record);
    planner::VSwitch& vswitch = fleet_.vswitches.emplace_back();
    // A restarted member is about to be replaced by a repair or a recovery.
    for (const proto::Member* member : list_replicas(placement)) {
      vswitch.replicas.push_back(hosts_.at(member->switch_name()));
      vswitch.is_pinned |= step_.state.is_gone(*member) && !request_.has_drain();
    }
    vswitch.is_pinned |= !is_idle(record) || !fleet_.switches[vswitch.replicas[0]].is_available ||
                         (request_.has_rebalance() && record.rebalanced_at_s() != 0 &&
                          step_.unix_time_s < record.rebalanced_at_s() + kRebalanceCooldownS);
    Resources demand = step_.state.get_demand(placement);
    if (request_.has_consolidate()) {
      demand.raise_to(step_.state.load_history.get_peak(step_.store, placement.vswitch_id()));
    }
    vswitch.primary_load = convert_resources(demand);
    vswitch.backup_load = convert_resources(get_backup_demand(demand));

    const proto::SliceSpec& slice = step_.store.get_slice_of(record).spec();
    vswitch.site_diversity = slice.site_diversity();
    if (!request_.has_drain()) {
      return;
    }
    const auto spec = std::ranges::find(slice.vswitches(), step_.store.get_config(record).name(),
                                        &proto::VSwitchSpec::name);
    if (spec != slice.vswitches().end() && !spec->site().empty()) {
      vswitch.required_site = intern_name(sites_, spec->site());
    }
    if (slice.max_rtt_ms() != 0) {
      vswitch.max_rtt_ms = slice.max_rtt_ms();
      for (const proto::AttachmentSpec& attachment : slice.attachments()) {
        vswitch.gateway_sites.push_back(fleet_.switches[hosts_.at(attachment.gateway())].site);
      }
    }
  }

  // Only a drain moves replicas between sites.
  void add_site_rtts() {
    fleet_.site_rtts_ms.resize(sites_.size());
    if (request_.has_drain()) {
      for (const auto& [from_name, from] : sites_) {
        fleet_.site_rtts_ms[from].resize(sites_.size());
        for (const auto& [to_name, to] : sites_) {
          fleet_.site_rtts_ms[from][to] =
              step_.state.load_history.get_site_rtt_ms(step_.store, from_name, to_name);
        }
      }
      planner::complete_site_rtts(fleet_.site_rtts_ms);
    }
  }

  // Divides each switch's measured CPU load among its replicas in proportion to their packets.
  void attribute_cpu_load() {
    std::vector<double> packet_rates(fleet_.switches.size());
    for (const planner::VSwitch& vswitch : fleet_.vswitches) {
      for (size_t index = 0; index < vswitch.replicas.size(); ++index) {
        packet_rates[vswitch.replicas[index]] +=
            vswitch.primary_load[planner::kPackets] * (index == 0 ? 1 : kBackupCpuShare);
      }
    }
    std::vector<double> cpu_loads(fleet_.switches.size());
    for (size_t host = 0; host < cpu_loads.size(); ++host) {
      const Session* session =
          step_.state.observations.find_session(identities_[host]->incarnation());
      if (session != nullptr && !identities_[host]->gateway()) {
        cpu_loads[host] = get_cpu_load(*session, settings_.hot_utilization());
      }
      fleet_.switches[host].background[planner::kCpu] = cpu_loads[host];
    }
    for (planner::VSwitch& vswitch : fleet_.vswitches) {
      const planner::Index primary = vswitch.replicas.front();
      const double cpu_load = cpu_loads[primary] * vswitch.primary_load[planner::kPackets] /
                              std::max(packet_rates[primary], 1.0);
      vswitch.primary_load[planner::kCpu] = cpu_load;
      vswitch.backup_load[planner::kCpu] = cpu_load * kBackupCpuShare;
      for (size_t index = 0; index < vswitch.replicas.size(); ++index) {
        fleet_.switches[vswitch.replicas[index]].background[planner::kCpu] -=
            vswitch.get_load(index)[planner::kCpu];
      }
    }
  }

  void avoid_failed_targets() {
    std::map<EndpointId, std::vector<planner::Index>> avoided;
    for (const uint64_t id : step_.store.list_move_ids(operation_)) {
      const proto::MoveRecord& move = *step_.store.find_move(id);
      const proto::MoveView& view = move.view();
      if (view.state() == proto::MoveView::STATE_ABORTED) {
        std::vector<std::string> names(view.backups().begin(), view.backups().end());
        names.push_back(view.target());
        for (const std::string& name : names) {
          if (name != view.source() && std::ranges::count(view.former_backups(), name) == 0) {
            avoided[move.vswitch_id()].push_back(hosts_.at(name));
          }
        }
      }
    }
    for (size_t index = 0; index < vswitches_.size(); ++index) {
      if (auto* hosts = find_value(avoided, vswitches_[index]->placement().vswitch_id())) {
        fleet_.vswitches[index].avoided_switches = std::move(*hosts);
      }
    }
  }

  std::string describe_utilization(const planner::Assignment& assignment,
                                   planner::Index host) const {
    constexpr std::array kNames{"flow capacity", "packet capacity", "memory", "CPU"};
    const auto get_share = [&](planner::Resource resource) {
      return assignment.get_usage(host)[resource] / fleet_.switches[host].capacity[resource];
    };
    const planner::Resource resource = std::ranges::max(planner::kResources, {}, get_share);
    return fmt::format("switch {} at {:.0f}% of its {}", identities_[host]->name(),
                       100 * get_share(resource), kNames.at(resource));
  }

  std::string describe_reason(const planner::Assignment& before, const planner::Move& move) const {
    const std::vector<planner::Index>& former = fleet_.vswitches[move.vswitch].replicas;
    const auto departed = std::ranges::find_if(
        former, [&](planner::Index host) { return std::ranges::count(move.replicas, host) == 0; });
    const planner::Index host = departed != former.end() ? *departed : former.front();
    if (request_.has_rebalance()) {
      return "relieves " + describe_utilization(before, host);
    }
    return fmt::format("{} switch {}", request_.has_drain() ? "drains" : "consolidates from",
                       identities_[host]->name());
  }

  const Step& step_;
  const proto::OperationRecord& operation_;
  const proto::OperationRequest& request_;
  const proto::PlannerSettings settings_;
  planner::Fleet fleet_;
  std::vector<const proto::Hello*> identities_;
  std::vector<const proto::VSwitchRecord*> vswitches_;
  std::map<std::string, planner::Index> hosts_;
  std::map<std::string, planner::Index> sites_;
  std::vector<planner::Index> vacated_hosts_;
};

}  // namespace

OperationPlan plan_operation(const Step& step, const proto::OperationRecord& operation) {
  return FleetSnapshot(step, operation).build_plan();
}

bool has_hotspot(const ClusterState& state, double hot_utilization) {
  return std::ranges::any_of(state.observations.get_sessions(), [&](const auto& entry) {
    const Session& session = entry.second;
    Resources total;
    for (const auto& [id, load] : session.loads) {
      total += load.resources;
    }
    Load usage = convert_resources(total);
    usage[planner::kCpu] = get_cpu_load(session, hot_utilization);
    return session.reachable && !session.identity.gateway() &&
           planner::compute_utilization(usage, get_capacity(session.identity)) > hot_utilization;
  });
}

}  // namespace zinnia::reconciler
