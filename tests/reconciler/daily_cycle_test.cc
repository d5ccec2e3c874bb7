// Standby, spreading, CPU load, the return of displaced replicas and the deletion of switches.
#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::daily_cycle_test {
namespace {

using ::testing::UnorderedElementsAre;

class DailyCycleTest : public FleetTest {
 protected:
  void set_primary_cpu(double cpu) {
    for (auto& [name, fake] : switches) {
      fake.primary_cpu = cpu;
    }
    run_for(15s);
  }
  ptrdiff_t count_standby_switches() {
    return std::ranges::count_if(get_core().list_switches().switches(),
                                 &proto::SwitchView::standby);
  }
  std::vector<int> list_primary_counts() {
    std::vector<int> counts;
    const proto::SwitchList list = get_core().list_switches();
    for (const proto::SwitchView& view : list.switches()) {
      if (!view.gateway()) {
        counts.push_back(view.primaries_size());
      }
    }
    return counts;
  }
  // Leaves acme on s1, s2 and s3, s4 cordoned and s5 on standby.
  void leave_only_a_standby_switch() {
    create_slice();
    EXPECT_THAT(run_operation("consolidate {}").standby_switches(), ElementsAre("s5"));
    run_operation("cordon { name: 's4' }");
  }
};

TEST_F(DailyCycleTest, ARepairTakesTheSpareSwitchAndThenOneOnStandby) {
  create_slice();
  run_operation("consolidate {}");
  lose_switch("s3");
  run_for(3s);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s4"));
  EXPECT_EQ(count_standby_switches(), 1);
  lose_switch("s2");
  run_for(3s);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s4", "s5"));
  EXPECT_EQ(count_standby_switches(), 0);
}

TEST_F(DailyCycleTest, ADrainTakesASwitchOnStandby) {
  leave_only_a_standby_switch();
  EXPECT_THAT(run_operation("drain { of { name: 's3' } }").safe_to_stop(), ElementsAre("s3"));
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s5"));
  EXPECT_EQ(count_standby_switches(), 0);
}

TEST_F(DailyCycleTest, ANewSliceTakesASwitchOnStandby) {
  leave_only_a_standby_switch();
  run_operation("cordon { name: 's3' }");
  proto::SliceSpec spec = make_spec(1, "other");
  spec.mutable_vswitches(0)->clear_initial_backups();
  EXPECT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  EXPECT_THAT(get_core().get_slice("other")->vswitches(0).backups(),
              UnorderedElementsAre("s2", "s5"));
  EXPECT_EQ(count_standby_switches(), 0);
}

TEST_F(DailyCycleTest, AScheduledSpreadUndoesAConsolidation) {
  create_spread_slice(8, 16, 0);
  run_operation("consolidate {}");
  const OperationView plan = run_dry("spread {}");
  EXPECT_THAT(get_refusal("configure { spread_at: '7:00' }"), HasSubstr("spread_at must be"));
  run_operation("configure { spread_at: '00:01' }");
  run_for(40s);
  EXPECT_EQ(count_standby_switches(), 4);
  run_for(40s);
  EXPECT_EQ(count_standby_switches(), 0);
  EXPECT_THAT(list_primary_counts(), Each(2));
  const proto::OperationList list = get_core().list_operations();
  ASSERT_THAT(list.operations(), SizeIs(3));
  EXPECT_EQ(list.operations(2).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_EQ(list.operations(2).moves_size(), plan.moves_size());
}

TEST_F(DailyCycleTest, AConsolidationCountsCpuLoad) {
  create_spread_slice(8, 16, 0);
  // With backups this is 2.16 cores: five switches at 49%, and one to lose.
  set_primary_cpu(0.09);
  EXPECT_THAT(run_operation("consolidate {}").standby_switches(), SizeIs(2));
  run_for(30s);
  EXPECT_EQ(count_standby_switches(), 2);
}

class RisingLoadTest : public DailyCycleTest, public ::testing::WithParamInterface<bool> {};

TEST_P(RisingLoadTest, SpreadsWithoutARequest) {
  create_spread_slice(8, 16, 0);
  set_primary_cpu(0.01);
  const OperationView consolidation = run_operation("consolidate {}");
  run_for(30s);
  EXPECT_EQ(count_standby_switches(), 4);
  for (const std::string& name : consolidation.standby_switches()) {
    if (GetParam()) {
      start_switch(name);
    }
  }
  set_primary_cpu(0.1);
  EXPECT_EQ(count_standby_switches(), 0);
  EXPECT_THAT(list_primary_counts(), Each(::testing::AllOf(::testing::Ge(1), ::testing::Le(3))));
}

INSTANTIATE_TEST_SUITE_P(IsRestarted, RisingLoadTest, ::testing::Bool());

TEST_F(DailyCycleTest, ADrainThatWouldOverloadSaysSoAndMovesNothing) {
  create_spread_slice(5, 20, 0);
  const std::string request = "drain { of { name: 's1' } }";
  set_primary_cpu(0.05);
  EXPECT_THAT(run_dry(request).warnings(), IsEmpty());
  set_primary_cpu(0.11);
  EXPECT_THAT(run_dry(request).blockers(), IsEmpty());
  EXPECT_THAT(run_dry(request).warnings(), ElementsAre(HasSubstr("the loss of machine")));
  set_primary_cpu(0.14);
  EXPECT_THAT(run_dry(request).blockers(), Contains(HasSubstr("exceed 95% of their CPU")));
  const OperationView view = run_operation(request);
  EXPECT_EQ(view.state(), OperationView::STATE_FAILED);
  EXPECT_THAT(view.moves(), IsEmpty());
  EXPECT_THAT(run_operation("drain { of { name: 's1' } allow_overload: true }").safe_to_stop(),
              ElementsAre("s1"));
}

TEST_F(DailyCycleTest, ReplicasReturnByThemselvesAfterAFailure) {
  create_slice();
  lose_switch("s1");
  run_for(5s);
  EXPECT_THAT(read_members(), UnorderedElementsAre("s2", "s3", "s4"));
  resume_switch("s1");
  run_for(55s);
  EXPECT_THAT(read_members(), UnorderedElementsAre("s2", "s3", "s4"));
  run_for(25s);
  EXPECT_THAT(read_members(), UnorderedElementsAre("s1", "s2", "s3"));
  EXPECT_EQ(read_members()[0], "s1");
}

TEST_F(DailyCycleTest, ARebalanceUndoesADrainUnlessAMoveHasSetANewHome) {
  create_slice(make_spec(2));
  run_operation("configure { auto_return: false }");
  run_operation("drain { of { name: 's1' } }");
  wait_for_operation(start_operation(make_move("s3", "v1")));
  run_operation("uncordon { name: 's1' }");
  run_for(80s);
  EXPECT_THAT(switches["s1"].statuses, IsEmpty());
  const OperationView view = run_operation("rebalance {}");
  ASSERT_THAT(view.moves(), SizeIs(1));
  EXPECT_EQ(view.moves(0).reason(), "returns displaced replicas");
  EXPECT_EQ(read_members(0)[0], "s1");
  EXPECT_EQ(read_members(1)[0], "s3");
  EXPECT_THAT(run_operation("rebalance {}").moves(), IsEmpty());
}

TEST_F(DailyCycleTest, TheFirstPlacementWaitsForTheRttsOfItsSite) {
  run_for(1s - now % 1s);
  start_switch("b", "branch").site_rtts = {{"east", 40ms}, {"metro", 3ms}};
  start_switch("m1", "metro");
  start_switch("m2", "metro");
  run_for(100ms);
  proto::SliceSpec spec = make_spec();
  spec.mutable_vswitches(0)->set_initial_switch("b");
  spec.mutable_vswitches(0)->clear_initial_backups();
  create_slice(spec);
  EXPECT_THAT(read_members(), ElementsAre("b", "m1", "m2"));
}

TEST_F(DailyCycleTest, OnlyAStoppedAndUnusedSwitchCanBeDeleted) {
  create_slice();
  EXPECT_THAT(get_refusal("delete_switch: 's9'"), HasSubstr("unknown switch"));
  EXPECT_THAT(get_refusal("delete_switch: 's4'"), HasSubstr("is connected"));
  run_operation("cordon { name: 's4' }");
  for (const char* name : {"s3", "s4", "gw1"}) {
    disconnect_switch(name);
  }
  EXPECT_THAT(get_refusal("delete_switch: 's3'"), HasSubstr("is a backup of acme/v0"));
  EXPECT_THAT(get_refusal("delete_switch: 'gw1'"), HasSubstr("attachment acme/lan"));
  EXPECT_EQ(run_operation("delete_switch: 's4'").state(), OperationView::STATE_SUCCEEDED);
  EXPECT_FALSE(get_core().get_switch("s4").ok());
  start_switch("s4");
  run_for(1s);
  EXPECT_FALSE(get_core().get_switch("s4").value().cordoned());
}

}  // namespace
}  // namespace zinnia::testing::daily_cycle_test
