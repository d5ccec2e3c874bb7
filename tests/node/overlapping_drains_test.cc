// Two updates end different links of one vswitch.
#include <gmock/gmock.h>

#include "node/test_fabric.h"

namespace zinnia::overlapping_drains_test {
namespace {

using testing::ElementsAre;

class OverlappingDrainsTest : public testing::Test {
 protected:
  static constexpr LinkId kIngressLinkId = 21;
  static constexpr LinkId kEgressLinkId = 22;

  OverlappingDrainsTest() { fabric.run_for(50ms); }

  void send_closure(uint64_t drain_id, LinkId link_id, bool stops_input) {
    proto::ControllerMessage message;
    proto::LinkClosure& closure = *message.add_link_closures();
    closure.set_vswitch_id(fabric.placement.vswitch_id());
    closure.set_link_id(link_id);
    closure.set_drain_id(drain_id);
    closure.set_stops_input(stops_input);
    fabric.inject_control_message(1, message);
    fabric.run_for(20ms);
  }
  std::vector<uint64_t> list_reported_drain_ids() const {
    std::vector<uint64_t> ids;
    std::ranges::transform(fabric.get_status(1).link_drains(), std::back_inserter(ids),
                           &proto::LinkDrain::drain_id);
    return ids;
  }

  TestFabric fabric;
};

TEST_F(OverlappingDrainsTest, TheSecondStopSendsNothingIntoTheDrainedLink) {
  send_closure(7, kEgressLinkId, true);
  ASSERT_TRUE(fabric.get_status(1).link_drains(0).is_drained());
  const size_t delivered_count = fabric.delivered.size();
  send_closure(9, kIngressLinkId, true);
  EXPECT_EQ(fabric.delivered.size(), delivered_count);
}

TEST_F(OverlappingDrainsTest, TheSecondRequestIsAnsweredAfterTheFirst) {
  send_closure(7, kEgressLinkId, false);
  send_closure(9, kIngressLinkId, false);
  EXPECT_THAT(list_reported_drain_ids(), ElementsAre(7));
  send_closure(7, kEgressLinkId, true);
  EXPECT_THAT(list_reported_drain_ids(), ElementsAre(7));
  send_closure(7, kEgressLinkId, false);
  EXPECT_THAT(list_reported_drain_ids(), ElementsAre(9));
}

}  // namespace
}  // namespace zinnia::overlapping_drains_test
