// Open bugs of a gateway's ingress. Each test passes only while its bug shows.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "gateway/flow_queues.h"
#include "packet/frame_builder.h"
#include "packet/traffic_class.h"

namespace zinnia {
namespace {

// Four flows have a backlog. Returns how many of the first 400 frames belong to the first flow,
// whose first frame has `first_dscp`.
int count_frames_of_first_flow(uint8_t first_dscp) {
  const auto queues = std::make_unique<FlowQueues>();
  for (int index = 0; index < 1600; ++index) {
    ByteVector frame =
        build_frame({.source_port = static_cast<uint16_t>(index % 4), .payload_size = 958});
    PacketView view;
    EXPECT_EQ(view.parse_frame(frame), ParseResult::kOk);
    set_traffic_class(view, index == 0 ? first_dscp << 2 : 0);
    queues->add_frame(frame, {});
  }
  int frame_count = 0;
  for (int index = 0; index < 400; ++index) {
    frame_count +=
        queues->take_frame(5ms, /*may_drop=*/false, {}).value().sequence % 4 == 0 ? 1 : 0;
  }
  return frame_count;
}

// GW-529: the DSCP of a flow's oldest frame decides its class for as long as it has a backlog.
TEST(FlowClass, KnownBugFollowsTheOldestFrame) {
  ASSERT_NEAR(count_frames_of_first_flow(0), 100, 10);
  const int frame_count = count_frames_of_first_flow(46);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(frame_count, 100, 10) << "GW-529", "GW-529");
}

}  // namespace
}  // namespace zinnia
