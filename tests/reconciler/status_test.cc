// Limits on the length of an answer remove nothing that is still in progress.

#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::status_test {
namespace {

class StatusTest : public FleetTest {};

TEST_F(StatusTest, AnOutagePrecedesAnEarlierStateLoss) {
  create_slice();
  for (const char* name : {"s1", "s2", "s3"}) {
    start_switch(name);
  }
  run_for(20s);
  disconnect_switch("gw1");
  run_for(1s);
  EXPECT_THAT(get_core().get_cluster_status().problems(),
              ElementsAre("switch gw1 is not connected", HasSubstr("gateway gw1 is not connected"),
                          ::testing::MatchesRegex("StateLost: .* at [-0-9]+T[:0-9]+Z")));
}

TEST_F(StatusTest, AnUnfinishedMoveIsListedBehindNewerOnes) {
  create_slice(make_spec(3));
  switches["s4"].finishes_copies = false;
  const uint64_t id = start_operation(make_move("s4", "v0"));
  wait_for_operation(start_operation(make_move("s2", "v1")));
  const uint64_t last_id = wait_for_operation(start_operation(make_move("s2", "v2"))).id();
  using ::testing::Property;
  EXPECT_THAT(get_core().list_moves(1).moves(),
              ElementsAre(Property(&proto::MoveView::operation_id, id),
                          Property(&proto::MoveView::operation_id, last_id)));
  EXPECT_THAT(get_core().list_operations(1).operations(),
              ElementsAre(Property(&OperationView::id, id), Property(&OperationView::id, last_id)));
}

}  // namespace
}  // namespace zinnia::testing::status_test
