// Which replica continues a vswitch without a majority, and which must not.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"
#include "spec/slice_defaults.h"

namespace zinnia::simulation::survivor_test {
namespace {

constexpr Duration kFaultDuration = 20s;

// Leaves the connections to the controllers intact.
void cut_tunnels(Scenario& scenario, const Processes& side, const Processes& others) {
  scenario.start_fault(create_path_fault(scenario.cluster, kDatagramCut, side, others),
                       kFaultDuration);
}

void isolate_tunnels(Scenario& scenario, size_t host_index) {
  SimulatedSwitch& host = scenario.get_host(host_index);
  cut_tunnels(scenario, {&host}, scenario.cluster.list_other_processes(host));
}

// Puts the primaries of a chain on host 0, and the backup of each on its host in `backup_indexes`.
void gather_primaries(Scenario& scenario, const std::vector<size_t>& backup_indexes) {
  for (int index = 0; index < std::ssize(backup_indexes); ++index) {
    scenario.request_move({0, backup_indexes[index]}, index);
    ASSERT_TRUE(scenario.wait_for_move());
  }
  scenario.start_traffic(5ms);
  scenario.run_for(1s);
}

void apply_spec(Scenario& scenario, proto::SliceSpec spec) {
  apply_defaults(spec);
  scenario.cluster.slices[0].submitted_specs[scenario.cluster.allocate_id()] = {
      spec.SerializeAsString()};
  scenario.cluster.controllers[0]->submit_request(
      ApplySliceRequest{.spec = spec, .allows_packet_loss = true},
      [](const ApiResponse& response) { EXPECT_EQ(response.status, absl::OkStatus()); });
}

void remove_standbys(Scenario& scenario) {
  proto::SliceSpec spec = scenario.cluster.slices[0].spec;
  for (proto::AttachmentSpec& attachment : *spec.mutable_attachments()) {
    attachment.mutable_gateways()->RemoveLast();
  }
  apply_spec(scenario, spec);
}

void start_operation(Scenario& scenario, proto::OperationRequest request) {
  request.set_idempotency_key(std::to_string(scenario.cluster.allocate_id()));
  scenario.cluster.controllers[0]->submit_request(
      request, [](const ApiResponse& response) { EXPECT_EQ(response.status, absl::OkStatus()); });
}

// Host 0 has just lost its controllers, which first have to notice that.
void drain_disconnected_host(Scenario& scenario) {
  scenario.run_for(12s);
  EXPECT_EQ(scenario.get_vswitch_view().primary(), scenario.get_host(0).name);
  proto::OperationRequest drain;
  drain.mutable_drain()->mutable_of()->set_name(scenario.get_host(0).name);
  start_operation(scenario, drain);
  scenario.run_for(10s);
}

TEST(Survivor, ChainLeavesTheIsolatedSwitchOfAllItsPrimaries) {
  Scenario scenario(
      {.chain = {.backup_count = 1, .vswitch_count = 3}, .host_sites = std::vector<size_t>(10)});
  gather_primaries(scenario, {2, 2, 2});
  isolate_tunnels(scenario, 0);
  scenario.run_for(6s);
  scenario.expect_no_loss(2s);
}

TEST(Survivor, LateAnswersStillReplaceAnIsolatedPrimary) {
  Scenario scenario({.edit_spec = [](proto::SliceSpec& spec) { spec.set_site_diversity(true); },
                     .host_sites = {0, 1, 1, 0, 0, 1},
                     .profile = {.wan_delay = 160ms}});
  scenario.start_traffic(20ms);
  cut_tunnels(scenario, scenario.list_hosts({0}), scenario.list_hosts({1, 2, 3, 4, 5}));
  cut_tunnels(scenario, scenario.list_hosts({1}), scenario.list_hosts({2}));
  scenario.run_for(2s);
  const uint64_t delivered_count = scenario.get_counter("packets.delivered");
  scenario.run_for(17s);
  EXPECT_GT(scenario.get_counter("packets.delivered"), delivered_count);
}

TEST(Survivor, IsolatedBackupDoesNotDeposeItsPrimary) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Scenario scenario({.seed = seed,
                       .chain = {.backup_count = 1, .vswitch_count = 3},
                       .host_sites = std::vector<size_t>(10)});
    gather_primaries(scenario, {2, 3, 4});
    isolate_tunnels(scenario, 3);
    scenario.run_for(3s);
    EXPECT_EQ(scenario.get_vswitch_view(1).failover_count(), 0);
    scenario.expect_no_loss(1s);
  }
}

TEST(Survivor, PrimaryThatReachesOnlyItsGatewaysIsReplaced) {
  Scenario scenario({.chain = {.backup_count = 1}});
  scenario.start_traffic(5ms);
  cut_tunnels(scenario, scenario.list_hosts({0}), scenario.list_hosts({1, 2, 3, 4, 5}));
  scenario.run_for(6s);
  scenario.expect_no_loss(5s);
}

// Each member fails some copies as the survivor, and only host 0 has a path to any spare.
TEST(Survivor, MembersAlternateUntilOneGetsABackup) {
  Scenario scenario({.chain = {.backup_count = 1}});
  scenario.start_traffic(20ms);
  isolate_tunnels(scenario, 1);
  cut_tunnels(scenario, scenario.list_hosts({0}), scenario.list_hosts({2, 3, 4}));
  scenario.run_for(15s);
  scenario.expect_no_loss(15s);
}

// Each side of the partition has a gateway, a controller and a member of both vswitches, so the
// controllers keep fencing the survivors. No survivor has released anything when a host crashes.
TEST(Survivor, RepeatedFencesDiscardNoValidView) {
  Scenario scenario({.chain = {.backup_count = 1, .vswitch_count = 2}});
  scenario.request_move({0, 1}, 1);
  ASSERT_TRUE(scenario.wait_for_move());
  scenario.start_traffic(5ms);
  scenario.run_for(1s);
  scenario.crash_processes(scenario.list_hosts({2, 3, 4, 5}), 18s);
  scenario.run_for(4s);
  // The views that carry the last packets follow this first recovery.
  scenario.start_fault(create_pause(scenario.get_host(0)), 1s);
  scenario.run_for(3s);
  scenario.isolate_processes(
      {&scenario.get_gateway(0), &scenario.get_host(0), scenario.cluster.controllers[0].get()}, 8s);
  scenario.run_for(7900ms);
  scenario.crash_processes(scenario.list_hosts({0}), 200ms);
  scenario.run_for(4s);
  scenario.expect_no_loss(12s);
}

// The backups serve through the standby, which is the only witness of their term.
TEST(Survivor, RemovalOfAnUnreachableStandbyRevivesNoDeposedPrimary) {
  Scenario scenario({.chain = {.gateway_indexes = {0, 0}, .mobility = Mobility::kStream}});
  scenario.start_traffic(5ms);
  SimulatedSwitch& standby = *scenario.cluster.switches[1];
  scenario.isolate_processes({&standby, &scenario.get_host(1), &scenario.get_host(2)}, 12s);
  scenario.run_for(6s);
  ASSERT_EQ(&scenario.get_gateway(0), &standby);
  remove_standbys(scenario);
  scenario.run_for(5s);
  EXPECT_EQ(scenario.get_vswitch_view().health(), proto::HEALTH_UNAVAILABLE);
  apply_spec(scenario, scenario.cluster.slices[0].spec);
  scenario.run_for(3s);
  scenario.expect_no_violation();
  EXPECT_EQ(scenario.get_vswitch_view().state_lost_at_s(), 0);
}

// Host 0 misses the term of its backups, which then pause. The update replaces both links, whose
// gateways were the witnesses of that term.
TEST(Survivor, ReplacementOfItsLinksRevivesNoDeposedPrimary) {
  for (const bool renames_attachments : {false, true}) {
    SCOPED_TRACE(renames_attachments ? "renamed attachments" : "swapped attachments");
    Scenario scenario({.host_sites = {0, 0, 0, 0}});
    scenario.start_traffic(5ms);
    scenario.cut_paths(scenario.list_hosts({0, 3}),
                       {&scenario.get_host(1), &scenario.get_host(2), &scenario.get_gateway(0),
                        &scenario.get_gateway(1)},
                       3s);
    scenario.run_for(2s);
    scenario.stop_traffic();
    scenario.run_for(900ms);
    ASSERT_NE(scenario.get_vswitch_view().primary(), scenario.get_host(0).name);
    for (Process* host : scenario.list_hosts({1, 2})) {
      scenario.start_fault(create_pause(*host), 15s);
    }
    scenario.run_for(6s);
    proto::SliceSpec spec = scenario.cluster.slices[0].spec;
    if (renames_attachments) {
      spec.mutable_attachments(0)->set_name("lan2");
      spec.mutable_attachments(1)->set_name("wan2");
    }
    spec.mutable_links(0)->set_from(spec.attachments(1).name());
    spec.mutable_links(1)->set_to(spec.attachments(0).name());
    apply_spec(scenario, spec);
    scenario.run_for(8s);
    EXPECT_EQ(scenario.get_vswitch_view().health(), proto::HEALTH_UNAVAILABLE);
    scenario.run_for(8s);
    EXPECT_EQ(scenario.get_vswitch_view().health(), proto::HEALTH_PROTECTED);
    EXPECT_EQ(scenario.get_vswitch_view().state_lost_at_s(), 0);
  }
}

TEST(Survivor, PrimaryNextToAMovableAttachmentContinuesWithoutItsBackups) {
  for (const Mobility mobility : {Mobility::kStream, Mobility::kFloating}) {
    for (const Duration duration : {Duration(100ms), kFaultDuration}) {
      Scenario scenario({.chain = {.mobility = mobility}});
      scenario.start_traffic(5ms);
      scenario.crash_processes(scenario.list_hosts({1, 2}), duration);
      scenario.run_for(4s);
      EXPECT_EQ(scenario.get_slice_view().health(), proto::HEALTH_PROTECTED);
      scenario.expect_no_loss(1s);
    }
  }
}

TEST(Survivor, PrimaryContinuesWithoutItsBackupsAfterAChangeOfStandbys) {
  Scenario scenario({.chain = {.gateway_indexes = {0, 0}, .mobility = Mobility::kStream}});
  scenario.start_traffic(5ms);
  scenario.crash_processes({scenario.cluster.switches[1].get()}, 100ms);
  scenario.run_for(2s);
  scenario.crash_processes(scenario.list_hosts({1, 2}), kFaultDuration);
  scenario.run_for(4s);
  scenario.expect_no_loss(1s);
}

TEST(Survivor, PrimaryContinuesWithoutItsBackupsAfterAnAbortedMoveOfAnAttachment) {
  Scenario scenario({.chain = {.gateway_indexes = {0, 0}, .mobility = Mobility::kStream}});
  scenario.start_traffic(5ms);
  scenario.start_fault(create_pause(*scenario.cluster.switches[1]), 500ms);
  proto::OperationRequest request;
  request.mutable_move()->set_slice("slice0");
  request.mutable_move()->set_vswitch("lan");
  request.mutable_move()->set_to("gw1");
  scenario.submit_move(request);
  scenario.run_for(50ms);
  scenario.cancel_move();
  ASSERT_FALSE(scenario.wait_for_move());
  scenario.run_for(2s);
  scenario.crash_processes(scenario.list_hosts({1, 2}), kFaultDuration);
  scenario.run_for(4s);
  scenario.expect_no_loss(1s);
}

// Neither the backups nor the standby hear of its removal, but the primary commits it.
TEST(Survivor, BackupsWithoutControllersLetNoRemovedStandbyTakeOver) {
  Scenario scenario({.chain = {.gateway_indexes = {0, 0}, .mobility = Mobility::kStream}});
  scenario.start_traffic(5ms);
  SimulatedSwitch& standby = *scenario.cluster.switches[1];
  const Processes side{&standby, &scenario.get_host(1), &scenario.get_host(2)};
  scenario.cut_paths(side, scenario.cluster.list_controllers(), 12s);
  remove_standbys(scenario);
  scenario.run_for(1s);
  scenario.isolate_processes(side, 10s);
  scenario.run_for(9s);
  EXPECT_NE(&scenario.get_gateway(0), &standby);
  EXPECT_EQ(scenario.get_vswitch_view().health(), proto::HEALTH_PROTECTED);
  apply_spec(scenario, scenario.cluster.slices[0].spec);
  scenario.run_for(3s);
  scenario.expect_no_loss(5s);
}

TEST(Survivor, ForcedRecoveryReplacesAPrimaryThatReachesOnlyTheControllers) {
  Scenario scenario;
  scenario.start_traffic(5ms);
  isolate_tunnels(scenario, 0);
  scenario.crash_processes(scenario.list_hosts({1}), 30s);
  scenario.run_for(6s);
  ASSERT_EQ(scenario.get_vswitch_view().health(), proto::HEALTH_UNAVAILABLE);
  proto::RecoverRequest request;
  request.set_slice("slice0");
  request.set_accept_state_loss(true);
  scenario.cluster.controllers[0]->submit_request(
      request, [](const ApiResponse& response) { EXPECT_EQ(response.status, absl::OkStatus()); });
  scenario.run_for(6s);
  EXPECT_NE(scenario.get_vswitch_view().state_lost_at_s(), 0);
  EXPECT_EQ(scenario.get_vswitch_view().primary(), scenario.get_host(2).name);
}

TEST(Survivor, NewVSwitchReplacesAMemberThatNeverGotItsPlacement) {
  for (const size_t host_index : {0, 1}) {
    Scenario scenario({.chain = {.backup_count = 1}});
    proto::SliceSpec spec = scenario.cluster.slices[0].spec;
    // It starts on the same switches, whose path works.
    spec.mutable_vswitches(0)->set_name("v1");
    spec.mutable_links(0)->set_to("v1.inside");
    spec.mutable_links(1)->set_from("v1.outside");
    scenario.cut_paths(scenario.list_hosts({host_index}), scenario.cluster.list_controllers(),
                       kFaultDuration);
    apply_spec(scenario, spec);
    scenario.run_for(6s);
    EXPECT_EQ(scenario.get_vswitch_view().name(), "v1");
    EXPECT_EQ(scenario.get_vswitch_view().health(), proto::HEALTH_PROTECTED) << host_index;
    EXPECT_EQ(scenario.get_vswitch_view().state_lost_at_s(), 0);
  }
}

TEST(Survivor, FencedSetResumesWithoutControllers) {
  Scenario scenario({.chain = {.backup_count = 1}, .host_sites = {0, 0}});
  scenario.start_traffic(5ms);
  const uint64_t epoch = scenario.get_vswitch_view().epoch();
  scenario.start_fault(create_pause(scenario.get_host(0)), 2s);
  scenario.run_for(1900ms);
  ASSERT_GT(scenario.get_vswitch_view().epoch(), epoch);
  scenario.isolate_controllers(4s);
  const uint64_t delivered_count = scenario.get_counter("packets.delivered");
  scenario.run_for(3s);
  EXPECT_GT(scenario.get_counter("packets.delivered"), delivered_count + 100);
  scenario.expect_no_loss(7s);
}

TEST(Survivor, ResumedSetReturnsItsPrimaryHome) {
  Scenario scenario({.chain = {.backup_count = 1}, .host_sites = {0, 0}});
  scenario.start_traffic(50ms);
  scenario.start_fault(create_pause(scenario.get_host(0)), 2s);
  scenario.run_for(1900ms);
  scenario.isolate_controllers(1s);
  scenario.run_for(8s);
  ASSERT_EQ(scenario.get_vswitch_view().primary(), scenario.get_host(1).name);
  proto::OperationRequest request;
  request.mutable_rebalance();
  start_operation(scenario, request);
  scenario.run_for(2s);
  EXPECT_EQ(scenario.get_vswitch_view().primary(), scenario.get_host(0).name);
}

TEST(Survivor, DrainKeepsADisconnectedPrimaryWithoutASpareOrAPathBetweenTheBackups) {
  for (const bool has_spare : {false, true}) {
    SCOPED_TRACE(has_spare ? "no path" : "no spare");
    Scenario scenario({.host_sites = std::vector<size_t>(has_spare ? 4 : 3)});
    scenario.start_traffic(5ms);
    scenario.cut_paths(scenario.list_hosts({0}), scenario.cluster.list_controllers(), 25s);
    if (has_spare) {
      scenario.cut_paths(scenario.list_hosts({1}), scenario.list_hosts({2}), 25s);
    }
    scenario.run_for(12s);
    proto::OperationRequest request;
    request.mutable_drain()->mutable_of()->set_name(scenario.get_host(0).name);
    start_operation(scenario, request);
    scenario.run_for(10s);
    EXPECT_EQ(scenario.get_vswitch_view().primary(), scenario.get_host(0).name);
    scenario.expect_no_loss(200ms);
  }
}

TEST(Survivor, DrainOfADisconnectedPrimaryKeepsItsSite) {
  Scenario scenario({.edit_spec = [](proto::SliceSpec& spec) { spec.set_site_diversity(true); },
                     .host_sites = {0, 1, 1, 0}});
  scenario.start_traffic(5ms);
  scenario.cut_paths(scenario.list_hosts({0}), scenario.cluster.list_controllers(), 25s);
  drain_disconnected_host(scenario);
  EXPECT_EQ(scenario.get_vswitch_view().primary(), scenario.get_host(3).name);
  scenario.expect_no_loss(1s);
}

TEST(Survivor, DrainDeposesAPrimaryThatNoControllerReaches) {
  for (const uint32_t backup_count : {1, 2}) {
    SCOPED_TRACE(fmt::format("{} backups", backup_count));
    Scenario scenario({.chain = {.backup_count = backup_count}});
    scenario.start_traffic(5ms);
    scenario.cut_paths(scenario.list_hosts({0}), scenario.cluster.list_controllers(), 25s);
    const std::string name = scenario.get_host(0).name;
    scenario.run_for(12s);
    EXPECT_EQ(scenario.get_vswitch_view().primary(), name);
    proto::OperationRequest request;
    request.mutable_drain()->mutable_of()->set_name(name);
    start_operation(scenario, request);
    scenario.run_for(10s);
    EXPECT_NE(scenario.get_vswitch_view().primary(), name);
    EXPECT_THAT(scenario.get_vswitch_view().backups(), ::testing::Not(::testing::Contains(name)));
    EXPECT_EQ(scenario.get_slice_view().health(), proto::HEALTH_PROTECTED);
    scenario.expect_no_loss(200ms);
  }
}

// REP-505: nothing proves that the remaining backup has every commit.
TEST(SurvivorKnownBug, DrainDeposesADisconnectedPrimaryAfterABackupsRestart) {
  Scenario scenario({.chain = {.backup_count = 2}});
  scenario.start_traffic(5ms);
  scenario.cut_paths(scenario.list_hosts({0}), scenario.cluster.list_controllers(), 40s);
  const std::string name = scenario.get_host(0).name;
  scenario.run_for(6s);
  scenario.start_fault(create_crash(scenario.cluster, {&scenario.get_host(2)}), 1s);
  scenario.run_for(6s);
  ASSERT_EQ(scenario.get_vswitch_view().primary(), name);
  proto::OperationRequest request;
  request.mutable_drain()->mutable_of()->set_name(name);
  start_operation(scenario, request);
  scenario.run_for(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(scenario.get_vswitch_view().primary(), name), "primary()");
}

// Pauses some members for 1 s, and cuts the controllers off at each millisecond around the steps of
// the recovery. Returns the number of runs in which the traffic stays stopped after the pause.
int count_stopped_runs(uint32_t backup_count, const std::vector<size_t>& paused_indexes) {
  int stopped_count = 0;
  for (Duration delay = 310ms; delay < 370ms; delay += 1ms) {
    SCOPED_TRACE(fmt::format("after {} ms", delay / 1ms));
    Scenario scenario({.chain = {.backup_count = backup_count},
                       .host_sites = std::vector<size_t>(backup_count + 2)});
    scenario.start_traffic(5ms);
    for (const size_t index : paused_indexes) {
      scenario.start_fault(create_pause(scenario.get_host(index)), 1s);
    }
    scenario.run_for(delay);
    scenario.isolate_controllers(3s);
    scenario.run_for(1500ms);
    const uint64_t delivered_count = scenario.get_counter("packets.delivered");
    scenario.run_for(1s);
    stopped_count += scenario.get_counter("packets.delivered") <= delivered_count + 100 ? 1 : 0;
    scenario.expect_no_loss(7s);
  }
  return stopped_count;
}

TEST(Survivor, SetOfTwoResumesWheneverTheControllersAreLost) {
  EXPECT_EQ(count_stopped_runs(1, {0}), 0);
  EXPECT_EQ(count_stopped_runs(1, {1}), 0);
}

TEST(Survivor, SetOfTwoResumesWithoutControllersIfTheReturningMemberLacksAGateway) {
  Scenario scenario({.chain = {.backup_count = 1}, .host_sites = {0, 0}});
  SimulatedSwitch& host = scenario.get_host(0);
  const auto cut_tunnels = [&](const Processes& others, Duration duration) {
    scenario.start_fault(create_path_fault(scenario.cluster, kDatagramCut, {&host}, others),
                         duration);
  };
  scenario.start_traffic(10ms);
  cut_tunnels(scenario.cluster.list_other_processes(host), 5s);
  cut_tunnels({&scenario.get_gateway(0)}, 30s);
  scenario.run_for(4900ms);
  scenario.isolate_controllers(30s);
  const uint64_t former_count = scenario.get_counter("packets.delivered");
  scenario.run_for(10s);
  EXPECT_GT(scenario.get_counter("packets.delivered") - former_count, 500);
  scenario.expect_no_loss(6s);
}

TEST(SurvivorKnownBug, SetOfThreeResumesWheneverTheControllersAreLost) {
  const int stopped_count = count_stopped_runs(2, {1, 2});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stopped_count, 0) << "MOV-11", "MOV-11");
}

}  // namespace
}  // namespace zinnia::simulation::survivor_test
