#pragma once

#include <algorithm>
#include <cmath>
#include <random>

#include "planner/assignment.h"

namespace zinnia::planner {

struct FleetShape {
  Index site_count = 1;
  Index machines_per_site = 4;
  Index switches_per_machine = 2;
  Index vswitch_count = 8;
  // The expected share of all flow capacity that is in use.
  double utilization = 0.25;
  // Packet load as a share of capacity, relative to flow load.
  double packet_weight = 0.8;
};

inline constexpr double kTestCapacity = 1e6;

// Vswitches have log-normal sizes, independent per resource, and three replicas on random machines
// of one site.
inline Fleet make_random_fleet(const FleetShape& shape, uint64_t seed) {
  std::mt19937_64 random(seed);
  Fleet fleet;
  fleet.site_rtts_ms.assign(shape.site_count, std::vector<double>(shape.site_count, 10));
  const Index machine_count = shape.site_count * shape.machines_per_site;
  for (Index host = 0; host < machine_count * shape.switches_per_machine; ++host) {
    const Index machine = host / shape.switches_per_machine;
    fleet.switches.push_back({.site = machine / shape.machines_per_site,
                              .machine = machine,
                              .capacity = {{kTestCapacity, kTestCapacity, kInfinity, 1}}});
  }
  const double mean = shape.utilization * kTestCapacity *
                      static_cast<double>(fleet.switches.size()) / shape.vswitch_count;
  // Its mean is 1.
  std::lognormal_distribution<double> size(-0.5, 1);
  for (Index index = 0; index < shape.vswitch_count; ++index) {
    VSwitch& vswitch = fleet.vswitches.emplace_back();
    vswitch.backup_load[kFlows] = std::round(std::min(size(random) * mean / 3, kTestCapacity / 2));
    vswitch.primary_load = vswitch.backup_load;
    vswitch.primary_load[kPackets] =
        std::round(std::min(size(random) * mean * shape.packet_weight, kTestCapacity / 2));
    const Index first_machine = index % shape.site_count * shape.machines_per_site;
    while (vswitch.replicas.size() < 3) {
      const Index machine = first_machine + random() % shape.machines_per_site;
      if (std::ranges::none_of(vswitch.replicas, [&](Index host) {
            return fleet.switches[host].machine == machine;
          })) {
        vswitch.replicas.push_back(machine * shape.switches_per_machine +
                                   random() % shape.switches_per_machine);
      }
    }
  }
  return fleet;
}

inline void apply_plan(const Plan& plan, Fleet& fleet) {
  for (const Move& move : plan.moves) {
    fleet.vswitches[move.vswitch].replicas = move.replicas;
  }
}

// Per site, the larger of the usable capacities that each resource needs and of three machines,
// both after the loss of one machine.
inline size_t compute_lower_bound(const Fleet& fleet) {
  std::vector<Load> totals(fleet.site_rtts_ms.size());
  for (const VSwitch& vswitch : fleet.vswitches) {
    for (size_t index = 0; index < vswitch.replicas.size(); ++index) {
      Load& total = totals[fleet.switches[vswitch.replicas[index]].site];
      total = total + vswitch.get_load(index);
    }
  }
  const double machines_per_site =
      (fleet.switches.back().machine + 1.0) / static_cast<double>(totals.size());
  double bound = 0;
  for (const Load& total : totals) {
    const double count = std::ceil(std::max(total[kFlows], total[kPackets]) /
                                   (fleet.max_utilization[kFlows] * kTestCapacity));
    bound += std::max(4.0, count + std::ceil(count / (machines_per_site - 1)));
  }
  return static_cast<size_t>(bound);
}

}  // namespace zinnia::planner
