// Moves stay clean when the controllers' messages are late or missing.
#include "system/fault_test_base.h"

namespace zinnia::lab::late_update_test {
namespace {

class LateUpdateTest : public FaultTest {
 protected:
  void delay_updates(const NodeNames& controllers, double delay_ms) {
    NetworkRule rule{.sources = controllers, .channels = {proto::CHANNEL_CONTROL}};
    rule.impairment.set_delay_ms(delay_ms);
    get_cluster().get_network().add_rule(rule);
  }
};

TEST_F(LateUpdateTest, HalfASecondOfDelayAtEveryStepLosesNothing) {
  ASSERT_OK(start_traffic());
  delay_updates({"c1", "c2", "c3"}, 500);
  ASSERT_OK(move_vswitch("s4"));
  ASSERT_OK(move_vswitch("s1"));
  EXPECT_EQ(check_traffic(), 0);
}

// Controller c1 repeats every placement, the cleanups included, several moves later. The sender of
// `count` is on s1, which is in turn the target, the source and a bystander.
TEST_F(LateUpdateTest, LateCleanupsNeverTouchALaterPlacement) {
  ASSERT_OK(start_cluster(kChain));
  workload->start_traffic();
  delay_updates({"c1"}, 200);
  for (int index = 0; index < 200; ++index) {
    const char* target = index % 2 == 0 ? "s4" : index < 100 ? "s1" : "s5";
    ASSERT_OK(move_vswitch(target, "count")) << "move " << index;
  }
  EXPECT_EQ(check_traffic(), 0);
}

TEST_F(LateUpdateTest, GatewaysWithoutUpdatesFollowTwoMovesAndOneOfThemNeverSends) {
  traffic_options += ", reverse_share: 0";
  ASSERT_OK(start_traffic());
  const auto rule_id =
      get_cluster().get_network().partition_nodes({"gw1", "gw2"}, {"c1", "c2", "c3"});
  ASSERT_OK(move_vswitch("s4"));
  ASSERT_OK(move_vswitch("s5"));
  ASSERT_OK(wait_for_traffic());
  // The gateways' tables have repaired themselves if traffic flows without the former primaries.
  get_cluster().pause_node("s1");
  get_cluster().pause_node("s4");
  ASSERT_OK(wait_for_traffic());
  get_cluster().resume_node("s1");
  get_cluster().resume_node("s4");
  get_cluster().get_network().remove_rule(rule_id);
  ASSERT_OK(lab->wait_until_recovered());
  EXPECT_EQ(check_traffic(), 0);
}

}  // namespace
}  // namespace zinnia::lab::late_update_test
