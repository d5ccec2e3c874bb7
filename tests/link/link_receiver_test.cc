#include "link/link_receiver.h"

#include <gtest/gtest.h>

#include "link/link.h"

namespace zinnia::link_receiver_test {
namespace {

class LinkReceiverTest : public testing::Test {
 protected:
  LinkReceiverTest() { receiver.set_retention_limit(kMinRetention); }

  // Delivers a Skip to offset 100 from the sender of `term`.
  void receive_skip(Term term) {
    receiver.handle_skip({.from_view = {1, term}}, {100});
    consume_packets();
  }

  // Delivers one record of `size` bytes at `offset`. A `machine_id` of zero stands for a vswitch.
  void receive_record(uint64_t offset, Term term, uint64_t machine_id = 1, size_t size = 10) {
    std::vector<uint8_t> record(size);
    store_be32(record.data(), size - kRecordHeaderSize);
    receiver.handle_segment({.from_view = {sender_epoch, term}, .origin_machine_id = machine_id},
                            {{offset, 1, 0}, record}, 0s);
  }

  void consume_packets() {
    while (receiver.peek_packets(1, context.batch)) {
      receiver.consume_batch(context.batch);
      ++packet_count;
    }
  }

  Epoch sender_epoch = 1;
  size_t packet_count = 0;
  HeapPageAllocator allocator;
  Scheduler scheduler;
  Outbox outbox{{}, allocator, [](Address, Bytes, size_t) {}};
  PeerMonitor monitor{scheduler, outbox, 30ms};
  SwitchContext context{{}, {}, 30ms, allocator, scheduler, outbox, monitor};
  SliceContext slice{context, 1};
  EndpointCounters counters;
  Link link{slice, counters, {}, {}, 0, std::make_shared<SparseQueue>(allocator, 0)};
  LinkReceiver& receiver = link.get_receiver();
};

TEST_F(LinkReceiverTest, SkipCountsEachGapAndKeepsThePacketsBetweenThem) {
  receive_record(0, 1, 1, 20);
  receive_record(40, 1, 1, 20);
  consume_packets();
  EXPECT_EQ(receiver.get_cursor(), 20);
  receive_skip(1);
  EXPECT_EQ(receiver.get_cursor(), 100);
  EXPECT_EQ(packet_count, 2);
  EXPECT_EQ(counters.skipped_gaps, 2);
  EXPECT_EQ(counters.skipped_bytes, 60);
}

TEST_F(LinkReceiverTest, NoBatchHasAControlRecord) {
  receive_record(0, 1);
  receive_record(10, 1, 1, 20);
  receive_record(30, 1);
  receive_record(40, 1, 1, 20);
  receive_record(60, 1);
  for (const uint64_t expected_cursor : {10, 40}) {
    ASSERT_TRUE(receiver.peek_packets(256, context.batch));
    EXPECT_EQ(receiver.get_cursor(), expected_cursor);
    EXPECT_EQ(context.batch.bytes.size(), 20);
    receiver.consume_batch(context.batch);
  }
  EXPECT_FALSE(receiver.peek_packets(256, context.batch));
  EXPECT_EQ(receiver.get_cursor(), 70);
}

TEST_F(LinkReceiverTest, IgnoresTheSkipOfAFormerSender) {
  receive_record(0, 1);
  receiver.handle_skip({.from_view = {1, 1}}, {100});
  receive_record(100, 2);
  receive_skip(1);
  EXPECT_EQ(receiver.get_cursor(), 10);
  EXPECT_EQ(counters.skipped_gaps, 0);
}

TEST_F(LinkReceiverTest, InputIsUnprotectedIfItsSenderIsReplacedOrOnThisMachine) {
  receive_record(0, 1);
  EXPECT_FALSE(receiver.is_input_unprotected());
  sender_epoch = 2;
  receive_record(10, 0);
  EXPECT_TRUE(receiver.is_input_unprotected());
  consume_packets();
  receive_record(20, 0);
  EXPECT_FALSE(receiver.is_input_unprotected());
  slice.local.machine_id = 2;
  receive_record(30, 0, 2);
  EXPECT_TRUE(receiver.is_input_unprotected());
}

TEST_F(LinkReceiverTest, InputStaysProtectedThroughAHandoffUnlessTheTargetCannotFetchIt) {
  receive_record(0, 1);
  receive_record(10, 2);
  EXPECT_FALSE(receiver.is_input_unprotected());
  EXPECT_TRUE(receiver.unprotect_former_input());
  EXPECT_TRUE(receiver.is_input_unprotected());
}

TEST_F(LinkReceiverTest, InputFromAVSwitchIsAlwaysProtected) {
  receive_record(0, 1, 0);
  receive_record(10, 2, 0);
  receive_record(20, 1, 0);
  EXPECT_FALSE(receiver.is_input_unprotected());
}

}  // namespace
}  // namespace zinnia::link_receiver_test
