// Open bugs of the data plane. Each test passes only while its bug shows.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::link_known_bug_test {
namespace {

TEST(KnownBug, LossOfTheNearBackupStallsTraffic) {
  Scenario scenario({.host_sites = {0, 0, 1},
                     .is_first_host_on_gateway_machine = true,
                     .profile = {.wan_delay = 5ms, .wan_bytes_per_s = 500'000}});
  scenario.start_traffic(500us, 1400);
  scenario.run_for(1s);
  scenario.start_traffic(20ms);
  scenario.crash_processes(scenario.list_hosts({1}));
  scenario.run_for(1s);
  scenario.stop_traffic();
  scenario.finish_run();
  ASSERT_EQ(scenario.count_lost_packets(), 0);
  const Duration delay = scenario.tenants[0].delivery.get_worst_delay();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay / 1ms, 2000) << "MOV-12", "MOV-12");
}

// The near backup takes over, and commits nothing until the distant one has caught up.
TEST(KnownBug, PauseOfThePrimaryBesideALaggingBackupStallsTraffic) {
  Scenario scenario({.host_sites = {0, 0, 1},
                     .is_first_host_on_gateway_machine = true,
                     .profile = {.wan_delay = 5ms, .wan_bytes_per_s = 500'000}});
  scenario.start_traffic(500us, 1400);
  scenario.run_for(1s);
  scenario.start_traffic(20ms);
  scenario.start_fault(create_pause(scenario.get_host(0)), 3300ms);
  scenario.run_for(1s);
  scenario.stop_traffic();
  scenario.finish_run();
  ASSERT_EQ(scenario.count_lost_packets(), 0);
  const Duration delay = scenario.tenants[0].delivery.get_worst_delay();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay / 1ms, 2000) << "MOV-402", "MOV-402");
}

// As on saturated CPUs, the members stall in turn. None of them fails.
TEST(KnownBug, SchedulingStallsCauseElections) {
  Scenario scenario({.host_sites = {0, 0, 0}});
  scenario.start_traffic(1ms);
  for (size_t stall_index = 0; stall_index < 12; ++stall_index) {
    scenario.start_fault(create_pause(scenario.get_host(stall_index % 3)), 80ms);
    scenario.run_for(100ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(scenario.get_vswitch_view().term(), 1) << "MOV-13", "MOV-13");
  scenario.expect_no_loss(500ms);
}

}  // namespace
}  // namespace zinnia::simulation::link_known_bug_test
