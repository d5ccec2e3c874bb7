#include "controller/attachment_monitor.h"

#include <gmock/gmock.h>

namespace zinnia::attachment_monitor_test {
namespace {

using proto::LaneView;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// OPS-541
TEST(AttachmentMonitorTest, ALaneThatStaysFailedHasOneEventAndSoHasItsReturn) {
  AttachmentMonitor monitor;
  const auto add_sample = [&](LaneView::State state, bool has_partial_view = false) {
    proto::AttachmentView view;
    view.set_ready(true);
    view.set_has_partial_view(has_partial_view);
    LaneView& lane = *view.add_lanes();
    lane.set_gateway("gw1");
    lane.set_state(state);
    std::vector<std::string> events;
    for (const proto::ClusterEvent& event : monitor.add_sample({view})) {
      events.push_back(event.type() + " " + event.switch_name());
    }
    return events;
  };
  EXPECT_THAT(add_sample(LaneView::STATE_FAILED), IsEmpty());
  EXPECT_THAT(add_sample(LaneView::STATE_ACTIVE), IsEmpty());
  EXPECT_THAT(add_sample(LaneView::STATE_FAILED, /*has_partial_view=*/true), IsEmpty());
  EXPECT_THAT(add_sample(LaneView::STATE_FAILED), IsEmpty());
  EXPECT_THAT(add_sample(LaneView::STATE_FAILED), ElementsAre("LaneDown gw1"));
  EXPECT_THAT(add_sample(LaneView::STATE_STARTING), IsEmpty());
  EXPECT_THAT(add_sample(LaneView::STATE_FAILED), IsEmpty());
  EXPECT_THAT(add_sample(LaneView::STATE_ACTIVE), ElementsAre("LaneReady gw1"));
}

}  // namespace
}  // namespace zinnia::attachment_monitor_test
