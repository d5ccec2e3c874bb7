// A router's packets neither wait for a silent gateway, nor are lost to a timer.

#include <gtest/gtest-spi.h>

#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::router_outputs_test {
namespace {

constexpr uint64_t kNarrowBytesPerSecond = 2'500'000;

// The primaries and gateway 0 are in site 0, and everything else is in site 1.
ScenarioOptions create_options(bool has_egress_vswitch = false) {
  return {.edit_spec =
              [=](proto::SliceSpec& spec) {
                set_mesh_topology(spec, {.gateway_indexes = {0, 1, 1, 0}});
                spec.set_site_diversity(true);
                if (has_egress_vswitch) {
                  insert_vswitch(spec, 2);
                }
              },
          .host_sites = {0, 1, 1, 1, 0, 1, 1},
          .gateway_sites = {0, 1},
          .controller_site = 1,
          .profile = {.wan_delay = 5ms}};
}

void isolate_site(Scenario& scenario, Duration duration) {
  scenario.isolate_processes(
      {&scenario.get_host(0), &scenario.get_host(4), &scenario.get_gateway(0)}, duration);
}

void expect_no_lost_packet(Scenario& scenario) {
  scenario.expect_no_violation();
  EXPECT_EQ(scenario.count_lost_packets(), 0);
}

// For one second, five times more passes within site 0 than the backups could receive.
void overload_router(Scenario& scenario) {
  scenario.environment.profile.wan_bytes_per_s = kNarrowBytesPerSecond;
  scenario.mesh_tenants[0].start_flow(0, 3, 9000, 1500us, 1s);
}

TEST(RouterOutputs, SurviveACutOfThePrimaryAndAGatewayAfterAPacketHasTurnedBack) {
  Scenario scenario({.edit_spec = [](proto::SliceSpec& spec) { set_mesh_topology(spec, {}); },
                     .host_sites = std::vector<size_t>(8)});
  MeshTenant& tenant = scenario.mesh_tenants[0];
  scenario.cut_paths(scenario.list_hosts({0}), {&scenario.get_gateway(1)}, 20ms,
                     PathDirection::kOutbound);
  tenant.start_flow(0, 2, 1000, 500us, 3ms);
  scenario.run_for(3ms);
  tenant.start_flow(0, 0, 1000, 1ms, 1ms);
  scenario.run_for(1ms);
  scenario.isolate_processes({&scenario.get_host(0), &scenario.get_gateway(0)}, 12s);
  tenant.start_flow(1, 2, 1000, 100ms, 2s);
  scenario.run_for(15s);
  expect_no_lost_packet(scenario);
}

TEST(RouterOutputs, KeepFlowingInTheRemainingSite) {
  for (const bool has_egress_vswitch : {false, true}) {
    SCOPED_TRACE(fmt::format("has_egress_vswitch {}", has_egress_vswitch));
    Scenario scenario(create_options(has_egress_vswitch));
    MeshTenant& tenant = scenario.mesh_tenants[0];
    tenant.start_flow(0, 0, 1000, 3ms, 1s);
    for (const size_t source : {0, 1}) {
      tenant.start_flow(source, 2, 1000, 1ms, 1s);
    }
    scenario.run_for(500ms);
    isolate_site(scenario, 13s);
    scenario.run_for(600ms);
    EXPECT_EQ(tenant.get_flow(1, 2).pending_sizes.size(), 0);
    expect_no_lost_packet(scenario);
  }
}

class OverloadedRouter : public ::testing::Test {
 protected:
  OverloadedRouter() : scenario(create_options()) {}

  void isolate_site_after(Duration delay) {
    overload_router(scenario);
    tenant.start_flow(0, 0, 200, 3ms, delay);
    tenant.start_flow(0, 2, 500, 2ms, delay);
    scenario.run_for(delay);
    isolate_site(scenario, 15s);
  }

  uint64_t count_queue_drops() {
    const proto::VSwitchView& router = scenario.get_vswitch_view();
    const auto statistics = scenario.cluster.get_switch(router.primary())
                                .read_statistics(scenario.get_slice_view().id(), router.id());
    return statistics.drops().contains("queue_full") ? statistics.drops().at("queue_full") : 0;
  }

  Scenario scenario;
  MeshTenant& tenant = scenario.mesh_tenants[0];
};

TEST_F(OverloadedRouter, WaitsForTheInputOfItsEditsWhileTheQueueHasRoom) {
  isolate_site_after(700ms);
  tenant.start_flow(1, 2, 9000, 10ms, 4s);
  scenario.run_for(14s);
  EXPECT_EQ(tenant.get_flow(1, 2).pending_sizes.size(), 400);
  expect_no_lost_packet(scenario);
}

TEST_F(OverloadedRouter, DropsAndCountsOnlyNewPacketsWhenTheQueueOverflows) {
  isolate_site_after(700ms);
  tenant.start_flow(1, 2, 9000, 2ms, 8s);
  scenario.run_for(14s);
  const uint64_t drop_count = count_queue_drops();
  EXPECT_GT(drop_count, 0);
  EXPECT_TRUE(scenario.run_until(
      [&] {
        return tenant.get_flow(0, 2).pending_sizes.empty() &&
               tenant.get_flow(1, 2).pending_sizes.size() == drop_count;
      },
      20s));
  EXPECT_EQ(scenario.count_lost_packets(), 0);
}

// Attachment 1 sends 72 MB, which exceeds what its gateway retains.
TEST_F(OverloadedRouter, ServesItsOtherPortsWhileAQueueOverflows) {
  isolate_site_after(700ms);
  for (const size_t destination : {1, 2}) {
    tenant.start_flow(1, destination, 9000, 2ms, 8s);
  }
  scenario.run_for(9s);
  EXPECT_GT(count_queue_drops(), 0);
  EXPECT_EQ(tenant.get_flow(1, 1).delivered_count, 4000);
}

TEST_F(OverloadedRouter, StopsWaitingWhenTheGatewayRestarts) {
  isolate_site_after(700ms);
  tenant.start_flow(1, 2, 9000, 10ms, 1s);
  scenario.run_for(2s);
  ASSERT_EQ(tenant.get_flow(1, 2).delivered_count, 0);
  scenario.crash_processes({&scenario.get_host(0), &scenario.get_gateway(0)}, 1s);
  scenario.run_for(16s);
  EXPECT_EQ(tenant.get_flow(1, 2).delivered_count, 100);
  // The final probes omit this flow, whose last packets were lost with its gateway.
  tenant.send_packet(0, 0, 200);
  scenario.expect_no_violation();
}

TEST_F(OverloadedRouter, LogsLiterallyAgainAfterTheOverload) {
  isolate_site_after(4s);
  tenant.start_flow(1, 2, 1000, 10ms, 500ms);
  scenario.run_for(600ms);
  EXPECT_EQ(tenant.get_flow(1, 2).pending_sizes.size(), 0);
  expect_no_lost_packet(scenario);
}

// The literals would leave the packets a third of the link.
TEST_F(OverloadedRouter, LeavesTheLinkBetweenTheSitesToItsPackets) {
  scenario.environment.profile.wan_bytes_per_s = 3 * kNarrowBytesPerSecond;
  tenant.start_flow(0, 2, 9000, 1700us, 4s);
  scenario.run_for(4s);
  expect_no_lost_packet(scenario);
}

TEST_F(OverloadedRouter, LosesNoPacketOfAGatewayThatReturns) {
  isolate_site_after(700ms);
  tenant.start_flow(1, 2, 9000, 10ms, 4s);
  scenario.finish_run();
  EXPECT_EQ(scenario.count_lost_packets(), 0);
}

TEST(RouterOutputs, DoNotFillALongAndNarrowPathToTheBackups) {
  ScenarioOptions options = create_options();
  options.profile.wan_delay = 50ms;
  options.profile.wan_bytes_per_s = kNarrowBytesPerSecond;
  Scenario scenario(options);
  scenario.mesh_tenants[0].start_flow(0, 3, 9000, 1500us, 4s);
  scenario.run_for(4s);
  expect_no_lost_packet(scenario);
}

// The local backup commits at once, so only the remote one shows the overload.
TEST(RouterOutputs, DoNotLeaveARemoteBackupBehind) {
  Scenario scenario({.edit_spec = [](proto::SliceSpec& spec) { set_mesh_topology(spec, {}); },
                     .host_sites = {0, 0, 1, 1},
                     .profile = {.wan_delay = 5ms, .wan_bytes_per_s = kNarrowBytesPerSecond}});
  scenario.mesh_tenants[0].start_flow(0, 2, 9000, 1500us, 3s);
  scenario.run_for(3s);
  EXPECT_LT(scenario.get_host(0)
                .read_statistics(scenario.get_slice_view().id(), scenario.get_vswitch_view().id())
                .replication_lag_bytes(),
            kNarrowBytesPerSecond / 2);
  expect_no_lost_packet(scenario);
}

}  // namespace
}  // namespace zinnia::simulation::router_outputs_test
