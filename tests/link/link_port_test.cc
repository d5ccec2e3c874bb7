#include "link/link.h"

#include <gtest/gtest.h>

namespace zinnia::link_port_test {
namespace {

constexpr EndpointId kPeerId = 2;

class CoalescingTest : public testing::Test {
 protected:
  CoalescingTest() {
    proto::SliceKeys keys;
    keys.add_keys()->set_secret("secret");
    slice.cipher.update_keys(keys);
    slice.forwarding.update_location(kPeerId, {{1, 1}, 1, Address::from_parts(2, 2)});
    port.set_limits({});
  }

  // Queues `packet_count` packets of 1,000 bytes. Returns true if the port then sends.
  bool offer_packets(size_t packet_count) {
    for (size_t index = 0; index < packet_count; ++index) {
      port.get_sender().queue_packet(ByteVector(1000 - kRecordHeaderSize));
    }
    port.stage_cursors(0);
    port.commit(0);
    deadline = port.transmit(now);
    outbox.flush();
    return std::exchange(has_sent, false);
  }

  void acknowledge_bytes(uint64_t offset) {
    port.get_sender().handle_ack({{.to_view = {1, 1}, .from_view = {1, 1}}, offset},
                                 {{offset, offset}}, now);
  }

  Time now = 1s;
  Time deadline{};
  bool has_sent = false;
  HeapPageAllocator allocator;
  Scheduler scheduler;
  Outbox outbox{{}, allocator, [this](Address, Bytes, size_t) { has_sent = true; }};
  PeerMonitor monitor{scheduler, outbox, 30ms};
  SwitchContext local{{}, {}, 30ms, allocator, scheduler, outbox, monitor};
  SliceContext slice{local, 1};
  EndpointCounters counters;
  Link port{slice, counters, {1, 1, kPeerId, 1, 1, {1, 1}},
            {},    0,        std::make_shared<SparseQueue>(allocator, 0)};
};

TEST_F(CoalescingTest, HoldsPacketsUntilTheyAreAShareOfTheRetainedBytes) {
  EXPECT_TRUE(offer_packets(30));
  EXPECT_FALSE(offer_packets(1));
  EXPECT_FALSE(offer_packets(1));
  EXPECT_TRUE(offer_packets(30));
}

TEST_F(CoalescingTest, HoldsAPacketForAtMost100Microseconds) {
  EXPECT_TRUE(offer_packets(30));
  EXPECT_FALSE(offer_packets(1));
  EXPECT_EQ(deadline, now + 100us);
  now = deadline;
  EXPECT_TRUE(offer_packets(0));
  now += 100us;
  EXPECT_TRUE(offer_packets(1));
}

TEST_F(CoalescingTest, SendsOnceThePeerHasCommittedTheEarlierPackets) {
  EXPECT_TRUE(offer_packets(30));
  EXPECT_FALSE(offer_packets(1));
  acknowledge_bytes(30'000);
  EXPECT_TRUE(offer_packets(0));
}

TEST_F(CoalescingTest, DoesNotHoldALargeSend) {
  EXPECT_TRUE(offer_packets(200));
  EXPECT_TRUE(offer_packets(33));
}

}  // namespace
}  // namespace zinnia::link_port_test
