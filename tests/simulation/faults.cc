#include "simulation/faults.h"

namespace zinnia::simulation {

void inject_fault(Cluster& cluster, Fault fault, Duration duration) {
  Environment& environment = cluster.environment;
  const uint64_t number = ++environment.counters["faults"];
  const auto apply_step = [&cluster, number, duration, fault = std::move(fault)](int step) {
    cluster.environment.write_trace("fault {} {}: {} for {} us", number,
                                    step > 0 ? "starts" : "ends", fault.description,
                                    duration / 1us);
    cluster.active_fault_count += step;
    cluster.repair_delaying_fault_count += fault.delays_repairs ? step : 0;
    fault.toggle(step);
  };
  apply_step(1);
  environment.schedule_action(duration, [apply_step] { apply_step(-1); });
}

Fault create_crash(const Cluster& cluster, Processes processes, bool is_silent) {
  std::erase_if(processes, [](const Process* process) { return !process->is_alive(); });
  return {fmt::format("{}crash of [{}]", is_silent ? "silent " : "", format_names(processes)),
          [processes, is_silent](int step) {
            for (Process* process : processes) {
              step > 0 ? process->crash_process(is_silent) : process->start_process();
            }
          },
          std::ranges::any_of(
              processes,
              [&](const Process* process) { return process->index >= cluster.switches.size(); }),
          processes};
}

Fault create_pause(Process& process) {
  return {"pause of " + process.name,
          [&process](int step) { step > 0 ? process.pause_process() : process.resume_process(); },
          true,
          {&process}};
}

Fault create_process_stop(Process& process) {
  return {"stop of " + process.name,
          [&process](int step) {
            process.stop_count += step;
            step > 0 ? process.pause_process() : process.resume_process();
          },
          true,
          {&process}};
}

Fault create_blocked_egress(SimulatedSwitch& gateway) {
  return {"blocked egress at " + gateway.name,
          [&gateway](int step) { step > 0 ? gateway.block_egress() : gateway.unblock_egress(); },
          false};
}

Fault create_slow_reader(SimulatedSwitch& gateway) {
  return {"slow reader at " + gateway.name,
          [&gateway](int step) { gateway.slow_reader_count += step; }, false};
}

Fault create_store_partition(SimulatedController& controller) {
  return {"store partition of " + controller.name,
          [&controller](int step) { controller.minority_count += step; }};
}

Fault create_path_fault(Cluster& cluster, PathEffect effect, const Processes& side,
                        const Processes& others, PathDirection direction) {
  std::vector<int*> counts;
  for (const Process* inner : side) {
    for (const Process* outer : others) {
      if (inner != outer && direction != PathDirection::kInbound) {
        counts.push_back(&(cluster.network.get_faults(*inner, *outer).*effect.counter));
      }
      if (inner != outer && direction != PathDirection::kOutbound) {
        counts.push_back(&(cluster.network.get_faults(*outer, *inner).*effect.counter));
      }
    }
  }
  const auto is_gateway = [&](const Process* process) {
    return process->index < cluster.environment.profile.gateway_count;
  };
  Processes targets;
  for (const auto& [near, far] : {std::tie(side, others), std::tie(others, side)}) {
    if (!std::ranges::all_of(far, is_gateway)) {
      std::ranges::copy_if(near, std::back_inserter(targets), is_gateway);
    }
  }
  constexpr std::array kArrows = {"->", "<-", "<->"};
  return {fmt::format("{} [{}] {} [{}]", effect.name, format_names(side),
                      kArrows[static_cast<size_t>(direction)], format_names(others)),
          [counts = std::move(counts)](int step) {
            for (int* count : counts) {
              *count += step;
            }
          },
          true, targets};
}

}  // namespace zinnia::simulation
