// One lane between a scripted client and three scripted shards.
#include <gmock/gmock.h>

#include <ctime>

#include "gateway/test_gateway.h"
#include "link/lane_marker.h"

namespace zinnia::lane_test {
namespace {

using proto::LaneMap;
using proto::LaneStatus;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Type = LaneRecord::Type;

constexpr EndpointId kOtherLaneId = 7;

ByteVector encode_body(Type type, uint32_t number, EndpointId lane_id = TestGateway::kLaneId) {
  const EncodedLaneRecord bytes = encode_lane_record({type, lane_id, number});
  return ByteVector(bytes.begin() + kRecordHeaderSize, bytes.end());
}

class LaneTest : public testing::Test, public TestGateway {
 protected:
  LaneTest() : TestGateway(true) {}

  std::vector<ByteVector> read_egress() {
    run_network();
    return std::exchange(egress, {});
  }

  void assign_lane(size_t shard_index, uint32_t version, LaneMap::State state,
                   uint32_t released_version = 0) {
    proto::GatewayMessage::LaneAssignment assignment;
    assignment.set_map_version(version);
    assignment.set_group_version(update.lanes().version());
    assignment.set_session(session);
    assignment.set_state(state);
    assignment.set_released_version(released_version);
    *assignment.mutable_evicted_sessions() = shards[shard_index].report.lost_sessions();
    shards[shard_index].send_assignment(assignment);
  }

  void open_session() {
    set_client(100 + session);
    start_shard_links(++session);
    send_record({Type::kOpen, 0, kLaneProtocolVersion});
    EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kOpen, session)));
  }

  void start_session(uint32_t version = 1) {
    open_session();
    for (size_t index = 0; index < kShardCount; ++index) {
      assign_lane(index, version, LaneMap::STATE_ACTIVE);
    }
    EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kStart, session)));
  }

  void set_draining(bool is_draining) {
    update.mutable_lanes()->mutable_members(0)->set_is_draining(is_draining);
    update.mutable_lanes()->set_version(update.lanes().version() + 1);
    publish_update();
  }

  LaneStatus get_status() {
    run_network();
    return attachment->build_status().lane();
  }

  uint32_t session = 0;
};

TEST(LaneRecordTest, HasTheDocumentedLayout) {
  const LaneRecord record{Type::kLost, 0x0102030405060708, 0x090a0b0c};
  const EncodedLaneRecord bytes = encode_lane_record(record);
  EXPECT_THAT(bytes, ElementsAre(0, 0, 0, 13, 7, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12));
  EXPECT_EQ(parse_lane_record(Bytes(bytes).subspan(kRecordHeaderSize)), record);
  EXPECT_EQ(parse_lane_record(Bytes(bytes).first(kLaneRecordSize)), std::nullopt);
}

TEST_F(LaneTest, StartsOnlyWhenEveryShardHasAdmittedTheSession) {
  open_session();
  assign_lane(0, 1, LaneMap::STATE_ACTIVE);
  assign_lane(1, 1, LaneMap::STATE_ACTIVE);
  shards[0].send_record(create_frame(0));
  EXPECT_THAT(read_egress(), ElementsAre(create_frame(0)));
  EXPECT_EQ(shards[2].report.session(), 1);
  assign_lane(2, 1, LaneMap::STATE_ACTIVE);
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kStart, 1)));
}

TEST_F(LaneTest, ClientWithoutAnOpenRecordGetsNothingAndIsReported) {
  send_frame(create_frame(0));
  EXPECT_THAT(read_egress(), IsEmpty());
  EXPECT_THAT(shards[0].ingress, IsEmpty());
  EXPECT_EQ(slice.counters.drops.get_count(proto::DROP_REASON_ATTACHMENT_DOWN), 1);
  EXPECT_THAT(attachment->build_status().error(), HasSubstr("without an open record"));
  start_session();
  EXPECT_EQ(attachment->build_status().error(), "");
}

// GW-523
TEST_F(LaneTest, AnswersAnOpenRecordThatFollowsAFrame) {
  send_frame(create_frame(0));
  send_record({Type::kOpen, 0, kLaneProtocolVersion});
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kOpen, 1)));
  EXPECT_EQ(slice.counters.drops.get_count(proto::DROP_REASON_ATTACHMENT_DOWN), 1);
  EXPECT_EQ(attachment->build_status().error(), "");
}

// GW-522. The port accepts the connection before the restored attachment has run.
TEST_F(LaneTest, StartsASessionForAClientThatReconnectsDuringARestartInPlace) {
  start_session();
  restore_attachment();
  set_client(0);
  set_client(2);
  send_record({Type::kOpen, 0, kLaneProtocolVersion});
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kOpen, 2)));
}

TEST_F(LaneTest, RefusesAnotherProtocolVersion) {
  send_record({Type::kOpen, 0, kLaneProtocolVersion + 1});
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kClose, 0)));
  EXPECT_THAT(attachment->build_status().error(), HasSubstr("version 1"));
}

TEST_F(LaneTest, ConfirmsAMarkerOnlyWhenTheClientHasReadTheEarlierFrames) {
  start_session();
  shards[1].send_record(create_frame(1));
  shards[1].send_record(view_object(MapMarker{.version = 2}));
  EXPECT_THAT(read_egress(), ElementsAre(create_frame(1), encode_body(Type::kBarrier, 1)));
  network.run_for(2s);
  EXPECT_EQ(shards[1].report.confirmed_version(), 0);
  send_record({Type::kBarrier, kLaneId, 1});
  run_network();
  EXPECT_EQ(shards[1].report.confirmed_version(), 2);
  EXPECT_EQ(shards[0].report.confirmed_version(), 0);
}

TEST_F(LaneTest, OnlyTheMarkersLinkWaitsForTheRelease) {
  start_session();
  shards[1].send_record(view_object(MapMarker{.version = 3, .wait_version = 3}));
  shards[1].send_record(create_frame(1));
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kBarrier, 1)));
  shards[0].send_record(create_frame(0));
  assign_lane(0, 3, LaneMap::STATE_ACTIVE, 3);
  assign_lane(1, 3, LaneMap::STATE_ACTIVE, 2);
  EXPECT_THAT(read_egress(), ElementsAre(create_frame(0)));
  assign_lane(1, 3, LaneMap::STATE_ACTIVE, 3);
  EXPECT_THAT(read_egress(), ElementsAre(create_frame(1)));
}

TEST_F(LaneTest, ClientHearsOfAnEvictionBeforeTheFramesBehindIt) {
  start_session();
  set_egress_blocked(true);
  shards[2].send_record(view_object(EvictionMarker{.lane_id = kOtherLaneId, .session = 4}));
  shards[2].send_record(create_frame(2));
  run_network();
  set_egress_blocked(false);
  EXPECT_THAT(read_egress(),
              ElementsAre(encode_body(Type::kClose, 4, kOtherLaneId), create_frame(2)));
}

TEST_F(LaneTest, ClientHearsOfAnEvictionBeforeTheFramesThatItReleases) {
  start_session();
  shards[0].send_record(view_object(MapMarker{.version = 2, .wait_version = 2}));
  shards[0].send_record(create_frame(0));
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kBarrier, 1)));
  proto::LaneSession& evicted = *shards[0].report.add_lost_sessions();
  evicted.set_lane_id(kOtherLaneId);
  evicted.set_session(4);
  assign_lane(0, 3, LaneMap::STATE_ACTIVE, 2);
  EXPECT_THAT(read_egress(),
              ElementsAre(encode_body(Type::kClose, 4, kOtherLaneId), create_frame(0)));
}

TEST_F(LaneTest, FlushWaitsForEveryShardThatHasEarlierFrames) {
  start_session();
  network.pause_switch(2, 200ms);
  send_frame(create_frame(0));
  send_record({Type::kFlush, 0, 1});
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kFlush, 1, 0)));
  send_frame(create_frame(1));
  send_record({Type::kFlush, 0, 2});
  EXPECT_THAT(read_egress(), IsEmpty());
  network.run_for(200ms);
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kFlush, 2, 0)));
}

TEST_F(LaneTest, LostRecordIsAnsweredWhenEveryShardHasEvictedItsSession) {
  start_session();
  send_record({Type::kLost, kOtherLaneId, 4});
  EXPECT_THAT(read_egress(), IsEmpty());
  assign_lane(0, 2, LaneMap::STATE_ACTIVE);
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kFence, 4, kOtherLaneId)));
  for (size_t index = 1; index < kShardCount; ++index) {
    EXPECT_THAT(read_egress(), IsEmpty());
    assign_lane(index, 2, LaneMap::STATE_ACTIVE);
  }
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kLost, 4, kOtherLaneId)));
}

TEST_F(LaneTest, FramesBehindAFenceWaitOnlyForTheirOwnShardsEviction) {
  start_session();
  send_record({Type::kLost, kOtherLaneId, 4});
  run_network();
  assign_lane(0, 2, LaneMap::STATE_ACTIVE);
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kFence, 4, kOtherLaneId)));
  send_record({Type::kFence, kOtherLaneId, 4});
  send_frame(create_frame(0));
  send_frame(create_frame(1));
  set_client(0);
  run_network();
  EXPECT_THAT(shards[0].ingress, ElementsAre(create_frame(0)));
  EXPECT_THAT(shards[1].ingress, IsEmpty());
  assign_lane(1, 2, LaneMap::STATE_ACTIVE);
  run_network();
  EXPECT_THAT(shards[1].ingress, ElementsAre(create_frame(1)));
}

TEST_F(LaneTest, EvictionByOneShardEndsTheSessionAtAllAndDropsItsFrames) {
  start_session();
  start_shard_links(0);
  send_frame(create_frame(1));
  assign_lane(0, 2, LaneMap::STATE_EVICTED);
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kClose, 1)));
  EXPECT_TRUE(shards[1].report.has_ended());
  send_frame(create_frame(1));
  start_session(3);
  EXPECT_THAT(shards[1].ingress, IsEmpty());
  EXPECT_EQ(slice.counters.drops.get_count(proto::DROP_REASON_LINK_RESET), 1);
  EXPECT_EQ(slice.counters.drops.get_count(proto::DROP_REASON_ATTACHMENT_DOWN), 1);
}

TEST_F(LaneTest, LateAssignmentOfAnEarlierSessionEndsNoLaterOne) {
  start_session();
  start_session(3);
  --session;
  assign_lane(0, 2, LaneMap::STATE_EVICTED);
  EXPECT_EQ(get_status().state(), LaneStatus::STATE_STARTED);
}

TEST_F(LaneTest, DeliversTheIngressOfAClosedConnectionButConfirmsNoMarker) {
  start_session();
  network.pause_switch(2, 200ms);
  send_frame(create_frame(1));
  set_client(0);
  shards[0].send_record(view_object(MapMarker{.version = 2}));
  EXPECT_EQ(get_status().state(), LaneStatus::STATE_CLOSING);
  network.run_for(300ms);
  EXPECT_THAT(shards[1].ingress, ElementsAre(create_frame(1)));
  EXPECT_TRUE(shards[0].report.has_ended());
  EXPECT_EQ(shards[0].report.confirmed_version(), 0);
  for (size_t index = 0; index < kShardCount; ++index) {
    assign_lane(index, 3, LaneMap::STATE_EVICTED);
  }
  EXPECT_EQ(get_status().state(), LaneStatus::STATE_IDLE);
}

TEST_F(LaneTest, NewConnectionGetsNoFrameOfTheFormerSession) {
  start_session();
  network.pause_switch(2, 100ms);
  send_frame(create_frame(1));
  set_client(200);
  send_record({Type::kOpen, 0, kLaneProtocolVersion});
  shards[0].send_record(create_frame(0));
  EXPECT_THAT(read_egress(), IsEmpty());
  network.run_for(100ms);
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kOpen, 2)));
  EXPECT_THAT(shards[1].ingress, ElementsAre(create_frame(1)));
}

TEST_F(LaneTest, IsDrainedOnlyWhenItsEgressIsReadAndItsIngressIsFreed) {
  start_session();
  set_draining(true);
  for (size_t index = 0; index < kShardCount; ++index) {
    EXPECT_THAT(read_egress(), IsEmpty());
    assign_lane(index, 2, LaneMap::STATE_IDLE, 2);
  }
  EXPECT_THAT(read_egress(),
              ElementsAre(encode_body(Type::kStop, 1), encode_body(Type::kBarrier, 1)));
  send_record({Type::kBarrier, kLaneId, 1});
  EXPECT_FALSE(get_status().is_drained()) << "frames may precede the markers";
  for (TestShard& shard : shards) {
    shard.send_record(view_object(MapMarker{.version = 2}));
  }
  EXPECT_EQ(read_egress().size(), kShardCount);
  shards[0].get_link().get_receiver().set_free_limit(0);
  send_frame(create_frame(0));
  send_record({Type::kBarrier, kLaneId, 1 + kShardCount});
  EXPECT_FALSE(get_status().is_drained()) << "a successor may need the frame again";
  shards[0].get_link().get_receiver().set_free_limit(UINT64_MAX);
  set_draining(true);
  EXPECT_FALSE(get_status().is_drained()) << "a version between the two may end the drain";
  for (size_t index = 0; index < kShardCount; ++index) {
    assign_lane(index, 2, LaneMap::STATE_IDLE, 2);
  }
  EXPECT_TRUE(get_status().is_drained());
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kClose, 1)));

  set_client(200);
  send_record({Type::kOpen, 0, kLaneProtocolVersion});
  EXPECT_THAT(read_egress(), IsEmpty());
  set_draining(false);
  EXPECT_FALSE(attachment->build_status().lane().is_drained());
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kOpen, 2)));
}

TEST_F(LaneTest, AcknowledgesItsDeliveredEgressWhenItsSessionEnds) {
  start_session();
  for (size_t count = 1; count <= 50; ++count) {
    shards[0].send_record(create_frame(0));
    for (int step = 0; step < 10'000 && egress.size() < count; ++step) {
      network.run_for(5us);
    }
    ASSERT_EQ(egress.size(), count);
  }
  assign_lane(1, 2, LaneMap::STATE_EVICTED, 2);
  run_network();
  const LinkSender& sender = shards[0].get_link().get_sender();
  EXPECT_EQ(sender.get_peer_committed(), sender.get_cursor());
}

TEST_F(LaneTest, RestartInPlaceKeepsTheSessionItsWaitsAndItsRequests) {
  start_session();
  shards[0].send_record(view_object(MapMarker{.version = 2, .wait_version = 2}));
  shards[0].send_record(create_frame(0));
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kBarrier, 1)));
  send_frame(create_frame(1));
  send_record({Type::kFlush, 0, 9});
  restart_in_place();
  EXPECT_THAT(read_egress(),
              ElementsAre(encode_body(Type::kBarrier, 2), encode_body(Type::kFlush, 9, 0)));
  EXPECT_THAT(shards[1].ingress, ElementsAre(create_frame(1)));
  send_record({Type::kBarrier, kLaneId, 2});
  assign_lane(0, 2, LaneMap::STATE_ACTIVE, 2);
  EXPECT_THAT(read_egress(), ElementsAre(create_frame(0)));
  EXPECT_EQ(shards[0].report.confirmed_version(), 2);
  EXPECT_EQ(get_status().session(), 1);
}

TEST_F(LaneTest, LanesShareTheContractedRate) {
  update.mutable_limits()->set_packets_per_s(1000);
  proto::EndpointGroup::Member& other_lane = *update.mutable_lanes()->add_members();
  other_lane.set_endpoint_id(kOtherLaneId);
  other_lane.set_address(TestNetwork::get_address(1).value);
  publish_update();
  start_session();
  proto::GatewayMessage message;
  message.mutable_lane_usage()->set_packet_count(300);
  attachment->handle_gateway_message(message, network.now);
  for (int count = 0; count < 400; ++count) {
    send_frame(create_frame(2));
  }
  run_network();
  // The burst is 400 packets, and usage is shared in steps of 11.
  EXPECT_EQ(shards[2].ingress.size(), 100);
  EXPECT_EQ(shards[0].shared_packet_count, 99);
}

TEST_F(LaneTest, ClientThatReadsNoAnswerIsRefused) {
  start_session();
  set_egress_blocked(true);
  for (uint32_t number = 0; number < 100'000; ++number) {
    send_record({Type::kFlush, 0, number});
  }
  set_egress_blocked(false);
  EXPECT_THAT(read_egress(), ElementsAre(encode_body(Type::kClose, 1)));
  EXPECT_TRUE(shards[0].report.has_ended());
}

// ISO-501.
TEST_F(LaneTest, CostOfARepeatedRequestDoesNotGrowWithTheUnansweredOnes) {
  constexpr uint32_t kSessionCount = 4000;
  start_session();
  const auto measure_cpu_time = [&](uint32_t session_count) {
    const std::clock_t start = std::clock();
    for (uint32_t index = 0; index < 10 * kSessionCount; ++index) {
      send_record({Type::kLost, kOtherLaneId, 1 + index % session_count});
    }
    return std::clock() - start;
  };
  const std::clock_t baseline = measure_cpu_time(1);
  EXPECT_LT(measure_cpu_time(kSessionCount), 10 * baseline + CLOCKS_PER_SEC / 100);
  EXPECT_EQ(get_status().state(), LaneStatus::STATE_STARTED);
}

// GW-519.
TEST_F(LaneTest, QueuesKeepTheirReserveUntilAMarkerIsReleased) {
  start_session();
  shards[1].send_record(view_object(MapMarker{.version = 2, .wait_version = 2}));
  network.run_for(3s);
  EXPECT_TRUE(slice.context.moves.is_move_recent());
  assign_lane(1, 2, LaneMap::STATE_ACTIVE, 2);
  network.run_for(2s);
  EXPECT_FALSE(slice.context.moves.is_move_recent());
}

// The other lane is on the switch of shard 0.
class LaneRateTest : public LaneTest {
 protected:
  LaneRateTest() {
    proto::EndpointGroup::Member& other_lane = *update.mutable_lanes()->add_members();
    other_lane.set_endpoint_id(kOtherLaneId);
    other_lane.set_address(TestNetwork::get_address(1).value);
    set_packet_rate(1'000'000);
    start_session();
    network.run_for(11s);
  }

  void set_packet_rate(uint64_t packets_per_s) {
    update.mutable_limits()->set_packets_per_s(packets_per_s);
    publish_update();
  }

  void report_other_usage(uint64_t packet_count) {
    proto::GatewayMessage message;
    message.mutable_lane_usage()->set_packet_count(packet_count);
    attachment->handle_gateway_message(message, network.now);
  }

  // Returns the number of admitted frames.
  size_t send_burst(size_t frame_count) {
    for (size_t index = 0; index < frame_count; ++index) {
      send_frame(create_frame(2));
    }
    run_network();
    return std::exchange(shards[2].ingress, {}).size();
  }
};

// GW-502.
TEST_F(LaneRateTest, UsageUnderAFormerLimitIsNotShared) {
  send_burst(5000);
  set_packet_rate(1000);
  send_burst(22);
  EXPECT_EQ(shards[0].shared_packet_count, 22);
}

TEST_F(LaneRateTest, DebtIsAtMostOneBurstForEachOtherLane) {
  set_packet_rate(1000);
  report_other_usage(100'000);
  network.run_for(390ms);
  EXPECT_EQ(send_burst(10), 0);
  EXPECT_EQ(send_burst(10), 10);
}

// GW-518. The other lane uses 40% of the rate, and the client holds the remaining frames for 3 s.
TEST_F(LaneRateTest, ABacklogAfterALaneChangeMayHaveArrivedSinceThatChange) {
  const auto get_arrival_range = [&] {
    const TimeInterval arrival =
        shards[2].get_link().get_receiver().get_times().get_record().value_or(TimeRecord{}).arrival;
    return arrival.latest - arrival.earliest;
  };
  const auto send_backlog = [&] {
    ByteVector records;
    const ByteVector frame = create_frame(2);
    while (records.size() < 40'000) {
      append_object(records, __builtin_bswap32(frame.size()));
      append_bytes(records, frame);
    }
    attachment->handle_ingress(records, network.now);
    run_network();
  };
  assign_lane(0, 2, LaneMap::STATE_ACTIVE);
  network.run_for(3s);
  send_burst(1);
  EXPECT_LT(get_arrival_range(), 2ms);
  network.run_for(10ms);
  send_backlog();
  EXPECT_GE(get_arrival_range(), 3s);
  network.run_for(11s);
  send_backlog();
  EXPECT_LT(get_arrival_range(), 2ms);
}

TEST_F(LaneRateTest, RateThatIsUnusedAfterALaneChangeAdmitsHeldFrames) {
  set_packet_rate(1000);
  assign_lane(0, 2, LaneMap::STATE_ACTIVE);
  run_network();
  for (int step = 0; step < 300; ++step) {
    report_other_usage(4);
    network.run_for(10ms);
  }
  EXPECT_NEAR(send_burst(3000), 400 + 1800, 20);
  network.run_for(11s);
  EXPECT_EQ(send_burst(3000), 400);
}

}  // namespace
}  // namespace zinnia::lane_test
