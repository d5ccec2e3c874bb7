// The result of an operation is true of the placements that it leaves.

#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::operation_results_test {
namespace {

class OperationResultsTest : public FleetTest {};

TEST_F(OperationResultsTest, RebalanceFailsIfAReturnMoveAborts) {
  create_slice();
  run_operation("drain { of { name: 's1' } }");
  run_operation("uncordon { name: 's1' }");
  switches["s1"].missing_paths = {"gw1"};
  const OperationView view = run_operation("rebalance {}");
  ASSERT_NE(read_members().front(), "s1");
  EXPECT_EQ(view.state(), OperationView::STATE_FAILED);
  EXPECT_THAT(view.blockers(), ElementsAre(HasSubstr("acme/v0")));
  switches["s1"].missing_paths.clear();
  run_for(10s);
  EXPECT_EQ(run_operation("rebalance {}").state(), OperationView::STATE_SUCCEEDED);
  EXPECT_EQ(read_members().front(), "s1");
}

TEST_F(OperationResultsTest, RebalanceSucceedsIfAReturningSliceIsDeleted) {
  create_slice();
  run_operation("drain { of { name: 's1' } }");
  run_operation("uncordon { name: 's1' }");
  set_copies_finish(false);
  const uint64_t id = start_operation(parse_request("rebalance {}"));
  ASSERT_TRUE(wait_for_phase(proto::Placement::PHASE_COPYING));
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
}

TEST_F(OperationResultsTest, EmptyReplicaSetTakesItsSwitchesOffStandby) {
  create_slice();
  const OperationView view = run_operation("consolidate {}");
  ASSERT_THAT(view.standby_switches(), SizeIs(1));
  const std::string& standby = view.standby_switches(0);
  for (const std::string& name : read_members()) {
    lose_switch(name);
  }
  run_for(5s);
  proto::RecoverRequest request;
  request.set_slice("acme");
  request.set_accept_state_loss(true);
  ASSERT_EQ(send_request(request).status, absl::OkStatus());
  run_for(10s);
  ASSERT_THAT(read_members(), Contains(standby));
  EXPECT_FALSE(get_core().get_switch(standby)->standby());
}

TEST_F(OperationResultsTest, ConsolidationKeepsAReserveForReplicasOnCordonedSwitches) {
  create_slice();
  for (const std::string& name : read_members()) {
    run_operation(fmt::format("cordon {{ name: '{}' }}", name));
  }
  const OperationView view = run_operation("consolidate {}");
  for (const std::string& name : view.standby_switches()) {
    lose_switch(name);
  }
  lose_switch("s3");
  run_for(5s);
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
}

}  // namespace
}  // namespace zinnia::testing::operation_results_test
