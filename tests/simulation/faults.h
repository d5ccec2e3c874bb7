#pragma once

// The faults that the random injector and the scripted scenarios share.

#include "simulation/cluster.h"

namespace zinnia::simulation {

struct Fault {
  std::string description;
  // Is called with 1 when the fault starts and with -1 when it ends.
  std::function<void(int step)> toggle;
  // False if the controllers can still replace a lost replica in the usual time.
  bool delays_repairs = true;
  // The processes that stop, or the gateways that lose a path to a host or a controller.
  Processes targets;
};

enum class PathDirection { kOutbound, kInbound, kBoth };

struct PathEffect {
  const char* name;
  int Network::PathFaults::* counter;
};
inline constexpr PathEffect kCut{"cut", &Network::PathFaults::cut_count};
inline constexpr PathEffect kDatagramCut{"datagram cut", &Network::PathFaults::datagram_cut_count};
inline constexpr PathEffect kLossBurst{"loss burst", &Network::PathFaults::loss_burst_count};
inline constexpr PathEffect kReducedMtu{"reduced MTU", &Network::PathFaults::reduced_mtu_count};
inline constexpr PathEffect kControlDelay{"control delay",
                                          &Network::PathFaults::control_delay_count};

// Starts `fault` now and ends it after `duration`.
void inject_fault(Cluster& cluster, Fault fault, Duration duration);

// The processes restart when the fault ends. Those that have already crashed are left alone.
Fault create_crash(const Cluster& cluster, Processes processes, bool is_silent = true);
// As of a virtual machine, whose kernel pauses too.
Fault create_pause(Process& process);
// As by SIGSTOP.
Fault create_process_stop(Process& process);
Fault create_blocked_egress(SimulatedSwitch& gateway);
Fault create_slow_reader(SimulatedSwitch& gateway);
// Cuts the controller off from the store's majority.
Fault create_store_partition(SimulatedController& controller);
// `direction` is relative to `side`.
Fault create_path_fault(Cluster& cluster, PathEffect effect, const Processes& side,
                        const Processes& others, PathDirection direction = PathDirection::kBoth);

}  // namespace zinnia::simulation
