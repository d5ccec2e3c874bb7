// Moves of adjacent vswitches.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::adjacent_moves_test {
namespace {

// The first move is armed, and its source then has no controller. The second may not commit to a
// switch that is cut off from the first one's target.
TEST(AdjacentMoves, TargetMustReachTheTargetOfADisconnectedNeighbor) {
  for (const bool is_cut : {false, true}) {
    SCOPED_TRACE(is_cut ? "cut" : "not cut");
    Scenario scenario({.chain = {.vswitch_count = 2}, .host_sites = std::vector<size_t>(8)});
    scenario.start_traffic(5ms);
    if (is_cut) {
      scenario.cut_paths(scenario.list_hosts({3}), scenario.list_hosts({7}), 20s);
    }
    // The move stays armed until its target reaches the gateway.
    scenario.cut_paths(scenario.list_hosts({3}), {&scenario.get_gateway(0)}, 10s);
    scenario.request_move({3, 1, 2}, 0);
    scenario.run_for(200ms);
    scenario.cut_paths(scenario.list_hosts({0}), scenario.cluster.list_controllers(), 15s);
    scenario.run_for(4s);
    scenario.request_move({7, 5, 6}, 1);
    EXPECT_EQ(scenario.wait_for_move(), !is_cut);
    scenario.expect_no_loss(1s);
  }
}

TEST(AdjacentMoves, RollbackOutlastsABriefCutBetweenSourceAndTarget) {
  Scenario scenario({.chain = {.vswitch_count = 4}, .host_sites = std::vector<size_t>(16)});
  scenario.request_move({0, 1, 2}, std::nullopt);
  scenario.run_for(2s);
  scenario.start_traffic(5ms);
  const auto count_primaries = [&](size_t host_index) {
    return std::ranges::count(scenario.get_slice_view().vswitches(),
                              scenario.get_host(host_index).name, &proto::VSwitchView::primary);
  };
  ASSERT_EQ(count_primaries(0), 4);
  scenario.request_move({3, 1, 2}, std::nullopt);
  ASSERT_TRUE(scenario.run_until([&] { return count_primaries(3) >= 2; }, 5s));
  scenario.cut_paths(scenario.list_hosts({0}), scenario.list_hosts({3}), 3s);
  scenario.cancel_move();
  scenario.run_for(12s);
  EXPECT_EQ(count_primaries(0), 4);
  scenario.expect_no_loss(4s);
}

}  // namespace
}  // namespace zinnia::simulation::adjacent_moves_test
