// Hosts 0, 1 and 2 start as the primary and its backups. All times are virtual.

#include "failover/replica.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::failover_test {
namespace {

constexpr Duration kMaxOutage = 50ms;
constexpr Duration kMaxPartitionOutage = 150ms;
// A recovery without a majority needs the controllers and a copy.
constexpr Duration kMaxRecoveryOutage = 5s;

// Runs busy traffic across the start of a fault, and then light traffic for `duration`.
void run_traffic_across(Scenario& scenario, Duration duration,
                        const std::function<void()>& start_fault) {
  scenario.start_traffic(50us);
  scenario.run_for(200ms);
  start_fault();
  scenario.run_for(100ms);
  scenario.start_traffic(2ms);
  scenario.run_for(duration);
}

void crash_primary(Scenario& scenario) {
  run_traffic_across(scenario, 3s, [&] { scenario.crash_processes(scenario.list_hosts({0})); });
}

TEST(Failover, CrashOfABusyPrimaryLosesNothing) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Scenario scenario({.seed = seed});
    crash_primary(scenario);
    EXPECT_EQ(scenario.get_slice_view().health(), proto::HEALTH_PROTECTED);
    scenario.expect_no_loss(kMaxOutage);
  }
}

TEST(Failover, NeedsNoController) {
  Scenario scenario;
  scenario.isolate_controllers(20s);
  scenario.run_for(3s);
  crash_primary(scenario);
  scenario.expect_no_loss(kMaxOutage);
}

TEST(Failover, DoesNotWaitForDistantControllers) {
  Scenario scenario({.controller_site = 1, .profile = {.wan_delay = 15ms}});
  crash_primary(scenario);
  scenario.expect_no_loss(kMaxOutage);
}

TEST(Failover, DoesNotWaitForASlowStore) {
  Scenario scenario;
  scenario.environment.profile.store_delay = 450ms;
  crash_primary(scenario);
  scenario.expect_no_loss(kMaxOutage);
}

TEST(Failover, AllPrimariesOfASwitchFailOverTogether) {
  Scenario scenario({.slice_count = 30});
  scenario.start_traffic(5ms);
  scenario.crash_processes(scenario.list_hosts({0}));
  scenario.run_for(500ms);
  scenario.start_traffic(50ms);
  scenario.run_for(4500ms);
  for (const Slice& slice : scenario.cluster.slices) {
    EXPECT_EQ(slice.view.health(), proto::HEALTH_PROTECTED) << slice.view.name();
  }
  scenario.expect_no_loss(kMaxOutage);
}

TEST(Failover, RepairFinishesBeforeThePrimaryCrashesToo) {
  Scenario scenario;
  run_traffic_across(scenario, 800ms, [&] { scenario.crash_processes(scenario.list_hosts({1})); });
  scenario.crash_processes(scenario.list_hosts({0}));
  scenario.run_for(1s);
  scenario.expect_no_loss(kMaxOutage);
}

// Host 3 copies from host 1, which is later the only spare.
TEST(Failover, RepairUsesAFormerSnapshotSourceThatHasRestarted) {
  Scenario scenario({.host_sites = {0, 0, 0, 0}});
  scenario.request_move({0, 2, 3});
  ASSERT_TRUE(scenario.wait_for_move());
  scenario.crash_processes(scenario.list_hosts({1}), 3s);
  scenario.run_for(4s);
  crash_primary(scenario);
  EXPECT_EQ(scenario.get_slice_view().health(), proto::HEALTH_PROTECTED);
  scenario.expect_no_loss(kMaxOutage);
}

TEST(Failover, RestoresOutputsThatTheNetworkLostBeforeTheCrash) {
  for (const auto& [packet_interval, cut_duration] :
       {std::pair{50us, 10ms}, {1000us, 400ms}, {500us, 2000ms}}) {
    SCOPED_TRACE(fmt::format("cut_duration {} ms", cut_duration / 1ms));
    Scenario scenario({.chain = {.bits_per_s = 1'000'000'000}});
    scenario.start_traffic(packet_interval, 700);
    scenario.run_for(200ms);
    scenario.cut_paths(scenario.list_hosts({0}), {&scenario.get_gateway(1)}, cut_duration,
                       PathDirection::kOutbound);
    scenario.run_for(cut_duration);
    scenario.crash_processes(scenario.list_hosts({0}));
    scenario.run_for(200ms);
    scenario.expect_no_loss(cut_duration + kMaxOutage);
  }
}

TEST(Failover, PauseBehindABacklogLosesNothing) {
  Scenario scenario(create_narrow_link_options());
  start_burst(scenario);
  scenario.run_for(1200ms);
  scenario.start_fault(create_pause(scenario.get_host(0)), 100ms);
  scenario.run_for(5s);
  scenario.expect_no_loss(1400ms);
}

TEST(Failover, LossyPrimaryHandsOver) {
  Scenario scenario;
  SimulatedSwitch& primary = scenario.get_host(0);
  run_traffic_across(scenario, 15s, [&] {
    scenario.start_fault(create_path_fault(scenario.cluster, kLossBurst, {&primary},
                                           scenario.cluster.list_other_processes(primary)),
                         15s);
  });
  scenario.expect_no_loss(500ms);
}

// The host's link narrows to 20 Mbit/s under 22 Mbit/s of traffic.
TEST(Failover, AdjacentPrimariesLeaveASlowHost) {
  for (const uint64_t seed : {1, 2, 3}) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Scenario scenario({.seed = seed,
                       .chain = {.vswitch_count = 2, .bits_per_s = 200'000'000},
                       .host_sites = {1, 0, 0, 0, 0, 0, 0}});
    scenario.request_move({0, 5, 6}, 1);
    ASSERT_TRUE(scenario.wait_for_move());
    scenario.start_traffic(500us, 1400);
    scenario.run_for(200ms);
    scenario.environment.profile.wan_bytes_per_s = 20'000'000 / 8;
    scenario.environment.profile.max_queueing_delay = 10ms;
    scenario.run_for(2s);
    for (const int index : {0, 1}) {
      EXPECT_NE(scenario.get_vswitch_view(index).primary(), scenario.get_host(0).name);
    }
    scenario.expect_no_loss(1s);
  }
}

// The target runs once in 40 ms, so it applies every barrier late.
TEST(Failover, ALaggingMoveDoesNotDelayProtection) {
  Scenario scenario;
  const auto run_with_slow_target = [&](int pause_count) {
    for (int index = 0; index < pause_count; ++index) {
      scenario.start_fault(create_pause(scenario.get_host(3)), 40ms);
      scenario.run_for(40ms + 30us);
    }
  };
  const auto is_armed = [&] {
    const auto move = scenario.cluster.controllers[0]->get_reconciler().get_move(
        scenario.get_vswitch_view().active_move_id());
    return move.ok() && move->state() == proto::MoveView::STATE_ARMED;
  };
  scenario.start_traffic(5ms);
  scenario.request_move({3, 4, 5});
  for (int count = 0; count < 100 && !is_armed(); ++count) {
    run_with_slow_target(1);
  }
  run_with_slow_target(5);
  ASSERT_TRUE(is_armed());
  scenario.crash_processes(scenario.list_hosts({1}));
  run_with_slow_target(6);
  EXPECT_EQ(scenario.get_vswitch_view().primary(), scenario.get_host(3).name);
  scenario.expect_no_loss(200ms);
}

TEST(Partition, AGatewayPauseAdmitsNoMoveToATargetThatIsCutOffFromIt) {
  Scenario scenario;
  scenario.start_traffic(500us);
  scenario.cut_paths(scenario.list_hosts({3}), {&scenario.get_gateway(1)}, 8s);
  scenario.request_move({3});
  scenario.run_for(300ms);
  scenario.start_fault(create_pause(scenario.get_gateway(1)), 100ms);
  EXPECT_FALSE(scenario.wait_for_move());
  scenario.expect_no_loss(200ms);
}

TEST(Partition, PrimaryLosesAGateway) {
  for (const bool loses_controllers : {false, true}) {
    SCOPED_TRACE(fmt::format("loses_controllers {}", loses_controllers));
    Scenario scenario;
    Processes lost = loses_controllers ? scenario.cluster.list_controllers() : Processes();
    lost.push_back(&scenario.get_gateway(0));
    run_traffic_across(scenario, 6s,
                       [&] { scenario.cut_paths(scenario.list_hosts({0}), lost, 2s); });
    scenario.expect_no_loss(kMaxPartitionOutage);
  }
}

TEST(Partition, PrimaryLosesOnlyItsBackups) {
  Scenario scenario;
  run_traffic_across(scenario, 6s, [&] {
    scenario.cut_paths(scenario.list_hosts({0}), scenario.list_hosts({1, 2}), 3s);
  });
  scenario.expect_no_loss(kMaxPartitionOutage);
}

// The backups have no unanswered message, and the gateways get their answers.
TEST(Partition, IdlePrimaryLosesOnlyItsBackups) {
  Scenario scenario;
  scenario.isolate_controllers(4s);
  scenario.run_for(300ms);
  scenario.cut_paths(scenario.list_hosts({0}), scenario.list_hosts({1, 2}), 3s);
  scenario.start_traffic(1ms);
  scenario.run_for(1s);
  scenario.expect_no_loss(kMaxPartitionOutage);
}

// The next three are the partial-connectivity cases of Omni-Paxos, reduced to three members.
// Here the backups still hear the primary, which can no longer commit.
TEST(Partition, QuorumLoss) {
  Scenario scenario;
  scenario.isolate_controllers(10s);
  run_traffic_across(scenario, 6s, [&] {
    scenario.cut_paths(scenario.list_hosts({0}), scenario.list_hosts({1, 2}), 5s,
                       PathDirection::kInbound);
  });
  scenario.expect_no_loss(kMaxPartitionOutage);
}

// The only member that reaches a majority and the gateways has an outdated log.
TEST(Partition, ConstrainedElection) {
  Scenario scenario;
  scenario.isolate_controllers(10s);
  scenario.cut_paths(scenario.list_hosts({0}), scenario.list_hosts({2}), 5s);
  scenario.cut_paths(scenario.list_hosts({1}), {&scenario.get_gateway(0), &scenario.get_gateway(1)},
                     5s);
  run_traffic_across(scenario, 6s, [&] {
    scenario.cut_paths(scenario.list_hosts({0}), scenario.list_hosts({1}), 5s);
  });
  scenario.expect_no_loss(kMaxPartitionOutage);
}

// The primary and one backup both reach only the other backup, and must not depose each other.
TEST(Partition, Chained) {
  Scenario scenario;
  scenario.isolate_controllers(10s);
  run_traffic_across(scenario, 1s, [&] {
    scenario.cut_paths(scenario.list_hosts({0}), scenario.list_hosts({1}), 8s);
  });
  const size_t step_count = scenario.get_step_times().size();
  scenario.run_for(6s);
  EXPECT_EQ(scenario.get_step_times().size(), step_count);
  scenario.expect_no_loss(kMaxOutage);
}

// Hosts 0 and 1 find each other lossy. Host 2 misses the handoff for some `cut_delay`, and must not
// support each of them against the other while it catches up.
TEST(Partition, MemberWithoutTheHandoffCausesNoSeriesOfElections) {
  for (Duration cut_delay = 10ms; cut_delay <= 22ms; cut_delay += 1ms) {
    SCOPED_TRACE(fmt::format("cut_delay {} ms", cut_delay / 1ms));
    Scenario scenario({.slice_count = 2, .host_sites = {0, 0, 1}});
    scenario.request_move({1, 0, 2});
    ASSERT_TRUE(scenario.wait_for_move());
    scenario.start_traffic(200us);
    scenario.start_fault(create_path_fault(scenario.cluster, kLossBurst, scenario.list_hosts({0}),
                                           scenario.list_hosts({1}), PathDirection::kInbound),
                         300ms);
    scenario.run_for(300ms);
    const Replica& replica = *scenario.get_host(0).find_replica(scenario.get_vswitch_view().id());
    scenario.request_move({0, 1, 2});
    scenario.run_for(cut_delay);
    scenario.cut_paths(scenario.list_hosts({2}), scenario.list_hosts({0, 1}), 3ms,
                       PathDirection::kInbound);
    scenario.run_for(200ms);
    EXPECT_LE(replica.get_log().get_view().term, 5);
    scenario.expect_no_loss(kMaxPartitionOutage);
  }
}

// The old members and the new primary all offer the missing log to host 5, over a narrow link.
void expect_catch_up_after_handoff(uint64_t seed, Duration wan_delay) {
  Scenario scenario({.seed = seed,
                     .host_sites = {0, 0, 0, 0, 0, 1},
                     .profile = {.wan_delay = wan_delay, .wan_bytes_per_s = 500'000}});
  // The move stays armed until the target reaches the gateway.
  scenario.cut_paths(scenario.list_hosts({3}), {&scenario.get_gateway(1)}, 900ms);
  scenario.request_move({3, 4, 5});
  scenario.run_for(650ms);
  scenario.start_traffic(1ms);
  ASSERT_TRUE(scenario.wait_for_move());
  scenario.start_traffic(10ms);
  const proto::VSwitchView view = scenario.get_vswitch_view();
  const ReplicaLog& log = scenario.get_host(5).find_replica(view.id())->get_log();
  EXPECT_TRUE(scenario.run_until([&] { return log.get_view().epoch == view.epoch(); }, 3s));
  scenario.expect_no_loss(kMaxOutage);
}

TEST(Partition, MemberThatMissesTheHandoffCatchesUpFromOneSender) {
  for (const Duration wan_delay : {10ms, 40ms}) {
    for (uint64_t seed = 1; seed <= 5; ++seed) {
      SCOPED_TRACE(fmt::format("seed {}, WAN delay {} ms", seed, wan_delay / 1ms));
      expect_catch_up_after_handoff(seed, wan_delay);
    }
  }
}

// Host 0 never learns that its handoff has committed, so it keeps offering its log to host 2.
TEST(Partition, LaggingMemberIgnoresASourceThatMissedItsHandoff) {
  Scenario scenario({.host_sites = {0, 0, 1, 0},
                     .is_first_host_on_gateway_machine = true,
                     .profile = {.wan_delay = 30ms}});
  const auto get_log = [&](size_t index) -> const ReplicaLog& {
    return scenario.get_host(index).find_replica(scenario.get_vswitch_view().id())->get_log();
  };
  // The move stays armed until the target reaches the gateway.
  scenario.cut_paths(scenario.list_hosts({3}), {&scenario.get_gateway(1)}, 900ms);
  scenario.request_move({3, 1, 2});
  scenario.run_for(850ms);
  scenario.environment.profile.wan_bytes_per_s = 500'000;
  scenario.tenants[0].tenant.send_packets(0, 700, 1400);
  ASSERT_TRUE(scenario.run_until([&] { return get_log(0).get_position() > 500'000; }, 50ms));
  while (get_log(0).get_undecided_handoff() == nullptr) {
    ASSERT_LT(scenario.environment.get_time(), 10s);
    scenario.run_for(10us);
  }
  const Processes others = scenario.cluster.list_other_processes(scenario.get_host(2));
  scenario.cut_paths(scenario.list_hosts({0}), others, 12s, PathDirection::kInbound);
  EXPECT_TRUE(scenario.run_until([&] { return get_log(2).get_view().epoch >= 2; }, 5s));
  EXPECT_EQ(scenario.get_vswitch_view().epoch(), 2) << "the suspicions of host 0 caused a fence";
  scenario.expect_no_violation();
}

TEST(WrongSuspicion, ShortPauseLosesAndCopiesNothing) {
  for (const size_t host_index : {0, 1}) {
    for (const Duration duration : {20ms, 60ms, 190ms}) {
      SCOPED_TRACE(fmt::format("host {} pauses for {} ms", host_index, duration / 1ms));
      Scenario scenario;
      run_traffic_across(scenario, 3s, [&] {
        scenario.start_fault(create_pause(scenario.get_host(host_index)), duration);
      });
      scenario.expect_no_loss(kMaxOutage);
      EXPECT_EQ(scenario.get_counter("entries_copied"), 0);
    }
  }
}

// Saturated cores appear as pauses of up to 60 ms of any switch.
TEST(WrongSuspicion, MovesOnSaturatedCoresCauseNoFurtherMove) {
  Scenario scenario;
  scenario.start_traffic(200us, 700);
  Random random(1);
  for (size_t round = 0; round < 200; ++round) {
    if (round % 10 == 0) {
      scenario.request_move({(3 + round / 10) % 6});
    }
    const Duration duration = random.draw_duration(60ms);
    scenario.start_fault(create_pause(scenario.get_host(random.draw_index(6))), duration);
    scenario.run_for(20ms);
  }
  scenario.expect_no_loss(500ms);
  EXPECT_EQ(scenario.get_counter("unrequested_moves"), 0);
}

TEST(NoMajority, PrimaryRecoversFromTheLossOfBothBackups) {
  for (const Duration duration : {100ms, 60'000ms}) {
    SCOPED_TRACE(fmt::format("the backups restart after {} ms", duration / 1ms));
    Scenario scenario;
    run_traffic_across(scenario, 6s,
                       [&] { scenario.crash_processes(scenario.list_hosts({1, 2}), duration); });
    scenario.expect_no_loss(kMaxRecoveryOutage);
  }
}

TEST(NoMajority, SetOfTwoRecoversFromTheLossOfEitherMember) {
  for (const size_t host_index : {0, 1}) {
    SCOPED_TRACE(fmt::format("host {} crashes", host_index));
    Scenario scenario({.chain = {.backup_count = 1}});
    run_traffic_across(scenario, 6s,
                       [&] { scenario.crash_processes(scenario.list_hosts({host_index}), 60s); });
    scenario.expect_no_loss(kMaxRecoveryOutage);
  }
}

TEST(NoMajority, LossOfEveryReplicaRaisesStateLost) {
  Scenario scenario;
  run_traffic_across(scenario, 6s,
                     [&] { scenario.crash_processes(scenario.list_hosts({0, 1, 2}), 1s); });
  scenario.expect_no_violation();
  EXPECT_EQ(scenario.get_counter("state_losses.after_double_fault"), 1);
}

}  // namespace
}  // namespace zinnia::simulation::failover_test
