// Open bugs of the data plane. Each test passes only while its bug shows.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation {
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

}  // namespace
}  // namespace zinnia::simulation
