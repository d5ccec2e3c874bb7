// Whatever has committed survives the loss of one machine, and nothing else has any effect.

#include "failover/replica.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::durability_test {
namespace {

// No host reaches another, so nothing can be stored on two machines. The ingress gateway then
// crashes with the primary, so that no retransmission recreates the state of a released packet.
TEST(Commit, NoPacketIsReleasedBeforeASecondMachineStoresItsState) {
  Scenario scenario;
  scenario.run_for(100ms);
  const uint64_t delivered_count = scenario.get_counter("packets.delivered");
  const Processes hosts = scenario.list_hosts({0, 1, 2, 3, 4, 5});
  scenario.cut_paths(hosts, hosts, 20ms);
  scenario.start_traffic(100us);
  scenario.run_for(19ms);
  EXPECT_EQ(scenario.get_counter("packets.delivered"), delivered_count);
  scenario.crash_processes({&scenario.get_host(0), &scenario.get_gateway(0)}, 1s);
  scenario.expect_no_violation();
}

// The gateway's crash keeps the successor from repeating the former primary's changes.
TEST(Commit, FormerPrimaryUndoesItsUncommittedChanges) {
  Scenario scenario;
  scenario.cut_paths(scenario.list_hosts({0}), scenario.list_hosts({1, 2}), 100ms);
  scenario.start_traffic(100us);
  scenario.run_for(5ms);
  scenario.crash_processes({&scenario.get_gateway(0)}, 50ms);
  scenario.expect_no_violation();
}

// The move stays armed because its target cannot reach a gateway, so the learners receive
// uncommitted records. No backup does, and the learners have no vote in the following election.
TEST(Commit, LearnersNeitherCommitNorApplyRecordsThatNoBackupHas) {
  Scenario scenario;
  scenario.cut_paths(scenario.list_hosts({3}), {&scenario.get_gateway(1)}, 300ms);
  scenario.request_move({3, 4, 5});
  scenario.run_for(100ms);
  const uint64_t delivered_count = scenario.get_counter("packets.delivered");
  const Processes members = scenario.list_hosts({0, 1, 2});
  scenario.cut_paths(members, members, 6ms);
  scenario.start_traffic(100us);
  scenario.run_for(5ms);
  scenario.stop_traffic();
  EXPECT_EQ(scenario.get_counter("packets.delivered"), delivered_count);
  scenario.crash_processes({&scenario.get_host(0), &scenario.get_gateway(0)}, 1s);
  EXPECT_TRUE(scenario.wait_for_move());
  scenario.expect_no_violation();
}

// Both backups are candidates when their path heals, and `cut_duration` decides who asks first.
TEST(Commit, BackupWithAnOlderLogIsNotElected) {
  for (const size_t stale_index : {1, 2}) {
    for (const Duration cut_duration : {30ms, 45ms, 60ms, 75ms}) {
      SCOPED_TRACE(
          fmt::format("stale_index {}, cut_duration {} ms", stale_index, cut_duration / 1ms));
      Scenario scenario;
      scenario.start_traffic(100us);
      scenario.run_for(10ms);
      scenario.cut_paths(scenario.list_hosts({stale_index}), scenario.list_hosts({0, 1, 2}),
                         cut_duration);
      scenario.run_for(15ms);
      scenario.crash_processes(scenario.list_hosts({0}));
      scenario.run_for(10ms);
      scenario.expect_no_loss(250ms);
    }
  }
}

// Opens the cut paths between `candidates` and `voter` for one round of requests and replies.
void exchange_votes(Scenario& scenario, const Processes& candidates, SimulatedSwitch& voter) {
  const auto open_paths = [&](PathDirection direction, Duration duration) {
    const Fault cut = create_path_fault(scenario.cluster, kCut, {&voter}, candidates, direction);
    cut.toggle(-1);
    scenario.run_for(duration);
    cut.toggle(1);
  };
  voter.pause_process();
  open_paths(PathDirection::kInbound, kMaxRetryInterval + 5ms);
  scenario.environment.schedule_action(100us, [&] { voter.resume_process(); });
  open_paths(PathDirection::kOutbound, 1ms);
}

TEST(Commit, OnlyOneOfTwoCandidatesOfATermIsElected) {
  Scenario scenario;
  scenario.run_for(100ms);
  const Processes members = scenario.list_hosts({0, 1, 2});
  scenario.isolate_controllers(1s);
  scenario.cut_paths(members, members, 1s, PathDirection::kOutbound);
  scenario.start_traffic(1ms);
  scenario.run_for(10ms);
  // The ingress then makes the backups probe their primary.
  scenario.start_fault(create_pause(scenario.get_host(0)), 200ms);
  scenario.run_for(300ms);
  // Host 1 passes the pre-vote. Its request deposes host 0, which has a longer log and refuses.
  exchange_votes(scenario, scenario.list_hosts({1}), scenario.get_host(2));
  exchange_votes(scenario, scenario.list_hosts({1}), scenario.get_host(0));
  // Both then pass the pre-vote, and both request the vote of host 2 in the same term.
  exchange_votes(scenario, scenario.list_hosts({0, 1}), scenario.get_host(2));
  exchange_votes(scenario, scenario.list_hosts({0, 1}), scenario.get_host(2));
  const EndpointId vswitch_id = scenario.get_slice_view().vswitches(0).id();
  EXPECT_NE(scenario.get_host(0).find_replica(vswitch_id)->get_term() != nullptr,
            scenario.get_host(1).find_replica(vswitch_id)->get_term() != nullptr);
  scenario.expect_no_loss(1500ms);
}

// Only the target receives the handoff. It tells the gateways and the controllers, and crashes.
TEST(Commit, OldMembersStayUntilTheNewSetHasTheHandoff) {
  Scenario scenario({.host_sites = {0, 1, 1, 0, 0, 0}});
  const ReplicaLog& log =
      scenario.get_host(0).find_replica(scenario.get_vswitch_view().id())->get_log();
  scenario.start_traffic(1ms);
  scenario.request_move({3, 4, 5});
  ASSERT_TRUE(scenario.run_until([&] { return log.get_undecided_handoff() != nullptr; }, 1s));
  scenario.cut_paths(scenario.list_hosts({4, 5}), scenario.list_hosts({0, 1, 2, 3}), 200ms);
  scenario.run_for(100ms);
  scenario.crash_processes(scenario.list_hosts({3}), 500ms);
  scenario.run_for(2s);
  scenario.expect_no_loss(500ms);
}

// The distant backup of slice 0 lacks 300 kB of log when the near one crashes. The logs of the
// other slices then fill the path to it.
TEST(Commit, LastBackupCatchesUpWithThePriorityOfOtherLogs) {
  Scenario scenario({.slice_count = 3,
                     .host_sites = {0, 0, 1},
                     .is_first_host_on_gateway_machine = true,
                     .profile = {.wan_delay = 5ms, .wan_bytes_per_s = 2'500'000}});
  // The first burst reduces the path's initial window.
  for (const Duration duration : {500ms, 5ms}) {
    scenario.tenants[0].tenant.send_packets(0, 200, kMaxFrameSize);
    scenario.run_for(duration);
  }
  scenario.crash_processes(scenario.list_hosts({1}), 4s);
  scenario.tenants[0].tenant.send_packets(0, 1, kMaxFrameSize);
  for (const size_t index : {1, 2}) {
    scenario.tenants[index].tenant.send_packets(0, 2000, kMaxFrameSize);
  }
  scenario.expect_no_loss(4s);
  EXPECT_LE(scenario.tenants[0].delivery.get_worst_delay() / 1ms, 700);
}

// Leaves 1.4 MB of committed outputs that no host can deliver for 6 s.
void build_output_backlog(Scenario& scenario, PathEffect effect = kCut,
                          Duration packet_interval = 50us, size_t packet_size = 0) {
  SimulatedSwitch& gateway = scenario.get_gateway(1);
  scenario.start_fault(create_path_fault(scenario.cluster, effect, {&gateway},
                                         scenario.cluster.list_other_processes(gateway)),
                       6s);
  scenario.start_traffic(packet_interval, packet_size);
  scenario.run_for(400ms);
  scenario.stop_traffic();
}

TEST(Retention, OutputsSurviveAMoveAndACrashOfItsTarget) {
  for (const Duration crash_delay : {10ms, 1000ms}) {
    SCOPED_TRACE(fmt::format("crash_delay {} ms", crash_delay / 1ms));
    Scenario scenario;
    build_output_backlog(scenario);
    scenario.request_move({3, 4, 5});
    EXPECT_TRUE(scenario.wait_for_move());
    scenario.run_for(crash_delay);
    scenario.crash_processes(scenario.list_hosts({3}));
    scenario.expect_no_loss(7s);
  }
}

void crash_target_after_old_members_are_freed(Scenario& scenario, size_t target_index) {
  scenario.request_move({target_index, 4, 5});
  EXPECT_TRUE(scenario.wait_for_move());
  const EndpointId vswitch_id = scenario.get_slice_view().vswitches(0).id();
  for (const size_t index : {0, 1, 2}) {
    EXPECT_TRUE(
        index == target_index ||
        scenario.run_until(
            [&] { return scenario.get_host(index).find_replica(vswitch_id) == nullptr; }, 3s));
  }
  scenario.crash_processes(scenario.list_hosts({target_index}));
}

// The gateway still reports to the controllers, so the old members are freed with their edits.
TEST(Retention, OutputsSurviveACrashAfterTheOldMembersAreFreed) {
  Scenario scenario;
  build_output_backlog(scenario, kDatagramCut);
  crash_target_after_old_members_are_freed(scenario, 3);
  scenario.expect_no_loss(7s);
}

// Batches within max_literal_batch_bytes pin no input, so their outputs must be logged again for
// the learners. The primary stays: another target would fetch them from the old members.
TEST(Retention, LiteralOutputsSurviveACrashAfterTheOldMembersAreFreed) {
  Scenario scenario;
  build_output_backlog(scenario, kDatagramCut, 1ms, 100);
  crash_target_after_old_members_are_freed(scenario, 0);
  scenario.expect_no_loss(7s);
}

TEST(Retention, OutputsSurviveTheFailoverOfTheirSenderAndThenTheirOwn) {
  Scenario scenario({.chain = {.vswitch_count = 2}, .host_sites = std::vector<size_t>(8)});
  build_output_backlog(scenario);
  scenario.crash_processes(scenario.list_hosts({0}));
  scenario.run_for(3s);
  scenario.crash_processes(scenario.list_hosts({4}));
  scenario.expect_no_loss(7s);
}

TEST(Retention, OutputsSurviveTheLossOfAMachineWithAdjacentPrimaries) {
  Scenario scenario({.chain = {.vswitch_count = 2}, .host_sites = std::vector<size_t>(8)});
  scenario.request_move({0, 5, 6}, 1);
  EXPECT_TRUE(scenario.wait_for_move());
  build_output_backlog(scenario);
  scenario.crash_processes(scenario.list_hosts({0}));
  scenario.expect_no_loss(7s);
}

// Neither former primary can supply its outputs, so each vswitch rebuilds the input of the next.
TEST(Retention, OutputsSurviveThePauseOfTwoAdjacentPrimaries) {
  Scenario scenario({.chain = {.vswitch_count = 2}, .host_sites = std::vector<size_t>(8)});
  build_output_backlog(scenario);
  for (const size_t index : {0, 4}) {
    scenario.start_fault(create_pause(scenario.get_host(index)), 10s);
  }
  scenario.expect_no_loss(7s);
}

// Each successor inherits outputs for the other. Its only backup is behind a narrow link, so
// logging them literally would take 6 s.
TEST(Retention, AdjacentSuccessorsFreeTheirLinkInBothDirections) {
  Scenario scenario({.chain = {.vswitch_count = 2},
                     .host_sites = {0, 0, 1, 0, 0, 0, 1},
                     .profile = {.wan_bytes_per_s = 500'000}});
  scenario.isolate_controllers(2s);
  for (const size_t side : {0, 1}) {
    scenario.start_fault(create_blocked_egress(scenario.get_gateway(side)), 1s);
    scenario.tenants[0].tenant.send_packets(side, 1000, kMaxFrameSize);
  }
  scenario.run_for(700ms);
  scenario.crash_processes(scenario.list_hosts({0, 4}), 2s);
  const auto count_retained_bytes = [&] {
    uint64_t byte_count = 0;
    for (const auto& host : scenario.cluster.switches) {
      const Replica* replica =
          host->is_alive() ? host->find_replica(scenario.get_vswitch_view().id()) : nullptr;
      if (replica != nullptr && replica->get_term() != nullptr) {
        for (const ReplicaState::Link& link : replica->get_log().get_state().get_links()) {
          byte_count += link.outputs->get_end() - link.outputs->get_begin();
        }
      }
    }
    return byte_count;
  };
  scenario.run_for(290ms);
  EXPECT_GT(count_retained_bytes(), 2'000'000);
  scenario.run_for(700ms);
  EXPECT_EQ(count_retained_bytes(), 0);
  scenario.expect_no_loss(1500ms);
}

// The last vswitch holds a backlog, so the ingress retains 0.8 MB beyond a narrow link. The
// successors of the other two need only the last few packets of that.
class AdjacentSuccessors : public ::testing::Test {
 protected:
  void crash_primaries(Duration egress_block_duration) {
    scenario.request_move({0, 5, 6}, 1);
    ASSERT_TRUE(scenario.wait_for_move());
    scenario.start_fault(create_blocked_egress(scenario.get_gateway(1)), egress_block_duration);
    scenario.start_traffic(2ms, 1400);
    scenario.run_for(1200ms);
    scenario.cut_paths(scenario.list_hosts({0}), scenario.list_hosts({8}), 20ms);
    scenario.run_for(8ms);
    scenario.crash_processes(scenario.list_hosts({0}));
    scenario.stop_traffic();
  }

  Scenario scenario{{.chain = {.vswitch_count = 3},
                     .host_sites = std::vector<size_t>(11),
                     .gateway_sites = {1, 0},
                     .profile = {.wan_delay = 2ms, .wan_bytes_per_s = 1'000'000}}};
};

// The backlog stays, so no input is freed meanwhile.
TEST_F(AdjacentSuccessors, FirstRebuildWhatTheNextVSwitchLacks) {
  crash_primaries(3s);
  const auto get_ports = [&](SimulatedSwitch& host, int vswitch_index) -> const LinkSet& {
    const Replica* replica = host.find_replica(scenario.get_vswitch_view(vswitch_index).id());
    return replica->get_term()->get_primary().get_ports();
  };
  const LinkReceiver& receiver = get_ports(scenario.get_host(8), 2)[0]->get_receiver();
  const uint64_t received_end = receiver.get_cursor() + receiver.count_unread_bytes();
  scenario.run_for(300ms);
  const bool is_host_5_primary =
      scenario.get_vswitch_view(1).primary() == scenario.get_host(5).name;
  const LinkSender& sender =
      get_ports(scenario.get_host(is_host_5_primary ? 5 : 6), 1)[1]->get_sender();
  // The receiver's window is full, so only the sender's queue shows the rebuilt bytes.
  ASSERT_GT(sender.get_cursor(), received_end);
  EXPECT_FALSE(sender.get_queue().overlaps_hole({received_end, received_end + 1}));
  EXPECT_GE(sender.get_cursor() - sender.count_unsent_bytes(), received_end);
  scenario.run_for(300ms);
  scenario.expect_no_loss(3100ms);
}

TEST_F(AdjacentSuccessors, FirstRebuildWhatTheEgressLacks) {
  crash_primaries(1210ms);
  const DeliveryChecker& delivery = scenario.tenants[0].delivery;
  EXPECT_TRUE(scenario.run_until([&] { return !delivery.find_stall_start(0).has_value(); }, 600ms));
  scenario.expect_no_loss(1300ms);
}

// The log is idle and the ingress has its acknowledgements, so no other message is unanswered.
TEST(Retention, UnfreedInputRevealsTheCrashOfAnIdlePrimary) {
  Scenario scenario;
  scenario.run_for(100ms);
  scenario.cut_paths(scenario.list_hosts({0}), {&scenario.get_gateway(1)}, 20ms);
  scenario.tenants[0].tenant.send_packets(0, 5, kMaxFrameSize);
  scenario.run_for(12ms);
  scenario.crash_processes(scenario.list_hosts({0}));
  scenario.expect_no_loss(250ms);
}

// The first vswitch deposes host 0, and the second one's backups hear nothing of it for
// `cut_duration`. Host 4 then crashes with undelivered outputs, and no packet follows.
void crash_primary_behind_unknown_sender(Scenario& scenario, Duration cut_duration) {
  scenario.isolate_controllers(6s);
  scenario.cut_paths(scenario.list_hosts({1, 2}), scenario.list_hosts({5, 6}), cut_duration);
  scenario.cut_paths(scenario.list_hosts({1, 2}), scenario.list_hosts({0}), 6s);
  scenario.start_traffic(1ms);
  scenario.run_for(500ms);
  scenario.stop_traffic();
  scenario.run_for(100ms);
  scenario.cut_paths(scenario.list_hosts({4}), {&scenario.get_gateway(1)}, 20ms);
  scenario.tenants[0].tenant.send_packets(0, 5, kMaxFrameSize);
  scenario.run_for(12ms);
  scenario.crash_processes(scenario.list_hosts({4}), 5s);
}

TEST(Retention, SuccessorFindsItsSenderWithoutAController) {
  Scenario scenario({.chain = {.vswitch_count = 2}, .host_sites = std::vector<size_t>(8)});
  crash_primary_behind_unknown_sender(scenario, 300ms);
  scenario.expect_no_loss(250ms);
}

TEST(Retention, DeposedSenderCannotDeclareInputLost) {
  Scenario scenario({.chain = {.vswitch_count = 2}, .host_sites = std::vector<size_t>(8)});
  crash_primary_behind_unknown_sender(scenario, 5s);
  scenario.expect_no_loss(5s);
}

// Makes both vswitches routers with three ports, joined by a second link that carries nothing.
void add_spare_link(proto::SliceSpec& spec) {
  for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
    vswitch.mutable_functions()->DeleteSubrange(3, vswitch.functions_size() - 3);
    add_function(vswitch, R"(router {
        ports { name: "inside" } ports { name: "outside" } ports { name: "spare" }
        routes { prefixes: "10.0.0.0/8" port: "inside" }
        routes { prefixes: "0.0.0.0/0" port: "outside" } })");
  }
  proto::LinkSpec& link = *spec.add_links();
  link.set_from("v0.spare");
  link.set_to("v1.spare");
}

// Five packets have committed in both vswitches, and are not delivered.
void crash_machine_of_both_primaries(Scenario& scenario) {
  scenario.request_move({0, 5, 6}, 1);
  EXPECT_TRUE(scenario.wait_for_move());
  // The burst overloads the routers, which then log edits for 250 ms.
  scenario.tenants[0].tenant.send_packets(0, 200, kMaxFrameSize);
  scenario.run_for(100ms);
  scenario.cut_paths(scenario.list_hosts({0}), {&scenario.get_gateway(1)}, 20ms);
  scenario.tenants[0].tenant.send_packets(0, 5, kMaxFrameSize);
  scenario.run_for(1ms);
  scenario.crash_processes(scenario.list_hosts({0}));
}

TEST(Retention, RouterThatWaitsForAPausedGatewayDoesNotDeclareOutputsLost) {
  Scenario scenario({.chain = {.vswitch_count = 2},
                     .edit_spec = add_spare_link,
                     .host_sites = std::vector<size_t>(8)});
  crash_machine_of_both_primaries(scenario);
  scenario.start_fault(create_pause(scenario.get_gateway(0)), 5s);
  scenario.expect_no_loss(5200ms);
}

struct RoutingLoopCounts {
  uint64_t gap_count = 0;
  uint64_t expired_count = 0;
};

RoutingLoopCounts run_double_fault_in_routing_loop(bool omits_cycle_flags) {
  const auto add_routing_loop = [](proto::SliceSpec& spec) {
    add_spare_link(spec);
    spec.mutable_vswitches(1)->mutable_functions(3)->mutable_router()->mutable_routes(1)->set_port(
        "spare");
  };
  Scenario scenario({.chain = {.vswitch_count = 2},
                     .edit_spec = add_routing_loop,
                     .host_sites = std::vector<size_t>(8),
                     .profile = {.omits_cycle_flags = omits_cycle_flags}});
  crash_machine_of_both_primaries(scenario);
  scenario.crash_processes({&scenario.get_gateway(0)}, 100ms);
  scenario.run_for(6s);
  RoutingLoopCounts counts;
  for (const proto::VSwitchView& vswitch : scenario.get_slice_view().vswitches()) {
    proto::EndpointStatistics statistics =
        scenario.cluster.get_switch(vswitch.primary())
            .read_statistics(scenario.get_slice_view().id(), vswitch.id());
    counts.gap_count += statistics.skipped_gaps();
    counts.expired_count += (*statistics.mutable_drops())["ttl_exceeded"];
  }
  EXPECT_EQ(scenario.get_slice_view().health(), proto::HEALTH_PROTECTED);
  return counts;
}

// In a routing loop, neither router needs the outputs of the other to restore its own.
TEST(Retention, RoutersOfALoopDoNotWaitForEachOtherAfterADoubleFault) {
  const RoutingLoopCounts counts = run_double_fault_in_routing_loop(/*omits_cycle_flags=*/false);
  EXPECT_EQ(counts.gap_count, 0);
  EXPECT_EQ(counts.expired_count, 5);
}

// Without Port.closes_cycle, each router rebuilds its outputs from those of the other, and only
// kMaxWaitHopCount ends the wait.
TEST(Retention, RoutersThatWaitForEachOtherSkipAfterADoubleFault) {
  EXPECT_GT(run_double_fault_in_routing_loop(/*omits_cycle_flags=*/true).gap_count, 0);
}

// The repair keeps the primary, and hands off before the lost outputs are abandoned.
TEST(Retention, GapIsSkippedAlthoughARepairHandsOffMeanwhile) {
  Scenario scenario;
  SimulatedSwitch& gateway = scenario.get_gateway(1);
  scenario.cut_paths({&gateway}, scenario.cluster.list_other_processes(gateway), 15ms);
  scenario.start_traffic(1ms);
  scenario.run_for(10ms);
  scenario.crash_processes(scenario.list_hosts({0}));
  scenario.crash_processes({&scenario.get_gateway(0)}, 100ms);
  scenario.run_for(5s);
  scenario.expect_no_violation();
}

// The learner makes the primary log its backlog literally, which takes the distant backup seconds.
TEST(Retention, LiteralsLeaveADistantBackupAbleToCommit) {
  Scenario scenario({.host_sites = {0, 0, 1, 0, 0, 0},
                     .profile = {.wan_delay = 5ms, .wan_bytes_per_s = 500'000}});
  scenario.start_fault(create_blocked_egress(scenario.get_gateway(1)), 3300ms);
  scenario.start_traffic(2ms, 1400);
  scenario.run_for(3s);
  scenario.start_traffic(10ms);
  scenario.request_move({0, 3, 2});
  scenario.run_for(300ms);
  scenario.isolate_controllers(10s);
  for (const size_t index : {1, 3}) {
    scenario.start_fault(create_pause(scenario.get_host(index)), 10s);
  }
  scenario.run_for(3s);
  scenario.expect_no_loss(3400ms);
}

}  // namespace
}  // namespace zinnia::simulation::durability_test
