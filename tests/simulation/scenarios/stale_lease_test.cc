// A primary and a gateway that were replaced together return together.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::stale_lease_test {
namespace {

TEST(StaleLease, DeposedPrimaryDoesNotReturnTheAddressToADeposedGateway) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Scenario scenario({.seed = seed,
                       .chain = {.mobility = Mobility::kFloating},
                       .host_sites = {0, 1, 1},
                       .gateway_sites = {0, 1},
                       .controller_site = 1,
                       .profile = {.wan_delay = 25ms}});
    scenario.start_traffic(1ms);
    const Processes site{&scenario.get_gateway(0), &scenario.get_host(0)};
    scenario.isolate_processes(site, 4s);
    for (Process* process : seed % 2 == 0 ? site : Processes()) {
      scenario.start_fault(create_pause(*process), 4s);
    }
    scenario.run_for(5s);
    EXPECT_EQ(scenario.get_counter("gateway_takeovers"), 1);
    scenario.expect_no_violation();
  }
}

}  // namespace
}  // namespace zinnia::simulation::stale_lease_test
