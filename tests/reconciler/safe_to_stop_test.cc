// A finished drain speaks for the switches that its target has now.

#include "reconciler/fleet_fixture.h"

namespace zinnia::testing {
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

}  // namespace
}  // namespace zinnia::testing
