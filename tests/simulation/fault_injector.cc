#include "simulation/fault_injector.h"

namespace zinnia::simulation {
namespace {

// Exceeds the failure timeout within a site.
constexpr Duration kMaxSuspicionDuration = 80ms;

Fault combine_faults(const Fault& first, const Fault& second) {
  return {first.description + " and " + second.description, [first, second](int step) {
            first.toggle(step);
            second.toggle(step);
          }};
}

}  // namespace

FaultInjector::FaultInjector(Simulation& simulation)
    : simulation_(simulation),
      cluster_(simulation.cluster),
      environment_(simulation.environment),
      random_(environment_.random.draw_seed()) {
  cluster_.add_observer(*this);
  schedule_random_fault();
}

void FaultInjector::schedule_random_fault() {
  environment_.schedule_action(
      random_.draw_duration(2 * environment_.profile.fault_interval), [this] {
        SimulatedSwitch& target = *random_.draw_element(cluster_.switches);
        inject_random_fault(target, *random_.draw_element(cluster_.switches));
        schedule_random_fault();
      });
}

void FaultInjector::handle_protocol_step(EndpointId vswitch_id, SimulatedSwitch* actor) {
  for (const Slice& slice : cluster_.slices) {
    const proto::VSwitchView* vswitch = slice.find_vswitch(vswitch_id);
    if (vswitch == nullptr ||
        !random_.draw_boolean(environment_.profile.targeted_fault_probability)) {
      continue;
    }
    const Switches participants = cluster_.views.list_participants(*vswitch);
    SimulatedSwitch* preferred_target = actor != nullptr ? actor : participants.front();
    do {
      SimulatedSwitch* target =
          random_.draw_boolean(0.4) ? preferred_target : random_.draw_element(participants);
      SimulatedSwitch* peer = random_.draw_boolean(0.7) ? random_.draw_element(participants)
                                                        : random_.draw_element(slice.gateways);
      environment_.schedule_action(random_.draw_scaled_duration(2us, 10ms),
                                   [this, target, peer] { inject_random_fault(*target, *peer); });
    } while (random_.draw_boolean(0.3));
  }
}

bool FaultInjector::may_crash(const SimulatedSwitch& target) const {
  return environment_.profile.allows_fault_windows ||
         (!target.is_gateway() &&
          std::ranges::all_of(simulation_.tenants,
                              [](const CheckedTenant& checked) {
                                return checked.protection.count_lost_machines() == 0;
                              }) &&
          std::ranges::all_of(simulation_.mesh_tenants, [](const MeshTenant& tenant) {
            return tenant.get_protection().count_lost_machines() == 0;
          }));
}

void FaultInjector::inject_random_fault(SimulatedSwitch& target, SimulatedSwitch& peer) {
  const Profile& profile = environment_.profile;
  if (is_stopped_ ||
      std::cmp_greater_equal(cluster_.active_fault_count, profile.max_concurrent_faults)) {
    return;
  }
  const FaultKind kind = random_.draw_element(profile.fault_kinds);
  if (kind <= FaultKind::kMachineCrash && !may_crash(target)) {
    return;
  }
  // Whatever the profile, the majority sometimes stays away for longer than traffic may wait.
  const Duration duration = kind == FaultKind::kMajorityLoss && random_.draw_boolean(0.05)
                                ? 2500ms
                                : random_.draw_scaled_duration(2ms, profile.max_fault_duration);
  ++environment_.counters[std::string("faults.") + kFaultNames[static_cast<size_t>(kind)]];
  inject_fault(cluster_,
               kind < FaultKind::kControllerCrash ? draw_switch_fault(kind, target, peer)
                                                  : draw_controller_fault(kind, target),
               duration);
}

Fault FaultInjector::draw_switch_fault(FaultKind kind, SimulatedSwitch& target,
                                       SimulatedSwitch& peer) {
  const Processes others = cluster_.list_other_processes(target);
  SimulatedSwitch& gateway = *cluster_.switches[target.index % kGatewayCount];
  switch (kind) {
    case FaultKind::kSwitchCrash:
      return create_crash(cluster_, {&target}, false);
    case FaultKind::kMachineCrash:
      return create_crash(cluster_, cluster_.list_processes([&](const Process& other) {
        return other.machine == target.machine;
      }));
    case FaultKind::kSwitchPause:
      return target.index % 2 == 0 ? create_pause(target) : create_process_stop(target);
    case FaultKind::kSwitchIsolation:
      return draw_path_fault(random_.draw_option({kCut, kDatagramCut}), {&target}, others);
    case FaultKind::kPathCut:
      return draw_path_fault(kCut, {&target}, {&peer});
    case FaultKind::kSitePartition:
      return draw_path_fault(
          kCut,
          cluster_.list_processes([&](const Process& other) { return other.site == target.site; }),
          cluster_.list_processes([&](const Process& other) { return other.site != target.site; }));
    case FaultKind::kLossBurst:
      return draw_path_fault(kLossBurst, {&target}, others);
    case FaultKind::kReducedMtu:
      return draw_path_fault(kReducedMtu, {&target},
                             random_.draw_boolean(0.5) ? others : Processes{&peer});
    case FaultKind::kSlowReader:
      return create_slow_reader(gateway);
    default:
      return create_blocked_egress(gateway);
  }
}

Fault FaultInjector::draw_controller_fault(FaultKind kind, SimulatedSwitch& target) {
  const size_t controller_index = random_.draw_index(kControllerCount);
  SimulatedController& controller = *cluster_.controllers[controller_index];
  // Selects the more severe of a kind's two variants.
  const bool is_severe = random_.draw_boolean(0.5);
  switch (kind) {
    case FaultKind::kMajorityLoss:
      return draw_majority_loss(target);
    case FaultKind::kWrongSuspicion: {
      const Fault late_reports =
          draw_path_fault(kControlDelay, {&target}, cluster_.list_controllers());
      return combine_faults(draw_wrong_suspicion(target), late_reports);
    }
    case FaultKind::kControllerCrash:
      return create_crash(cluster_, {&controller}, is_severe);
    case FaultKind::kControllerPause:
      return create_pause(controller);
    case FaultKind::kMinorityPartition:
      return combine_faults(
          create_store_partition(controller),
          draw_path_fault(kCut, {&controller},
                          is_severe ? cluster_.list_other_processes(target) : Processes()));
    case FaultKind::kWatchDelay:
      return {"watch delay of " + controller.name, [&controller, is_severe](int step) {
                controller.watch_delay_count += step;
                if (is_severe && step < 0) {
                  controller.request_snapshot();
                }
              }};
    case FaultKind::kControlDelay: {
      const Fault delay = draw_path_fault(
          kControlDelay,
          random_.draw_boolean(0.5) ? Processes{&controller} : cluster_.list_controllers(),
          {&target});
      const auto toggle_block = [&controller, &target](int step) {
        controller.post_action(
            [&controller, &target, step] { controller.set_switch_blocked(target, step > 0); });
      };
      return is_severe
                 ? combine_faults(delay, {"full send buffer of " + controller.name, toggle_block})
                 : delay;
    }
    default:
      return {fmt::format("disconnection of {} from {}", target.name, controller.name),
              [&target, controller_index](int step) {
                if (step > 0) {
                  target.post_action(
                      [&target, controller_index] { target.close_connection(controller_index); });
                }
              }};
  }
}

// A wrong suspicion comes first, so that the store often stops between the steps of a failover.
Fault FaultInjector::draw_majority_loss(SimulatedSwitch& suspect) {
  const Duration delay = random_.draw_duration(kMaxSuspicionDuration);
  const auto toggle = [this, delay](int step) {
    environment_.schedule_action(delay, [this, step] {
      for (const auto& controller : cluster_.controllers) {
        controller->minority_count += step;
      }
    });
  };
  return combine_faults(
      draw_wrong_suspicion(suspect),
      {fmt::format("after {} us loss of the store's majority", delay / 1us), toggle});
}

// The suspect's datagrams are lost for a short time, whatever the duration of the fault.
Fault FaultInjector::draw_wrong_suspicion(SimulatedSwitch& suspect) {
  const Duration duration = random_.draw_duration(kMaxSuspicionDuration);
  const Fault cut =
      create_path_fault(cluster_, kDatagramCut, {&suspect}, cluster_.list_other_processes(suspect),
                        PathDirection::kOutbound);
  return {fmt::format("{} us without datagrams from {}", duration / 1us, suspect.name),
          [this, duration, cut](int step) {
            if (step > 0) {
              cut.toggle(1);
              environment_.schedule_action(duration, [cut] { cut.toggle(-1); });
            }
          }};
}

Fault FaultInjector::draw_path_fault(PathEffect effect, const Processes& side,
                                     const Processes& others) {
  using enum PathDirection;
  return create_path_fault(cluster_, effect, side, others,
                           random_.draw_option({kOutbound, kInbound, kBoth, kBoth}));
}

}  // namespace zinnia::simulation
