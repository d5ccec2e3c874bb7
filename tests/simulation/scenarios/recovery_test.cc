// Recoveries in which several vswitches, or the controllers' connections, take part.

#include "failover/replica.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::recovery_test {
namespace {

void run_fault(Scenario& scenario, const std::function<void()>& start_fault) {
  scenario.start_traffic(2ms);
  scenario.run_for(200ms);
  start_fault();
  scenario.run_for(8s);
}

constexpr Duration kCopyDuration = 3s;

// Delays the reports of `spares`, so that a copy to one of them ends as late as a large one would.
void prolong_copies(Scenario& scenario, const Processes& spares) {
  scenario.start_fault(
      create_path_fault(scenario.cluster, kControlDelay, spares,
                        scenario.cluster.list_controllers(), PathDirection::kOutbound),
      kCopyDuration);
}

bool wait_for_new_epoch(Scenario& scenario) {
  const uint64_t epoch = scenario.get_vswitch_view().epoch();
  return scenario.run_until([&] { return scenario.get_vswitch_view().epoch() > epoch; }, 2s);
}

TEST(Recovery, AdjacentVSwitchesLoseAllTheirBackups) {
  Scenario scenario({.chain = {.vswitch_count = 2}, .host_sites = std::vector<size_t>(8)});
  run_fault(scenario, [&] { scenario.crash_processes(scenario.list_hosts({1, 2, 5, 6}), 20s); });
  scenario.expect_no_loss(1s);
}

TEST(Recovery, NeighborWithAMajorityCommitsTheFence) {
  Scenario scenario({.chain = {.vswitch_count = 2}, .host_sites = std::vector<size_t>(8)});
  run_fault(scenario, [&] { scenario.crash_processes(scenario.list_hosts({1, 2}), 20s); });
  scenario.expect_no_loss(1s);
}

TEST(Recovery, FencedBackupsRejoinWhenNoSpareExists) {
  Scenario scenario({.host_sites = {0, 0, 0}});
  const Processes hosts = scenario.list_hosts({0, 1, 2});
  run_fault(scenario, [&] { scenario.cut_paths(hosts, hosts, 1s); });
  scenario.expect_no_loss(2s);
}

TEST(Recovery, PrimaryOfASetOfTwoThatReachesOnlyTheControllersIsReplaced) {
  Scenario scenario({.chain = {.backup_count = 1}});
  Processes others = scenario.list_hosts({1, 2, 3, 4, 5});
  others.insert(others.end(), {&scenario.get_gateway(0), &scenario.get_gateway(1)});
  run_fault(scenario, [&] { scenario.cut_paths(scenario.list_hosts({0}), others, 20s); });
  scenario.expect_no_loss(2s);
}

TEST(Recovery, SiteWithAMajorityIsNotFencedWhileItIsCutOffFromTheControllers) {
  Scenario scenario;
  Processes others = scenario.cluster.list_controllers();
  others.push_back(&scenario.get_host(2));
  run_fault(scenario, [&] { scenario.cut_paths(scenario.list_hosts({0, 1}), others, 8s); });
  scenario.expect_no_loss(50ms);
}

// The controller keeps its quorum, and counts the silent switches as connected for seconds.
TEST(Recovery, ControllerThatHearsOnlyADeposedPrimaryRaisesNoFence) {
  for (size_t index = 0; index < kControllerCount; ++index) {
    SCOPED_TRACE(fmt::format("controller {}", index));
    Scenario scenario;
    const Processes site{&scenario.get_host(0), scenario.cluster.controllers[index].get()};
    run_fault(scenario, [&] { scenario.isolate_processes(site, 6s, PathDirection::kInbound); });
    scenario.expect_no_loss(150ms);
  }
}

// One controller sees the recovery in the store, but hears only the member that is cut off with it.
TEST(Recovery, ControllerThatDoesNotHearTheSurvivorLeavesItAlone) {
  for (size_t index = 0; index < kControllerCount; ++index) {
    SCOPED_TRACE(fmt::format("controller {}", index));
    Scenario scenario({.chain = {.backup_count = 1}});
    const Processes site{&scenario.get_host(0), scenario.cluster.controllers[index].get()};
    run_fault(scenario, [&] {
      prolong_copies(scenario, scenario.list_hosts({2, 3, 4, 5}));
      scenario.isolate_processes(site, 9s, PathDirection::kInbound);
    });
    EXPECT_EQ(scenario.get_vswitch_view().failover_count(), 1);
    scenario.expect_no_loss(kCopyDuration + 500ms);
  }
}

// The backups elect one of themselves, so their logs conflict with the survivor's.
TEST(Recovery, MembersOfASurvivorsEpochDoNotChange) {
  Scenario scenario({.host_sites = {0, 0, 0, 0}});
  scenario.start_traffic(2ms);
  scenario.isolate_processes(scenario.list_hosts({1, 2}), 1500ms);
  ASSERT_TRUE(wait_for_new_epoch(scenario));
  scenario.crash_processes(scenario.list_hosts({3}), 4s);
  scenario.run_for(3s);
  scenario.expect_no_loss(2500ms);
}

// Host 1 falls behind the retained log while no controller can replace it. There is no spare.
TEST(Recovery, LaggingBackupGetsTheCopyWhileTheOtherIsLost) {
  Scenario scenario({.chain = {.bits_per_s = 2'000'000'000},
                     .host_sites = {0, 0, 0},
                     .is_first_host_on_gateway_machine = true});
  const Replica& primary = *scenario.get_host(0).find_replica(scenario.get_vswitch_view().id());
  scenario.isolate_controllers(2s);
  scenario.start_fault(create_pause(scenario.get_host(1)), 2s);
  scenario.start_traffic(10us, kMaxFrameSize);
  ASSERT_TRUE(scenario.run_until(
      [&] { return !primary.build_status().lagging_replica_ids().empty(); }, 2s));
  scenario.start_traffic(10ms);
  scenario.crash_processes(scenario.list_hosts({2}));
  scenario.run_for(5s);
  scenario.expect_no_loss(3s);
}

// The literal logs of the other slices saturate the path to all backups and spares, so each barrier
// of the handoff gate takes many round trips.
void repair_over_saturated_path(uint64_t seed) {
  Scenario scenario({.seed = seed,
                     .slice_count = 3,
                     .host_sites = {0, 1, 1, 1},
                     .is_first_host_on_gateway_machine = true,
                     .profile = {.wan_delay = 4ms, .wan_bytes_per_s = 1'000'000}});
  for (const size_t index : {1, 2}) {
    scenario.tenants[index].tenant.send_packets(0, 2000, kMaxFrameSize);
  }
  scenario.start_traffic(5ms);
  scenario.run_for(500ms);
  const uint64_t epoch = scenario.get_vswitch_view().epoch();
  scenario.crash_processes(scenario.list_hosts({1}), 20ms);
  EXPECT_TRUE(scenario.run_until([&] { return scenario.get_vswitch_view().epoch() > epoch; }, 3s));
  scenario.expect_no_violation();
}

TEST(Recovery, RepairHandsOffOverASaturatedPath) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    repair_over_saturated_path(seed);
  }
}

// In these tests a copy takes longer than the fault, and traffic must not wait for it.
TEST(ShortFault, PausedBackupsResumeWithoutAController) {
  Scenario scenario;
  run_fault(scenario, [&] {
    prolong_copies(scenario, scenario.list_hosts({3, 4, 5}));
    for (const size_t index : {1, 2}) {
      scenario.start_fault(create_pause(scenario.get_host(index)), 1500ms);
    }
    scenario.run_for(1s);
    scenario.isolate_controllers(5s);
  });
  scenario.expect_no_loss(1600ms);
}

// The backups elect primaries, which exchange packets and commit what the former primaries lack.
TEST(ShortFault, SiteWithAllBackupsIsCutOff) {
  Scenario scenario({.chain = {.vswitch_count = 2}, .host_sites = {0, 1, 1, 0, 0, 1, 1, 0}});
  run_fault(scenario, [&] {
    prolong_copies(scenario, scenario.list_hosts({3, 7}));
    scenario.cut_paths(scenario.list_hosts({0}), scenario.list_hosts({4}), 1500ms);
    scenario.isolate_processes(scenario.list_hosts({1, 2, 5, 6}), 1500ms);
  });
  scenario.expect_no_loss(1700ms);
}

TEST(ShortFault, OneMemberCrashesWhileAnotherIsCutOff) {
  for (const auto& [crashed_index, isolated_index] :
       {std::pair<size_t, size_t>{0, 1}, {1, 0}, {1, 2}}) {
    SCOPED_TRACE(fmt::format("crashed_index {}, isolated_index {}", crashed_index, isolated_index));
    Scenario scenario;
    run_fault(scenario, [&] {
      prolong_copies(scenario, scenario.list_hosts({3, 4, 5}));
      scenario.crash_processes(scenario.list_hosts({crashed_index}));
      scenario.isolate_processes(scenario.list_hosts({isolated_index}), 600ms);
    });
    scenario.expect_no_loss(750ms);
  }
}

TEST(ShortFault, PausedMemberOfASetOfTwoResumes) {
  for (const size_t index : {0, 1}) {
    SCOPED_TRACE(fmt::format("host {} pauses", index));
    Scenario scenario({.chain = {.backup_count = 1}});
    run_fault(scenario, [&] {
      prolong_copies(scenario, scenario.list_hosts({2, 3, 4, 5}));
      scenario.start_fault(create_pause(scenario.get_host(index)), 1s);
    });
    scenario.expect_no_loss(1100ms);
  }
}

// Both new members restart just before the handoff reaches them.
TEST(MoveOutcome, MoveStartsAgainIfARecoveryReturnsToItsSource) {
  Scenario scenario({.chain = {.backup_count = 1}, .host_sites = {0, 1, 0, 0}});
  const ReplicaLog& log =
      scenario.get_host(0).find_replica(scenario.get_vswitch_view().id())->get_log();
  scenario.request_move({2, 3});
  ASSERT_TRUE(scenario.run_until([&] { return log.get_undecided_handoff() != nullptr; }, 1s));
  scenario.crash_processes(scenario.list_hosts({2, 3}), 20ms);
  EXPECT_TRUE(scenario.wait_for_move());
  EXPECT_EQ(scenario.get_vswitch_view().primary(), scenario.get_host(2).name);
  scenario.expect_no_loss(50ms);
}

// The target was a backup of the first vswitch, whose former backups a rollback prefers.
TEST(MoveOutcome, RollbackDoesWithoutItsPausedTarget) {
  Scenario scenario({.chain = {.vswitch_count = 2}, .host_sites = std::vector<size_t>(8)});
  scenario.start_traffic(2ms);
  SimulatedSwitch& target = scenario.get_host(1);
  scenario.request_move({1, 3, 7}, std::nullopt);
  ASSERT_TRUE(
      scenario.run_until([&] { return scenario.get_vswitch_view().primary() == target.name; }, 1s));
  scenario.start_fault(create_pause(target), 3400ms);
  scenario.run_for(3300ms);
  EXPECT_EQ(scenario.get_vswitch_view(0).primary(), scenario.get_host(0).name);
  scenario.run_for(5s);
  EXPECT_EQ(scenario.get_vswitch_view(0).primary(), scenario.get_host(0).name);
  EXPECT_EQ(scenario.get_vswitch_view(1).primary(), scenario.get_host(4).name);
  EXPECT_EQ(scenario.get_counter("moves.aborted"), 1);
  scenario.expect_no_loss(250ms);
}

}  // namespace
}  // namespace zinnia::simulation::recovery_test
