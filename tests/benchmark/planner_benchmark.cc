// The planner's time and quality. Arguments: sites, machines per site, utilization in percent.
#include <benchmark/benchmark.h>

#include "planner/consolidation.h"
#include "planner/evacuation.h"
#include "planner/random_fleet.h"
#include "planner/rebalance.h"

namespace zinnia::planner {
namespace {

// Four switches per machine, and as many vswitches as switches.
Fleet make_fleet(const benchmark::State& state) {
  return make_random_fleet(
      {.site_count = static_cast<Index>(state.range(0)),
       .machines_per_site = static_cast<Index>(state.range(1)),
       .switches_per_machine = 4,
       .vswitch_count = static_cast<Index>(state.range(0) * state.range(1) * 4),
       .utilization = static_cast<double>(state.range(2)) / 100},
      1);
}

Plan measure_planner(benchmark::State& state, const auto& plan_fleet) {
  Plan plan;
  for ([[maybe_unused]] const auto iteration : state) {
    plan = plan_fleet();
  }
  state.counters["moves"] = static_cast<double>(plan.moves.size());
  return plan;
}

void measure_consolidation(benchmark::State& state) {
  const Fleet fleet = make_fleet(state);
  const Plan plan = measure_planner(state, [&] { return plan_consolidation(fleet); });
  state.counters["used"] =
      static_cast<double>(fleet.switches.size() - plan.vacated_switches.size());
  state.counters["bound"] = static_cast<double>(compute_lower_bound(fleet));
}

void measure_rebalance(benchmark::State& state) {
  const Fleet fleet = make_fleet(state);
  const Plan plan = measure_planner(state, [&] { return plan_rebalance(fleet, 0.85); });
  state.counters["still_hot"] = static_cast<double>(plan.remaining_hotspots.size());
}

// Empties one switch in 64: a whole site if there are 64.
void measure_evacuation(benchmark::State& state) {
  Fleet fleet = make_fleet(state);
  std::vector<Index> hosts;
  for (Index host = 0; host < fleet.switches.size() / 64; ++host) {
    fleet.switches[host].is_cordoned = true;
    hosts.push_back(host);
  }
  measure_planner(state, [&] { return plan_evacuation(fleet, hosts); });
}

void add_fleet_sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->Unit(benchmark::kMillisecond);
  for (const auto& [site_count, machine_count] :
       {std::pair{64, 8}, {640, 8}, {64, 80}, {1, 512}, {1, 5120}}) {
    benchmark->Args({site_count, machine_count, 10})->Args({site_count, machine_count, 40});
  }
}

BENCHMARK(measure_consolidation)->Apply(add_fleet_sizes);
BENCHMARK(measure_rebalance)->Apply(add_fleet_sizes);
BENCHMARK(measure_evacuation)->Apply(add_fleet_sizes);

}  // namespace
}  // namespace zinnia::planner
