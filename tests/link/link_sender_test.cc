#include "link/link_sender.h"

#include <gtest/gtest.h>

#include "link/limited_allocator.h"
#include "link/link.h"

namespace zinnia::link_sender_test {
namespace {

class LinkSenderTest : public testing::Test {
 protected:
  LinkSenderTest() {
    allocator.capacity_bytes = 2 * kMinRetention;
    sender.set_retention_limit(uint64_t{1} << 30);
  }

  // Stages batch N, of 10 packets that take 1,000 bytes each, under log position N.
  void queue_batches(uint64_t batch_count) {
    const ByteVector packet(1000 - kRecordHeaderSize);
    for (uint64_t position = 1; position <= batch_count; ++position) {
      for (int index = 0; index < 10; ++index) {
        sender.offer_packet(packet);
      }
      sender.stage_cursor(position);
    }
  }

  LimitedAllocator allocator;
  Scheduler scheduler;
  Outbox outbox{{}, allocator, [](Address, Bytes, size_t) {}};
  PeerMonitor monitor{scheduler, outbox, 30ms};
  SwitchContext local{{}, {}, 30ms, allocator, scheduler, outbox, monitor};
  SliceContext slice{local, 1};
  EndpointCounters counters;
  std::shared_ptr<SparseQueue> queue = std::make_shared<SparseQueue>(allocator, 0);
  Link link{slice, counters, {}, {}, 0, queue};
  LinkSender& sender = link.get_sender();
};

TEST_F(LinkSenderTest, CountsEveryPacketThatTheReceiverHasNotCommittedAtAReset) {
  queue_batches(100);
  sender.count_reset_drops();
  EXPECT_EQ(counters.drops.get_count(proto::DROP_REASON_LINK_RESET), 1000);
  sender.commit(45);
  sender.handle_ack({}, {{450'000, 450'000}}, 0s);
  sender.count_reset_drops();
  EXPECT_EQ(counters.drops.get_count(proto::DROP_REASON_LINK_RESET), 1000 + 550);
}

TEST_F(LinkSenderTest, StopsGrowingWhenTheSwitchIsOverItsCapacity) {
  queue_batches(2000);
  EXPECT_LT(sender.get_cursor(), 2 * kMinRetention + 2 * kPageSize);
  EXPECT_EQ(counters.drops.get_count(proto::DROP_REASON_QUEUE_FULL),
            20000 - sender.get_cursor() / 1000);
}

TEST_F(LinkSenderTest, RetainsCommittedPacketsUntilTheReceiverFreesThem) {
  queue_batches(10);
  sender.commit(5);
  sender.handle_ack({.freed = 10'000}, {{30'000, 30'000}}, 0s);
  EXPECT_EQ(sender.get_queue().get_begin(), 10'000);
  // A successor has reused the offsets that this sender has not released.
  sender.handle_ack({.freed = 80'000}, {{80'000, 80'000}}, 0s);
  EXPECT_EQ(sender.get_queue().get_begin(), 50'000);
}

TEST_F(LinkSenderTest, IsNotStalledWhileTheReceiverFreesPackets) {
  queue_batches(10);
  sender.commit(10);
  uint64_t freed = 0;
  for (Time now{}; now <= 2 * kLinkStallTimeout; now += 1s) {
    freed += 1000;
    sender.handle_ack({.freed = freed}, {{50'000, 50'000}}, now);
    sender.transmit(now);
  }
  EXPECT_FALSE(sender.is_stalled());
}

TEST_F(LinkSenderTest, QueueThatFillsDuringAStallPostponesMovesForTheStallTimeout) {
  allocator.capacity_bytes = 8 * kMinRetention;
  sender.set_retention_limit(kMinRetention);
  slice.moves.report_move();
  Time now{};
  const auto transmit_until = [&](Time end) {
    for (; now <= end; now += 100ms) {
      sender.transmit(now);
    }
  };
  queue_batches(1);
  sender.commit(1);
  transmit_until(3s);
  ASSERT_TRUE(sender.is_stalled());
  ASSERT_FALSE(slice.moves.has_full_queue(3s));

  queue_batches(1100);
  transmit_until(3s + kLinkStallTimeout);
  EXPECT_TRUE(slice.moves.has_full_queue(3s + kLinkStallTimeout));
  transmit_until(7s);
  EXPECT_FALSE(slice.moves.has_full_queue(7s));
}

class TransmittedEndTest : public LinkSenderTest {
 protected:
  void connect_peer() {
    proto::SliceKeys keys;
    keys.add_keys()->set_secret("secret");
    slice.cipher.update_keys(keys);
    slice.forwarding.update_location(0, {.view = {1, 1}, .address = Address{1}});
  }

  // Transmits 10 packets, of which the receiver acknowledges none.
  void transmit_batch() {
    connect_peer();
    queue_batches(1);
    sender.commit(1);
    sender.transmit(0s);
  }
};

TEST_F(TransmittedEndTest, ReadsNothingThatAFollowerHasTrimmedFromTheSharedQueue) {
  transmit_batch();
  EXPECT_EQ(sender.find_transmitted_end(), 10'000);
  queue->append_record(ByteVector(1000 - kRecordHeaderSize));
  queue->trim(11'000);
  EXPECT_EQ(sender.find_transmitted_end(), 11'000);
}

TEST_F(TransmittedEndTest, StopsBelowAHole) {
  queue->extend(4 * kPageSize);
  transmit_batch();
  EXPECT_EQ(sender.find_transmitted_end(), 0);
}

// A predecessor has transmitted the bytes below kRelayedEnd. They end with a hole, so the stream
// cannot adopt them, and only the relay deadline can cause their retransmission.
class RelayDeadlineTest : public TransmittedEndTest {
 protected:
  static constexpr uint64_t kRelayedEnd = 8 * kPageSize;

  RelayDeadlineTest() {
    connect_peer();
    queue_batches(1);
    queue->extend(kRelayedEnd);
    sender.stage_cursor(2);
    sender.commit(2);
    sender.assume_in_flight(kRelayedEnd);
    sender.transmit(0s);
    relay_timeout = 2 * (slice.estimate_rtt(Address{1}) + kMinRetryInterval);
  }

  void acknowledge_bytes(uint64_t received_offset, Time now) {
    sender.handle_ack({.link = {.from_view = {1, 1}}}, {{0, received_offset}}, now);
  }

  bool is_awaiting_relay(Time now) {
    sender.transmit(now);
    return sender.find_transmitted_end() == kRelayedEnd;
  }

  Duration relay_timeout{};
};

TEST_F(RelayDeadlineTest, StartsAtTheFirstAcknowledgementAndCausesARetransmission) {
  EXPECT_TRUE(is_awaiting_relay(1s));
  acknowledge_bytes(0, 1s);
  const Time deadline = 1s + relay_timeout;
  EXPECT_TRUE(is_awaiting_relay(deadline - 1ns));
  EXPECT_EQ(sender.transmit(deadline - 1ns), deadline);
  sender.transmit(deadline);
  EXPECT_EQ(sender.find_transmitted_end(), 10'000);
}

TEST_F(RelayDeadlineTest, IsPostponedOnlyByProgress) {
  acknowledge_bytes(0, 1s);
  const Time progress_time = 1s + relay_timeout / 2;
  acknowledge_bytes(1000, progress_time);
  acknowledge_bytes(1000, 1s + relay_timeout);
  EXPECT_TRUE(is_awaiting_relay(progress_time + relay_timeout - 1ns));
  EXPECT_FALSE(is_awaiting_relay(progress_time + relay_timeout));
}

}  // namespace
}  // namespace zinnia::link_sender_test
