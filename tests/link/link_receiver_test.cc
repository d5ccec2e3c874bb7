#include "link/link_receiver.h"

#include <gtest/gtest.h>

namespace zinnia {
namespace {

constexpr Duration kSkipWait = 90ms;

class LinkReceiverTest : public testing::Test {
 protected:
  LinkReceiverTest() { receiver.set_retention_limit(kMinRetention); }

  // Delivers a Skip to offset 100 every 10 ms, from the sender in `epoch`.
  void receive_skips(Epoch epoch, Duration duration) {
    for (const Time end = now + duration; now < end; now += 10ms) {
      receiver.handle_skip({.from_epoch = epoch}, {100, kSkipWait.count()}, now);
      EXPECT_FALSE(receiver.peek_packets(1, context.batch));
    }
  }

  // Delivers one record of 10 bytes at `offset`, from the sender in epoch 1.
  void receive_record(uint64_t offset) {
    const std::array<uint8_t, 10> record{0, 0, 0, 6};
    receiver.handle_segment({.from_epoch = 1}, {{offset, 1, 0}, record}, now);
    if (receiver.peek_packets(1, context.batch)) {
      receiver.consume_batch(context.batch);
    }
  }

  Time now{};
  HeapPageAllocator allocator;
  Scheduler scheduler;
  Outbox outbox{{}, allocator, [](Address, Bytes, size_t) {}};
  PeerMonitor monitor{scheduler, outbox, 30ms};
  SwitchContext context{{}, {}, 30ms, allocator, scheduler, outbox, monitor};
  SliceContext slice{context, 1};
  EndpointCounters counters;
  LinkReceiver receiver{slice, counters, {}, 0};
};

TEST_F(LinkReceiverTest, SkipOfALaterEpochWaitsItsOwnTime) {
  receive_skips(2, kSkipWait / 2);
  now += 1s;
  receive_skips(4, kSkipWait);
  EXPECT_EQ(receiver.get_cursor(), 0);
  receive_skips(4, 10ms);
  EXPECT_EQ(receiver.get_cursor(), 100);
}

TEST_F(LinkReceiverTest, PauseOfTheNewSenderDoesNotUseUpTheSkipWait) {
  receive_skips(2, 10ms);
  now += 1s;
  receive_skips(2, kSkipWait / 2);
  EXPECT_EQ(receiver.get_cursor(), 0);
  receive_skips(2, kSkipWait / 2);
  EXPECT_EQ(receiver.get_cursor(), 100);
}

TEST_F(LinkReceiverTest, WaitsLongerForAFormerSenderThatIsHeardAfterTheSkip) {
  receive_skips(2, 10ms);
  receive_record(0);
  receive_skips(2, 400ms);
  EXPECT_EQ(receiver.get_cursor(), 10);
  receive_skips(2, 10ms);
  EXPECT_EQ(receiver.get_cursor(), 100);
  EXPECT_EQ(counters.skipped_gaps, 1);
  EXPECT_EQ(counters.skipped_bytes, 90);
}

TEST_F(LinkReceiverTest, FormerSenderThatOnlyRepeatsOldBytesDoesNotStallTheLink) {
  receive_record(0);
  receive_record(20);
  for (int probe = 0; probe < 20 && receiver.get_cursor() == 10; ++probe) {
    receive_record(0);
    now += 10ms;
    receiver.handle_skip({.from_epoch = 2}, {100, kSkipWait.count()}, now);
    receiver.peek_packets(1, context.batch);
  }
  EXPECT_EQ(receiver.get_cursor(), 20);
}

}  // namespace
}  // namespace zinnia
