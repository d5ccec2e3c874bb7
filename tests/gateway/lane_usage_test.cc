// How the lanes of an attachment share its contracted rate.
#include <gtest/gtest.h>

#include "gateway/test_gateway.h"

namespace zinnia::lane_usage_test {
namespace {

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

// GW-520
TEST(LaneUsage, ExcludesTheBacklogOfAStall) {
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
  EXPECT_EQ(other.slice.counters.drops.get_count(proto::DROP_REASON_RATE_LIMIT), 0);
}

}  // namespace
}  // namespace zinnia::lane_usage_test
