// A whole-slice move that fails is reversed completely, before any later request.

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::rollback_test {
namespace {

using proto::OperationView;
using ::testing::Contains;

class SliceRollbackTest : public FakeCluster {
 protected:
  SliceRollbackTest() { create_slice(make_spec(2)); }

  // Returns when v0 has committed. The move of v1 then aborts for lack of a path.
  uint64_t start_failing_move(const proto::OperationRequest& request) {
    const std::string& target = request.move().to();
    const uint64_t id = start_operation(request);
    EXPECT_TRUE(run_until([&] { return read_members(0)[0] == target; }));
    switches[target].missing_paths = {"gw2"};
    return id;
  }
  // Lets the handoffs to `target` succeed again once the first operation's move of v1 has aborted.
  void restore_path(const std::string& target) {
    ASSERT_TRUE(wait_for_phase(proto::Placement::PHASE_ABORTING, 1));
    run_for(2ms);
    switches[target].missing_paths.clear();
  }
  // Cancels a move to s4 whose abort for v1, on s6, is undecided, and then moves v0 to s5.
  uint64_t move_during_undecided_cancellation() {
    start_switch("s6").confirms_abort = false;
    run_for(10ms);
    wait_for_operation(start_operation(make_move("s6", "v1")));
    const uint64_t id = start_failing_move(make_move("s4"));
    EXPECT_TRUE(wait_for_phase(proto::Placement::PHASE_ABORTING, 1));
    disconnect_switch("s6");
    EXPECT_EQ(send_request(CancelRequest{id}).status, absl::OkStatus());
    run_for(1s);
    EXPECT_EQ(wait_for_operation(start_operation(make_move("s5", "v0"))).state(),
              OperationView::STATE_SUCCEEDED);
    return id;
  }
};

TEST_F(SliceRollbackTest, LaterMoveToTheSameTargetLeavesEveryVSwitchThere) {
  const uint64_t first_id = start_failing_move(make_move("s4"));
  const uint64_t second_id = start_operation(make_move("s4"));
  restore_path("s4");
  EXPECT_EQ(wait_for_operation(first_id).state(), OperationView::STATE_FAILED);
  EXPECT_EQ(wait_for_operation(second_id).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_EQ(read_members(0)[0], "s4");
  EXPECT_EQ(read_members(1)[0], "s4");
}

TEST_F(SliceRollbackTest, TwoFailedMovesLeaveEveryVSwitchOnTheSource) {
  const uint64_t first_id = start_failing_move(make_move("s4"));
  switches["s5"].missing_paths = {"gw2"};
  const uint64_t second_id = start_operation(make_move("s5"));
  restore_path("s4");
  EXPECT_EQ(wait_for_operation(first_id).state(), OperationView::STATE_FAILED);
  EXPECT_EQ(wait_for_operation(second_id).state(), OperationView::STATE_FAILED);
  EXPECT_EQ(read_members(0)[0], "s1");
  EXPECT_EQ(read_members(1)[0], "s1");
}

TEST_F(SliceRollbackTest, LaterMoveDoesNotWaitForAnUndecidedSiblingAfterACancellation) {
  const uint64_t id = move_during_undecided_cancellation();
  switches["s6"].confirms_abort = true;
  connect_switch("s6");
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_CANCELLED);
  EXPECT_EQ(read_members(0)[0], "s5");
  EXPECT_EQ(read_members(1)[0], "s6");
}

TEST_F(SliceRollbackTest, SiblingThatCommitsAfterAnEarlyRollbackMovesBack) {
  const uint64_t id = move_during_undecided_cancellation();
  // The handoff of v1 precedes the abort.
  switches["s4"].missing_paths.clear();
  switches["s6"]
      .placements.at(read_placement(1).vswitch_id())
      .set_phase(proto::Placement::PHASE_ARMED);
  ASSERT_TRUE(run_until([&] { return read_members(1)[0] == "s4"; }));
  connect_switch("s6");
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_CANCELLED);
  EXPECT_EQ(read_members(0)[0], "s5");
  EXPECT_EQ(read_members(1)[0], "s6");
}

TEST_F(SliceRollbackTest, UsableFormerBackupReturnsWithoutTheOther) {
  start_switch("s6");
  run_for(10ms);
  proto::OperationRequest request = make_move("s4");
  request.mutable_move()->add_backups("s5");
  request.mutable_move()->add_backups("s6");
  const uint64_t id = start_failing_move(request);
  disconnect_switch("s3");
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_FAILED);
  EXPECT_EQ(read_members(0)[0], "s1");
  EXPECT_THAT(read_members(0), Contains("s2"));
}

TEST_F(SliceRollbackTest, DisplacedVSwitchReturnsHomeAfterARollback) {
  start_switch("s6");
  run_for(10ms);
  proto::OperationRequest request;
  request.mutable_drain()->mutable_of()->set_name("s1");
  ASSERT_EQ(wait_for_operation(start_operation(request)).state(), OperationView::STATE_SUCCEEDED);
  start_switch("s7");
  run_for(10ms);
  ASSERT_EQ(wait_for_operation(start_failing_move(make_move("s7"))).state(),
            OperationView::STATE_FAILED);
  request.mutable_uncordon()->set_name("s1");
  wait_for_operation(start_operation(request));
  run_for(3s);
  request.mutable_rebalance();
  ASSERT_EQ(wait_for_operation(start_operation(request)).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_EQ(read_members(0)[0], "s1");
  EXPECT_EQ(read_members(1)[0], "s1");
}

TEST_F(SliceRollbackTest, RollbackRestoresNoHomeOutsideAChangedSite) {
  start_switch("s6");
  run_for(10ms);
  proto::OperationRequest request;
  request.mutable_drain()->mutable_of()->set_name("s1");
  ASSERT_EQ(wait_for_operation(start_operation(request)).state(), OperationView::STATE_SUCCEEDED);
  start_switch("s7");
  run_for(10ms);
  const uint64_t id = start_failing_move(make_move("s7"));
  start_switch("west1", "west");
  run_for(2ms);
  proto::SliceSpec spec = make_spec(2);
  spec.mutable_vswitches(0)->clear_initial_switch();
  spec.mutable_vswitches(0)->clear_initial_backups();
  spec.mutable_vswitches(0)->set_site("west");
  ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  ASSERT_EQ(read_members(0)[0], "s7");
  ASSERT_EQ(wait_for_operation(id).state(), OperationView::STATE_FAILED);
  request.mutable_uncordon()->set_name("s1");
  wait_for_operation(start_operation(request));
  run_for(3s);
  request.mutable_rebalance();
  ASSERT_EQ(wait_for_operation(start_operation(request)).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_NE(read_members(0)[0], "s1");
  EXPECT_EQ(read_members(1)[0], "s1");
}

}  // namespace
}  // namespace zinnia::testing::rollback_test
