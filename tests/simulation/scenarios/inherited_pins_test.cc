// After a change of its term, a primary pins only the input that its edits need.

#include "base/failover_timeouts.h"
#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::inherited_pins_test {
namespace {

// Attachment 3 of the first router is idle, and the only one on gateway 1. Backups are remote.
ScenarioOptions create_options(size_t router_count) {
  return {
      .chain = {.bits_per_s = 400'000'000},
      .edit_spec =
          [=](proto::SliceSpec& spec) { set_mesh_topology(spec, {router_count, {0, 0, 0, 1}}); },
      .host_sites = {0, 1, 1, 0, 0, 1, 1, 0, 0, 1, 1}};
}

// Returns `wait_time` after the host with `expected_host_index` has started a later term.
void pause_primary(Scenario& scenario, Duration wait_time, size_t expected_host_index) {
  scenario.start_fault(create_pause(scenario.get_host(0)), 100ms);
  const auto has_started_term = [&] {
    const auto view = scenario.get_vswitch_view();
    return view.term() > 1 && view.primary() == scenario.get_host(expected_host_index).name;
  };
  EXPECT_TRUE(scenario.run_until(has_started_term, 700ms));
  scenario.run_for(wait_time);
  EXPECT_EQ(scenario.get_vswitch_view().primary(), scenario.get_host(expected_host_index).name);
  EXPECT_GT(scenario.get_vswitch_view().term(), 1);
  EXPECT_EQ(scenario.get_vswitch_view().health(), proto::HEALTH_DEGRADED);
}

TEST(InheritedPins, KeepTheInputForASuccessor) {
  Scenario scenario(create_options(1));
  scenario.environment.profile.wan_bytes_per_s = 1'000'000;
  scenario.start_fault(create_blocked_egress(scenario.get_gateway(0)), 2s);
  scenario.mesh_tenants[0].start_flow(0, 2, 9000, 200us, 40ms);
  scenario.run_for(100ms);
  // The elected backup does not reach gateway 1, and returns the role before it has the outputs.
  scenario.cut_paths(scenario.list_hosts({1, 2}), {scenario.cluster.switches[1].get()}, 700ms);
  pause_primary(scenario, kFreeingTimeout + 20ms, 0);
  scenario.crash_processes(scenario.list_hosts({0}));
  scenario.expect_no_violation();
  EXPECT_EQ(scenario.count_lost_packets(), 0);
}

}  // namespace
}  // namespace zinnia::simulation::inherited_pins_test
