#include "link/link_receiver.h"

#include <gtest/gtest.h>

namespace zinnia {
namespace {

constexpr Duration kSkipWait = 90ms;

class LinkReceiverTest : public testing::Test {
 protected:
  // Delivers a Skip to offset 100 every 10 ms, from the sender in `epoch`.
  void receive_skips(Epoch epoch, Duration duration) {
    for (const Time end = now + duration; now < end; now += 10ms) {
      receiver.handle_skip({.from_epoch = epoch}, {100, kSkipWait.count()}, now);
      EXPECT_FALSE(receiver.peek_packets(1, context.batch));
    }
  }

  Time now{};
  HeapPageAllocator allocator;
  Scheduler scheduler;
  Outbox outbox{{}, {}, 1372, allocator, [](Address, Bytes) {}};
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

}  // namespace
}  // namespace zinnia
