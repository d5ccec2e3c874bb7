// VXLAN lanes behind a router that fragments the remote endpoint's large datagrams.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/lane_scenario.h"

namespace zinnia::simulation::fragmenting_underlay_test {
namespace {

size_t count_order_violations(size_t max_unfragmented_size) {
  LaneScenario scenario(
      {.anycast = AnycastOptions{.max_unfragmented_size = max_unfragmented_size}});
  scenario.start_traffic(100us);
  scenario.environment.run_for(1s);
  scenario.finish_run();
  return scenario.environment.get_violations().count("P2.reordering");
}

TEST(FragmentingUnderlay, KnownBugReordersTheFlowsOfAGroup) {
  ASSERT_EQ(count_order_violations(SIZE_MAX), 0);
  const size_t violation_count = count_order_violations(1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation_count, 0) << "GW-535", "GW-535");
}

}  // namespace
}  // namespace zinnia::simulation::fragmenting_underlay_test
