#include "simulation/checkers/liveness_checker.h"

#include <bit>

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

}  // namespace

LivenessChecker::LivenessChecker(Cluster& cluster, const Slice& slice,
                                 const ProtectionTracker& protection,
                                 const DeliveryChecker& delivery)
    : cluster_(cluster), slice_(slice), protection_(protection), delivery_(delivery) {
  cluster.add_observer(*this);
}

std::vector<LivenessChecker::Quorum> LivenessChecker::list_quorums() const {
  std::vector<Quorum> quorums{{create_mask({slice_.gateways[0]}), 1},
                              {create_mask({slice_.gateways[1]}), 1}};
  // The source of a move still carries the egress while the tenant sends to its target.
  for (size_t side = 0; side < 2; ++side) {
    if (slice_.gateways[side]->get_port_mode(slice_.get_attachment_id(side)) ==
        PortMode::kAttracting) {
      quorums.push_back({(SwitchMask{1} << kGatewayCount) - 1, kGatewayCount});
    }
  }
  for (int index = 0; index < slice_.view.vswitches_size(); ++index) {
    const proto::VSwitchView& vswitch = slice_.view.vswitches(index);
    for (Switches members :
         {cluster_.views.list_members(vswitch), cluster_.views.list_pending_members(vswitch)}) {
      // A commit always needs two machines.
      const int majority = members.empty() ? 0 : 2;
      std::erase_if(members, [&](const SimulatedSwitch* host) {
        return protection_.get_lost_machines(index).contains(host->machine);
      });
      quorums.push_back({create_mask(members), majority});
    }
  }
  return quorums;
}

std::vector<SwitchMask> LivenessChecker::list_serving_groups() const {
  const std::vector<Quorum> quorums = list_quorums();
  const std::vector<SwitchMask> impairments = list_impairments(cluster_);
  std::vector<SwitchMask> groups;
  for (SwitchMask group = 0; group < SwitchMask{1} << cluster_.switches.size(); ++group) {
    if (std::ranges::all_of(quorums,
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

void LivenessChecker::handle_tick() {
  was_protected_ |= slice_.view.health() == proto::HEALTH_PROTECTED;
  for (size_t side = 0; side < 2; ++side) {
    check_direction(side);
  }
}

void LivenessChecker::check_direction(size_t side) {
  Environment& environment = cluster_.environment;
  const Time now = environment.get_time();
  std::map<SwitchMask, Time> previous = std::exchange(serving_since_[side], {});
  const Time stall_start = delivery_.find_stall_start(side).value_or(now);
  if (!was_protected_ || !delivery_.is_established(side) || now - stall_start < kMinStallDuration) {
    return;
  }
  const Duration timeout =
      environment.profile.loss_probability > 0 ? kLossyStallTimeout : kStallTimeout;
  for (const SwitchMask group : list_serving_groups()) {
    const Time since = serving_since_[side][group] = previous.try_emplace(group, now).first->second;
    if (now - since > timeout - kMinStallDuration) {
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
