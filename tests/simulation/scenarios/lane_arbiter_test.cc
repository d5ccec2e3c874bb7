// When a vswitch evicts and admits lanes, and what a lost lane costs the others.

#include <gtest/gtest-spi.h>

#include "failover/replica.h"
#include "simulation/scenarios/lane_scenario.h"

namespace zinnia::simulation::lane_arbiter_test {
namespace {

class LaneArbitration : public ::testing::Test {
 protected:
  LaneArbitration() {
    scenario.start_traffic(200us);
    environment.run_for(300ms);
  }

  Processes list_switches(bool is_gateway) {
    return cluster.list_processes([&](const Process& process) {
      return process.index < cluster.switches.size() &&
             (process.index < environment.profile.gateway_count) == is_gateway;
    });
  }

  void request_move(size_t host_index) {
    proto::OperationRequest request;
    request.mutable_move()->set_slice(scenario.get_slice_view().name());
    request.mutable_move()->set_to(scenario.get_host(host_index).name);
    scenario.submit_operation(request);
  }

  // Includes the flows of gateway 1 only from `max_outage` after the fault on.
  void expect_max_delay(double max_delay_ms, Duration max_outage = 450ms) {
    scenario.expect_no_violation();
    EXPECT_LE(scenario.find_worst_delay_ms([&](const LaneScenario::Packet& packet) {
      return !disturbed_flows.contains(packet.flow_index) ||
             packet.send_time >= fault_time + max_outage;
    }),
              max_delay_ms);
  }

  void disturb_gateway(Fault fault, Duration duration) {
    disturbed_flows = scenario.list_flows(1);
    fault_time = environment.get_time();
    scenario.inject_lane_fault(std::move(fault), duration);
  }

  LaneScenario scenario{{.max_client_delay = 500us}};
  Environment& environment = scenario.environment;
  Cluster& cluster = scenario.cluster;
  SimulatedSwitch& gateway = scenario.get_gateway(1);
  std::set<uint32_t> disturbed_flows;
  Time fault_time{};
};

// The lane's outputs exceed its path's window and the limit of unsent bytes before the eviction.
TEST_F(LaneArbitration, SuspectedLaneCausesNoBackpressure) {
  scenario.start_traffic(8us);
  disturb_gateway(create_crash(cluster, {&gateway}), 600ms);
  environment.run_for(400ms);
  expect_max_delay(25);
}

// Gateway 0 lacks outputs whose input only gateway 1 had.
TEST_F(LaneArbitration, FailoverAfterTheLossOfALaneNeedsNoInputFromIt) {
  SimulatedSwitch& primary = scenario.get_primary();
  inject_fault(cluster,
               create_path_fault(cluster, kCut, list_switches(false), {&scenario.get_gateway(0)},
                                 PathDirection::kOutbound),
               150ms);
  environment.run_for(5ms);
  disturb_gateway(create_crash(cluster, {&gateway}), 2s);
  environment.run_for(140ms);
  inject_fault(cluster, create_crash(cluster, {&primary}), 1s);
  environment.run_for(700ms);
  expect_max_delay(300, 650ms);
}

TEST_F(LaneArbitration, PrimaryThatIsCutFromOneLaneHandsOver) {
  inject_fault(cluster, create_path_fault(cluster, kCut, {&scenario.get_primary()}, {&gateway}),
               1s);
  environment.run_for(700ms);
  expect_max_delay(100);
}

// The lanes return one after another.
TEST_F(LaneArbitration, PrimaryThatReachesNoLaneEvictsNone) {
  inject_fault(cluster, create_path_fault(cluster, kCut, list_switches(false), list_switches(true)),
               1s);
  inject_fault(cluster, create_path_fault(cluster, kCut, list_switches(false), {&gateway}), 1200ms);
  environment.run_for(500ms);
  expect_max_delay(1400);
}

// Only the path to gateway 1 has unacknowledged packets, so the others' verdicts come 0.4 s later.
TEST_F(LaneArbitration, IsolatedPrimaryEvictsNoLaneBeforeItSuspectsTheOthers) {
  const Processes hosts = list_switches(false);
  inject_fault(cluster, create_path_fault(cluster, kCut, hosts, {&gateway}), 1s);
  environment.run_for(5ms);
  scenario.start_traffic(1000s);
  environment.run_for(75ms);
  inject_fault(cluster,
               create_path_fault(cluster, kCut, hosts, cluster.list_other_processes(gateway)),
               920ms);
  environment.run_for(1s);
  scenario.expect_no_violation();
}

// The client keeps reconnecting to gateway 1, whose reports arrive.
TEST_F(LaneArbitration, DatagramsFromAnUnreachableLaneJustifyNoEviction) {
  // Stalls raise the failure timeout of gateway 0 above the delay of an eviction.
  scenario.start_traffic(1ms);
  for (int count = 0; count < 8; ++count) {
    inject_fault(cluster, create_pause(scenario.get_gateway(0)), 340ms);
    environment.run_for(400ms);
  }
  const Processes hosts = list_switches(false);
  inject_fault(cluster, create_path_fault(cluster, kCut, hosts, {&gateway}), 1s);
  inject_fault(
      cluster,
      create_path_fault(cluster, kCut, hosts, list_switches(true), PathDirection::kOutbound), 1s);
  environment.run_for(1s);
  scenario.expect_no_violation();
}

TEST_F(LaneArbitration, LaneBehindAOneWayCutIsNotReadmitted) {
  // A lane with uncommitted ingress would start no further session.
  scenario.start_traffic(1000s);
  environment.run_for(20ms);
  disturb_gateway(
      create_path_fault(cluster, kCut, list_switches(false), {&gateway}, PathDirection::kOutbound),
      2s);
  for (LaneClient& client : scenario.clients) {
    client.close_connection(1);
  }
  scenario.start_traffic(1ms);
  environment.run_for(2s);
  expect_max_delay(25, 700ms);
}

// Each new primary would start the delay again.
TEST_F(LaneArbitration, MovesDoNotPostponeAnEviction) {
  disturb_gateway(create_crash(cluster, {&gateway}), 2s);
  for (size_t index = 0; index < 10; ++index) {
    request_move(index % LaneOptions{}.host_count);
    environment.run_for(100ms);
  }
  expect_max_delay(25);
}

// The successor removes the link before the lane has told it what is delivered.
TEST_F(LaneArbitration, SuccessorCountsNoDropsForADrainedLane) {
  SimulatedSwitch& primary = scenario.get_primary();
  // No record follows the delivery of the lane's last outputs.
  inject_fault(cluster, create_blocked_egress(gateway), 50ms);
  SimulatedSwitch& target = cluster.get_switch(scenario.get_slice_view().vswitches(0).backups(0));
  const auto delay_control = [&](Process& process, PathDirection direction, Duration duration) {
    inject_fault(cluster,
                 create_path_fault(cluster, kControlDelay, {&process}, cluster.list_controllers(),
                                   direction),
                 duration);
  };
  // The move is armed before the removal, of which the source does not hear, and hands off after
  // it.
  delay_control(gateway, PathDirection::kOutbound, 70ms);
  delay_control(primary, PathDirection::kInbound, 25ms);
  scenario.drain_gateway(1);
  request_move(target.index - environment.profile.gateway_count);
  environment.run_for(24ms);
  scenario.start_traffic(1000s);
  inject_fault(cluster, create_pause(target), 150ms);
  environment.run_for(40ms);
  delay_control(primary, PathDirection::kInbound, 1s);
  delay_control(gateway, PathDirection::kInbound, 1s);
  environment.run_for(300ms);
  ASSERT_NE(&scenario.get_primary(), &primary);
  const proto::SliceView& view = scenario.get_slice_view();
  EXPECT_THAT(scenario.get_primary().read_statistics(view.id(), view.vswitches(0).id()).drops(),
              ::testing::IsEmpty());
  scenario.expect_no_violation();
}

TEST_F(LaneArbitration, LanesKeepTheirSessionsAfterALossOfState) {
  const uint64_t session_count = environment.counters["lane_sessions"];
  scenario.inject_lane_fault(create_crash(cluster, list_switches(false)), 100ms);
  environment.run_for(200ms);
  scenario.expect_no_violation();
  EXPECT_EQ(environment.counters["lane_sessions"], session_count);
}

// Moves shard 0 to hosts 0 to 2, and shard 1 to hosts 3 to 5.
void separate_shards(LaneScenario& scenario) {
  ASSERT_TRUE(scenario.move_shard(0, {0, 1, 2}));
  ASSERT_TRUE(scenario.move_shard(1, {3, 4, 5}));
}

enum class ShardOutage : uint8_t { kPause, kIsolation, kCutFromGateways };

// The second parameter is whether the lanes use VXLAN.
class LaneFailureDuringShardOutage
    : public ::testing::TestWithParam<std::tuple<ShardOutage, bool>> {};

// GW-93. Shard 1 has its own hosts, and gateway 1 is killed while they are unavailable.
TEST_P(LaneFailureDuringShardOutage, LosesNoBacklogAndDelaysNoOtherShard) {
  const auto [outage, uses_vxlan] = GetParam();
  LaneScenario scenario({.shard_counts = {2},
                         .max_client_delay = 500us,
                         .host_count = 6,
                         .anycast = uses_vxlan ? std::optional(AnycastOptions{}) : std::nullopt});
  Environment& environment = scenario.environment;
  Cluster& cluster = scenario.cluster;
  ASSERT_NO_FATAL_FAILURE(separate_shards(scenario));
  const Processes hosts{&scenario.get_host(3), &scenario.get_host(4), &scenario.get_host(5)};
  const Processes gateways{&scenario.get_gateway(0), &scenario.get_gateway(1),
                           &scenario.get_gateway(2)};
  scenario.start_traffic(200us);
  environment.run_for(uses_vxlan ? 1300ms : 300ms);
  const Time outage_end = environment.get_time() + 2s;
  for (Process* host : hosts) {
    inject_fault(cluster,
                 outage == ShardOutage::kPause
                     ? create_pause(*host)
                     : create_path_fault(cluster, kCut, {host},
                                         outage == ShardOutage::kIsolation
                                             ? cluster.list_other_processes(*host)
                                             : gateways),
                 2s);
  }
  inject_fault(cluster, create_crash(cluster, cluster.list_controllers()), 2500ms);
  environment.run_for(300ms);
  std::set<uint32_t> available_flows;
  for (const LaneScenario::Packet& packet : scenario.packets) {
    if (packet.send_time > outage_end - 1900ms && packet.delivery_time != kNever) {
      available_flows.insert(packet.flow_index);
    }
  }
  ASSERT_THAT(available_flows.size(), ::testing::AllOf(::testing::Gt(10), ::testing::Lt(54)));
  const Time resumption_time = environment.get_time() + 450ms;
  scenario.inject_lane_fault(create_crash(cluster, {&scenario.get_gateway(1)}, false), 3s);
  environment.run_for(2500ms);
  scenario.expect_no_violation();
  EXPECT_LE(scenario.find_worst_delay_ms([&](const LaneScenario::Packet& packet) {
    return packet.send_time >= resumption_time && available_flows.contains(packet.flow_index) &&
           packet.send_time < outage_end;
  }),
            25);
  EXPECT_EQ(std::ranges::count_if(scenario.packets,
                                  [&](const LaneScenario::Packet& packet) {
                                    return packet.send_time >= resumption_time &&
                                           packet.delivery_time == kNever;
                                  }),
            0);
}

INSTANTIATE_TEST_SUITE_P(Outages, LaneFailureDuringShardOutage,
                         ::testing::Combine(::testing::Values(ShardOutage::kPause,
                                                              ShardOutage::kIsolation,
                                                              ShardOutage::kCutFromGateways),
                                            ::testing::Bool()));

TEST_F(LaneArbitration, DrainMovesNoFlowToASuspectedLane) {
  disturb_gateway(create_pause(gateway), 1s);
  environment.run_for(100ms);
  scenario.drain_gateway(2);
  environment.run_for(800ms);
  EXPECT_TRUE(scenario.is_safe_to_stop(2));
  expect_max_delay(25);
}

// GW-521. The drain begins before the primary suspects gateway 1.
TEST_F(LaneArbitration, DrainMovesNoFlowToALaneThatHasJustFailed) {
  // Stalls raise its failure timeout above the time in which a drain reaches the primary.
  for (int count = 0; count < 4; ++count) {
    inject_fault(cluster, create_pause(gateway), 80ms);
    environment.run_for(100ms);
  }
  disturb_gateway(create_pause(gateway), 1s);
  scenario.drain_gateway(2);
  environment.run_for(900ms);
  EXPECT_TRUE(scenario.is_safe_to_stop(2));
  expect_max_delay(25, 650ms);
}

// GW-761. The new program does not respond, and the gateway continues unchanged.
TEST_F(LaneArbitration, PauseOfARestartInPlaceCausesNoEviction) {
  gateway.post_action([&] { EXPECT_FALSE(gateway.announce_restart()); });
  environment.run_for(100ms);
  gateway.post_action([&] { EXPECT_TRUE(gateway.announce_restart()); });
  environment.run_for(1ms);
  inject_fault(cluster, create_pause(gateway), 1500ms);
  environment.run_for(2s);
  scenario.expect_no_violation();
}

TEST_F(LaneArbitration, CrashInARestartInPlaceEndsInAnEviction) {
  gateway.post_action([&] { gateway.announce_restart(); });
  environment.run_for(1ms);
  disturb_gateway(create_crash(cluster, {&gateway}), 4s);
  environment.run_for(3500ms);
  expect_max_delay(25, RestartNotices::kMaxDuration + 450ms);
}

// GW-531. The handoff keeps the primary and its links, and commits after the paths have healed.
TEST_F(LaneArbitration, HandoffDuringAPollLeavesNoLaneSuspended) {
  SimulatedSwitch& primary = scenario.get_primary();
  const proto::VSwitchView vswitch = scenario.get_slice_view().vswitches(0);
  proto::OperationRequest request;
  request.mutable_move()->set_slice(scenario.get_slice_view().name());
  request.mutable_move()->set_to(primary.name);
  request.mutable_move()->add_backups(vswitch.backups(0));
  for (size_t index = 0; request.move().backups_size() < 2; ++index) {
    const std::string& name = scenario.get_host(index).name;
    if (name != primary.name && std::ranges::count(vswitch.backups(), name) == 0) {
      request.mutable_move()->add_backups(name);
    }
  }
  const Fault cut = create_path_fault(cluster, kCut, list_switches(false), list_switches(true));
  scenario.start_traffic(1ms);
  cut.toggle(1);
  environment.run_for(1s);
  scenario.submit_operation(request);
  const Time deadline = environment.get_time() + 5s;
  while (primary.find_replica(vswitch.id())->get_log().get_undecided_handoff() == nullptr) {
    ASSERT_LT(environment.get_time(), deadline);
    environment.run_for(10us);
  }
  cut.toggle(-1);
  for (Process* host : list_switches(false)) {
    if (host != &primary) {
      inject_fault(cluster, create_pause(*host), 150ms);
    }
  }
  environment.run_for(2s);
  EXPECT_EQ(&scenario.get_primary(), &primary);
  expect_max_delay(2500);
}

// GW-526. Each side of the partition has one shard and one lane of each attachment.
class LanePartition : public ::testing::Test {
 protected:
  void create_scenario(std::optional<AnycastOptions> anycast, Duration max_client_delay = 500us) {
    scenario = std::make_unique<LaneScenario>(LaneOptions{.gateway_count = 2,
                                                          .shard_counts = {2},
                                                          .max_client_delay = max_client_delay,
                                                          .host_count = 6,
                                                          .anycast = anycast});
    separate_shards(*scenario);
    scenario->start_traffic(1ms);
    // A gateway keeps its route from 1 s after its announcement on.
    scenario->environment.run_for(anycast.has_value() ? 1300ms : 300ms);
  }

  Processes list_hosts(size_t side) const {
    return {&scenario->get_host(3 * side), &scenario->get_host(3 * side + 1),
            &scenario->get_host(3 * side + 2)};
  }
  Processes list_switches(size_t side) const {
    Processes switches = list_hosts(side);
    switches.push_back(&scenario->get_gateway(side));
    return switches;
  }

  void cut_paths(const Processes& side, const Processes& others,
                 PathDirection direction = PathDirection::kBoth) const {
    scenario->inject_lane_fault(create_path_fault(scenario->cluster, kCut, side, others, direction),
                                5s);
  }

  // Of the packets that are sent in the fourth second from now.
  ptrdiff_t count_later_deliveries() const {
    scenario->environment.run_for(3s);
    const auto first_index = std::ssize(scenario->packets);
    scenario->environment.run_for(1s);
    return std::count_if(scenario->packets.begin() + first_index, scenario->packets.end(),
                         [](const auto& packet) { return packet.delivery_time != kNever; });
  }

  void expect_flows_of_one_shard() const {
    EXPECT_GT(count_later_deliveries(), 200);
    EXPECT_NE(scenario->get_slice_view().health(), proto::HEALTH_PROTECTED);
    scenario->expect_no_violation();
  }

  std::unique_ptr<LaneScenario> scenario;
};

TEST_F(LanePartition, FlowsOfOneShardContinue) {
  ASSERT_NO_FATAL_FAILURE(create_scenario(std::nullopt));
  cut_paths(list_switches(0), list_switches(1));
  expect_flows_of_one_shard();
}

// Shard 1 evicts first, and shard 0 admits the next session of the evicted lane.
TEST_F(LanePartition, SessionThatCannotStartJustifiesNoEviction) {
  ASSERT_NO_FATAL_FAILURE(create_scenario(std::nullopt));
  cut_paths(list_switches(0), list_hosts(1));
  scenario->environment.run_for(1800ms);
  cut_paths(list_switches(0), {&scenario->get_gateway(1)});
  // Extends the first cut to the end of the second.
  cut_paths(list_switches(0), list_hosts(1));
  expect_flows_of_one_shard();
}

// GW-526. The second cut starts about as much later as shard 1 delays its eviction.
TEST_F(LanePartition, KnownBugTwoEvictionsWithinARoundTripStopAllFlows) {
  ptrdiff_t min_delivered_count = PTRDIFF_MAX;
  for (Duration delay = 875ms; delay <= 1025ms; delay += 25ms) {
    ASSERT_NO_FATAL_FAILURE(create_scenario(std::nullopt, 200ms));
    cut_paths(list_switches(0), list_hosts(1));
    scenario->environment.run_for(delay);
    cut_paths(list_switches(0), list_switches(1));
    min_delivered_count = std::min(min_delivered_count, count_later_deliveries());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(min_delivered_count, 200) << "GW-526", "GW-526");
}

// The parameters are the lengths of the first partition and of its interruption, in ms.
class InterruptedLanePartition : public LanePartition,
                                 public ::testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(InterruptedLanePartition, FlowsOfOneShardContinue) {
  const auto [cut_ms, interruption_ms] = GetParam();
  ASSERT_NO_FATAL_FAILURE(create_scenario(std::nullopt));
  scenario->inject_lane_fault(
      create_path_fault(scenario->cluster, kCut, list_switches(0), list_switches(1)), cut_ms * 1ms);
  scenario->environment.run_for((cut_ms + interruption_ms) * 1ms);
  cut_paths(list_switches(0), list_switches(1));
  expect_flows_of_one_shard();
}

INSTANTIATE_TEST_SUITE_P(Durations, InterruptedLanePartition,
                         ::testing::Combine(::testing::Values(400, 600, 1400, 2000),
                                            ::testing::Values(3, 20, 80)));

// GW-762. The gateways reach each other, and each reaches only one shard.
TEST_F(LanePartition, KnownBugCrossedCutsLoseTheFlowsOfVxlanLanes) {
  ASSERT_NO_FATAL_FAILURE(create_scenario(AnycastOptions{}));
  for (const size_t side : {0, 1}) {
    cut_paths({&scenario->get_gateway(side)}, list_hosts(1 - side));
  }
  const Time start = scenario->environment.get_time() + 3s;
  scenario->environment.run_for(4900ms);
  const double delay_ms = scenario->find_worst_delay_ms([&](const LaneScenario::Packet& packet) {
    return packet.send_time >= start && packet.send_time < start + 500ms;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(delay_ms, 1000) << "GW-762", "GW-762");
}

// Each lane still receives the messages of the shard that evicts it.
TEST_F(LanePartition, OneWayCutsLeaveEachShardAVxlanLane) {
  ASSERT_NO_FATAL_FAILURE(create_scenario(AnycastOptions{}));
  for (const size_t side : {0, 1}) {
    cut_paths({&scenario->get_gateway(side)}, list_hosts(1 - side), PathDirection::kOutbound);
  }
  expect_flows_of_one_shard();
}

TEST_F(LanePartition, TwoWayCutLeavesEachShardAVxlanLane) {
  ASSERT_NO_FATAL_FAILURE(create_scenario(AnycastOptions{}));
  cut_paths(list_switches(0), list_switches(1));
  expect_flows_of_one_shard();
}

}  // namespace
}  // namespace zinnia::simulation::lane_arbiter_test
