// Open bugs of a gateway's ingress. Each test passes only while its bug shows.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "gateway/flow_queues.h"
#include "gateway/test_gateway.h"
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

// GW-523: after a frame that precedes it, the open record gets neither an answer nor a close
// record.
TEST(LaneOpenRecord, KnownBugIsIgnoredAfterAnEarlyFrame) {
  TestGateway gateway(/*is_all_active=*/true);
  gateway.send_frame(gateway.create_frame(0));
  gateway.run_network();
  ASSERT_EQ(gateway.slice.counters.drops.get_count(proto::DROP_REASON_ATTACHMENT_DOWN), 1);
  gateway.send_record({LaneRecord::Type::kOpen, 0, kLaneProtocolVersion});
  gateway.run_network();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(gateway.egress.empty()) << "GW-523", "GW-523");
}

// Starts one of two lanes that share a contract of 1,000 packets/s.
void start_limited_lane(TestGateway& gateway) {
  gateway.update.mutable_limits()->set_packets_per_s(1000);
  proto::EndpointGroup::Member& other_lane = *gateway.update.mutable_lanes()->add_members();
  other_lane.set_endpoint_id(TestGateway::kLaneId + 1);
  other_lane.set_address(TestNetwork::get_address(1).value);
  gateway.publish_update();
  gateway.send_record({LaneRecord::Type::kOpen, 0, kLaneProtocolVersion});
  gateway.run_network();
  for (TestShard& shard : gateway.shards) {
    proto::GatewayMessage::LaneAssignment assignment;
    assignment.set_map_version(1);
    assignment.set_session(1);
    assignment.set_state(proto::LaneMap::STATE_ACTIVE);
    shard.send_assignment(assignment);
  }
  // The policer retains unused tokens for 10 s after a lane change.
  gateway.network.run_for(11s);
}

// GW-520: the backlog of a stalled lane is charged to the other lane, which drops conforming
// frames.
TEST(LaneUsage, KnownBugIncludesTheBacklogOfAStall) {
  // 45% of the contract during a stall of 1.2 s.
  constexpr size_t kBacklogFrameCount = 540;
  TestGateway stalled(/*is_all_active=*/true);
  start_limited_lane(stalled);
  stalled.network.run_for(1200ms);
  stalled.attachment->credit_pause({stalled.network.now - 1200ms, stalled.network.now});
  for (size_t index = 0; index < kBacklogFrameCount; ++index) {
    stalled.send_frame(stalled.create_frame(2));
  }
  stalled.run_network();
  ASSERT_EQ(stalled.shards[2].ingress.size(), kBacklogFrameCount);

  TestGateway other(/*is_all_active=*/true);
  start_limited_lane(other);
  other.send_frame(other.create_frame(2));
  other.run_network();
  ASSERT_EQ(other.shards[2].ingress.size(), 1);
  proto::GatewayMessage message;
  message.mutable_lane_usage()->set_packet_count(stalled.shards[0].shared_packet_count);
  other.attachment->handle_gateway_message(message, other.network.now);
  for (int index = 0; index < 100; ++index) {
    other.network.run_for(2222us);
    other.send_frame(other.create_frame(2));
  }
  const uint64_t drop_count = other.slice.counters.drops.get_count(proto::DROP_REASON_RATE_LIMIT);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drop_count, 0) << "GW-520", "GW-520");
}

}  // namespace
}  // namespace zinnia
