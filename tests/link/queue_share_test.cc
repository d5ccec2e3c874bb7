// ISO-1601: the slices of a switch share its memory for queues.
#include <gtest/gtest.h>

#include <deque>

#include "link/limited_allocator.h"
#include "link/link.h"

namespace zinnia::queue_share_test {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
constexpr uint64_t kCapacity = 128 * kMebibyte;

class QueueShareTest : public testing::Test {
 protected:
  QueueShareTest() { allocator.capacity_bytes = kCapacity; }

  SliceContext& add_slice() { return slices.emplace_back(local, slices.size() + 1); }

  LinkSender& add_sender(SliceContext& slice) {
    Link& link = links.emplace_back(slice, counters, LinkEnd{}, PeerAdmission{}, 0,
                                    std::make_shared<SparseQueue>(allocator, 0));
    link.get_sender().set_retention_limit(kMaxRetention);
    return link.get_sender();
  }

  // Offers `byte_count` bytes to each of `senders`, in turns. No receiver takes them.
  static void offer_bytes(const std::vector<LinkSender*>& senders, uint64_t byte_count) {
    const ByteVector packet(kPageSize / 8 - kRecordHeaderSize);
    for (uint64_t offset = 0; offset < byte_count; offset += kPageSize / 8) {
      for (LinkSender* sender : senders) {
        sender->offer_packet(packet);
        sender->stage_cursor(0);
        sender->commit(0);
      }
    }
  }

  LimitedAllocator allocator;
  Scheduler scheduler;
  Outbox outbox{{}, allocator, [](Address, Bytes, size_t) {}};
  PeerMonitor monitor{scheduler, outbox, 30ms};
  SwitchContext local{{}, {}, 30ms, allocator, scheduler, outbox, monitor};
  EndpointCounters counters;
  std::deque<SliceContext> slices;
  std::deque<Link> links;
};

TEST_F(QueueShareTest, AStalledSliceLeavesMemoryForAnother) {
  LinkSender& stalled = add_sender(add_slice());
  offer_bytes({&stalled}, 2 * kCapacity);
  EXPECT_GE(stalled.get_cursor(), kCapacity / 2 - kMebibyte);

  LinkSender& bystander = add_sender(add_slice());
  offer_bytes({&bystander}, 30 * kMebibyte);
  EXPECT_EQ(bystander.get_cursor(), 30 * kMebibyte);
  EXPECT_LE(allocator.get_used_byte_count(), kCapacity);
}

TEST_F(QueueShareTest, ConcurrentBacklogsGetEqualSharesAndLeaveOneFree) {
  std::vector<LinkSender*> senders(7);
  std::ranges::generate(senders, [&] { return &add_sender(add_slice()); });
  offer_bytes(senders, kCapacity);
  for (const LinkSender* sender : senders) {
    EXPECT_NEAR(sender->get_cursor(), kCapacity / 8.0, kMebibyte);
  }
}

TEST_F(QueueShareTest, TheLinksOfOneSliceDivideOneShare) {
  SliceContext& slice = add_slice();
  offer_bytes({&add_sender(slice), &add_sender(slice), &add_sender(slice)}, kCapacity);
  EXPECT_NEAR(allocator.get_used_byte_count(), kCapacity / 2.0, kMebibyte);

  links.clear();
  LinkSender& sender = add_sender(slice);
  offer_bytes({&sender}, kCapacity);
  EXPECT_NEAR(sender.get_cursor(), kCapacity / 2.0, kMebibyte);
}

}  // namespace
}  // namespace zinnia::queue_share_test
