// A move's own paths compete for the link between two sites.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::capacity_margin_test {
namespace {

// The frames alone would take 90% of the link in each direction.
TEST(CapacityMargin, AMoveThatWouldNearlyFillALinkBetweenSitesAborts) {
  Scenario scenario(
      {.chain = {.bits_per_s = 30'000'000},
       .host_sites = {0, 0, 0, 1, 1, 1},
       .profile = {.wan_delay = 2ms, .wan_bytes_per_s = 2'500'000, .max_flow_count = 10}});
  for (Duration delay{}; delay < 20s; delay += 10ms) {
    scenario.environment.schedule_action(delay, [&] {
      scenario.tenants[0].tenant.send_packets(0, 8, 1400);
      scenario.tenants[0].tenant.send_packets(1, 8, 1400);
    });
  }
  scenario.run_for(1500ms);
  scenario.request_move({3, 4, 5});
  EXPECT_FALSE(scenario.wait_for_move());
  scenario.run_for(18s);
  scenario.expect_no_loss(500ms);
}

}  // namespace
}  // namespace zinnia::simulation::capacity_margin_test
