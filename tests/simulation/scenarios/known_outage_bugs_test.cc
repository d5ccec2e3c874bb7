// Open bugs that stop a slice or an operation. Each test passes only while its bug shows.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/lane_scenario.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::known_outage_bugs_test {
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

// MOV-505: after its cut-over, a merge that an operator has requested waits for an unavailable
// gateway.
TEST(UnavailableGateway, KnownBugBlocksAMerge) {
  Scenario scenario(
      {.edit_spec = [](proto::SliceSpec& spec) { allow_resharding(*spec.mutable_vswitches(0)); },
       .host_sites = std::vector<size_t>(8),
       .profile = {.has_parallel_routes = true}});
  scenario.submit_move(build_resharding(scenario.get_slice_view(), "v0", 2));
  ASSERT_TRUE(scenario.wait_for_move());
  scenario.start_traffic(1ms);
  scenario.run_for(100ms);
  scenario.submit_move(build_resharding(scenario.get_slice_view(), "v0", 1));
  const auto has_cut_over = [&] {
    const auto list = scenario.cluster.controllers[0]->get_reconciler().list_moves();
    return std::ranges::any_of(list.moves(), [](const proto::MoveView& move) {
      return move.resharding().is_merge() && move.state() == proto::MoveView::STATE_ARMED;
    });
  };
  for (int step_count = 0; !has_cut_over(); ++step_count) {
    ASSERT_LT(step_count, 20'000);
    scenario.run_for(50us);
  }
  scenario.isolate_processes({&scenario.get_gateway(1)}, 20s);
  scenario.stop_traffic();
  const auto has_merged = [&] { return scenario.get_counter("reshardings.merges") == 1; };
  const bool has_merged_in_outage = scenario.run_until(has_merged, 19s);
  ASSERT_TRUE(scenario.run_until(has_merged, 20s));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_merged_in_outage) << "MOV-505", "MOV-505");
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
}  // namespace zinnia::simulation::known_outage_bugs_test
