#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::fleet_operations_test {
namespace {

using proto::MoveView;
using ::testing::Not;

TEST_F(FleetTest, ACordonKeepsNewReplicasAwayAndLeavesPresentOnes) {
  create_slice();
  run_operation("cordon { machine: 'machine-s4' }");
  run_operation("cordon { name: 's2' }");
  EXPECT_THAT(send_request(make_move("s4")).status.ToString(), HasSubstr("s4 is cordoned"));
  EXPECT_THAT(get_refusal("uncordon { name: 's4' }"), HasSubstr("with its machine machine-s4"));
  EXPECT_THAT(get_refusal("cordon { site: 'west' }"), HasSubstr("unknown site \"west\""));
  EXPECT_THAT(get_refusal("cordon {}"), HasSubstr("exactly one"));
  lose_switch("s3");
  ASSERT_TRUE(run_until([&] { return read_members().back() != "s3"; }));
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s5"));
  run_operation("uncordon { machine: 'machine-s4' }");
  EXPECT_EQ(wait_for_operation(start_operation(make_move("s4"))).state(),
            OperationView::STATE_SUCCEEDED);
}

TEST_F(FleetTest, TheCordonOfAMachineWithoutSwitchesCanBeLifted) {
  run_operation("cordon { machine: 'machine-s4' }");
  lose_switch("s4");
  run_for(10s);
  ASSERT_EQ(run_operation("delete_switch: 's4'").state(), OperationView::STATE_SUCCEEDED);
  EXPECT_EQ(run_operation("uncordon { machine: 'machine-s4' }").state(),
            OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(get_refusal("uncordon { machine: 'machine-s4' }"), HasSubstr("unknown machine"));
}

TEST_F(FleetTest, ADrainIsSafeOnlyAfterOutputsAndRelaysAreGone) {
  create_slice();
  switches["s2"].settles_outputs = false;
  switches["gw1"].applies_forwarding = false;
  const uint64_t id = start_operation(parse_request("drain { of { name: 's1' } }"));
  run_for(3s);
  EXPECT_THAT(get_core().get_operation(id)->blockers(),
              ElementsAre(HasSubstr("switch s1 keeps its replica of acme/v0")));
  EXPECT_THAT(get_refusal("uncordon { name: 's1' }"), HasSubstr("cancel it first"));
  switches["s2"].settles_outputs = true;
  run_for(3s);
  EXPECT_THAT(get_core().get_operation(id)->blockers(), ElementsAre(HasSubstr("s1 relays")));
  switches["gw1"].applies_forwarding = true;
  const OperationView view = wait_for_operation(id);
  EXPECT_THAT(view.safe_to_stop(), ElementsAre("s1"));
  EXPECT_THAT(switches["s1"].statuses, IsEmpty());
  EXPECT_THAT(read_members(), ElementsAre("s2", "s3", "s4"));
  EXPECT_EQ(view.moves(0).reason(), "drains switch s1");
  EXPECT_THAT(view.moves(0).former_backups(), ElementsAre("s2", "s3"));
}

TEST_F(FleetTest, ADrainNamesWhatCannotMove) {
  create_slice();
  run_operation("cordon { name: 's4' }");
  run_operation("cordon { name: 's5' }");
  const OperationView view = run_operation("drain { of { name: 's3' } }");
  EXPECT_EQ(view.state(), OperationView::STATE_FAILED);
  EXPECT_THAT(view.safe_to_stop(), IsEmpty());
  EXPECT_THAT(view.blockers(), ElementsAre(HasSubstr("acme/v0: no switch in service"),
                                           "switch s3 is a backup of acme/v0"));
  EXPECT_THAT(run_operation("drain { of { name: 's3' } allow_degraded: true }").safe_to_stop(),
              ElementsAre("s3"));
  EXPECT_THAT(run_operation("drain { of { name: 'gw1' } }").blockers(),
              ElementsAre(HasSubstr("terminates attachment acme/lan")));
}

TEST_F(FleetTest, ADrainReplansAroundAFailedTarget) {
  create_slice();
  switches["s4"].finishes_copies = false;
  const uint64_t id = start_operation(parse_request("drain { of { name: 's1' } }"));
  ASSERT_TRUE(wait_for_phase(proto::Placement::PHASE_COPYING));
  lose_switch("s4");
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_EQ(count_moves(MoveView::STATE_ABORTED), 1);
  EXPECT_THAT(read_members(), ElementsAre("s2", "s3", "s5"));
}

TEST_F(FleetTest, AnOperationSurvivesEachControllerAndKeepsItsLimit) {
  create_slice(make_spec(12));
  run_operation("configure { max_concurrent_moves: 2 }");
  const auto request = parse_request("idempotency_key: 'k' drain { of { name: 's1' } }");
  const uint64_t id = start_operation(request);
  EXPECT_EQ(start_operation(request, 1), id);
  for (size_t index = 0; index < replicas.size(); ++index) {
    replicas[index].is_running = false;
    const int expected_count = 3 * static_cast<int>(index + 1);
    ASSERT_TRUE(run_until([&] {
      EXPECT_LE(get_core().get_cluster_status().active_move_count(), 2U);
      return count_moves(MoveView::STATE_COMMITTED) >= expected_count;
    }));
    start_replica(index);
  }
  EXPECT_THAT(wait_for_operation(id).moves(), SizeIs(12));
}

TEST_F(FleetTest, ConcurrentMovesShareTransactions) {
  create_slice(make_spec(24));
  run_operation("configure { max_moves_per_switch: 24 }");
  const size_t commit_count = count_commits();
  EXPECT_THAT(run_operation("drain { of { name: 's1' } }").moves(), SizeIs(24));
  EXPECT_LT(count_commits() - commit_count, 24U);
}

TEST_F(FleetTest, CancellingStopsRunningAndPendingMovesUnderPerSwitchLimits) {
  create_slice(make_spec(6));
  run_operation("configure { max_moves_per_switch: 4 switch_copy_bytes_per_s: 8000000 }");
  set_copies_finish(false);
  const uint64_t id = start_operation(parse_request("drain { of { name: 's1' } }"));
  run_for(2s);
  EXPECT_EQ(count_moves(MoveView::STATE_COPYING), 4);
  EXPECT_EQ(get_core().get_operation(id)->pending_move_count(), 2U);
  EXPECT_EQ(read_placement().copy_bytes_per_s(), 2'000'000U);
  EXPECT_EQ(send_request(CancelRequest{id}).status, absl::OkStatus());
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_CANCELLED);
  EXPECT_EQ(count_moves(MoveView::STATE_CANCELLED), 4);
  EXPECT_TRUE(get_core().get_switch("s1")->cordoned());
}

TEST_F(FleetTest, AConsolidationRaisesItsConcurrencyGradually) {
  create_spread_slice(60, 64, 0);
  run_operation("configure { max_concurrent_moves: 56 }");
  set_copies_finish(false);
  start_operation(parse_request("consolidate {}"));
  ASSERT_TRUE(run_until([&] { return count_moves(MoveView::STATE_COPYING) > 0; }));
  EXPECT_LE(count_moves(MoveView::STATE_COPYING), 40);
  run_for(2s);
  EXPECT_EQ(count_moves(MoveView::STATE_COPYING), 56);
}

TEST_F(FleetTest, StatusCountsConnectedSwitchesBeforeTheStoreIsLoaded) {
  create_slice();
  Reconciler restarted({.replica_name = "c0"}, now);
  proto::SwitchMessage message;
  *message.mutable_hello() = switches["s1"].hello;
  *message.mutable_hello()->add_placements() = read_placement();
  restarted.handle_switch_message(1, message, now);
  EXPECT_EQ(restarted.get_cluster_status().connected_switch_count(), 0U);
  EXPECT_THAT(restarted.get_cluster_status().problems(),
              ElementsAre(HasSubstr("connected switches: 1")));
  restarted.handle_disconnect(1, now);
  EXPECT_THAT(restarted.get_cluster_status().problems(),
              ElementsAre(HasSubstr("connected switches: 0")));
}

TEST_F(FleetTest, ADrainPrecedesAConsolidation) {
  create_spread_slice(12, 12, 0);
  run_operation("configure { max_concurrent_moves: 1 }");
  set_copies_finish(false);
  const uint64_t consolidation = start_operation(parse_request("consolidate {}"));
  EXPECT_THAT(get_refusal("rebalance {}"), HasSubstr("already"));
  start_switch("t1");
  start_switch("t2");
  run_for(1s);
  const uint64_t drain = start_operation(parse_request("drain { of { name: 's1' } }"));
  set_copies_finish(true);
  ASSERT_TRUE(
      run_until([&] { return get_core().get_operation(drain)->pending_move_count() == 0; }));
  EXPECT_THAT(get_core().get_operation(consolidation)->moves(), SizeIs(1));
  EXPECT_EQ(wait_for_operation(drain).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_EQ(wait_for_operation(consolidation).state(), OperationView::STATE_SUCCEEDED);
}

TEST_F(FleetTest, ADryRunChangesNothingAndStandbySwitchesStayEmpty) {
  create_spread_slice(9, 8, 5000);
  set_flow_counts(1000);
  const size_t commit_count = count_commits();
  const OperationView plan = run_dry("consolidate {}");
  EXPECT_EQ(count_commits(), commit_count);
  EXPECT_GT(plan.estimated_duration_s(), 0);
  const OperationView view = run_operation("consolidate {}");
  ASSERT_THAT(view.standby_switches(), SizeIs(2));
  EXPECT_EQ(view.moves_size(), plan.moves_size());
  EXPECT_THAT(run_operation("consolidate {}").moves(), IsEmpty());
  proto::SliceSpec spec = make_spec(1, "other");
  spec.mutable_vswitches(0)->clear_initial_switch();
  spec.mutable_vswitches(0)->clear_initial_backups();
  EXPECT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  run_for(1s);
  for (const std::string& name : view.standby_switches()) {
    EXPECT_THAT(switches[name].statuses, IsEmpty());
    EXPECT_THAT(send_request(make_move(name)).status.ToString(), HasSubstr("on standby"));
  }
  start_switch(view.standby_switches(0));
  run_for(1s);
  EXPECT_FALSE(get_core().get_switch(view.standby_switches(0))->standby());
  EXPECT_EQ(run_operation("uncordon { standby: true }").detail(), "switches uncordoned: 1");
}

TEST_F(FleetTest, ThePeakSurvivesARestartOfEveryControllerUntilItsWindowEnds) {
  create_spread_slice(9, 8, 5000);
  run_operation("configure { peak_window_s: 70 }");
  set_flow_counts(1000);
  set_flow_counts(1);
  run_for(60s);
  for (size_t index = 0; index < replicas.size(); ++index) {
    start_replica(index);
  }
  run_for(10s);
  EXPECT_THAT(run_dry("consolidate {}").standby_switches(), SizeIs(2));
  run_for(70s);
  EXPECT_THAT(run_dry("consolidate {}").standby_switches(), SizeIs(5));
}

TEST_F(FleetTest, TheDailyConsolidationRunsOnce) {
  create_spread_slice(6, 4, 0);
  EXPECT_THAT(get_refusal("configure { consolidate_at: '24:00' }"), HasSubstr("HH:MM"));
  EXPECT_THAT(get_refusal("configure { max_utilization: 0.9 }"), HasSubstr("must exceed"));
  run_operation("configure { consolidate_at: '00:01' }");
  run_for(55s);
  EXPECT_THAT(get_core().list_operations().operations(), SizeIs(1));
  run_for(15s);
  const proto::OperationList list = get_core().list_operations();
  ASSERT_THAT(list.operations(), SizeIs(2));
  EXPECT_THAT(list.operations(1).standby_switches(), SizeIs(2));
}

TEST_F(FleetTest, ContinuousRebalancingRelievesAHotspotOnce) {
  start_switch("s1", "east", 10'000);
  run_for(1s);
  create_slice(make_spec(9));
  run_operation("configure { rebalance_interval_s: 5 }");
  set_flow_counts(1000);
  run_for(30s);
  const proto::OperationList list = get_core().list_operations();
  ASSERT_THAT(list.operations(), SizeIs(2));
  ASSERT_THAT(list.operations(1).moves(), SizeIs(1));
  EXPECT_EQ(list.operations(1).moves(0).reason(), "relieves switch s1 at 90% of its flow capacity");
  EXPECT_EQ(list.operations(1).state(), OperationView::STATE_SUCCEEDED);
}

TEST_F(FleetTest, ASiteDrainGoesToTheNearestSiteWithinTheLatencyBound) {
  for (const char* name : {"f1", "f2", "f3", "n1", "n2", "n3"}) {
    start_switch(name, name[0] == 'f' ? "far" : "near");
  }
  start_switch("gw3", "edge");
  run_for(1s);
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(0)->set_gateway("gw3");
  spec.mutable_attachments(1)->set_gateway("gw3");
  spec.set_max_rtt_ms(10);
  create_slice(spec);
  EXPECT_THAT(run_dry("drain { of { site: 'east' } }").blockers(),
              Contains(HasSubstr("acme/v0: no switch in service")));
  run_operation(
      "configure { site_rtts { from: 'edge' to: 'far' rtt_ms: 9 }"
      "            site_rtts { from: 'near' to: 'edge' rtt_ms: 3 } }");
  const OperationView view = run_operation("drain { of { site: 'east' } }");
  EXPECT_THAT(read_members(), Each(::testing::StartsWith("n")));
  EXPECT_THAT(view.safe_to_stop(), SizeIs(7));
}

TEST_F(FleetTest, OnlyFixedAttachmentsBlockASiteDrainThatCanPlaceEveryReplica) {
  for (const char* name : {"n1", "n2", "n3"}) {
    start_switch(name, "near");
  }
  run_for(1s);
  create_slice();
  const OperationView view = run_operation("drain { of { site: 'east' } }");
  EXPECT_EQ(view.state(), OperationView::STATE_FAILED);
  EXPECT_THAT(view.safe_to_stop(), IsEmpty());
  EXPECT_THAT(view.blockers(), Contains(HasSubstr("terminates attachment acme/lan")));
  EXPECT_THAT(view.blockers(), Contains(HasSubstr("terminates attachment acme/wan")));
  EXPECT_THAT(run_dry("drain { of { site: 'east' } }").blockers(),
              Each(HasSubstr("terminates attachment")));
}

// A whole-slice move whose first vswitch has left s1, while the second one stays armed on s2.
class RollbackTest : public FleetTest, public ::testing::WithParamInterface<bool> {
 protected:
  RollbackTest() {
    tick = 1ms;
    proto::SliceSpec spec = make_spec(2);
    spec.mutable_vswitches(1)->set_initial_switch("s2");
    spec.mutable_vswitches(1)->set_initial_backups(0, "s5");
    create_slice(spec);
    switches["s2"].appends_handoff = false;
    move_id = start_operation(make_move("s4"));
    EXPECT_TRUE(wait_for_phase(proto::Placement::PHASE_ARMED, 1));
    EXPECT_THAT(read_members(0), ElementsAre("s4", "s2", "s3"));
  }

  // Cancels the move, or lets its second handoff time out.
  OperationView stop_move() {
    if (GetParam()) {
      send_request(CancelRequest{move_id});
    }
    OperationView view = wait_for_operation(move_id);
    switches["s2"].appends_handoff = true;
    EXPECT_EQ(view.state(),
              GetParam() ? OperationView::STATE_CANCELLED : OperationView::STATE_FAILED);
    EXPECT_THAT(view.detail(), Not(HasSubstr("could not move back")));
    return view;
  }

  uint64_t move_id = 0;
};

TEST_P(RollbackTest, ReturnsToASourceWhoseSwitchOrMachineWasCordoned) {
  run_operation("cordon { name: 's1' }");
  run_operation("cordon { machine: 'machine-s1' }");
  stop_move();
  EXPECT_THAT(read_members(0), ElementsAre("s1", "s2", "s3"));
  EXPECT_EQ(read_members(1)[0], "s2");
}

TEST_P(RollbackTest, DrainOfTheSourceWaitsForItAndThenMovesTheVSwitchOn) {
  const uint64_t drain_id = start_operation(parse_request("drain { of { name: 's1' } }"));
  run_for(2s);
  EXPECT_THAT(get_core().get_operation(drain_id)->blockers(),
              ElementsAre(HasSubstr("gets acme/v0 back unless operation")));
  const OperationView stopped = stop_move();
  EXPECT_EQ(stopped.moves().rbegin()->target(), "s1");
  EXPECT_THAT(wait_for_operation(drain_id).safe_to_stop(), ElementsAre("s1"));
  run_for(5s);
  EXPECT_THAT(switches["s1"].statuses, IsEmpty());
}

TEST_P(RollbackTest, FollowsTheUnfinishedMoveOfADrain) {
  for (auto& [name, fake_switch] : switches) {
    fake_switch.finishes_copies = false;
  }
  const uint64_t drain_id = start_operation(parse_request("drain { of { name: 's3' } }"));
  ASSERT_TRUE(wait_for_phase(proto::Placement::PHASE_COPYING, 0));
  if (GetParam()) {
    send_request(CancelRequest{move_id});
  }
  while (get_core().get_operation(move_id)->moves(1).state() == MoveView::STATE_ARMED) {
    run_for(10ms);
  }
  run_for(100ms);
  for (auto& [name, fake_switch] : switches) {
    fake_switch.finishes_copies = true;
  }
  stop_move();
  EXPECT_THAT(wait_for_operation(drain_id).safe_to_stop(), ElementsAre("s3"));
  EXPECT_EQ(read_members(0)[0], "s1");
  EXPECT_EQ(read_members(1)[0], "s2");
}

TEST_P(RollbackTest, FinishesWhenADisconnectedSourceReturns) {
  disconnect_switch("s1");
  if (GetParam()) {
    send_request(CancelRequest{move_id});
  }
  run_for(15s);
  EXPECT_THAT(wait_for_operation(move_id).detail(), HasSubstr("v0 could not move back"));
  switches["s2"].appends_handoff = true;
  connect_switch("s1");
  EXPECT_TRUE(run_until([&] { return read_members(0)[0] == "s1"; }, 100s));
  EXPECT_THAT(read_members(0), ElementsAre("s1", "s2", "s3"));
}

TEST_P(RollbackTest, YieldsToARepairWhileItsSourceIsDisconnected) {
  disconnect_switch("s1");
  if (GetParam()) {
    run_for(4s);
    send_request(CancelRequest{move_id});
  }
  ASSERT_TRUE(run_until([&] { return get_core().get_operation(move_id)->moves_size() == 3; }));
  lose_switch("s3");
  run_for(2s);
  EXPECT_THAT(read_members(0), Not(Contains("s3")));
}

TEST_P(RollbackTest, FollowsADrainOfTheTarget) {
  // s2 appends no handoff, so the vswitch could not leave it again.
  run_operation("cordon { name: 's2' }");
  const uint64_t drain_id = start_operation(parse_request("drain { of { name: 's4' } }"));
  // Otherwise the drain would wait for the handoff of the neighbor on s2.
  disconnect_switch("s2");
  run_for(2s);
  connect_switch("s2");
  ASSERT_NE(read_members(0)[0], "s4");
  stop_move();
  EXPECT_THAT(wait_for_operation(drain_id).safe_to_stop(), ElementsAre("s4"));
  EXPECT_EQ(read_members(0)[0], "s1");
}

TEST_P(RollbackTest, CompletesADrainOfTheTargetThatWaitsForAConnectedNeighbor) {
  run_operation("cordon { name: 's2' }");
  const uint64_t drain_id = start_operation(parse_request("drain { of { name: 's4' } }"));
  run_for(2s);
  ASSERT_EQ(read_members(0)[0], "s4");
  stop_move();
  EXPECT_THAT(wait_for_operation(drain_id).safe_to_stop(), ElementsAre("s4"));
  EXPECT_EQ(read_members(0)[0], "s1");
}

TEST_P(RollbackTest, ConsolidationPutsNoSourceOnStandbyThatAVSwitchReturnsTo) {
  start_switch("s6");
  run_for(100ms);
  const uint64_t consolidation_id = start_operation(parse_request("consolidate {}"));
  run_for(2s);
  stop_move();
  const OperationView consolidation = wait_for_operation(consolidation_id);
  run_for(5s);
  EXPECT_THAT(consolidation.standby_switches(), Not(IsEmpty()));
  for (const std::string& name : consolidation.standby_switches()) {
    EXPECT_THAT(switches[name].statuses, IsEmpty()) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(IsCancelled, RollbackTest, ::testing::Bool());

}  // namespace
}  // namespace zinnia::testing::fleet_operations_test
