// A router's successor lacks outputs whose input only a silent sender holds.

#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::silent_sender_test {
namespace {

// The router is on hosts 0 to 2. A vswitch on hosts 4 to 6 connects it to attachment 0.
class RouterBehindAVSwitch : public ::testing::Test {
 protected:
  // Leaves the router's primary with committed outputs that attachment 2 has not received.
  RouterBehindAVSwitch() {
    scenario.cut_paths(scenario.list_hosts({0}), {&scenario.get_gateway(1)}, 20ms,
                       PathDirection::kOutbound);
    tenant.start_flow(0, 2, 1000, 500us, 3ms);
    scenario.run_for(4ms);
    scenario.crash_processes(scenario.list_hosts({0}));
    tenant.start_flow(1, 2, 1000, 100ms, 2s);
  }

  Scenario scenario{{.edit_spec =
                         [](proto::SliceSpec& spec) {
                           set_mesh_topology(spec, {});
                           insert_vswitch(spec, 0);
                         },
                     .host_sites = std::vector<size_t>(8)}};
  MeshTenant& tenant = scenario.mesh_tenants[0];
};

TEST_F(RouterBehindAVSwitch, LosesNoPacketOfAPartitionedVSwitch) {
  scenario.isolate_processes(scenario.list_hosts({4, 5, 6}), 15s);
  scenario.expect_no_violation();
  EXPECT_EQ(scenario.count_lost_packets(), 0);
}

TEST_F(RouterBehindAVSwitch, LosesNoPacketOfAGatewayBehindThatVSwitch) {
  scenario.isolate_processes({&scenario.get_host(4), &scenario.get_gateway(0)}, 15s);
  scenario.expect_no_violation();
  EXPECT_EQ(scenario.count_lost_packets(), 0);
}

TEST_F(RouterBehindAVSwitch, SkipsThePacketsOfADeadGatewayBehindThatVSwitch) {
  scenario.crash_processes({&scenario.get_host(4), &scenario.get_gateway(0)}, 15s);
  scenario.run_for(12s);
  EXPECT_THAT(tenant.get_flow(1, 2).pending_sizes, ::testing::IsEmpty());
  scenario.expect_no_violation();
}

}  // namespace
}  // namespace zinnia::simulation::silent_sender_test
