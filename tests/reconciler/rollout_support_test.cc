// What a rollout needs from the controllers.

#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::rollout_support_test {
namespace {

using MachineCordonTest = FleetTest;

// OPS-510
TEST_F(MachineCordonTest, IsLiftedWithoutTheCordonsOfItsSwitches) {
  const std::string machine = switches["s1"].hello.machine();
  run_operation("cordon { name: 's1' }");
  EXPECT_FALSE(get_core().get_switch("s1")->is_machine_cordoned());
  run_operation(fmt::format("cordon {{ machine: '{}' }}", machine));
  EXPECT_TRUE(get_core().get_switch("s1")->is_machine_cordoned());
  EXPECT_EQ(
      run_operation(fmt::format("keeps_switch_cordons: true uncordon {{ machine: '{}' }}", machine))
          .detail(),
      "switches uncordoned: 0");
  EXPECT_FALSE(get_core().get_switch("s1")->is_machine_cordoned());
  EXPECT_TRUE(get_core().get_switch("s1")->cordoned());
  EXPECT_THAT(get_refusal("keeps_switch_cordons: true uncordon { name: 's1' }"),
              HasSubstr("needs uncordon.machine"));
}

class FinalizationTest : public FleetTest {
 protected:
  FinalizationTest() : FleetTest(kMinFeatureLevel) {}
};

// OPS-513
TEST_F(FinalizationTest, AnIdleGatewayLearnsTheFeatureLevel) {
  start_switch("gw3");
  create_slice();
  run_for(1s);
  ASSERT_EQ(send_request(FinalizeUpgradeRequest{}).status, absl::OkStatus());
  run_for(2s);
  EXPECT_EQ(switches["gw3"].hello.protocol_version(), kMaxFeatureLevel);
}

}  // namespace
}  // namespace zinnia::testing::rollout_support_test
