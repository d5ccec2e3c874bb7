// Changes of the primary must work at every round trip up to kMaxUsableRtt.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::distant_backups_test {
namespace {

// The round trip between sites in milliseconds, and the site of the second backup. The primary and
// the gateways are in site 0, and the first backup is in site 1.
class DistantBackups : public ::testing::TestWithParam<std::tuple<int, size_t>> {
 protected:
  DistantBackups() {
    scenario.start_traffic(5ms);
    scenario.run_for(3s);
  }

  bool is_first_host_primary() {
    return scenario.get_vswitch_view().primary() == scenario.get_host(0).name;
  }

  Scenario scenario{{.host_sites = {0, 1, std::get<1>(GetParam())},
                     .profile = {.wan_delay = std::get<0>(GetParam()) * 500us}}};
};

TEST_P(DistantBackups, ReplaceAPrimaryThatIsCutOffFromAGateway) {
  scenario.cut_paths(scenario.list_hosts({0}), {&scenario.get_gateway(1)}, 10s);
  scenario.run_for(9s);
  EXPECT_FALSE(is_first_host_primary());
  EXPECT_EQ(scenario.get_vswitch_view().term(), 2);
  scenario.expect_no_loss(5s);
}

TEST_P(DistantBackups, ElectOnceAndReturnTheRoleAfterAPause) {
  scenario.start_fault(create_pause(scenario.get_host(0)), 5s);
  scenario.run_for(5s);
  EXPECT_FALSE(is_first_host_primary());
  EXPECT_EQ(scenario.get_vswitch_view().term(), 2);
  scenario.run_for(15s);
  EXPECT_TRUE(is_first_host_primary());
  EXPECT_EQ(scenario.get_vswitch_view().term(), 3);
  scenario.expect_no_loss(5s);
}

TEST_P(DistantBackups, TakeAHandoffWithoutAnElection) {
  scenario.request_move({1, 0, 2});
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.run_for(5s);
  EXPECT_EQ(scenario.get_vswitch_view().term(), 1);
  scenario.expect_no_loss(5s);
}

INSTANTIATE_TEST_SUITE_P(RoundTrips, DistantBackups,
                         ::testing::Values(std::tuple{220, 1}, std::tuple{300, 2},
                                           std::tuple{380, 1}, std::tuple{380, 2}));

// The backups judge the primary's loss and their own path in intervals of four round trips.
Duration measure_lossy_primary_replacement(uint64_t seed, Duration wan_delay = 30ms) {
  Scenario scenario({.seed = seed,
                     .edit_spec = [](proto::SliceSpec& spec) { spec.set_site_diversity(true); },
                     .host_sites = {0, 1, 2},
                     .profile = {.wan_delay = wan_delay, .burst_loss_probability = 0.5}});
  scenario.start_traffic(2ms);
  scenario.run_for(1s);
  SimulatedSwitch& primary = scenario.get_host(0);
  scenario.start_fault(create_path_fault(scenario.cluster, kLossBurst, {&primary},
                                         scenario.cluster.list_other_processes(primary)),
                       6s);
  const Time start_time = scenario.environment.get_time();
  EXPECT_TRUE(scenario.run_until(
      [&] { return scenario.get_vswitch_view().primary() != primary.name; }, 6s));
  const Duration delay = scenario.environment.get_time() - start_time;
  scenario.expect_no_loss(6s);
  return delay;
}

TEST(LossyPrimaryOfDistantBackups, IsReplacedWithinTwoSeconds) {
  Duration delay{};
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    delay = std::max(delay, measure_lossy_primary_replacement(seed));
  }
  EXPECT_LT(delay / 1ms, 2000);
}

TEST(LossyPrimaryOfDistantBackups, KnownBugIsReplacedLateAtARoundTripOf120Milliseconds) {
  const Duration delay = measure_lossy_primary_replacement(1, 60ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay / 1ms, 2000) << "MOV-45", "MOV-45");
}

}  // namespace
}  // namespace zinnia::simulation::distant_backups_test
