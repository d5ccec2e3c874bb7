#include "simulation/fault_injector.h"

#include "reconciler/state/records.h"
#include "reconciler/timeouts.h"

namespace zinnia::simulation {
namespace {

using PathFaults = Network::PathFaults;

auto create_pause(Process& process) {
  return [&process](int step) { step > 0 ? process.pause_process() : process.resume_process(); };
}

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster)
    : cluster_(cluster), environment_(cluster.environment), random_(environment_.random) {
  schedule_random_fault();
}

void FaultInjector::schedule_random_fault() {
  environment_.schedule_action(
      random_.draw_duration(2 * environment_.profile.fault_interval), [this] {
        SimulatedSwitch& fault_target = *random_.draw_element(cluster_.switches);
        inject_fault(fault_target, *random_.draw_element(cluster_.switches));
        schedule_random_fault();
      });
}

// The first report of an epoch comes from the source as it hands off, or from a recovered primary.
void FaultInjector::handle_report(const SimulatedSwitch&, const proto::SwitchMessage& message) {
  for (const proto::VSwitchStatus& status : message.vswitches()) {
    Epoch& epoch = reported_epochs_[status.vswitch_id()];
    if (status.log_epoch() > epoch) {
      epoch = status.log_epoch();
      schedule_targeted_fault(cluster_.store.get_vswitch(status.vswitch_id()).placement());
    }
  }
}

void FaultInjector::handle_transaction(const std::vector<RecordWrite>& writes) {
  for (const RecordWrite& write : writes) {
    const proto::Placement& before = write.before.vswitch().placement();
    const proto::Placement& after = write.after.vswitch().placement();
    if (before.phase() != after.phase() || reconciler::get_announced_set(before).epoch() !=
                                               reconciler::get_announced_set(after).epoch()) {
      schedule_targeted_fault(after);
    }
  }
}

void FaultInjector::schedule_targeted_fault(const proto::Placement& placement) {
  if (!placement.has_current() ||
      !random_.draw_boolean(environment_.profile.targeted_fault_probability)) {
    return;
  }
  // The primaries are listed twice, which doubles their probability.
  reconciler::MemberList members = reconciler::list_named_members(placement);
  for (const proto::ReplicaSet* set : {&placement.current(), &placement.pending()}) {
    if (!set->members().empty()) {
      members.push_back(&set->members(0));
    }
  }
  do {
    SimulatedSwitch& fault_target = cluster_.get_switch(*random_.draw_element(members));
    SimulatedSwitch& peer =
        random_.draw_boolean(0.7)
            ? cluster_.get_switch(*random_.draw_element(members))
            : *random_.draw_element(cluster_.get_slice(placement.slice_id()).gateways);
    environment_.schedule_action(
        random_.draw_scaled_duration(2us, 10ms),
        [this, &fault_target, &peer] { inject_fault(fault_target, peer); });
  } while (random_.draw_boolean(0.3));
}

void FaultInjector::inject_fault(SimulatedSwitch& fault_target, SimulatedSwitch& peer) {
  const Profile& profile = environment_.profile;
  if (is_stopped_ || active_fault_count_ >= profile.max_concurrent_faults) {
    return;
  }
  const FaultKind kind = random_.draw_element(profile.fault_kinds);
  // Whatever the profile, the majority sometimes stays away for longer than traffic may wait.
  const Duration duration = kind == FaultKind::kMajorityLoss && random_.draw_boolean(0.05)
                                ? 2500ms
                                : random_.draw_scaled_duration(2ms, profile.max_fault_duration);
  const char* name = kFaultNames[static_cast<size_t>(kind)];
  const uint64_t number = ++environment_.counters["faults"];
  ++environment_.counters[std::string("faults.") + name];
  environment_.write_trace("fault {} starts: {} for {} us, fault_target {}, peer {}", number, name,
                           duration / 1us, fault_target.name, peer.name);
  Toggle toggle = kind < FaultKind::kControllerCrash
                      ? create_switch_fault(kind, fault_target, peer)
                      : create_controller_fault(kind, fault_target, peer);
  toggle(1);
  ++active_fault_count_;
  environment_.schedule_action(duration, [this, number, toggle = std::move(toggle)] {
    environment_.write_trace("fault {} ends", number);
    toggle(-1);
    --active_fault_count_;
  });
}

FaultInjector::Toggle FaultInjector::create_switch_fault(FaultKind kind,
                                                         SimulatedSwitch& fault_target,
                                                         SimulatedSwitch& peer) {
  const Processes others =
      list_processes([&](const Process& other) { return &other != &fault_target; });
  switch (kind) {
    case FaultKind::kSwitchCrash:
      return create_crash(list_processes([&](const Process& other) {
        return other.index < cluster_.switches.size() &&
               cluster_.switches[other.index]->machine == fault_target.machine;
      }));
    case FaultKind::kSwitchPause:
      return create_pause(fault_target);
    case FaultKind::kPacketThreadStall:
      return [&fault_target](int step) {
        step > 0 ? fault_target.start_stall() : fault_target.end_stall();
      };
    case FaultKind::kSwitchIsolation:
      return create_path_fault(
          {&fault_target}, others,
          random_.draw_option({&PathFaults::cut_count, &PathFaults::datagram_cut_count}));
    case FaultKind::kPathCut:
      return create_path_fault({&fault_target}, {&peer}, &PathFaults::cut_count);
    case FaultKind::kSitePartition:
      return create_path_fault(
          list_processes([&](const Process& other) { return other.site == fault_target.site; }),
          list_processes([&](const Process& other) { return other.site != fault_target.site; }),
          &PathFaults::cut_count);
    case FaultKind::kLossBurst:
      return create_path_fault({&fault_target}, others, &PathFaults::loss_burst_count);
    default:
      return [&gateway = *cluster_.switches[fault_target.index % kGatewayCount]](int step) {
        step > 0 ? gateway.block_egress() : gateway.unblock_egress();
      };
  }
}

FaultInjector::Toggle FaultInjector::create_controller_fault(FaultKind kind,
                                                             SimulatedSwitch& fault_target,
                                                             SimulatedSwitch& peer) {
  if (kind == FaultKind::kMajorityLoss) {
    return create_majority_loss(fault_target, peer);
  }
  if (kind == FaultKind::kStaleSuspicion) {
    return create_stale_suspicion(fault_target, peer);
  }
  const size_t controller_index = random_.draw_index(kControllerCount);
  SimulatedController& controller = *cluster_.controllers[controller_index];
  environment_.write_trace("the fault affects {}", controller.name);
  switch (kind) {
    case FaultKind::kControllerCrash:
      return create_crash({&controller});
    case FaultKind::kControllerPause:
      return create_pause(controller);
    case FaultKind::kMinorityPartition: {
      // In half of the cases the replica also loses every switch except `fault_target`.
      const bool is_isolated = random_.draw_boolean(0.5);
      const Processes lost = list_processes(
          [&](const Process& other) { return is_isolated && &other != &fault_target; });
      return [&controller,
              cut = create_path_fault({&controller}, lost, &PathFaults::cut_count)](int step) {
        controller.minority_count += step;
        cut(step);
      };
    }
    case FaultKind::kWatchDelay:
      return [&controller, is_compacted = random_.draw_boolean(0.3)](int step) {
        controller.watch_delay_count += step;
        if (is_compacted && step < 0) {
          controller.request_snapshot();
        }
      };
    case FaultKind::kControlDelay: {
      const Processes delayed =
          random_.draw_boolean(0.5) ? Processes{&controller} : list_controllers();
      return [&controller, &fault_target, is_blocking = random_.draw_boolean(0.5),
              delay = create_path_fault(delayed, {&fault_target},
                                        &PathFaults::control_delay_count)](int step) {
        delay(step);
        if (is_blocking) {
          controller.post_action([&controller, &fault_target, step] {
            controller.set_switch_blocked(fault_target, step > 0);
          });
        }
      };
    }
    default:
      return [&fault_target, controller_index](int step) {
        if (step > 0) {
          fault_target.post_action([&fault_target, controller_index] {
            fault_target.close_connection(controller_index);
          });
        }
      };
  }
}

// A false suspicion comes first, so that the store often stops between the steps of a recovery.
FaultInjector::Toggle FaultInjector::create_majority_loss(SimulatedSwitch& suspect,
                                                          SimulatedSwitch& reporter) {
  const Duration delay = reconciler::kSuspectAnswerTimeout +
                         random_.draw_duration(6 * environment_.profile.store_delay);
  return [this, delay, suspicion = create_stale_suspicion(suspect, reporter)](int step) {
    if (step > 0) {
      suspicion(1);
      environment_.schedule_action(delay, [suspicion] { suspicion(-1); });
    }
    environment_.schedule_action(delay, [this, step] {
      for (const auto& controller : cluster_.controllers) {
        controller->minority_count += step;
      }
    });
  };
}

// As after a partition: the reporter's connections recover before those of the healthy suspect.
FaultInjector::Toggle FaultInjector::create_stale_suspicion(SimulatedSwitch& suspect,
                                                            SimulatedSwitch& reporter) {
  return [&suspect, &reporter,
          delay = create_path_fault({&suspect}, list_controllers(),
                                    &PathFaults::control_delay_count)](int step) {
    if (step > 0) {
      reporter.report_false_suspicion(suspect);
    }
    delay(step);
  };
}

FaultInjector::Toggle FaultInjector::create_crash(Processes processes) {
  std::erase_if(processes, [](const Process* process) { return !process->is_alive(); });
  return [processes = std::move(processes), is_silent = random_.draw_boolean(0.5)](int step) {
    for (Process* process : processes) {
      step > 0 ? process->crash_process(is_silent) : process->start_process();
    }
  };
}

FaultInjector::Toggle FaultInjector::create_path_fault(const Processes& side,
                                                       const Processes& others,
                                                       PathCounter counter) {
  const std::string_view direction = random_.draw_option({"outbound", "inbound", "both", "both"});
  environment_.write_trace("the fault's direction is {}", direction);
  std::vector<int*> counts;
  for (const Process* inner : side) {
    for (const Process* outer : others) {
      if (direction != "inbound") {
        counts.push_back(&(cluster_.network.get_faults(*inner, *outer).*counter));
      }
      if (direction != "outbound") {
        counts.push_back(&(cluster_.network.get_faults(*outer, *inner).*counter));
      }
    }
  }
  return [counts = std::move(counts)](int step) {
    for (int* count : counts) {
      *count += step;
    }
  };
}

FaultInjector::Processes FaultInjector::list_processes(
    const std::function<bool(const Process&)>& predicate) const {
  Processes processes;
  for (const auto& process : cluster_.switches) {
    processes.push_back(process.get());
  }
  for (const auto& process : cluster_.controllers) {
    processes.push_back(process.get());
  }
  std::erase_if(processes, [&](const Process* process) { return !predicate(*process); });
  return processes;
}

FaultInjector::Processes FaultInjector::list_controllers() const {
  return list_processes(
      [&](const Process& other) { return other.index >= cluster_.switches.size(); });
}

}  // namespace zinnia::simulation
