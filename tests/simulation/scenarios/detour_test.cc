// Partitions in which a third site joins some switches of two others. The replica checker verifies
// that each view has one writer.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::detour_test {
namespace {

Processes list_site(Scenario& scenario, size_t site) {
  Processes processes;
  for (const auto& process : scenario.cluster.switches) {
    if (process->site == site) {
      processes.push_back(&*process);
    }
  }
  return processes;
}

class DetourDirection : public ::testing::TestWithParam<PathDirection> {};

TEST_P(DetourDirection, ChainCrossesCutPathWithoutControllers) {
  Scenario scenario({.chain = {.vswitch_count = 2},
                     .host_sites = {0, 0, 0, 0, 1, 1, 1, 2, 2},
                     .gateway_sites = {0, 1},
                     .profile = {.wan_delay = 10ms}});
  scenario.start_traffic(500us);
  scenario.run_for(2s);
  scenario.isolate_controllers(12s);
  scenario.cut_paths(list_site(scenario, 0), list_site(scenario, 1), 5s, GetParam());
  scenario.run_for(12s);
  scenario.expect_no_loss(300ms);
}

INSTANTIATE_TEST_SUITE_P(Detour, DetourDirection,
                         ::testing::Values(PathDirection::kBoth, PathDirection::kOutbound,
                                           PathDirection::kInbound));

TEST(Detour, MoveProvesItsPathsThroughRelays) {
  Scenario scenario({.host_sites = {0, 0, 0, 1, 1, 1, 2, 2},
                     .controller_site = 2,
                     .profile = {.wan_delay = 10ms}});
  scenario.start_traffic(500us, 1000);
  scenario.run_for(2s);
  scenario.cut_paths(list_site(scenario, 0), list_site(scenario, 1), 15s);
  scenario.request_move({3, 4, 5});
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.run_for(1s);
  scenario.expect_no_loss(300ms);
}

// No slice has a tunnel between the sites.
TEST(Detour, SiteThatOnlyLacksTheControllersIsNotRecovered) {
  Scenario scenario({.host_sites = {0, 0, 0, 1, 1, 1}, .controller_site = 1});
  scenario.start_traffic(1ms);
  scenario.run_for(15s);
  scenario.cut_paths(list_site(scenario, 0), scenario.cluster.list_controllers(), 10s);
  scenario.run_for(6s);
  proto::RecoverRequest request;
  request.set_site("site0");
  request.set_accept_state_loss(true);
  std::optional<absl::Status> status;
  scenario.cluster.controllers[0]->submit_request(
      request, [&](const ApiResponse& response) { status = response.status; });
  ASSERT_TRUE(scenario.run_until([&] { return status.has_value(); }, 3s));
  EXPECT_THAT(status->ToString(), ::testing::HasSubstr("site site0 is not lost"));
  scenario.expect_no_loss(50ms);
}

class PartialDetour : public ::testing::TestWithParam<uint64_t> {};

// Each member is in another site, and each site can relay between the other two.
TEST_P(PartialDetour, ReplicaSetHasOneWriter) {
  Scenario scenario({.seed = GetParam(),
                     .host_sites = {0, 1, 2, 0, 1, 2},
                     .gateway_sites = {0, 1},
                     .profile = {.wan_delay = 5ms}});
  Random random(GetParam());
  const auto draw_direction = [&] { return static_cast<PathDirection>(random.draw_index(3)); };
  scenario.start_traffic(1ms);
  scenario.run_for(2s);
  for (int round = 0; round < 6; ++round) {
    const size_t site = random.draw_index(3);
    scenario.cut_paths(list_site(scenario, site), list_site(scenario, (site + 1) % 3), 1500ms,
                       draw_direction());
    // A member loses the relays too, and returns through them as a deposed primary.
    scenario.run_for(random.draw_index(200) * 1ms);
    scenario.cut_paths(scenario.list_hosts({site}), list_site(scenario, (site + 2) % 3),
                       random.draw_index(500) * 1ms, draw_direction());
    scenario.run_for(2s);
  }
  scenario.expect_no_loss(1400ms);
}

INSTANTIATE_TEST_SUITE_P(Detour, PartialDetour, ::testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace zinnia::simulation::detour_test
