// A handoff proves paths to its neighbors' present locations, so adjacent endpoints move in turn.

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::adjacent_moves_test {
namespace {

using proto::OperationView;
using proto::Placement;

class AdjacentMovesTest : public FakeCluster {
 protected:
  AdjacentMovesTest() {
    start_switch("gw3");
    run_for(10ms);
    proto::SliceSpec spec = make_spec(2);
    spec.mutable_attachments(0)->clear_gateway();
    spec.mutable_attachments(0)->add_gateways("gw1");
    spec.mutable_attachments(0)->add_gateways("gw3");
    create_slice(spec);
    switches["s1"].appends_handoff = false;
  }
};

TEST_F(AdjacentMovesTest, VSwitchIsArmedAfterItsNeighborsHandoff) {
  const uint64_t first_id = start_operation(make_move("s4", "v0"));
  const uint64_t second_id = start_operation(make_move("s5", "v1"));
  run_for(1s);
  EXPECT_EQ(read_placement(0).phase(), Placement::PHASE_ARMED);
  EXPECT_EQ(read_placement(1).phase(), Placement::PHASE_COPYING);
  switches["s1"].appends_handoff = true;
  EXPECT_EQ(wait_for_operation(first_id).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_EQ(wait_for_operation(second_id).state(), OperationView::STATE_SUCCEEDED);
}

TEST_F(AdjacentMovesTest, VSwitchWaitsForAnAttachmentsMoveOnlyWhileItsGatewayIsConnected) {
  start_operation(make_move("gw3", "lan"));
  start_operation(make_move("s4", "v0"));
  run_for(1s);
  EXPECT_EQ(read_placement().phase(), Placement::PHASE_COPYING);
  disconnect_switch("gw1");
  EXPECT_TRUE(wait_for_phase(Placement::PHASE_ARMED));
}

TEST_F(AdjacentMovesTest, DrainMovesAnAttachmentAfterItsVSwitchsHandoff) {
  start_operation(make_move("s4", "v0"));
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_ARMED));
  proto::OperationRequest drain;
  drain.mutable_drain()->mutable_of()->set_name("gw1");
  const uint64_t id = start_operation(drain);
  run_for(1s);
  EXPECT_EQ(get_core().get_operation(id)->moves_size(), 0);
  switches["s1"].appends_handoff = true;
  run_for(1s);
  EXPECT_EQ(get_core().get_operation(id)->moves_size(), 1);
}

}  // namespace
}  // namespace zinnia::testing::adjacent_moves_test
