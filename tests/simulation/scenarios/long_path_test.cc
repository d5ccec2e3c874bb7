// Moves and failovers with a round trip of 150 ms on a link without a bottleneck.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::long_path_test {
namespace {

constexpr Duration kOneWayDelay = 75ms;

// The parameter is the side of the distant gateway, so either the input or the output has 10 MB in
// flight.
class DistantGateway : public ::testing::TestWithParam<size_t> {
 protected:
  static ScenarioOptions create_options() {
    ScenarioOptions options{.chain = {.bits_per_s = 620'000'000},
                            .profile = {.wan_delay = kOneWayDelay, .max_flow_count = 10}};
    options.gateway_sites.at(GetParam()) = 1;
    return options;
  }

  // Rises to 560 Mbit/s.
  DistantGateway() {
    for (const Duration interval :
         {1000us, 200us, 140us, 100us, 70us, 50us, 35us, 27us, 23us, 20us}) {
      scenario.start_traffic(interval, 1400);
      scenario.run_for(300ms);
    }
  }

  Scenario scenario{create_options()};
};

// MOV-1600
TEST_P(DistantGateway, MoveWithinTheSiteKeepsTheRate) {
  scenario.request_move({3, 4, 5});
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.run_for(1s);
  scenario.expect_no_loss(kOneWayDelay + 60ms);
}

TEST_P(DistantGateway, FailoverKeepsTheRate) {
  scenario.crash_processes(scenario.list_hosts({0}), 2s);
  scenario.run_for(1500ms);
  scenario.expect_no_loss(kOneWayDelay + 220ms);
}

INSTANTIATE_TEST_SUITE_P(Sides, DistantGateway, ::testing::Values(0, 1));

// MOV-1605
TEST(LongPath, MoveOverALossyLinkCommitsAtItsFirstAttempt) {
  Scenario scenario(
      {.chain = {.bits_per_s = 1'000'000'000},
       .host_sites = {0, 0, 0, 1, 1, 1},
       .profile = {
           .wan_delay = kOneWayDelay, .burst_loss_probability = 0.02, .max_flow_count = 10}});
  scenario.start_traffic(125us, 1400);
  scenario.run_for(1s);
  Processes near_switches = scenario.list_hosts({0, 1, 2});
  near_switches.insert(near_switches.end(), {&scenario.get_gateway(0), &scenario.get_gateway(1)});
  scenario.start_fault(create_path_fault(scenario.cluster, kLossBurst,
                                         scenario.list_hosts({3, 4, 5}), near_switches),
                       8s);
  scenario.request_move({3, 4, 5});
  const Time start = scenario.environment.get_time();
  EXPECT_TRUE(scenario.wait_for_move());
  EXPECT_LT((scenario.environment.get_time() - start) / 1ms, 5000);
  scenario.expect_no_loss(1500ms);
}

}  // namespace
}  // namespace zinnia::simulation::long_path_test
