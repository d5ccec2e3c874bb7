// At feature level 2, a router delivers the packets that it has skipped when their gateway returns.

#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::redelivery_test {
namespace {

constexpr Duration kPartitionDuration = 25s;

// The parameter is whether a vswitch lies between the router and attachment 2.
class Redelivery : public ::testing::TestWithParam<bool> {
 protected:
  // Cuts off gateway 0 and the router's primary, which has undelivered outputs of two attachments.
  // Returns after its successor has skipped those of attachment 0.
  void skip_outputs() {
    scenario.cut_paths(scenario.list_hosts({0}), {&scenario.get_gateway(1), &scenario.get_host(4)},
                       20ms, PathDirection::kOutbound);
    for (const size_t source : {0, 1}) {
      tenant.start_flow(source, 2, 1000, 500us, 3ms);
    }
    scenario.run_for(4ms);
    scenario.isolate_processes({&scenario.get_host(0), &scenario.get_gateway(0)},
                               kPartitionDuration);
    for (const size_t source : {0, 1}) {
      tenant.start_flow(source, 2, 1000, 100ms, 2s);
    }
    scenario.run_for(9s);
    ASSERT_GE(tenant.get_flow(1, 2).pending_sizes.size(), 20);
    scenario.run_for(4s);
    ASSERT_THAT(tenant.get_flow(1, 2).pending_sizes, ::testing::IsEmpty());
  }

  // The tenant reports duplicates and reordering.
  void expect_complete_flow() {
    scenario.run_for(kPartitionDuration);
    EXPECT_EQ(tenant.get_flow(0, 2).delivered_count, tenant.get_flow(0, 2).sent_count);
    scenario.expect_no_violation();
  }

  void move_router(const std::vector<size_t>& host_indexes) {
    scenario.request_move(host_indexes);
    ASSERT_TRUE(scenario.wait_for_move());
  }

  Scenario scenario{{.edit_spec =
                         [](proto::SliceSpec& spec) {
                           set_mesh_topology(spec, {});
                           if (GetParam()) {
                             insert_vswitch(spec, 2);
                           }
                         },
                     .host_sites = std::vector<size_t>(8),
                     .profile = {.initial_feature_level = 2, .logs_router_literals = false}}};
  MeshTenant& tenant = scenario.mesh_tenants[0];
};

TEST_P(Redelivery, PrecedesTheLaterPacketsOfTheGateway) {
  skip_outputs();
  expect_complete_flow();
}

TEST_P(Redelivery, IsNotOvertakenBySmallPackets) {
  tenant.start_flow(0, 2, kMinFrameSize, 330us, 3ms);
  skip_outputs();
  expect_complete_flow();
}

TEST_P(Redelivery, SurvivesAMoveAndAFailover) {
  skip_outputs();
  move_router({5, 6, 7});
  scenario.run_for(2s);
  scenario.crash_processes(scenario.list_hosts({5}), 2s);
  expect_complete_flow();
}

TEST_P(Redelivery, EndsIfTheGatewayRestarts) {
  skip_outputs();
  scenario.crash_processes({&scenario.get_gateway(0)}, 1s);
  scenario.run_for(kPartitionDuration);
  const auto former_count = tenant.get_flow(0, 2).delivered_count;
  tenant.start_flow(0, 2, 1000, 1ms, 10ms);
  scenario.run_for(100ms);
  EXPECT_EQ(tenant.get_flow(0, 2).delivered_count, former_count + 10);
  scenario.expect_no_violation();
}

INSTANTIATE_TEST_SUITE_P(Receivers, Redelivery, ::testing::Bool());

}  // namespace
}  // namespace zinnia::simulation::redelivery_test
