// VXLAN lanes behind a router with ECMP, with the controllers and the vswitches.
#include <gtest/gtest-spi.h>

#include "base/lane_timeouts.h"
#include "failover/replica.h"
#include "gateway/protocol/records.h"
#include "packet/frame_builder.h"
#include "simulation/scenarios/lane_scenario.h"
#include "simulation/slice_specs.h"

namespace zinnia::simulation::vxlan_lane_test {
namespace {

using ::testing::ElementsAre;
using Packet = LaneScenario::Packet;

Processes list_hosts(LaneScenario& scenario) {
  return scenario.cluster.list_processes([&](const Process& process) {
    return process.index >= scenario.environment.profile.gateway_count &&
           process.index < scenario.cluster.switches.size();
  });
}

// The parameter is the number of shards.
class VxlanLanes : public ::testing::TestWithParam<uint32_t> {
 protected:
  LaneOptions options{.shard_counts = {GetParam()}, .anycast = AnycastOptions{}};

  void expect_lossless_drains(double max_delay_ms) const {
    LaneScenario scenario(options);
    scenario.start_traffic(100us);
    for (size_t index = 0; index < options.gateway_count; ++index) {
      scenario.environment.run_for(200ms);
      EXPECT_THAT(scenario.list_flows(index), ::testing::SizeIs(::testing::Gt(10)));
      scenario.drain_gateway(index);
      ASSERT_TRUE(scenario.run_until([&] { return scenario.is_safe_to_stop(index); }, 3s));
      inject_fault(scenario.cluster, create_crash(scenario.cluster, {&scenario.get_gateway(index)}),
                   20ms);
      scenario.environment.run_for(50ms);
      scenario.uncordon_gateway(index);
      ASSERT_TRUE(scenario.wait_for_lanes({0, 1, 2}));
    }
    scenario.environment.run_for(200ms);
    scenario.expect_no_violation();
    EXPECT_LE(scenario.find_worst_delay_ms(), max_delay_ms);
  }

  void expect_only_its_flows_disturbed(const std::function<Fault(LaneScenario&)>& create_fault,
                                       Duration max_outage) const {
    LaneScenario scenario(options);
    scenario.start_traffic(200us);
    scenario.environment.run_for(1s);
    const std::set<uint32_t> disturbed_flows = scenario.list_flows(1);
    ASSERT_THAT(disturbed_flows.size(), ::testing::AllOf(::testing::Gt(10), ::testing::Lt(54)));
    const Time resumption_time = scenario.environment.get_time() + max_outage;
    scenario.inject_lane_fault(create_fault(scenario), 3s);
    scenario.environment.run_for(5s);
    scenario.expect_no_violation();
    EXPECT_LE(scenario.find_worst_delay_ms([&](const Packet& packet) {
      return !disturbed_flows.contains(packet.flow_index) || packet.send_time >= resumption_time;
    }),
              25);
  }
};

TEST_P(VxlanLanes, DrainsAndAdditionsKeepEstablishedFlows) {
  options.anycast->is_resilient = false;
  expect_lossless_drains(25);
}

TEST_P(VxlanLanes, DrainsAndAdditionsKeepNewFlows) {
  options.new_flow_probability = 1;
  expect_lossless_drains(30);
}

TEST_P(VxlanLanes, DrainsAndAdditionsWaitForTheQueuesOfTheMachines) {
  options.anycast->max_machine_delay = 30ms;
  expect_lossless_drains(150);
}

TEST_P(VxlanLanes, FramesThatWaitForANeighborFollowTheirFlows) {
  options.new_flow_probability = 0.5;
  options.max_arp_delay = 100ms;
  // The new lane asks again if the reply has preceded the frames.
  expect_lossless_drains(250);
}

// The flows send nothing while the router has them at another gateway, until just before they
// return.
TEST_P(VxlanLanes, IdleFlowReturnsInOrder) {
  options.anycast->max_convergence_time = {};
  LaneScenario scenario(options);
  const auto send_packets = [&] { scenario.send_packet_per_flow(); };
  scenario.drain_gateway(0);
  ASSERT_TRUE(scenario.run_until([&] { return scenario.is_safe_to_stop(0); }));
  send_packets();
  scenario.uncordon_gateway(0);
  ASSERT_TRUE(scenario.wait_for_lanes({0, 1, 2}));
  scenario.underlay->route_observer = send_packets;
  scenario.drain_gateway(0);
  ASSERT_TRUE(scenario.wait_for_lanes({1, 2}));
  scenario.underlay->route_observer = [] {};
  scenario.expect_no_violation();
}

// Gateway 1 still owns the ports of the idle flows, and hears late of the drain.
TEST_P(VxlanLanes, IdleFlowReturnsInOrderToAGatewayThatMissesTheNotice) {
  options.gateway_count = 2;
  options.anycast->max_convergence_time = {};
  // In some phase of the votes, the egress moves before the pause, and the notice follows it.
  for (Duration phase{}; phase < 50ms; phase += 10ms) {
    LaneScenario scenario(options);
    scenario.drain_gateway(0);
    ASSERT_TRUE(scenario.run_until([&] { return scenario.is_safe_to_stop(0); }));
    scenario.send_packet_per_flow();
    scenario.uncordon_gateway(0);
    ASSERT_TRUE(scenario.wait_for_lanes({0, 1}));
    scenario.environment.run_for(2s + phase);
    scenario.underlay->route_observer = [&] { scenario.send_packet_per_flow(); };
    scenario.drain_gateway(0);
    scenario.environment.run_for(40ms);
    inject_fault(scenario.cluster, create_pause(scenario.get_gateway(1)), 330ms);
    ASSERT_TRUE(scenario.wait_for_lanes({1}));
    scenario.underlay->route_observer = [] {};
    scenario.expect_no_violation();
  }
}

// Each flow's first packet takes the longest path, to gateway 0, just before the router follows the
// withdrawal. Its second takes the shortest, so gateway 1 claims the port first.
TEST_P(VxlanLanes, TheFirstPacketOfANewFlowAtALeavingGatewayGoesFirst) {
  options.gateway_count = 2;
  options.anycast->max_convergence_time = {};
  LaneScenario scenario(options);
  scenario.environment.run_for(3s);
  scenario.underlay->route_observer = [&] { scenario.send_packet_per_flow(); };
  scenario.drain_gateway(0);
  ASSERT_TRUE(scenario.wait_for_lanes({1}));
  scenario.underlay->route_observer = [] {};
  EXPECT_GT(std::ranges::count(scenario.packets, 0U, &Packet::ingress_lane), 10);
  scenario.expect_no_violation();
}

// GW-760. Gateway 1 awaits its turn, while the router moves the flows of gateway 0 to it.
TEST_P(VxlanLanes, NewFlowsMoveInOrderToAGatewayThatAwaitsItsOwnDrain) {
  options.anycast->max_convergence_time = {};
  LaneScenario scenario(options);
  scenario.environment.run_for(1500ms);
  scenario.underlay->route_observer = [&] { scenario.send_packet_per_flow(); };
  scenario.drain_gateway(0);
  scenario.environment.run_for(100ms);
  scenario.drain_gateway(1);
  ASSERT_TRUE(scenario.wait_for_lanes({1, 2}));
  scenario.underlay->route_observer = [] {};
  scenario.expect_no_violation();
}

// GW-760. Gateway 0 is to be drained too, while the router moves the flows of gateway 1 to it.
TEST_P(VxlanLanes, NewFlowsStayInOrderWhileTheRouterConvergesAndASecondDrainWaits) {
  options.new_flow_probability = 1;
  options.anycast = {.max_skew = 100us, .max_machine_delay = 20ms, .max_convergence_time = 800ms};
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    LaneScenario scenario(options, seed);
    scenario.environment.run_for(1500ms);
    scenario.start_traffic(500us);
    bool has_withdrawn = false;
    scenario.underlay->route_observer = [&] { has_withdrawn = true; };
    scenario.drain_gateway(1);
    ASSERT_TRUE(scenario.run_until([&] { return has_withdrawn; }));
    scenario.drain_gateway(0);
    scenario.environment.run_for(1s);
    scenario.cancel_last_operation();
    scenario.expect_no_violation();
  }
}

TEST_P(VxlanLanes, GatewaysChangeTheirRoutesInTurn) {
  options.gateway_count = 4;
  options.anycast->max_convergence_time = {};
  LaneScenario scenario(options);
  scenario.start_traffic(1ms);
  for (const size_t index : {0, 1, 2}) {
    scenario.drain_gateway(index);
  }
  ASSERT_TRUE(scenario.run_until([&] { return scenario.list_used_lanes().size() == 3; }));
  const Time first_change_time = scenario.environment.get_time();
  ASSERT_TRUE(scenario.wait_for_lanes({3}));
  EXPECT_GE(scenario.environment.get_time() - first_change_time, 2s);
  scenario.expect_no_violation();
}

TEST_P(VxlanLanes, NewLaneKnowsTheNeighbors) {
  options.max_arp_delay = 1ms;
  LaneScenario scenario(options);
  scenario.drain_gateway(0);
  ASSERT_TRUE(scenario.run_until([&] { return scenario.is_safe_to_stop(0); }));
  scenario.start_traffic(200us);
  scenario.environment.run_for(500ms);
  scenario.uncordon_gateway(0);
  ASSERT_TRUE(scenario.wait_for_lanes({0, 1, 2}));
  scenario.expect_no_violation();
  EXPECT_EQ(scenario.environment.counters["arp_requests"], LaneScenario::kFlowCount / 2);
}

TEST_P(VxlanLanes, AllLanesKnowAPathMtuBeforeTheTenantDoes) {
  options.anycast->max_skew = 10us;
  LaneScenario scenario(options);
  Cluster& cluster = scenario.cluster;
  const EndpointId lan_id = cluster.slices[0].get_attachment_id(0);
  size_t error_count = 0;
  scenario.frame_filter = [&](Bytes frame) {
    ++error_count;
    for (size_t index = 0; index < options.gateway_count; ++index) {
      EXPECT_EQ(scenario.underlay->get_min_path_mtu(index, lan_id), load_be16(&frame[40]));
    }
    return true;
  };
  for (size_t index = 0; index < options.gateway_count; ++index) {
    ByteVector error = build_frame({.protocol = kProtocolIcmp, .payload_size = 28});
    store_be16(&error[34], 0x0304);
    store_be32(&error[38], 1300 - index);
    ByteVector record;
    append_record(record, error);
    inject_fault(cluster, create_pause(scenario.get_gateway(index)), 50ms);
    scenario.underlay->send_frame(cluster.slices[0].get_attachment_id(1), 1, record);
    scenario.environment.run_for(200ms);
  }
  EXPECT_EQ(error_count, options.gateway_count);
  inject_fault(cluster, create_crash(cluster, {&scenario.get_gateway(0)}, false), 500ms);
  ASSERT_TRUE(scenario.wait_for_lanes({1, 2}));
  ASSERT_TRUE(scenario.wait_for_lanes({0, 1, 2}));
  EXPECT_EQ(scenario.underlay->get_min_path_mtu(0, lan_id), 1298);
}

TEST_P(VxlanLanes, LastRouteIsNotWithdrawn) {
  options.gateway_count = 2;
  LaneScenario scenario(options);
  scenario.start_traffic(1ms);
  scenario.drain_gateway(0);
  scenario.environment.run_for(1ms);
  scenario.drain_gateway(1);
  EXPECT_FALSE(scenario.run_until([&] { return scenario.list_used_lanes().empty(); }, 4s));
  scenario.expect_no_violation();
}

TEST_P(VxlanLanes, KilledGatewayDisturbsOnlyItsFlows) {
  expect_only_its_flows_disturbed(
      [](LaneScenario& scenario) {
        return create_crash(scenario.cluster, {&scenario.get_gateway(1)}, false);
      },
      425ms);
}

// GW-606. The flows are idle while the router follows the last announcement.
TEST_P(VxlanLanes, IdleFlowsWaitForNoEviction) {
  LaneScenario scenario(options);
  scenario.send_packet_per_flow();
  scenario.environment.run_for(2s);
  const std::set<uint32_t> disturbed_flows = scenario.list_flows(1);
  scenario.inject_lane_fault(create_crash(scenario.cluster, {&scenario.get_gateway(1)}, false), 1s);
  scenario.send_packet_per_flow();
  scenario.expect_no_violation();
  EXPECT_LE(scenario.find_worst_delay_ms(
                [&](const Packet& packet) { return !disturbed_flows.contains(packet.flow_index); }),
            25);
}

// GW-524. The vswitch stays unavailable, and other tenants of the group depend on the withdrawal.
TEST_P(VxlanLanes, DrainedGatewayWithdrawsDuringAnOutageOfTheVSwitch) {
  LaneScenario scenario(options);
  scenario.start_traffic(1ms);
  scenario.environment.run_for(1500ms);
  for (Process* host : list_hosts(scenario)) {
    inject_fault(scenario.cluster, create_pause(*host), 2500ms);
  }
  scenario.environment.run_for(500ms);
  scenario.drain_gateway(0);
  scenario.environment.run_for(1s);
  EXPECT_THAT(scenario.list_used_lanes(), ElementsAre(1, 2));
  EXPECT_TRUE(scenario.run_until([&] { return scenario.is_safe_to_stop(0); }, 5s));
  scenario.expect_no_violation();
}

TEST_P(VxlanLanes, RouteOfAPausedGatewayExpires) {
  expect_only_its_flows_disturbed(
      [](LaneScenario& scenario) { return create_pause(scenario.get_gateway(1)); }, 2150ms);
}

TEST_P(VxlanLanes, IsolatedGatewayWithdraws) {
  expect_only_its_flows_disturbed(
      [](LaneScenario& scenario) {
        SimulatedSwitch& gateway = scenario.get_gateway(1);
        return create_path_fault(scenario.cluster, kCut, {&gateway},
                                 scenario.cluster.list_other_processes(gateway));
      },
      1500ms);
}

TEST_P(VxlanLanes, GatewayWithFewerLeasesWithdraws) {
  expect_only_its_flows_disturbed(
      [](LaneScenario& scenario) {
        return create_path_fault(scenario.cluster, kCut, {&scenario.get_gateway(1)},
                                 list_hosts(scenario));
      },
      1500ms);
}

// GW-534
TEST_P(VxlanLanes, GatewayThatMissesAChangeOfTheVniWithdraws) {
  LaneScenario scenario(options);
  Cluster& cluster = scenario.cluster;
  scenario.environment.run_for(1500ms);
  scenario.inject_lane_fault(
      create_path_fault(cluster, kCut, {&scenario.get_gateway(1)}, cluster.list_controllers()), 5s);
  proto::SliceSpec spec = cluster.slices[0].spec;
  spec.mutable_attachments(0)->mutable_vxlan()->set_vni(100);
  cluster.controllers[0]->submit_request(ApplySliceRequest{spec}, [](const ApiResponse& response) {
    EXPECT_EQ(response.status, absl::OkStatus());
  });
  scenario.environment.run_for(2s);
  EXPECT_THAT(scenario.list_used_lanes(), ElementsAre(0, 2));
  scenario.start_traffic(1ms);
  scenario.environment.run_for(2s);
  EXPECT_LE(scenario.find_worst_delay_ms(
                [](const Packet& packet) { return packet.delivery_time != kNever; }),
            25);
  for (const Packet& packet : scenario.packets) {
    // The odd flows leave at the changed attachment.
    ASSERT_TRUE(packet.flow_index % 2 == 0 || packet.egress_lane != 1);
  }
  scenario.expect_no_violation();
}

TEST_P(VxlanLanes, OutageOfTheVSwitchWithdrawsNoRoute) {
  options.new_flow_probability = 0.5;
  LaneScenario scenario(options);
  scenario.start_traffic(1ms);
  for (Process* host : list_hosts(scenario)) {
    inject_fault(scenario.cluster, create_pause(*host), 2s);
  }
  EXPECT_FALSE(scenario.run_until([&] { return scenario.list_used_lanes().size() != 3; }, 4s));
  scenario.expect_no_violation();
}

TEST_P(VxlanLanes, IsolatedGatewayWritesNoBacklogAfterItsLease) {
  LaneScenario scenario(options);
  scenario.start_traffic(1ms);
  SimulatedSwitch& gateway = scenario.get_gateway(1);
  inject_fault(scenario.cluster, create_blocked_egress(gateway), 1s);
  scenario.environment.run_for(100ms);
  scenario.inject_lane_fault(
      create_path_fault(scenario.cluster, kCut, {&gateway}, list_hosts(scenario)), 1500ms);
  scenario.environment.run_for(2s);
  scenario.expect_no_violation();
}

TEST_P(VxlanLanes, ShortPauseOfAGatewayLosesNothing) {
  LaneScenario scenario(options);
  scenario.start_traffic(200us);
  scenario.environment.run_for(50ms);
  inject_fault(scenario.cluster, create_pause(scenario.get_gateway(1)), 300ms);
  scenario.environment.run_for(500ms);
  scenario.expect_no_violation();
}

TEST_P(VxlanLanes, PrimariesRelayTheClaimsOfSeparatedGateways) {
  options.new_flow_probability = 0.5;
  LaneScenario scenario(options);
  Cluster& cluster = scenario.cluster;
  scenario.start_traffic(500us);
  inject_fault(
      cluster,
      create_path_fault(cluster, kCut, {&scenario.get_gateway(0)}, {&scenario.get_gateway(1)}), 2s);
  scenario.environment.run_for(2s);
  scenario.expect_no_violation();
  EXPECT_LE(scenario.find_worst_delay_ms(), 40);
}

TEST_P(VxlanLanes, LaneIsEvictedAndReadmittedWithoutControllers) {
  LaneScenario scenario(options);
  Cluster& cluster = scenario.cluster;
  scenario.start_traffic(1ms);
  inject_fault(cluster, create_crash(cluster, cluster.list_controllers()), 5s);
  scenario.inject_lane_fault(create_pause(scenario.get_gateway(1)), 2500ms);
  scenario.environment.run_for(2400ms);
  EXPECT_THAT(scenario.list_used_lanes(), ElementsAre(0, 2));
  scenario.environment.run_for(2s);
  EXPECT_THAT(scenario.list_used_lanes(), ElementsAre(0, 1, 2));
  scenario.expect_no_violation();
}

// GW-761
TEST_P(VxlanLanes, LongPauseOfARestartInPlaceLosesNothing) {
  LaneScenario scenario(options);
  scenario.start_traffic(1ms);
  SimulatedSwitch& gateway = scenario.get_gateway(1);
  gateway.post_action([&] { gateway.announce_restart(); });
  scenario.environment.run_for(100ms);
  inject_fault(scenario.cluster, create_pause(gateway), 1200ms);
  gateway.post_action([&] { EXPECT_TRUE(gateway.restart_in_place()); });
  scenario.environment.run_for(2s);
  scenario.expect_no_violation();
}

TEST_P(VxlanLanes, RestartsInPlaceLoseNothing) {
  options.new_flow_probability = 0.5;
  options.max_arp_delay = 20ms;
  LaneScenario scenario(options);
  scenario.start_traffic(100us);
  const uint64_t route_change_count = scenario.environment.counters["route_changes"];
  for (size_t count = 0; count < 12; ++count) {
    scenario.environment.run_for(250ms);
    SimulatedSwitch& gateway = scenario.get_gateway(count % options.gateway_count);
    gateway.post_action([&] { EXPECT_TRUE(gateway.restart_in_place()); });
  }
  scenario.expect_no_violation();
  EXPECT_EQ(scenario.environment.counters["route_changes"], route_change_count);
  EXPECT_LE(scenario.find_worst_delay_ms(), 80);
}

INSTANTIATE_TEST_SUITE_P(Shards, VxlanLanes, ::testing::Values(1, 3),
                         ::testing::PrintToStringParamName());

// GW-763
TEST(NewVxlanLane, IsStartingUntilItAnnounces) {
  LaneScenario scenario({.anycast = AnycastOptions{}});
  scenario.drain_gateway(1);
  ASSERT_TRUE(scenario.run_until([&] { return scenario.is_safe_to_stop(1); }));
  inject_fault(scenario.cluster, create_crash(scenario.cluster, {&scenario.get_gateway(1)}), 20ms);
  scenario.environment.run_for(1s);
  scenario.uncordon_gateway(1);
  std::set<proto::Health> healths;
  EXPECT_TRUE(scenario.run_until([&] {
    healths.insert(scenario.get_slice_view().health());
    return scenario.list_used_lanes().size() == 3;
  }));
  EXPECT_THAT(healths, ::testing::Not(::testing::Contains(proto::HEALTH_DEGRADED)));
}

TEST(NewVxlanLane, AGatewayThatReachesFewerVSwitchesIsReportedAsWithdrawn) {
  LaneScenario scenario({.shard_counts = {1, 1}, .host_count = 6, .anycast = AnycastOptions{}});
  ASSERT_TRUE(scenario.move_shard(0, {0, 1, 2}));
  ASSERT_TRUE(scenario.move_shard(1, {3, 4, 5}));
  scenario.inject_lane_fault(
      create_path_fault(scenario.cluster, kCut, {&scenario.get_gateway(1)},
                        {&scenario.get_host(3), &scenario.get_host(4), &scenario.get_host(5)}),
      10s);
  scenario.environment.run_for(5s);
  const proto::LaneView& lane = scenario.get_slice_view().attachments(0).lanes(1);
  EXPECT_EQ(lane.state(), proto::LaneView::STATE_FAILED);
  EXPECT_THAT(lane.detail(), ::testing::HasSubstr("has withdrawn the anycast address"));
}

// GW-524. `lan` and `wan` stand for two tenants, and the vswitch next to `wan` is unavailable.
TEST(NewVxlanLane, KnownBugAnUnavailableVSwitchPreventsTheAnnouncement) {
  LaneScenario scenario({.shard_counts = {1, 1}, .host_count = 6, .anycast = AnycastOptions{}});
  ASSERT_TRUE(scenario.move_shard(0, {0, 1, 2}));
  ASSERT_TRUE(scenario.move_shard(1, {3, 4, 5}));
  scenario.drain_gateway(1);
  ASSERT_TRUE(scenario.run_until([&] { return scenario.is_safe_to_stop(1); }));
  for (const size_t index : {3, 4}) {
    inject_fault(scenario.cluster, create_pause(scenario.get_host(index)), 20s);
  }
  scenario.environment.run_for(5s);
  scenario.uncordon_gateway(1);
  scenario.environment.run_for(8s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(scenario.list_used_lanes(), ElementsAre(0, 1, 2)) << "GW-524",
                          "GW-524");
}

// GW-735. The parameter is the seed.
class DrainBesideSplits : public ::testing::TestWithParam<uint64_t> {
 protected:
  // A request during an unfinished split or merge is refused.
  void request_reshardings() {
    const proto::SliceView& view = scenario.get_slice_view();
    scenario.cluster.controllers[0]->submit_request(
        build_resharding(view, "v0", list_shard_views(view).size() == 1 ? 2 : 1),
        [](const ApiResponse&) {});
    scenario.environment.schedule_action(20ms, [this] {
      if (is_resharding) {
        request_reshardings();
      }
    });
  }

  LaneScenario scenario{{.anycast = AnycastOptions{}, .profile = {.has_transfers = true}},
                        GetParam()};
  bool is_resharding = true;
};

TEST_P(DrainBesideSplits, FinishesInItsUsualTime) {
  scenario.start_traffic(1ms);
  request_reshardings();
  scenario.environment.run_for(2s);
  scenario.drain_gateway(1);
  EXPECT_TRUE(scenario.run_until([&] { return scenario.is_safe_to_stop(1); }, 3s));
  is_resharding = false;
  scenario.expect_no_violation();
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrainBesideSplits, ::testing::Range<uint64_t>(1, 5));

// MOV-600. Hosts 3 to 5 have a round trip of 180 ms to all other switches.
class DistantVSwitch : public ::testing::Test {
 protected:
  static constexpr double kRoundTripMs = 180;

  DistantVSwitch() { EXPECT_TRUE(scenario.move_shard(0, {0, 1, 2})); }

  // Returns the worst delay of the packets that are sent from now on, for 2 s.
  double measure_worst_delay_ms() {
    const Time start = environment.get_time();
    environment.run_for(4s);
    return scenario.find_worst_delay_ms([&](const Packet& packet) {
      return packet.send_time >= start && packet.send_time < start + 2s;
    });
  }

  LaneScenario scenario{{.host_count = 6,
                         .distant_host_count = 3,
                         .anycast = AnycastOptions{},
                         .profile = {.wan_delay = 90ms}}};
  Environment& environment = scenario.environment;
};

TEST_F(DistantVSwitch, KeepsTheLeasesOfItsLanes) {
  scenario.start_traffic(2ms);
  ASSERT_TRUE(scenario.move_shard(0, {3, 4, 5}));
  environment.run_for(1s);
  EXPECT_LE(measure_worst_delay_ms(), kRoundTripMs + 25);
  scenario.expect_no_violation();
}

TEST_F(DistantVSwitch, KeepsTheLeasesOfItsLanesWithDistantBackups) {
  scenario.start_traffic(2ms);
  ASSERT_TRUE(scenario.move_shard(0, {3, 1, 2}));
  environment.run_for(2s);
  EXPECT_LE(measure_worst_delay_ms(), 2 * kRoundTripMs + 25);
  scenario.expect_no_violation();
}

// The successor is near the gateways, so its own leases would be short.
TEST_F(DistantVSwitch, SuccessorEvictsNoLaneBeforeAnExtendedLeaseEnds) {
  scenario.start_traffic(2ms);
  ASSERT_TRUE(scenario.move_shard(0, {3, 1, 2}));
  environment.run_for(2s);
  Cluster& cluster = scenario.cluster;
  SimulatedSwitch& gateway = scenario.get_gateway(1);
  const auto read_entry = [&] {
    const Replica* replica =
        scenario.get_host(1).find_replica(scenario.get_slice_view().vswitches(0).id());
    // The lanes are in the order of their gateways.
    return replica->get_log().get_state().get_metadata().lane_maps.begin()->second.lanes(1);
  };
  const Duration lease_time = kLaneLeaseTime + read_entry().lease_extension_ms() * 1ms;
  ASSERT_GT(lease_time, 1s);
  scenario.inject_lane_fault(
      create_path_fault(cluster, kCut, {&gateway}, cluster.list_other_processes(gateway)), 3s);
  inject_fault(cluster, create_pause(scenario.get_host(3)), 3s);
  const auto is_evicted = [&] { return read_entry().state() == proto::LaneMap::STATE_EVICTED; };
  EXPECT_FALSE(scenario.run_until(is_evicted, lease_time));
  EXPECT_TRUE(scenario.run_until(is_evicted, 1s));
  scenario.expect_no_violation();
}

TEST_F(DistantVSwitch, EvictsAfterTheUsualDelayOnceItHasReturned) {
  scenario.start_traffic(2ms);
  ASSERT_TRUE(scenario.move_shard(0, {3, 1, 2}));
  environment.run_for(2s);
  ASSERT_TRUE(scenario.move_shard(0, {0, 1, 2}));
  environment.run_for(2s);
  scenario.inject_lane_fault(create_crash(scenario.cluster, {&scenario.get_gateway(1)}, false), 5s);
  environment.run_for(425ms);
  EXPECT_LE(measure_worst_delay_ms(), 25);
  scenario.expect_no_violation();
}

}  // namespace
}  // namespace zinnia::simulation::vxlan_lane_test
