// Open bugs that stop a slice or an operation. Each test passes only while its bug shows.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/lane_scenario.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation {
namespace {

uint64_t count_deliveries(Scenario& scenario, Duration duration) {
  const uint64_t former_count = scenario.get_counter("packets.delivered");
  scenario.run_for(duration);
  return scenario.get_counter("packets.delivered") - former_count;
}

// No controller can give gateway 1 new tickets.
TEST(DetourWithoutAController, OutlastsTheRestartsOfItsRelays) {
  Scenario scenario(
      {.host_sites = {0, 0, 0, 2, 2}, .gateway_sites = {0, 1}, .profile = {.wan_delay = 10ms}});
  scenario.start_traffic(10ms);
  scenario.run_for(2s);
  Processes core = scenario.cluster.list_controllers();
  std::ranges::copy(scenario.list_hosts({0, 1, 2}), std::back_inserter(core));
  core.push_back(&scenario.get_gateway(0));
  scenario.cut_paths(core, {&scenario.get_gateway(1)}, 60s);
  scenario.run_for(2s);
  ASSERT_GT(count_deliveries(scenario, 1s), 50);
  for (const size_t index : {3, 4}) {
    scenario.crash_processes(scenario.list_hosts({index}), 100ms);
    scenario.run_for(7s);
  }
  EXPECT_GT(count_deliveries(scenario, 1s), 50);
}

// MOV-71: a lane's restart after the last commit prevents the proof that the primary is complete.
TEST(RestartOfBothBackupsAndALane, KnownBugRaisesStateLost) {
  LaneScenario scenario({});
  scenario.start_traffic(10ms);
  scenario.environment.run_for(100ms);
  Cluster& cluster = scenario.cluster;
  const auto get_view = [&] { return *list_shard_views(scenario.get_slice_view())[0]; };
  const Switches members = cluster.views.list_members(get_view());
  ASSERT_EQ(members.size(), 3);
  inject_fault(cluster, create_crash(cluster, {members[1], members[2]}), 2s);
  inject_fault(cluster, create_crash(cluster, {&scenario.get_gateway(0)}), 20ms);
  scenario.environment.run_for(8s);
  ASSERT_EQ(scenario.get_slice_view().health(), proto::HEALTH_PROTECTED);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_view().state_lost_at_s(), 0) << "MOV-71", "MOV-71");
}

}  // namespace
}  // namespace zinnia::simulation
