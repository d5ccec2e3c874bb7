#include "simulation/checkers/liveness_checker.h"

#include <bit>

#include "failover/replica.h"

namespace zinnia::simulation {
namespace {

constexpr Duration kStallTimeout = 2s;
// Under random loss, consecutive retransmissions fail and their timers back off.
constexpr Duration kLossyStallTimeout = 4s;
// Shorter waits are not examined, which saves time.
constexpr Duration kMinStallDuration = 200ms;

SwitchMask create_mask(const Switches& switches) {
  SwitchMask mask = 0;
  for (const SimulatedSwitch* host : switches) {
    mask |= SwitchMask{1} << host->index;
  }
  return mask;
}

// Returns each stopped switch, and each pair of switches with a faulty path.
std::vector<SwitchMask> list_impairments(Cluster& cluster) {
  std::vector<SwitchMask> impairments;
  for (const auto& from : cluster.switches) {
    if (!from->is_running() || from->is_egress_blocked()) {
      impairments.push_back(create_mask({from.get()}));
    }
    for (const auto& to : cluster.switches) {
      if (cluster.network.is_dropping_datagrams(*from, *to)) {
        impairments.push_back(create_mask({from.get(), to.get()}));
      }
    }
  }
  return impairments;
}

// Returns the switches that a fault separates from every working controller.
SwitchMask find_uncontrolled_switches(Cluster& cluster) {
  SwitchMask mask = ~SwitchMask{0};
  const bool has_quorum =
      2 * std::ranges::count_if(cluster.controllers,
                                &SimulatedController::is_store_member_connected) >
      std::ssize(cluster.controllers);
  for (const auto& controller : cluster.controllers) {
    for (const auto& host : cluster.switches) {
      if (controller->is_running() && controller->is_store_member_connected() && has_quorum &&
          controller->watch_delay_count == 0 &&
          !cluster.network.is_delaying_control_messages(*controller, *host) &&
          !cluster.network.is_delaying_control_messages(*host, *controller)) {
        mask &= ~create_mask({host.get()});
      }
    }
  }
  return mask;
}

// Returns the switches whose complete replica has the committed handoff to the view's epoch.
SwitchMask find_handoff_holders(Cluster& cluster, const proto::VSwitchView& vswitch) {
  Switches holders = cluster.views.list_members(vswitch);
  std::erase_if(holders, [&](SimulatedSwitch* host) {
    const Replica* replica = host->find_replica(vswitch.id());
    return replica == nullptr || replica->get_role() == proto::ReplicaStatus::ROLE_LEARNER ||
           replica->build_status().log_epoch() < vswitch.epoch();
  });
  return create_mask(holders);
}

}  // namespace

LivenessChecker::LivenessChecker(Cluster& cluster, const Slice& slice,
                                 const ProtectionTracker& protection,
                                 const DeliveryChecker& delivery)
    : cluster_(cluster), slice_(slice), protection_(protection), delivery_(delivery) {
  cluster.add_observer(*this);
}

Switches LivenessChecker::remove_lost_members(Switches members, int vswitch_index) const {
  std::erase_if(members, [&](const SimulatedSwitch* host) {
    return protection_.get_lost_machines(vswitch_index).contains(host->machine);
  });
  return members;
}

std::vector<LivenessChecker::Quorum> LivenessChecker::list_quorums() const {
  std::vector<Quorum> quorums{{create_mask({slice_.gateways[0]}), 1},
                              {create_mask({slice_.gateways[1]}), 1}};
  // The source of a move still carries the egress while the tenant sends to its target.
  for (size_t side = 0; side < 2; ++side) {
    if (slice_.gateways[side]->get_port_mode(slice_.get_attachment_id(side)) ==
        PortMode::kAnnouncing) {
      quorums.push_back({(SwitchMask{1} << kGatewayCount) - 1, kGatewayCount});
    }
  }
  for (int index = 0; index < slice_.view.vswitches_size(); ++index) {
    const proto::VSwitchView& vswitch = slice_.view.vswitches(index);
    for (const Switches& members :
         {cluster_.views.list_members(vswitch), cluster_.views.list_pending_members(vswitch)}) {
      // A commit always needs two machines.
      const int majority = members.empty() ? 0 : 2;
      quorums.push_back({create_mask(remove_lost_members(members, index)), majority});
    }
    // A new set needs the end of the log, from the old set or from a member that has it already.
    const Switches former_members = cluster_.views.list_former_members(vswitch);
    quorums.push_back({create_mask(former_members) | find_handoff_holders(cluster_, vswitch),
                       former_members.empty() ? 0 : 1});
  }
  return quorums;
}

std::vector<SwitchMask> LivenessChecker::list_serving_groups(Time stall_start) const {
  const std::vector<Quorum> quorums = list_quorums();
  const std::vector<SwitchMask> impairments = list_impairments(cluster_);
  const SwitchMask excluded =
      last_recovery_time_ >= stall_start ? find_uncontrolled_switches(cluster_) : 0;
  std::vector<SwitchMask> groups;
  for (SwitchMask group = 0; group < SwitchMask{1} << cluster_.switches.size(); ++group) {
    if ((group & excluded) == 0 &&
        std::ranges::all_of(quorums,
                            [&](const Quorum& quorum) {
                              return std::popcount(group & quorum.members) >= quorum.required_count;
                            }) &&
        std::ranges::none_of(impairments,
                             [&](SwitchMask impaired) { return (group & impaired) == impaired; })) {
      groups.push_back(group);
    }
  }
  return groups;
}

void LivenessChecker::track_isolation() {
  const auto is_separated = [&](const SimulatedSwitch& first, const SimulatedSwitch& second) {
    return &first == &second || !first.is_running() || !second.is_running() ||
           cluster_.network.is_dropping_datagrams(first, second) ||
           cluster_.network.is_dropping_datagrams(second, first);
  };
  for (int index = 0; index < slice_.view.vswitches_size(); ++index) {
    const proto::VSwitchView& vswitch = slice_.view.vswitches(index);
    const Switches members = remove_lost_members(cluster_.views.list_members(vswitch), index);
    const auto is_isolated = [&](const SimulatedSwitch* member) {
      return std::ranges::all_of(members,
                                 [&](const auto* other) { return is_separated(*member, *other); });
    };
    if (std::ranges::all_of(members, is_isolated)) {
      isolation_epochs_[index] = vswitch.epoch();
    }
    // A fence that no injected fault justifies does not count.
    if (vswitch.epoch() == isolation_epochs_[index] && vswitch.detail().starts_with("recovering")) {
      last_recovery_time_ = cluster_.environment.get_time();
    }
  }
}

void LivenessChecker::handle_tick() {
  track_isolation();
  was_protected_ |= slice_.view.health() == proto::HEALTH_PROTECTED;
  for (size_t side = 0; side < 2; ++side) {
    check_direction(side);
  }
}

void LivenessChecker::check_direction(size_t side) {
  Environment& environment = cluster_.environment;
  const Time now = environment.get_time();
  std::map<SwitchMask, Time> previous = std::exchange(serving_since_[side], {});
  const Time stall_start =
      delivery_.find_stall_start(side, DeliveryChecker::Routes::kEstablished).value_or(now);
  if (!was_protected_ || delivery_.is_last_packet_exempt(side) ||
      now - stall_start < kMinStallDuration) {
    return;
  }
  const Duration timeout =
      environment.profile.loss_probability > 0 ? kLossyStallTimeout : kStallTimeout;
  for (const SwitchMask group : list_serving_groups(stall_start)) {
    const Time since = serving_since_[side][group] = previous.try_emplace(group, now).first->second;
    // The stalls of several routes may overlap, and none of them need be long.
    if (now - since > timeout - kMinStallDuration && now - stall_start > timeout) {
      environment.report_violation(
          "liveness",
          "no packet from side {} of {} has arrived since {} us, although [{}] run and reach each "
          "other",
          side, slice_.spec.name(), stall_start / 1us,
          format_names(cluster_.list_processes(
              [&](const Process& process) { return (group >> process.index & 1) != 0; })));
      return;
    }
  }
}

}  // namespace zinnia::simulation
