// The class of a flow whose waiting frames have different DSCPs.

#include <gtest/gtest.h>

#include "gateway/core/flow_queues.h"
#include "packet/frame_builder.h"
#include "packet/traffic_class.h"

namespace zinnia::flow_class_test {
namespace {

// Four flows have a backlog of 400 frames each. Returns how many of the first 400 frames belong to
// the first flow, whose frames have EF if `has_priority` accepts their index.
int count_frames_of_first_flow(absl::FunctionRef<bool(int)> has_priority) {
  const auto queues = std::make_unique<FlowQueues>();
  for (int index = 0; index < 1600; ++index) {
    ByteVector frame =
        build_frame({.source_port = static_cast<uint16_t>(index % 4), .payload_size = 958});
    PacketView view;
    EXPECT_EQ(view.parse_frame(frame), ParseResult::kOk);
    set_traffic_class(view, index % 4 == 0 && has_priority(index / 4) ? 46 << 2 : 0);
    queues->add_frame(frame, {});
  }
  int frame_count = 0;
  for (int index = 0; index < 400; ++index) {
    const uint64_t sequence = queues->take_frame(5ms, /*may_drop=*/false, {}).value().sequence;
    if (sequence % 4 == 0) {
      EXPECT_EQ(sequence / 4, frame_count++);
    }
  }
  return frame_count;
}

TEST(FlowClass, IsOrdinaryBehindAnOldestFrameWithPriority) {
  ASSERT_NEAR(count_frames_of_first_flow([](int) { return false; }), 100, 10);
  EXPECT_NEAR(count_frames_of_first_flow([](int index) { return index == 0; }), 100, 10);
}

TEST(FlowClass, HasPriorityBehindAnOldestFrameWithout) {
  EXPECT_NEAR(count_frames_of_first_flow([](int index) { return index != 0; }), 300, 10);
}

TEST(FlowClass, KeepsPriorityBesideAFewFramesWithout) {
  EXPECT_NEAR(count_frames_of_first_flow([](int index) { return index % 10 != 9; }), 300, 10);
}

// The flow is ordinary for 50 frames, beside 150 of the others.
TEST(FlowClass, ChangesWhileTheBacklogDrains) {
  EXPECT_GT(count_frames_of_first_flow([](int index) { return index >= 167; }), 180);
}

}  // namespace
}  // namespace zinnia::flow_class_test
