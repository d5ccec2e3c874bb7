// Plans that are made while loads, moves, switches or specifications change.

#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::planning_test {
namespace {

using ::testing::Not;
using ::testing::StartsWith;

class PlanningTest : public FleetTest {
 protected:
  // Each vswitch has 100,000 packets/s. Only s1, s2 and s5 have the capacity for one primary.
  void create_loaded_slice() {
    for (const std::string name : {"s1", "s2", "s3", "s4", "s5", "s6"}) {
      FakeSwitch& fake = start_switch(name);
      const bool is_large = name == "s1" || name == "s2" || name == "s5";
      fake.hello.mutable_capacity()->set_packets_per_s(is_large ? 190'000 : 90'000);
      fake.primary_cpu = 0.01;
    }
    run_for(1s);
    proto::SliceSpec spec = make_spec(2);
    spec.mutable_vswitches(1)->set_initial_switch("s2");
    for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
      vswitch.set_initial_backups(0, "s4");
    }
    create_slice(spec);
    run_for(5s - now % 1s);
  }

  void start_site(const std::string& site) {
    for (int index = 1; index <= 3; ++index) {
      start_switch(fmt::format("{}{}", site, index), site);
    }
    run_for(1s);
  }

  void create_slice_outside_its_site() {
    start_site("west");
    create_slice();
    change_site_to_west();
  }

  void change_site_to_west() {
    proto::SliceSpec spec = make_spec();
    spec.mutable_vswitches(0)->clear_initial_switch();
    spec.mutable_vswitches(0)->clear_initial_backups();
    spec.mutable_vswitches(0)->set_site("west");
    create_slice(spec);
  }

  void run_maintenance(const std::string& name, const std::string& field = "name") {
    run_operation(fmt::format("drain {{ of {{ {}: '{}' }} }}", field, name));
    run_operation(fmt::format("uncordon {{ {}: '{}' }}", field, name));
    run_operation("rebalance {}");
  }

  static proto::SliceSpec make_movable_spec() {
    proto::SliceSpec spec = make_spec();
    for (proto::AttachmentSpec& attachment : *spec.mutable_attachments()) {
      attachment.clear_gateway();
      attachment.add_gateways("gw1");
      attachment.add_gateways("gw3");
    }
    return spec;
  }
};

TEST_F(PlanningTest, AVSwitchKeepsItsPacketRateAcrossAMove) {
  create_loaded_slice();
  wait_for_operation(start_operation(make_move("s5", "v0")));
  for (int attempt = 0; attempt < 10; ++attempt) {
    ASSERT_THAT(get_refusal("dry_run: true move { slice: 'acme' vswitch: 'v1' to: 's5' }"),
                HasSubstr("capacity"));
    run_for(200ms);
  }
}

TEST_F(PlanningTest, ARestartedControllerMeasuresPacketRatesBeforeItPlans) {
  create_loaded_slice();
  run_operation("cordon { name: 's5' }");
  start_replica(0);
  run_for(100ms);
  EXPECT_THAT(run_dry("drain { of { name: 's1' } }").blockers(), Not(IsEmpty()));
  start_replica(0);
  run_for(100ms);
  EXPECT_THAT(send_request(make_move("s2", "v0")).status.ToString(), HasSubstr("capacity"));
}

TEST_F(PlanningTest, ADrainNeedsATargetForAMovingVSwitch) {
  create_slice();
  run_operation("cordon { name: 's1' }");
  set_copies_finish(false);
  start_operation(make_move("s5"));
  ASSERT_TRUE(wait_for_phase(proto::Placement::PHASE_COPYING));
  EXPECT_THAT(run_dry("drain { of { name: 's3' } }").blockers(), IsEmpty());
  run_operation("cordon { name: 's4' }");
  EXPECT_THAT(run_dry("drain { of { name: 's3' } }").blockers(),
              ElementsAre(HasSubstr("acme/v0: no switch in service")));
  EXPECT_THAT(run_dry("drain { of { name: 's1' } }").blockers(), IsEmpty());
}

TEST_F(PlanningTest, AVSwitchWithoutAPrimaryBlocksADrain) {
  create_slice();
  lose_switch("s1");
  lose_switch("s2");
  run_for(10s);
  EXPECT_THAT(run_dry("drain { of { name: 's3' } }").blockers(),
              ElementsAre(HasSubstr("acme/v0 cannot move")));
}

TEST_F(PlanningTest, AConsolidationReplacesAReserveThatIsLostMeanwhile) {
  create_spread_slice(8, 8, 0);
  set_copies_finish(false);
  const uint64_t id = start_operation(parse_request("consolidate {}"));
  set_copies_finish(true);
  switches["gw1"].applies_forwarding = switches["gw2"].applies_forwarding = false;
  ASSERT_TRUE(run_until([&] {
    return get_core().get_operation(id)->pending_move_count() == 0 &&
           get_core().get_cluster_status().active_move_count() == 0;
  }));
  const proto::SwitchList list = get_core().list_switches();
  const auto kept = std::ranges::find_if(
      list.switches(), [](const auto& view) { return !view.gateway() && !view.standby(); });
  run_operation(fmt::format("cordon {{ name: '{}' }}", kept->name()));
  ASSERT_EQ(get_core().get_operation(id)->state(), OperationView::STATE_RUNNING);
  switches["gw1"].applies_forwarding = switches["gw2"].applies_forwarding = true;
  EXPECT_THAT(wait_for_operation(id).standby_switches(), SizeIs(3));
}

TEST_F(PlanningTest, AConsolidationKeepsMachinesForTheBackupsOfADiverseVSwitch) {
  start_site("west");
  proto::SliceSpec spec = make_spec();
  spec.set_site_diversity(true);
  spec.mutable_vswitches(0)->clear_initial_backups();
  create_slice(spec);
  EXPECT_THAT(run_operation("consolidate {}").standby_switches(), SizeIs(2));
}

TEST_F(PlanningTest, TheLargestVSwitchIsRepairedFirst) {
  start_switch("s6", "east", 6000);
  start_switch("s7", "east", 6000);
  run_for(1s);
  proto::SliceSpec spec = make_spec(5);
  for (int index = 0; index < 4; ++index) {
    spec.mutable_vswitches(index)->set_initial_switch("s4");
    spec.mutable_vswitches(index)->set_initial_backups(0, "s5");
  }
  create_slice(spec);
  for (const char* name : {"s1", "s2", "s4", "s5"}) {
    run_operation(fmt::format("cordon {{ name: '{}' }}", name));
  }
  switches["s1"].flow_count = 5400;
  switches["s4"].flow_count = 500;
  run_for(2s);
  lose_switch("s3");
  run_for(5s);
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED)) << get_core().list_moves().DebugString();
}

TEST_F(PlanningTest, AStuckMoveBlocksOnlyTheSpreadOfItsOwnSite) {
  create_spread_slice(8, 8, 0);
  start_site("west");
  set_copies_finish(false);
  const uint64_t id = start_operation(parse_request("consolidate {}"));
  ASSERT_TRUE(run_until([&] { return count_moves(proto::MoveView::STATE_COPYING) > 0; }));
  EXPECT_THAT(get_refusal("spread {}"), HasSubstr("is already"));
  EXPECT_THAT(get_refusal("spread { site: 'east' }"), HasSubstr("is already"));
  ASSERT_EQ(get_refusal("spread { site: 'west' }"), "OK");
  // The failure of a switch in service makes the consolidation plan again.
  lose_switch(get_core().get_operation(id)->moves(0).target());
  set_copies_finish(true);
  const OperationView view = wait_for_operation(id);
  EXPECT_EQ(view.state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(view.standby_switches(), ::testing::Each(::testing::StartsWith("s")));
}

// OPS-942
TEST_F(PlanningTest, AStuckOperationDelaysNoScheduleOfAnotherSite) {
  create_spread_slice(8, 8, 0);
  start_site("west");
  start_site("north");
  set_copies_finish(false);
  start_operation(parse_request("consolidate { site: 'east' }"));
  run_operation(
      "configure { consolidate_at: '00:02' site_schedules { site: 'west' consolidate_at: '00:01' } "
      "site_schedules { site: 'east' consolidate_at: '12:00' } }");
  run_for(70s);
  EXPECT_TRUE(get_core().get_switch("west1")->standby());
  EXPECT_FALSE(get_core().get_switch("north1")->standby());
  run_for(60s);
  EXPECT_TRUE(get_core().get_switch("north1")->standby());
  EXPECT_GT(count_moves(proto::MoveView::STATE_COPYING), 0);
}

// OPS-1022
TEST_F(PlanningTest, AScheduledConsolidationWaitsOnlyForADrainInItsSites) {
  create_spread_slice(8, 8, 0);
  start_site("west");
  set_copies_finish(false);
  const uint64_t id = start_operation(parse_request("drain { of { name: 's1' } }"));
  run_operation(
      "configure { consolidate_at: '00:01' site_schedules { site: 'west' consolidate_at: '00:01' } "
      "}");
  run_for(70s);
  EXPECT_TRUE(get_core().get_switch("west1")->standby());
  ASSERT_EQ(get_core().get_operation(id)->state(), OperationView::STATE_RUNNING);
  EXPECT_THAT(get_core().list_operations().operations(), SizeIs(3));
  set_copies_finish(true);
  run_for(20s);
  EXPECT_THAT(get_core().list_operations().operations(), SizeIs(4));
}

// OPS-1023
TEST_F(PlanningTest, AScheduledSpreadFollowsADelayedConsolidationOfItsSite) {
  create_spread_slice(8, 8, 0);
  start_site("west");
  set_copies_finish(false);
  start_operation(parse_request("consolidate { site: 'east' }"));
  run_operation(
      "configure { consolidate_at: '00:01' site_schedules { site: 'west' spread_at: '00:02' } }");
  run_for(130s);
  set_copies_finish(true);
  run_for(20s);
  EXPECT_THAT(get_core().list_operations().operations(), SizeIs(4));
  EXPECT_FALSE(get_core().get_switch("west1")->standby());
}

TEST_F(PlanningTest, TheDryRunOfADrainExpectsTheRecoveryOfADisconnectedPrimary) {
  create_slice();
  disconnect_switch("s1");
  run_for(5s);
  const OperationView view = run_dry("drain { of { name: 's1' } }");
  EXPECT_THAT(view.safe_to_stop(), ElementsAre("s1"));
  EXPECT_THAT(view.warnings(), ::testing::Contains(HasSubstr("acme/v0 first needs a new primary")));
}

TEST_F(PlanningTest, ASiteSpreadsAfterItsStandbySwitchesWereUncordoned) {
  create_spread_slice(8, 8, 10'000);
  const OperationView consolidation = run_operation("consolidate {}");
  ASSERT_THAT(consolidation.standby_switches(), SizeIs(4));
  for (const std::string& name : consolidation.standby_switches()) {
    run_operation(fmt::format("uncordon {{ name: '{}' }}", name));
  }
  set_flow_counts(1500);
  run_for(20s);
  EXPECT_THAT(switches[consolidation.standby_switches(0)].statuses, Not(IsEmpty()));
}

TEST_F(PlanningTest, ADrainStopsPromotingABackupThatReachesNoGateway) {
  create_slice();
  switches["s2"].missing_paths = {"gw1"};
  const uint64_t id = start_operation(parse_request("drain { of { name: 's1' } }"));
  run_for(60s);
  EXPECT_THAT(wait_for_operation(id).safe_to_stop(), ElementsAre("s1"));
}

TEST_F(PlanningTest, ADrainBoundsTheRttToTheGatewayThatTakesTheAttachment) {
  start_switch("gw3", "edge");
  start_site("edge");
  start_site("west");
  run_operation(
      "configure { site_rtts { from: 'east' to: 'edge' rtt_ms: 9 }"
      "            site_rtts { from: 'east' to: 'west' rtt_ms: 8 }"
      "            site_rtts { from: 'edge' to: 'west' rtt_ms: 17 } }");
  proto::SliceSpec spec = make_movable_spec();
  spec.set_max_rtt_ms(10);
  ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  run_for(2s);
  const OperationView plan = run_dry("drain { of { site: 'east' } }");
  ASSERT_THAT(plan.moves(), SizeIs(3)) << plan.DebugString();
  EXPECT_THAT(plan.moves(0).target(), StartsWith("edge"));
  EXPECT_EQ(plan.moves(2).target(), "gw3");
}

TEST_F(PlanningTest, DrainsAndReturnsKeepAPrimaryInItsChangedSite) {
  create_slice_outside_its_site();
  run_operation("drain { of { name: 's1' } }");
  EXPECT_THAT(read_members()[0], StartsWith("west"));
  run_operation("uncordon { name: 's1' }");
  run_operation("rebalance {}");
  EXPECT_THAT(read_members()[0], StartsWith("west"));
}

TEST_F(PlanningTest, AMoveWithNothingToDoSetsTheHome) {
  create_slice();
  run_operation("drain { of { name: 's1' } }");
  const std::string primary = read_members()[0];
  wait_for_operation(start_operation(make_move(primary)));
  run_operation("uncordon { name: 's1' }");
  run_operation("rebalance {}");
  EXPECT_EQ(read_members()[0], primary);
}

TEST_F(PlanningTest, AQueuedMoveWithNothingToDoSetsTheHome) {
  create_slice();
  set_copies_finish(false);
  const uint64_t drain_id = start_operation(parse_request("drain { of { name: 's1' } }"));
  ASSERT_TRUE(wait_for_phase(proto::Placement::PHASE_COPYING));
  const uint64_t move_id = start_operation(make_move("s2"));
  set_copies_finish(true);
  wait_for_operation(drain_id);
  ASSERT_EQ(wait_for_operation(move_id).moves(0).detail(), "already on switch s2");
  run_operation("uncordon { name: 's1' }");
  run_operation("rebalance {}");
  EXPECT_EQ(read_members()[0], "s2");
}

TEST_F(PlanningTest, AReplicaReturnsToTheSuccessorOfADeletedSwitch) {
  create_slice();
  run_operation("drain { of { name: 's1' } }");
  disconnect_switch("s1");
  run_for(5s);
  run_operation("delete_switch: 's1'");
  ASSERT_THAT(read_members(), Contains("s4"));
  run_operation("drain { of { name: 's4' } }");
  run_operation("uncordon { name: 's4' }");
  run_operation("rebalance {}");
  EXPECT_THAT(read_members(), Contains("s4"));
}

TEST_F(PlanningTest, AGatewayThatASliceNamesCannotBeDeleted) {
  start_switch("gw3");
  run_for(1s);
  run_operation("cordon { name: 'gw3' }");
  ASSERT_EQ(send_request(ApplySliceRequest{make_movable_spec()}).status, absl::OkStatus());
  disconnect_switch("gw3");
  run_for(5s);
  EXPECT_THAT(get_refusal("delete_switch: 'gw3'"), HasSubstr("attachment acme/lan lists"));
}

TEST_F(PlanningTest, ADailyConsolidationRunsAgainAtALaterTimeOfTheSameDay) {
  for (const char* time_of_day : {"00:00", "00:01"}) {
    run_operation(fmt::format("configure {{ consolidate_at: '{}' }}", time_of_day));
    run_for(35s);
  }
  EXPECT_THAT(get_core().list_operations().operations(), SizeIs(4));
}

TEST_F(PlanningTest, ADailyConsolidationDoesNotRunAgainForAnEarlierTime) {
  run_for(60s);
  for (const char* time_of_day : {"00:01", "00:00"}) {
    run_operation(fmt::format("configure {{ consolidate_at: '{}' }}", time_of_day));
    run_for(5s);
  }
  EXPECT_THAT(get_core().list_operations().operations(), SizeIs(3));
}

TEST_F(PlanningTest, ADailyConsolidationOfThePreviousReleaseIsNotRepeated) {
  run_operation("idempotency_key: 'scheduled-consolidation-0' consolidate {}");
  run_operation("configure { consolidate_at: '00:00' }");
  run_for(35s);
  EXPECT_THAT(get_core().list_operations().operations(), SizeIs(2));
}

TEST_F(PlanningTest, ADrainUsesThePresentSiteIfTheRequiredSiteHasNoSwitch) {
  create_slice_outside_its_site();
  run_operation("cordon { site: 'west' }");
  EXPECT_THAT(run_operation("drain { of { name: 's1' } }").safe_to_stop(), ElementsAre("s1"));
}

TEST_F(PlanningTest, AVSwitchGetsANewHomeInItsChangedSite) {
  start_switch("west4", "west");
  create_slice_outside_its_site();
  run_operation("drain { of { name: 's2' } }");
  run_maintenance("s1");
  const std::string primary = read_members()[0];
  ASSERT_THAT(primary, StartsWith("west"));
  run_maintenance(primary);
  EXPECT_EQ(read_members()[0], primary);
}

TEST_F(PlanningTest, AChangeOfSiteDiscardsAHomeInTheFormerSite) {
  start_site("west");
  create_slice();
  run_operation("drain { of { name: 's1' } }");
  change_site_to_west();
  run_operation("uncordon { name: 's1' }");
  run_operation("rebalance {}");
  EXPECT_NE(read_members()[0], "s1");
}

TEST_F(PlanningTest, APrimaryReturnsToARequestedSwitchOutsideItsSite) {
  create_slice_outside_its_site();
  wait_for_operation(start_operation(make_move("s5")));
  for (int round = 0; round < 2; ++round) {
    run_maintenance("s5");
    EXPECT_EQ(read_members()[0], "s5");
  }
}

TEST_F(PlanningTest, AMoveToTheHomeOfThePrimaryKeepsTheHomesOfTheBackups) {
  create_slice();
  run_operation("drain { of { name: 's2' } }");
  wait_for_operation(start_operation(make_move("s1")));
  run_operation("uncordon { name: 's2' }");
  run_operation("rebalance {}");
  EXPECT_THAT(read_members(), Contains("s2"));
}

TEST_F(PlanningTest, AVSwitchKeepsItsPacketRateWhileItsPrimaryIsUnreachable) {
  create_loaded_slice();
  disconnect_switch("s1");
  for (int attempt = 0; attempt < 25; ++attempt) {
    ASSERT_THAT(get_refusal("dry_run: true move { slice: 'acme' vswitch: 'v0' to: 's2' }"),
                HasSubstr("capacity"));
    run_for(200ms);
  }
}

}  // namespace
}  // namespace zinnia::testing::planning_test
