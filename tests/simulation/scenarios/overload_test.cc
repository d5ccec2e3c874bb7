// The fabric's own traffic fills a narrow link.

#include <gtest/gtest-spi.h>

#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::overload_test {
namespace {

// A ring of three routers, with every replica set in both sites, sends jumbo frames over 20 Mbit/s.
// The parameter is the depth of that link's queue.
class SaturatedLink : public ::testing::TestWithParam<Duration> {
 protected:
  void send_traffic(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      for (size_t source = 0; source < 3 && tenant.get_pending_byte_count() < 2'000'000; ++source) {
        tenant.send_packet(source, (source + 2) % 3, 9000);
      }
      scenario.run_for(10ms);
    }
  }

  uint64_t count_primary_changes() const {
    uint64_t change_count = 0;
    for (const proto::VSwitchView& vswitch : scenario.get_slice_view().vswitches()) {
      change_count += vswitch.term() - 1 + vswitch.epoch() - 1;
    }
    return change_count;
  }

  Scenario scenario{
      {.edit_spec = [](proto::SliceSpec& spec) { set_mesh_topology(spec, {.router_count = 3}); },
       .host_sites = {1, 0, 1, 0, 0, 1, 0, 1, 1, 0, 0, 1},
       .gateway_sites = {0, 1},
       .profile = {.datagram_size = 8972,
                   .jitter = 1ms,
                   .wan_bytes_per_s = 2'500'000,
                   .max_queueing_delay = GetParam()}}};
  MeshTenant& tenant = scenario.mesh_tenants[0];
};

TEST_P(SaturatedLink, ChangesFewPrimaries) {
  send_traffic(10s);
  EXPECT_LE(count_primary_changes(), 12);
  scenario.expect_no_violation();
}

INSTANTIATE_TEST_SUITE_P(Queues, SaturatedLink, ::testing::Values(5ms, 20ms));

class SaturatedShortQueue : public SaturatedLink {};

TEST_P(SaturatedShortQueue, KnownBugDropsManyDatagrams) {
  send_traffic(10s);
  const uint64_t dropped_count = scenario.get_counter("datagrams_dropped_at_bottlenecks");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(dropped_count, 15'000), "dropped_count");
}

INSTANTIATE_TEST_SUITE_P(Queues, SaturatedShortQueue, ::testing::Values(5ms));

}  // namespace
}  // namespace zinnia::simulation::overload_test
