// A process that has lost its name does not displace the process that has it now.

#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::switch_replacement_test {
namespace {

class SwitchReplacementTest : public FleetTest {};

TEST_F(SwitchReplacementTest, NoProcessOfADeletedSwitchDisplacesItsReplacement) {
  std::vector<proto::Hello> former_identities{switches["s5"].hello};
  former_identities.push_back(start_switch("s5").hello);
  run_for(1s);
  disconnect_switch("s5");
  run_for(5s);
  run_operation("delete_switch: 's5'");
  start_switch("s5", "west");
  run_for(1s);
  for (const proto::Hello& identity : former_identities) {
    switches["former"] = {.hello = identity};
    connect_switch("former");
    run_for(2s);
    EXPECT_THAT(switches["former"].refusal, HasSubstr("a later process"));
    ASSERT_EQ(get_core().get_switch("s5")->site(), "west");
  }
}

TEST_F(SwitchReplacementTest, RestartInPlaceShowsTheNewVersion) {
  disconnect_switch("gw1");
  switches["gw1"].hello.set_version("9.0.0");
  connect_switch("gw1");
  run_for(1s);
  EXPECT_EQ(get_core().get_switch("gw1")->version(), "9.0.0");
}

}  // namespace
}  // namespace zinnia::testing::switch_replacement_test
