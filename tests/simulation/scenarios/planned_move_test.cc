// Planned moves and backlogs, with no crash or pause.

#include "failover/replica.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::planned_move_test {
namespace {

TEST(PlannedMove, LosesNothingOnABusyLink) {
  Scenario scenario;
  scenario.start_traffic(50us);
  scenario.request_move({3, 4, 5});
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.run_for(100ms);
  scenario.expect_no_loss(3ms);
  EXPECT_EQ(scenario.get_slice_view().vswitches(0).primary(), scenario.get_host(3).name);
}

TEST(PlannedMove, BacklogDrainsWithoutAMove) {
  Scenario scenario(create_narrow_link_options());
  start_burst(scenario);
  scenario.run_for(6s);
  scenario.expect_no_loss(1300ms);
}

TEST(PlannedMove, KeepsABacklog) {
  Scenario scenario(create_narrow_link_options());
  start_burst(scenario);
  scenario.run_for(1200ms);
  scenario.request_move({3});
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.run_for(5s);
  scenario.expect_no_loss(1300ms);
}

TEST(PlannedMove, RepeatedMovesDoNotDelayABacklog) {
  Scenario scenario(create_narrow_link_options());
  start_burst(scenario);
  for (size_t round = 0; round < 12; ++round) {
    // The target is the host of its site that holds no replica.
    const size_t target = 3 - round % 4;
    for (const size_t first : {0, 4}) {
      scenario.request_move({first + target, first + (target + 1) % 4, first + (target + 2) % 4},
                            first == 0 ? 0 : 1);
    }
    scenario.run_for(500ms);
  }
  scenario.expect_no_loss(1300ms);
  EXPECT_EQ(scenario.get_counter("moves.committed"), 24);
}

// Traffic at a constant rate makes the bound exact, which the bursts of --compare-moves do not. The
// gateways are equally far from the source and the target.
TEST(PlannedMove, QueuesOnlyWhatArrivesInOneRoundTripPlusThreeMilliseconds) {
  constexpr Duration kPacketInterval = 250us;
  for (const Duration wan_delay : {1ms, 10ms}) {
    Scenario scenario({.host_sites = {0, 0, 0, 1, 1, 1},
                       .gateway_sites = {2, 2},
                       .profile = {.wan_delay = wan_delay}});
    const uint64_t& peak_size =
        scenario.get_gateway(0).peak_queue_sizes[scenario.cluster.slices[0].get_attachment_id(0)];
    scenario.start_traffic(kPacketInterval, kMaxFrameSize);
    scenario.run_for(500ms);
    const uint64_t control_size = peak_size;
    scenario.request_move({3, 4, 5});
    EXPECT_TRUE(scenario.wait_for_move());
    scenario.run_for(200ms);
    EXPECT_LE(peak_size, control_size + (2 * wan_delay + 3ms) / kPacketInterval * kMaxFrameSize)
        << "wan_delay " << wan_delay / 1ms << " ms";
    scenario.expect_no_violation();
  }
}

// The gateway's path has been congested, so it assumes that the source relays its last packet. The
// redirect is the last message that it receives.
TEST(PlannedMove, RepairsTheLastPacketOfAnIdleSender) {
  ScenarioOptions options = create_narrow_link_options();
  options.gateway_sites = {1, 1};
  Scenario scenario(options);
  const ReplicaLog& log =
      scenario.get_host(0).find_replica(scenario.get_vswitch_view().id())->get_log();
  scenario.start_traffic(222us, kMaxFrameSize);
  scenario.run_for(500ms);
  scenario.stop_traffic();
  scenario.run_for(2s);
  scenario.request_move({3});
  ASSERT_TRUE(scenario.run_until([&, view = log.get_view()] { return log.get_view() > view; }, 1s));
  scenario.isolate_controllers(3s);
  scenario.isolate_processes({&scenario.get_gateway(0)}, 500us, PathDirection::kOutbound);
  const uint64_t delivered_count = scenario.get_counter("packets.delivered");
  scenario.tenants[0].tenant.send_packets(0, 1);
  scenario.run_for(500ms);
  EXPECT_EQ(scenario.get_counter("packets.delivered"), delivered_count + 1);
  scenario.expect_no_loss(1300ms);
}

// Overflows the ingress queue of side 0 for 3 s. Returns its peak size in MiB.
double overflow_ingress_queue(Scenario& scenario) {
  uint64_t& peak_size =
      scenario.get_gateway(0).peak_queue_sizes[scenario.cluster.slices[0].get_attachment_id(0)];
  peak_size = 0;
  scenario.start_traffic(200us, 1400);
  scenario.start_fault(create_blocked_egress(scenario.get_gateway(1)), 3s);
  scenario.run_for(3s);
  scenario.stop_traffic();
  return static_cast<double>(peak_size) / (1 << 20);
}

TEST(PlannedMove, GivesTheIngressQueueATemporaryReserve) {
  Scenario scenario;
  EXPECT_NEAR(overflow_ingress_queue(scenario), 4, 0.01);
  scenario.run_for(10s);
  scenario.request_move({3});
  EXPECT_TRUE(scenario.wait_for_move());
  EXPECT_NEAR(overflow_ingress_queue(scenario), 16, 0.01);
  // The queue drains, which ends the reserve.
  scenario.run_for(2s);
  EXPECT_NEAR(overflow_ingress_queue(scenario), 4, 0.01);
  scenario.run_for(10s);
  scenario.expect_no_violation();
}

TEST(PlannedMove, ExtendsAReserveThatABacklogHasFilled) {
  Scenario scenario;
  scenario.request_move({3});
  EXPECT_TRUE(scenario.wait_for_move());
  // This backlog of 2 MiB outlasts the move, and so becomes the reserve.
  scenario.start_fault(create_blocked_egress(scenario.get_gateway(1)), 8s);
  scenario.start_traffic(200us, 1400);
  scenario.run_for(300ms);
  scenario.stop_traffic();
  scenario.run_for(3s);
  constexpr double kBacklogMib = 1500.0 * (1400 + kRecordHeaderSize) / (1 << 20);
  EXPECT_NEAR(overflow_ingress_queue(scenario), 4 + kBacklogMib, 0.01);
  scenario.request_move({0});
  EXPECT_TRUE(scenario.wait_for_move());
  EXPECT_NEAR(overflow_ingress_queue(scenario), 16, 0.01);
  scenario.run_for(10s);
  scenario.expect_no_violation();
}

TEST(PlannedMove, EndsTheReserveOfAQueueThatNeverDrains) {
  Scenario scenario({.host_sites = {1, 1, 1, 1}, .profile = {.wan_delay = 5ms}});
  // Packets are always in flight.
  scenario.start_traffic(1ms, 100);
  scenario.request_move({3});
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.run_for(10s);
  scenario.stop_traffic();
  EXPECT_NEAR(overflow_ingress_queue(scenario), 4, 0.01);
  scenario.run_for(10s);
  scenario.expect_no_violation();
}

// The backlog reaches 94% of the ingress queue.
TEST(PlannedMove, LeavesADistantSiteWhileTheTenantDoesNotRead) {
  for (const Duration wan_delay : {1ms, 6ms, 15ms}) {
    SCOPED_TRACE(fmt::format("wan_delay {} ms", wan_delay / 1ms));
    Scenario scenario({.chain = {.bits_per_s = 1'000'000'000},
                       .host_sites = {1, 1, 1, 0, 0, 0},
                       .profile = {.wan_delay = wan_delay}});
    scenario.start_traffic(50us, 1400);
    scenario.run_for(500ms);
    scenario.start_fault(create_blocked_egress(scenario.get_gateway(1)), 2100ms);
    scenario.run_for(250ms);
    scenario.request_move({3, 4, 5});
    scenario.run_for(1850ms);
    scenario.stop_traffic();
    EXPECT_TRUE(scenario.wait_for_move());
    scenario.expect_no_loss(2500ms);
  }
}

TEST(PlannedMove, CleanupOutlastsATenantThatDoesNotReadForMinutes) {
  Scenario scenario;
  scenario.start_fault(create_blocked_egress(scenario.get_gateway(1)), 130s);
  scenario.start_traffic(250us, 1400);
  scenario.run_for(500ms);
  scenario.start_traffic(1s);
  scenario.request_move({3, 4, 5});
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.run_for(130s);
  scenario.expect_no_loss(131s);
}

TEST(PlannedMove, DoesNotCommitToATargetThatCannotReachAGateway) {
  // Small frames stay below the rate that needs a capacity proof, which also blocks the move.
  for (const size_t frame_size : {size_t{kMaxFrameSize}, size_t{100}}) {
    SCOPED_TRACE(fmt::format("frame size {}", frame_size));
    Scenario scenario;
    scenario.start_traffic(frame_size == kMaxFrameSize ? 1ms : 5ms, frame_size);
    scenario.cut_paths(scenario.list_hosts({3}), {&scenario.get_gateway(1)}, 8s);
    scenario.run_for(1s);
    scenario.request_move({3});
    scenario.run_for(6900ms);
    EXPECT_EQ(scenario.get_counter("moves.committed"), 0);
    scenario.run_for(1s);
    scenario.expect_no_loss(50ms);
  }
}

TEST(PlannedMove, AdaptsToASmallerPathMtu) {
  for (const size_t mtu : {1300, 1380}) {
    SCOPED_TRACE(fmt::format("mtu {}", mtu));
    Scenario scenario({.profile = {.reduced_datagram_size = mtu - 28}});
    scenario.start_fault(
        create_path_fault(scenario.cluster, kReducedMtu, scenario.list_hosts({3, 4, 5}),
                          {&scenario.get_gateway(1)}),
        10s);
    scenario.start_traffic(2ms, kMaxFrameSize);
    scenario.request_move({3, 4, 5});
    scenario.run_for(9s);
    EXPECT_EQ(scenario.get_counter("moves.committed"), 1);
    scenario.expect_no_loss(1s);
  }
}

// The checkers require that every lost packet is counted at the ingress and passed no meter.
TEST(Backpressure, OverloadIsDroppedBeforeItChangesState) {
  Scenario scenario;
  scenario.start_traffic(200us, 1400);
  scenario.start_fault(create_blocked_egress(scenario.get_gateway(1)), 3s);
  scenario.run_for(3500ms);
  scenario.expect_no_violation();
  EXPECT_GT(scenario.get_counter("packets.ingress_overflow"), 0);
}

TEST(Backpressure, StalledLinkMakesItsSliceUnhealthy) {
  Scenario scenario;
  scenario.start_traffic(10ms);
  scenario.cut_paths(scenario.list_hosts({0, 1, 2, 3, 4, 5}), {&scenario.get_gateway(1)}, 15s);
  scenario.run_for(10s);
  EXPECT_NE(scenario.get_slice_view().health(), proto::HEALTH_PROTECTED);
  scenario.expect_no_loss(17s);
}

}  // namespace
}  // namespace zinnia::simulation::planned_move_test
