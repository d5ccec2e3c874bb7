#include "traffic/lane_client.h"

#include <gmock/gmock.h>

#include "traffic/frame.h"
#include "traffic/lane_analysis.h"

namespace zinnia::traffic::lane_client_test {
namespace {

using Type = LaneRecord::Type;
using ::testing::ElementsAre;

// Lane N has the ID 10 + N. Lanes 0 and 1 are started.
class LaneClientTest : public ::testing::Test {
 protected:
  LaneClientTest() {
    for (const size_t index : {0, 1}) {
      client.handle_connection(index);
      client.handle_record(index, {Type::kOpen, 10 + index, 1});
      client.handle_record(index, {Type::kStart, 10 + index, 1});
    }
    client.handle_record(0, take_records(0).back());
    take_records(1);
    while (client.get_lane_index(flow) != 0) {
      ++flow;
    }
  }

  // A frame is returned as an empty record.
  std::vector<LaneRecord> take_records(size_t index) {
    std::vector<LaneRecord> records;
    FrameQueue& output = client.get_output(index);
    for (Bytes bytes = output.peek_bytes(); !bytes.empty(); bytes = output.peek_bytes()) {
      const Bytes body = bytes.subspan(kRecordHeaderSize, load_be32(bytes.data()));
      records.push_back(parse_lane_record(body).value_or(kFrame));
      output.consume_bytes(kRecordHeaderSize + body.size());
    }
    return records;
  }

  static constexpr LaneRecord kFrame{};
  LaneClient client{3};
  // It uses lane 0.
  uint32_t flow = 0;
};

TEST_F(LaneClientTest, FlowLeavesAStoppedLaneAfterTheEchoOfItsFlush) {
  client.append_frame(64, flow);
  client.handle_record(0, {Type::kStop, 10, 1});
  client.append_frame(64, flow);
  const std::vector<LaneRecord> records = take_records(0);
  ASSERT_THAT(records, ElementsAre(kFrame, ::testing::Field(&LaneRecord::type, Type::kFlush)));
  EXPECT_THAT(take_records(1), ElementsAre());
  EXPECT_EQ(client.count_queued_frames(), 1);
  client.handle_record(0, records.back());
  EXPECT_THAT(take_records(1), ElementsAre(kFrame));
}

TEST_F(LaneClientTest, EvictionReplacesTheFlushOfALostConnection) {
  client.handle_record(0, {Type::kStop, 10, 1});
  client.handle_disconnection(0);
  client.append_frame(64, flow);
  const LaneRecord lost{Type::kLost, 10, 1};
  EXPECT_THAT(take_records(1), ElementsAre(lost));
  client.handle_connection(2);
  EXPECT_THAT(take_records(2), ElementsAre(LaneRecord{Type::kOpen, 0, 1}, lost));
  client.handle_record(2, lost);
  EXPECT_THAT(take_records(1), ElementsAre(kFrame));
}

TEST_F(LaneClientTest, FencePrecedesTheFlowsOfALostConnection) {
  client.handle_disconnection(0);
  client.append_frame(64, flow);
  const LaneRecord fence{Type::kFence, 10, 1};
  client.handle_record(1, fence);
  client.handle_record(1, fence);
  EXPECT_THAT(take_records(1), ElementsAre(LaneRecord{Type::kLost, 10, 1}, fence, kFrame));
  client.handle_connection(2);
  EXPECT_THAT(take_records(2), ElementsAre(LaneRecord{Type::kOpen, 0, 1}, fence));
}

TEST_F(LaneClientTest, ClosesOnlyTheNamedSession) {
  EXPECT_EQ(client.handle_record(1, {Type::kClose, 10, 1}), 0);
  client.handle_disconnection(0);
  client.handle_connection(0);
  EXPECT_EQ(client.handle_record(0, {Type::kOpen, 10, 2}), std::nullopt);
  client.handle_connection(2);
  EXPECT_EQ(client.handle_record(1, {Type::kClose, 12, 1}), std::nullopt);
  EXPECT_EQ(client.handle_record(2, {Type::kOpen, 12, 1}), 2);
}

// Flow N enters by lane N. Both lose a packet after the fault of lane 0 at 5 s.
TEST(LaneAnalysis, SeparatesTheFlowsOfOtherLanes) {
  proto::TrafficResults results;
  proto::SentSamples& sent = *results.add_senders()->mutable_samples();
  proto::ReceivedSamples& received = *results.add_receivers()->mutable_samples();
  for (uint32_t sequence = 0; sequence < 4; ++sequence) {
    sent.add_sequences(sequence);
    sent.add_flows(sequence % 2);
    sent.add_lane_indexes(sequence % 2);
    sent.add_times_ns(Time(sequence < 2 ? 3s : 5200ms).count());
    if (sequence < 2) {
      received.add_sequences(sequence);
      received.add_lane_indexes(0);
      received.add_delays(1);
    }
  }
  proto::ReceiverRecord& client = *results.add_receivers();
  client.mutable_stream()->set_reverse(true);
  client.add_lane_addresses("first");
  client.add_lane_addresses("second");
  proto::ReceiverRecord::LaneChange& eviction = *client.add_lane_changes();
  eviction.set_time_ns(Time(5300ms).count());
  eviction.set_evicted_index(0);
  const auto analyze_fault = [&] {
    return analyze_lane_fault(results, 0, {5s, kNever}, kNever,
                              [](const std::string& address) { return address == "first"; });
  };
  EXPECT_EQ(analyze_fault().window.end, 5300ms);
  EXPECT_EQ(analyze_fault().other_lane_lost_count, 1);
  EXPECT_EQ(analyze_fault().outage, 200ms);

  // A packet that took from 2 s to 6 s shows that the lane may have held equally old ones.
  EXPECT_EQ(analyze_fault().window.begin, 4s);
  client.mutable_delays()->add_maximum_milliseconds(2000);
  client.mutable_delays()->add_maximum_delays(4s / kTick);
  EXPECT_EQ(analyze_fault().window.begin, 1s);

  // The lanes of both flows are unknown after a change.
  client.add_lane_changes()->set_time_ns(Time(4s).count());
  EXPECT_EQ(analyze_fault().other_lane_packet_count, 0);
}

}  // namespace
}  // namespace zinnia::traffic::lane_client_test
