// Routers with three or more ports, whose queues drop what overflows.

#include <gtest/gtest-spi.h>

#include "simulation/mesh_specs.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::router_test {
namespace {

constexpr size_t kFrameSize = 1400;

// Attachment 0 is on gateway 0, and attachments 1 and 2 are on gateway 1.
void set_single_router(proto::SliceSpec& spec) { set_mesh_topology(spec, {}); }

void expect_complete_flow(Scenario& scenario, size_t source, size_t destination) {
  const MeshTenant::Flow& flow = scenario.mesh_tenants[0].get_flow(source, destination);
  EXPECT_GT(flow.sent_count, 0);
  EXPECT_EQ(flow.delivered_count, flow.sent_count) << "a" << source << " to a" << destination;
}

void crash_primary(Scenario& scenario) {
  scenario.crash_processes({&scenario.cluster.get_switch(scenario.get_vswitch_view().primary())},
                           2s);
}

// Two distant vswitches hold a part of the backlog, which the router retains beside its own.
TEST(Router, SuccessorDoesNotCountDeliveredPacketsAgainstItsQueue) {
  for (const bool is_failover : {false, true}) {
    SCOPED_TRACE(fmt::format("is_failover {}", is_failover));
    const auto set_topology = [](proto::SliceSpec& spec) {
      set_single_router(spec);
      insert_vswitch(spec, 1);
      insert_vswitch(spec, 1);
    };
    Scenario scenario({.edit_spec = set_topology,
                       .host_sites = {0, 0, 0, 0, 1, 1, 1, 1, 1, 1, 1},
                       .profile = {.wan_delay = 10ms}});
    MeshTenant& tenant = scenario.mesh_tenants[0];
    const auto count_queued_bytes = [&] {
      const proto::EndpointStatistics next = scenario.get_host(4).read_statistics(
          scenario.get_slice_view().id(), scenario.get_vswitch_view(1).id());
      return (tenant.get_flow(0, 1).sent_count - next.packets_in()) * kFrameSize;
    };
    scenario.start_fault(create_blocked_egress(scenario.get_gateway(1)), 4s);
    while (count_queued_bytes() < 3'700'000) {
      tenant.start_flow(0, 1, kFrameSize, 250us, 10ms);
      scenario.run_for(10ms);
    }
    tenant.start_flow(0, 1, kMinFrameSize, 500us, 1s);
    is_failover ? crash_primary(scenario) : scenario.request_move({3});
    scenario.expect_no_violation();
    expect_complete_flow(scenario, 0, 1);
  }
}

TEST(Router, RingWithDistantBackupsDropsNothing) {
  Scenario scenario(
      {.edit_spec = [](proto::SliceSpec& spec) { set_mesh_topology(spec, {.router_count = 3}); },
       .host_sites = {0, 1, 1, 0, 0, 1, 1, 0, 0, 1, 1},
       .profile = {.wan_delay = 30ms}});
  for (size_t source = 0; source < 3; ++source) {
    scenario.mesh_tenants[0].start_flow(source, (source + 2) % 3, 9000, 1500us, 6s);
  }
  scenario.run_for(6s);
  scenario.expect_no_violation();
  expect_complete_flow(scenario, 0, 2);
}

// The WAN could not carry a copy of the traffic to each backup.
ScenarioOptions create_narrow_wan_options(size_t router_count) {
  const auto set_topology = [router_count](proto::SliceSpec& spec) {
    set_mesh_topology(spec, {.router_count = router_count});
    // With two routers, this lists the unused link between them before the used one.
    spec.mutable_links()->SwapElements(spec.links_size() - 1,
                                       spec.links_size() - static_cast<int>(router_count));
    insert_vswitch(spec, 0);
    insert_vswitch(spec, 1);
  };
  return {.edit_spec = set_topology,
          .host_sites = {0, 1, 1, 0, 0, 1, 1, 0, 0, 1, 1, 0, 0, 1, 1},
          .profile = {.wan_delay = 5ms, .wan_bytes_per_s = 2'500'000}};
}

void expect_no_transit_literals(size_t router_count) {
  Scenario scenario(create_narrow_wan_options(router_count));
  scenario.mesh_tenants[0].start_flow(0, 1, 9000, 1500us, 4s);
  scenario.run_for(4s);
  scenario.expect_no_violation();
  expect_complete_flow(scenario, 0, 1);
}

TEST(Router, TransitRouterOutsideARingSendsNoPacketsToItsBackups) { expect_no_transit_literals(1); }

TEST(Router, PacketsThatUseOneLinkOfARingAreNotSentToBackups) { expect_no_transit_literals(2); }

TEST(Router, KnownBugPathsThatStartTogetherOnANarrowLinkCauseElections) {
  uint64_t election_count = 0;
  for (uint64_t seed = 1; seed <= 12 && election_count == 0; ++seed) {
    ScenarioOptions options = create_narrow_wan_options(2);
    options.seed = seed;
    Scenario scenario(options);
    scenario.mesh_tenants[0].start_flow(0, 1, 9000, 1500us, 4s);
    scenario.run_for(4s);
    const proto::SliceView slice = scenario.get_slice_view();
    for (const proto::VSwitchView& vswitch : slice.vswitches()) {
      election_count += vswitch.term() - 1;
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(election_count, 0) << "MOV-1761", "MOV-1761");
}

// The target cannot reach gateway 1, which stalls while gateway 0 is down.
TEST(Router, DeadNeighborDoesNotWaiveTheProofOfAnother) {
  Scenario scenario({.edit_spec = set_single_router});
  scenario.crash_processes({&scenario.get_gateway(0)}, 15s);
  scenario.cut_paths(scenario.list_hosts({3}), {&scenario.get_gateway(1)}, 15s);
  scenario.mesh_tenants[0].start_flow(1, 2, kMinFrameSize, 5ms, 5s);
  scenario.run_for(4s);
  scenario.request_move({3});
  scenario.run_for(500ms);
  scenario.start_fault(create_pause(scenario.get_gateway(1)), 100ms);
  EXPECT_FALSE(scenario.wait_for_move());
  scenario.expect_no_violation();
}

// The parameter is the number of backups.
class RouterWithSilentGateway : public ::testing::TestWithParam<size_t> {
 protected:
  // The primary crashes with committed outputs for attachment 2 that it has not delivered.
  void crash_primary_with_outputs() {
    scenario.cut_paths(scenario.list_hosts({0}), {&scenario.get_gateway(1)}, 20ms,
                       PathDirection::kOutbound);
    for (const size_t source : {0, 1}) {
      tenant.start_flow(source, 2, kFrameSize, 500us, 3ms);
    }
    scenario.run_for(4ms);
    crash_primary(scenario);
  }

  void expect_no_skip() {
    const proto::SliceView& view = scenario.get_slice_view();
    EXPECT_EQ(scenario.get_gateway(1)
                  .read_statistics(view.id(), view.attachments(2).id())
                  .skipped_bytes(),
              0);
    expect_complete_flow(scenario, 0, 2);
  }

  void expect_repair() {
    const auto is_repaired = [&, former_epoch = scenario.get_vswitch_view().epoch()] {
      const proto::VSwitchView& view = scenario.get_vswitch_view();
      return view.epoch() > former_epoch && std::cmp_equal(view.backups_size(), backup_count);
    };
    EXPECT_TRUE(scenario.run_until(is_repaired, 1500ms));
  }

  size_t backup_count = GetParam();
  Scenario scenario{{.chain = {.backup_count = backup_count}, .edit_spec = set_single_router}};
  MeshTenant& tenant = scenario.mesh_tenants[0];
};

// 42 MB pass between the other ports, which exceeds what their gateway retains.
TEST_P(RouterWithSilentGateway, IsRepairedAndServesItsOtherPorts) {
  crash_primary_with_outputs();
  scenario.crash_processes({&scenario.get_gateway(0)}, 15s);
  tenant.start_flow(2, 1, 9000, 1500us, 7s);
  expect_repair();
  scenario.run_for(7500ms);
  expect_complete_flow(scenario, 2, 1);
  scenario.expect_no_violation();
}

// No member of the last set has the records in which the outputs first committed.
TEST_P(RouterWithSilentGateway, RebuildsItsOutputsInALaterReplicaSet) {
  crash_primary_with_outputs();
  scenario.start_fault(create_pause(scenario.get_gateway(0)), 20s);
  expect_repair();
  scenario.run_for(3s);
  const std::vector<std::vector<size_t>> sets{{3, 4, 5}, {0, 1, 2}};
  for (std::vector<size_t> host_indexes : sets) {
    host_indexes.resize(backup_count + 1);
    scenario.request_move(host_indexes);
    ASSERT_TRUE(scenario.wait_for_move());
    scenario.run_for(2s);
  }
  crash_primary(scenario);
  scenario.expect_no_violation();
  expect_complete_flow(scenario, 0, 2);
}

TEST_P(RouterWithSilentGateway, SkipsItsOutputsBeforeOtherPacketsAreLost) {
  crash_primary_with_outputs();
  scenario.crash_processes({&scenario.get_gateway(0)}, 15s);
  tenant.start_flow(1, 2, 9000, 2ms, 8s);
  scenario.run_for(9s);
  expect_complete_flow(scenario, 1, 2);
  scenario.expect_no_violation();
}

TEST_P(RouterWithSilentGateway, HoldsBackNoOtherPackets) {
  crash_primary_with_outputs();
  scenario.crash_processes({&scenario.get_gateway(0)}, 15s);
  tenant.start_flow(1, 2, kFrameSize, 100ms, 2s);
  scenario.run_for(9s);
  expect_complete_flow(scenario, 1, 2);
  scenario.expect_no_violation();
}

TEST_P(RouterWithSilentGateway, DoesNotSkipForAPacketThatHasJustArrived) {
  crash_primary_with_outputs();
  scenario.start_fault(create_pause(scenario.get_gateway(0)), 13s);
  scenario.run_for(12900ms);
  tenant.send_packet(1, 2, kFrameSize);
  scenario.expect_no_violation();
  expect_no_skip();
}

TEST_P(RouterWithSilentGateway, DoesNotSkipForTheBacklogOfTheReturningGateway) {
  crash_primary_with_outputs();
  scenario.isolate_processes({&scenario.get_gateway(0)}, 4s);
  tenant.start_flow(0, 2, 9000, 8ms, 3s);
  scenario.run_for(5s);
  scenario.expect_no_violation();
  expect_no_skip();
}

TEST_P(RouterWithSilentGateway, KeepsItsPacketsThroughALaterFailover) {
  scenario.start_fault(create_blocked_egress(scenario.get_gateway(1)), 5s);
  tenant.start_flow(0, 2, kFrameSize, 250us, 500ms);
  scenario.run_for(600ms);
  scenario.crash_processes({&scenario.get_gateway(0)}, 15s);
  scenario.run_for(4s);
  crash_primary(scenario);
  scenario.run_for(5s);
  expect_complete_flow(scenario, 0, 2);
  scenario.expect_no_violation();
}

INSTANTIATE_TEST_SUITE_P(Backups, RouterWithSilentGateway, ::testing::Values(1, 2));

}  // namespace
}  // namespace zinnia::simulation::router_test
