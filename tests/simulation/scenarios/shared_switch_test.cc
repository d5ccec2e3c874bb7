// Linked vswitches whose primaries share a switch.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::shared_switch_test {
namespace {

ScenarioOptions create_options(uint64_t seed) {
  return {.seed = seed, .chain = {.vswitch_count = 2}, .host_sites = std::vector<size_t>(8)};
}

void move_chain_to_first_host(Scenario& scenario) {
  scenario.request_move({0, 1, 2}, std::nullopt);
  ASSERT_TRUE(scenario.wait_for_move());
  scenario.run_for(1s);
}

// Packets arrive faster than records commit, so at each of these instants some have committed in
// the first vswitch and not in the second. The first one's output is then on no surviving switch.
TEST(SharedSwitch, BothSuccessorsRebuildTheirPacketsFromTheGatewaysCopy) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario(create_options(seed));
    move_chain_to_first_host(scenario);
    ASSERT_EQ(scenario.get_vswitch_view(0).primary(), scenario.get_host(0).name);
    ASSERT_EQ(scenario.get_vswitch_view(1).primary(), scenario.get_host(0).name);
    scenario.start_traffic(50us, 100);
    scenario.run_for(20ms + seed * 17us);
    scenario.crash_processes(scenario.list_hosts({0}));
    scenario.run_for(50ms);
    scenario.start_traffic(5ms);
    scenario.run_for(2s);
    EXPECT_NE(scenario.get_vswitch_view(0).primary(), scenario.get_host(0).name);
    scenario.expect_no_loss(100ms);
  }
}

TEST(SharedSwitch, OneVSwitchMovesAloneUnderLoadAndStays) {
  Scenario scenario(create_options(1));
  move_chain_to_first_host(scenario);
  scenario.start_traffic(1ms);
  const proto::VSwitchView neighbor = scenario.get_vswitch_view(0);
  scenario.request_move({4}, 1);
  ASSERT_TRUE(scenario.wait_for_move());
  scenario.start_traffic(100ms);
  // Longer than an automatic return waits.
  scenario.run_for(90s);
  EXPECT_EQ(scenario.get_vswitch_view(1).primary(), scenario.get_host(4).name);
  EXPECT_EQ(scenario.get_vswitch_view(0).primary(), neighbor.primary());
  EXPECT_EQ(scenario.get_vswitch_view(0).epoch(), neighbor.epoch());
  scenario.expect_no_loss(20ms);
}

}  // namespace
}  // namespace zinnia::simulation::shared_switch_test
