// A finished drain speaks for the switches that its target has now.

#include "reconciler/claims_fixture.h"

namespace zinnia::testing::safe_to_stop_test {
namespace {

class SafeToStopTest : public FleetTest {};

TEST_F(SafeToStopTest, CoversASwitchThatJoinedTheSiteLater) {
  create_slice();
  start_switch("w1", "west");
  run_for(1s);
  const uint64_t id = run_operation("drain { of { site: 'west' } }").id();
  EXPECT_EQ(get_core().get_operation(id)->detail(), "site west is safe to stop");
  EXPECT_THAT(get_core().get_operation(id)->blockers(), IsEmpty());
  run_operation("uncordon { site: 'west' }");
  start_switch("w2", "west");
  run_for(1s);
  ASSERT_EQ(wait_for_operation(start_operation(make_move("w2"))).state(),
            OperationView::STATE_SUCCEEDED);
  run_operation("drain { of { name: 'w1' } }");
  EXPECT_EQ(get_core().get_operation(id)->detail(),
            "do not stop site west: switch w2 is in service");
  run_operation("cordon { site: 'west' }");
  const OperationView view = *get_core().get_operation(id);
  EXPECT_THAT(view.detail(), HasSubstr("do not stop site west"));
  EXPECT_THAT(view.blockers(), ElementsAre("switch w2 is the primary of acme/v0"));
  EXPECT_THAT(view.safe_to_stop(), ElementsAre("w1"));
}

TEST_F(SafeToStopTest, ADeletedSwitchIsNotBackInService) {
  const uint64_t id = run_operation("drain { of { name: 's4' } }").id();
  disconnect_switch("s4");
  run_for(10s);
  run_operation("delete_switch: 's4'");
  EXPECT_EQ(get_core().get_operation(id)->detail(), "switch s4 is no longer registered");
}

// The parameter has the attachment's fields, with {} in place of the gateway's name.
class DrainedGatewayTest : public ClaimsFixture, public ::testing::WithParamInterface<const char*> {
 protected:
  absl::Status apply_gateway(const std::string& slice_name, const std::string& gateway) {
    absl::Status status =
        apply_slice(slice_name, fmt::format(fmt::runtime(GetParam()), gateway),
                    fmt::format("stream {{ listen: 'unix:/run/{}' }}", slice_name));
    run_for(1s);
    return status;
  }
};

TEST_P(DrainedGatewayTest, GetsNoAttachmentUntilItsUncordon) {
  ASSERT_EQ(apply_gateway("acme", "gw1"), absl::OkStatus());
  const uint64_t id = run_operation("drain { of { name: 'gw3' } }").id();
  for (const char* slice_name : {"acme", "other"}) {
    EXPECT_THAT(apply_gateway(slice_name, "gw3").ToString(), HasSubstr("gw3 is cordoned"));
  }
  EXPECT_THAT(get_core().get_operation(id)->safe_to_stop(), ElementsAre("gw3"));
  run_operation("uncordon { name: 'gw3' }");
  for (const char* slice_name : {"acme", "other"}) {
    EXPECT_EQ(apply_gateway(slice_name, "gw3"), absl::OkStatus());
  }
}

TEST_P(DrainedGatewayTest, ACordonedGatewayThatStillServesGetsAttachments) {
  ASSERT_EQ(apply_gateway("acme", "gw3"), absl::OkStatus());
  run_operation("cordon { name: 'gw3' }");
  EXPECT_EQ(apply_gateway("other", "gw3"), absl::OkStatus());
}

INSTANTIATE_TEST_SUITE_P(Kinds, DrainedGatewayTest,
                         ::testing::Values("gateway: '{}'", "gateways: ['{}']",
                                           "gateways: ['{}'] all_active: true"));

TEST_F(SafeToStopTest, AStandbySwitchIsSafeToStopOnlyWithACordon) {
  create_slice();
  const OperationView view = run_operation("consolidate {}");
  EXPECT_THAT(view.safe_to_stop(), IsEmpty());
  EXPECT_THAT(view.standby_switches(), ElementsAre("s5"));
  run_operation("cordon { name: 's5' }");
  EXPECT_THAT(get_core().get_operation(view.id())->safe_to_stop(), ElementsAre("s5"));
  EXPECT_THAT(get_core().get_operation(view.id())->standby_switches(), IsEmpty());
}

TEST_F(SafeToStopTest, AConsolidationDoesNotRenewTheVerdictOfAnEarlierDrain) {
  create_slice();
  const uint64_t id = run_operation("drain { of { name: 's5' } }").id();
  run_operation("uncordon { name: 's5' }");
  run_operation("consolidate {}");
  ASSERT_TRUE(get_core().get_switch("s5")->standby());
  EXPECT_THAT(get_core().get_operation(id)->detail(), HasSubstr("do not stop switch s5"));
  EXPECT_THAT(get_core().get_operation(id)->safe_to_stop(), IsEmpty());
}

TEST_F(SafeToStopTest, NoRepairOrSpreadRefillsASwitchThatAConsolidationCordoned) {
  create_slice();
  EXPECT_THAT(run_dry("consolidate { cordon: true }").safe_to_stop(), ElementsAre("s5"));
  const uint64_t id = run_operation("consolidate { cordon: true }").id();
  EXPECT_THAT(run_operation("spread {}").warnings(),
              Contains(HasSubstr("uncordon --standby`: s5")));
  for (int loss_count = 0; loss_count < 2; ++loss_count) {
    lose_switch(read_members().back());
    run_for(20s);
  }
  EXPECT_THAT(switches["s5"].statuses, IsEmpty());
  start_switch("s5");
  run_for(10s);
  EXPECT_THAT(get_core().get_operation(id)->safe_to_stop(), ElementsAre("s5"));
  EXPECT_EQ(run_operation("uncordon { standby: true }").detail(), "switches uncordoned: 1");
  EXPECT_THAT(get_core().get_operation(id)->safe_to_stop(), IsEmpty());
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_THAT(read_members(), Contains("s5"));
}

TEST_F(SafeToStopTest, UncordoningTheStandbySwitchesKeepsAnOperatorsCordon) {
  create_slice();
  run_operation("consolidate { cordon: true }");
  const uint64_t id = run_operation("drain { of { name: 's5' } }").id();
  run_operation("uncordon { standby: true }");
  EXPECT_THAT(get_core().get_operation(id)->safe_to_stop(), ElementsAre("s5"));
}

TEST_F(SafeToStopTest, AConsolidationCordonsTheStandbySwitchesOfAnEarlierOne) {
  create_slice();
  run_operation("consolidate {}");
  EXPECT_THAT(run_operation("consolidate { cordon: true }").safe_to_stop(), ElementsAre("s5"));
}

// OPS-96
TEST_F(SafeToStopTest, ARepeatedConsolidationListsTheSwitchesThatTheFirstCordoned) {
  create_slice();
  start_switch("w1", "west");
  run_for(1s);
  const std::string request =
      fmt::format("consolidate {{ cordon: true site: '{}' }}", get_core().get_switch("s5")->site());
  run_operation(request);
  for (const bool is_stopped : {false, true}) {
    if (is_stopped) {
      disconnect_switch("s5");
      run_for(10s);
    }
    EXPECT_THAT(run_dry(request).safe_to_stop(), ElementsAre("s5"));
    const OperationView view = run_operation(request);
    EXPECT_THAT(view.safe_to_stop(), ElementsAre("s5"));
    EXPECT_EQ(view.detail(), "switches emptied and cordoned: 1");
  }
  EXPECT_THAT(run_operation("consolidate { cordon: true site: 'west' }").safe_to_stop(),
              ::testing::Not(Contains("s5")));
}

}  // namespace
}  // namespace zinnia::testing::safe_to_stop_test
