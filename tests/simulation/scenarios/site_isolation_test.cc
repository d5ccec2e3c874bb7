// A site returns after minutes, with a backlog for a chain that crosses the WAN four times.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::site_isolation_test {
namespace {

constexpr Duration kIsolationDuration = 250s;
// The audit's limit for a delay that no fault explains.
constexpr Duration kDrainTimeout = 2s;

TEST(SiteIsolation, BacklogArrivesWithinTwoSecondsOfTheReturn) {
  Scenario scenario({.chain = {.vswitch_count = 3, .bits_per_s = 1'000'000'000},
                     .host_sites = {1, 1, 1, 1, 0, 0, 0, 0, 1, 1, 1},
                     .profile = {.wan_delay = 10ms}});
  const Time return_time = scenario.environment.get_time() + kIsolationDuration;
  // 35 MB wait at `lan`, as in the audit.
  scenario.start_traffic(10ms, 1400);
  scenario.isolate_processes(scenario.list_hosts({0, 1, 2, 3, 8, 9, 10}), kIsolationDuration);
  for (const size_t primary_index : {0, 4}) {
    scenario.run_for(8s);
    scenario.crash_processes(scenario.list_hosts({primary_index}), 4s);
  }
  scenario.run_for(return_time - scenario.environment.get_time());
  const Tenant& tenant = scenario.tenants[0].tenant;
  const uint64_t sent_count = tenant.get_packets(0).size() + tenant.get_packets(1).size();
  ASSERT_GE(sent_count, scenario.get_counter("packets.delivered") + 25'000);

  EXPECT_TRUE(scenario.run_until(
      [&] { return scenario.get_counter("packets.delivered") >= sent_count; }, kDrainTimeout));
  scenario.expect_no_loss(kIsolationDuration + kDrainTimeout);
}

}  // namespace
}  // namespace zinnia::simulation::site_isolation_test
