// How a stream finds and repairs the loss of a lazily acknowledged segment, in virtual time.

#include <gtest/gtest.h>

#include "link/test_stream.h"

namespace zinnia::stream_repair_test {
namespace {

class StreamRepairTest : public testing::Test {
 protected:
  StreamRepairTest() {
    network.set_rtt(100us);
    for (int index = 0; index < 3; ++index) {
      send_record(stream, 100ms);
      send_record(neighbor, 100ms);
    }
    stream.max_delay_ms = 0;
  }

  void send_record(TestStream& sender, Duration duration) {
    sender.queue_bytes(TestStream::kRecordSize);
    network.run_for(duration);
  }

  // Sends a record, and returns its datagram instead of delivering it.
  ByteVector intercept_record(TestStream& sender) {
    ByteVector result;
    network.filter = [&](size_t from, size_t /*to*/, Bytes datagram) {
      if (from != 0 || !result.empty() || datagram.size() < TestStream::kRecordSize / 2) {
        return true;
      }
      result.assign(datagram.begin(), datagram.end());
      return false;
    };
    send_record(sender, 100us);
    network.filter = nullptr;
    return result;
  }

  TestNetwork network;
  TestStream stream{network, 0, TrafficClass::kPackets};
  TestStream neighbor{network, 0, TrafficClass::kPackets};
};

TEST_F(StreamRepairTest, ALossLeavesTheLaterAcknowledgementsOfItsPathLazy) {
  neighbor.start_traffic(500us);
  // Between two records of the neighbor, so that the datagram has none of its bytes.
  network.run_for(10'200us);
  ASSERT_FALSE(intercept_record(stream).empty());
  neighbor.ack_count = 0;
  network.run_for(500ms);
  EXPECT_TRUE(stream.is_delivered());
  EXPECT_LT(stream.max_delay_ms, 2);
  EXPECT_LT(neighbor.ack_count, 140);
  EXPECT_EQ(neighbor.get_sender().take_retransmitted_bytes(), 0);
}

TEST_F(StreamRepairTest, FrequentLossesMakeAcknowledgementsPrompt) {
  neighbor.start_traffic(500us);
  network.directions[0].loss_probability = 0.05;
  network.run_for(500ms);
  neighbor.ack_count = 0;
  network.run_for(500ms);
  EXPECT_GT(neighbor.ack_count, 850);
}

// The path counts one missing datagram before and after, so it reports no loss.
TEST_F(StreamRepairTest, TheProbeTimeoutRepairsALossThatAReorderingHides) {
  const ByteVector late_datagram = intercept_record(neighbor);
  network.run_for(50ms);
  const LossLocator& locator = network[0].get_path(1).get_loss_locator();
  const uint32_t interval_count = locator.get_lossy_interval_count();
  ASSERT_TRUE(locator.is_usable());

  ASSERT_FALSE(intercept_record(stream).empty());
  network.send_datagram(0, 1, late_datagram);
  network.run_for(50ms);
  ASSERT_EQ(locator.get_lossy_interval_count(), interval_count);
  EXPECT_TRUE(stream.is_delivered());
  EXPECT_LT(stream.max_delay_ms, 20);
}

// The owner frees what is consumed, so the repair must not start at the segment's former beginning.
TEST_F(StreamRepairTest, AnAcknowledgementMayDivideASegment) {
  StreamSender& sender = stream.get_sender();
  const uint64_t begin = sender.get_next_offset();
  network.set_loss(1);
  stream.queue_bytes(3 * TestStream::kRecordSize);
  network.run_for(100us);
  const uint64_t consumed = begin + TestStream::kRecordSize;
  sender.handle_ack({{consumed, consumed}}, network.now);
  EXPECT_EQ(sender.count_bytes_above_gaps(), 0);

  uint64_t first_offset = UINT64_MAX;
  network[1].handlers.begin()->second = [&](MessageType /*type*/, Bytes body, Time /*now*/) {
    const Segment segment = parse_segment(ByteReader(body.subspan(sizeof(SliceId)))).value();
    if (!segment.bytes.empty() && segment.header.offset < first_offset) {
      first_offset = segment.header.offset;
      EXPECT_EQ(segment.header.first_record, 0);
    }
  };
  network.set_loss(0);
  network.run_for(100ms);
  EXPECT_EQ(first_offset, consumed);
}

}  // namespace
}  // namespace zinnia::stream_repair_test
