// Creation, recovery, drain and return follow one policy, for vswitches and for attachments.

#include "reconciler/sites_fixture.h"

namespace zinnia::testing::placement_policy_test {
namespace {

using PlacementPolicyTest = SitesTest;

// OPS-82
TEST_F(PlacementPolicyTest, ADegradedDrainGivesUpSiteDiversityUntilTheSiteReturns) {
  start_site("west");
  set_rtt("east", "west", 10);
  proto::SliceSpec spec = make_movable_spec({"gw1", "gw-west"});
  spec.set_site_diversity(true);
  create_slice(spec);
  EXPECT_THAT(run_dry("drain { of { site: 'east' } }").blockers(), Not(IsEmpty()));
  expect_success("drain { of { site: 'east' } allow_degraded: true }");
  EXPECT_THAT(read_members(), AllOf(SizeIs(3), Each(StartsWith("west"))));
  EXPECT_THAT(list_problems(), Contains(HasSubstr("site_diversity is not in effect")));
  expect_success("uncordon { site: 'east' }");
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
}

// OPS-83
TEST_F(PlacementPolicyTest, ARecoveredVSwitchIsNamedUntilItReturnsToItsSite) {
  start_site("west");
  set_rtt("east", "west", 10);
  create_slice(make_movable_spec({"gw1"}, "west"));
  for (const char* name : {"west1", "west2", "west3"}) {
    lose_switch(name);
    disconnect_switch(name);
  }
  run_for(5s);
  proto::RecoverRequest request;
  request.set_slice("acme");
  request.set_accept_state_loss(true);
  ASSERT_EQ(send_request(request).status, absl::OkStatus());
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_THAT(list_problems(), Contains(HasSubstr("vswitch acme/v0 is in site east")));
  // Machines of other names replace the lost ones.
  for (const char* name : {"west1", "west2", "west3"}) {
    expect_success(fmt::format("delete_switch: '{}'", name));
  }
  for (const char* name : {"west4", "west5", "west6"}) {
    start_switch(name, "west");
  }
  run_for(90s);
  EXPECT_THAT(read_members(), AllOf(SizeIs(3), Each(StartsWith("west"))));
  EXPECT_THAT(list_problems(), Not(Contains(HasSubstr("is in site"))));
}

TEST_F(PlacementPolicyTest, AChangeOfSiteMovesNothing) {
  start_site("west");
  create_slice(make_movable_spec({"gw1"}, "west"));
  create_slice(make_movable_spec({"gw1"}, "east"));
  run_for(90s);
  EXPECT_THAT(expect_success("rebalance {}").moves(), IsEmpty());
  EXPECT_THAT(read_members(), Each(StartsWith("west")));
}

// OPS-84
TEST_F(PlacementPolicyTest, AGatewayDrainPrefersItsSiteAndKeepsTheRttBound) {
  start_site("west");
  set_rtt("east", "west", 10);
  proto::SliceSpec spec = make_movable_spec({"gw1", "gw-west", "gw2"});
  spec.set_max_rtt_ms(5);
  create_slice(spec);
  expect_success("drain { of { name: 'gw1' } }");
  EXPECT_THAT(read_gateways(), Each("gw2"));
  const OperationView view = run_operation("drain { of { name: 'gw2' } }");
  EXPECT_EQ(view.state(), OperationView::STATE_FAILED);
  EXPECT_THAT(view.blockers(), Contains(HasSubstr("in west, which max_rtt_ms (5) rules out")));
  EXPECT_THAT(read_gateways(), Each("gw2"));
}

// OPS-85
TEST_F(PlacementPolicyTest, TheCooldownDoesNotApplyToAnOverload) {
  create_slice(make_spec(3));
  expect_success("drain { of { name: 's1' } }");
  expect_success("uncordon { name: 's1' }");
  ASSERT_THAT(expect_success("rebalance {}").moves(), SizeIs(3));
  switches["s1"].primary_cpu = 0.3;
  run_for(12s);
  EXPECT_THAT(run_dry("rebalance {}").moves(), IsEmpty());
  switches["s1"].primary_cpu = 0.4;
  run_for(12s);
  EXPECT_THAT(expect_success("rebalance {}").moves(), SizeIs(2));
}

// OPS-86
TEST_F(PlacementPolicyTest, APrimaryReturnsOnlyToASwitchWithHeadroom) {
  create_slice();
  expect_success("drain { of { name: 's1' } }");
  expect_success("uncordon { name: 's1' }");
  create_slice(make_spec(1, "heavy"));
  switches["s1"].primary_cpu = 1.2;
  run_for(12s);
  run_operation("rebalance {}");
  EXPECT_NE(read_members().front(), "s1");
  switches["s1"].primary_cpu = 0.1;
  run_for(12s);
  expect_success("rebalance {}");
  EXPECT_EQ(read_members().front(), "s1");
}

// OPS-87
TEST_F(PlacementPolicyTest, AFirstPlacementKeepsTheRttBoundOrIsReported) {
  start_switch("gw-edge", "edge").site_rtts = {{"east", 10ms}, {"west", 4ms}};
  start_site("west");
  proto::SliceSpec spec = make_movable_spec({"gw-edge"});
  spec.set_max_rtt_ms(5);
  create_slice(spec);
  EXPECT_THAT(read_members(), Each(StartsWith("west")));
  EXPECT_THAT(list_problems(), IsEmpty());
  spec = make_movable_spec({"gw-edge"}, "", 1, "strict");
  spec.set_max_rtt_ms(3);
  create_slice(spec);
  EXPECT_THAT(list_problems(),
              Contains("vswitch strict/v0 in site west is 4.0 ms from its gateway in site edge, "
                       "above max_rtt_ms (3)"));
}

// OPS-87
TEST_F(PlacementPolicyTest, AFirstPlacementConsidersEveryGateway) {
  start_site("west");
  start_site("metro");
  set_rtt("east", "west", 10);
  set_rtt("east", "metro", 4);
  set_rtt("west", "metro", 4);
  proto::SliceSpec spec = make_movable_spec({"gw1"});
  spec.mutable_attachments(1)->set_gateway("gw-west");
  spec.set_max_rtt_ms(5);
  create_slice(spec);
  EXPECT_THAT(read_members(), Each(StartsWith("metro")));
}

// OPS-88
TEST_F(PlacementPolicyTest, ASiteDrainWithAnUnplaceableVSwitchMovesNothing) {
  start_site("west");
  create_slice(make_movable_spec({"gw1", "gw-west"}, "east"));
  const OperationView view = run_operation("drain { of { site: 'east' } }");
  EXPECT_EQ(view.state(), OperationView::STATE_FAILED);
  EXPECT_THAT(view.moves(), IsEmpty());
  EXPECT_THAT(read_gateways(), Each("gw1"));
}

// OPS-88
TEST_F(PlacementPolicyTest, ASiteDrainWithAFixedAttachmentMovesNothing) {
  start_site("west");
  create_slice(make_movable_spec({"gw1"}));
  const OperationView view = run_operation("drain { of { site: 'east' } }");
  EXPECT_EQ(view.state(), OperationView::STATE_FAILED);
  EXPECT_THAT(view.blockers(), Contains(HasSubstr("attachment acme/lan, which cannot move")));
  EXPECT_THAT(view.moves(), IsEmpty());
}

class GatewayLoadTest : public SitesTest {
 protected:
  // Puts six attachments on gw1, and none on gw2.
  void start_load(double attachment_cpu) {
    start_site("west");
    for (const char* name : {"acme", "beta", "gamma"}) {
      create_slice(make_movable_spec({"gw1", "gw-west", "gw2"}, "", 1, name));
    }
    switches["gw1"].attachment_cpu = switches["gw2"].attachment_cpu = attachment_cpu;
    run_for(12s);
  }
  int count_attachments(const std::string& gateway) {
    return get_core().get_switch(gateway)->attachments_size();
  }
};

TEST_F(GatewayLoadTest, ARebalanceRelievesAGatewayAndLaterReturnsNothing) {
  start_load(0.2);
  expect_success("rebalance {}");
  EXPECT_EQ(count_attachments("gw1"), 3);
  EXPECT_EQ(count_attachments("gw2"), 3);
  switches["gw1"].attachment_cpu = switches["gw2"].attachment_cpu = 0.01;
  run_for(12s);
  EXPECT_THAT(expect_success("rebalance {}").moves(), IsEmpty());
}

TEST_F(GatewayLoadTest, ContinuousRebalancingRelievesAGateway) {
  expect_success("configure { rebalance_interval_s: 5 }");
  start_load(0.2);
  run_for(20s);
  EXPECT_GE(count_attachments("gw2"), 2);
}

TEST_F(GatewayLoadTest, ASpreadEvensTheGatewaysOfASite) {
  start_load(0.1);
  EXPECT_THAT(expect_success("rebalance {}").moves(), IsEmpty());
  EXPECT_THAT(expect_success("spread {}").moves(), SizeIs(3));
  EXPECT_EQ(count_attachments("gw2"), 3);
  run_for(12s);
  EXPECT_THAT(expect_success("spread {}").moves(), IsEmpty());
}

TEST_F(GatewayLoadTest, AnAttachmentKeepsItsMeasuredLoadAcrossAMove) {
  start_load(0.2);
  expect_success("drain { of { name: 'gw1' } }");
  expect_success("uncordon { name: 'gw1' }");
  run_operation("rebalance {}");
  EXPECT_LE(count_attachments("gw1"), 3);
}

TEST_F(PlacementPolicyTest, AMachineThatStartsAfterASpreadGetsItsShare) {
  create_spread_slice(8, 16, 0);
  const OperationView view = expect_success("consolidate { cordon: true }");
  ASSERT_THAT(view.safe_to_stop(), SizeIs(4));
  const std::string& name = view.safe_to_stop(0);
  disconnect_switch(name);
  expect_success("uncordon { standby: true }");
  expect_success("spread {}");
  run_for(40s);
  start_switch(name);
  run_for(20s);
  const proto::SwitchView late_switch = *get_core().get_switch(name);
  EXPECT_NEAR(late_switch.primaries_size() + late_switch.backups_size(), 16.0 * 3 / 8, 1);
}

TEST_F(PlacementPolicyTest, ASiteConsolidatesAndSpreadsAtItsOwnTimes) {
  start_site("west");
  const auto is_on_standby = [&](const char* name) {
    return get_core().get_switch(name)->standby();
  };
  expect_success(
      "configure { consolidate_at: '00:01' "
      "site_schedules { site: 'west' consolidate_at: '00:02' spread_at: '00:03' } }");
  run_for(70s);
  EXPECT_TRUE(is_on_standby("s1"));
  EXPECT_FALSE(is_on_standby("west1"));
  run_for(60s);
  EXPECT_TRUE(is_on_standby("west1"));
  run_for(60s);
  EXPECT_TRUE(is_on_standby("s1"));
  EXPECT_FALSE(is_on_standby("west1"));
  EXPECT_THAT(get_refusal("configure { site_schedules { site: 'wset' spread_at: '01:00' } }"),
              HasSubstr("site_schedules: unknown site"));
  EXPECT_THAT(get_refusal("configure { site_schedules { site: 'west' spread_at: '00:01' } }"),
              HasSubstr("site west: spread_at must differ"));
  expect_success("configure { site_schedules { site: 'west' } }");
  EXPECT_THAT(get_core().get_settings().site_schedules(), IsEmpty());
}

}  // namespace
}  // namespace zinnia::testing::placement_policy_test
