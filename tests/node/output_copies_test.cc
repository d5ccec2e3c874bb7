#include "replication/output_copies.h"

#include <gtest/gtest.h>

#include "replication/primary.h"

namespace zinnia {
namespace {

constexpr LinkId kLinkId = 7;
constexpr uint64_t kRecordSize = 1000;

class OutputCopiesTest : public testing::Test {
 protected:
  // Logs `packet_count` new outputs, of which the receiver commits none, and applies the record.
  void replicate_outputs(size_t packet_count, Time now) {
    const uint64_t begin = queue.get_end();
    for (size_t index = 0; index < packet_count; ++index) {
      queue.append_record(ByteVector(kRecordSize - kRecordHeaderSize));
    }
    ByteVector record;
    primary.write_outputs(kLinkId, queue, begin, now, record);
    ByteReader reader(record);
    EXPECT_TRUE(follower.apply_outputs(kLinkId, begin, queue.get_end(), reader));
    EXPECT_TRUE(reader.is_empty());
  }
  size_t take_copy_count() { return follower.take_records(kLinkId).size() / kRecordSize; }

  HeapPageAllocator allocator;
  ByteQueue queue{allocator, 0};
  OutputCopies primary{10 * kRecordSize};
  OutputCopies follower{10 * kRecordSize};
};

TEST_F(OutputCopiesTest, FollowerKeepsOnlyWhatThePrimaryRetains) {
  replicate_outputs(5, 0s);
  queue.trim(3 * kRecordSize);
  replicate_outputs(1, 0s);
  EXPECT_EQ(take_copy_count(), 3);
}

TEST_F(OutputCopiesTest, CopyingStopsAboveTheRateAndResumesAfterALightSecond) {
  replicate_outputs(10, 0s);
  replicate_outputs(1, 500ms);
  EXPECT_EQ(take_copy_count(), 0);
  replicate_outputs(1, 1s);
  EXPECT_EQ(take_copy_count(), 0);
  replicate_outputs(2, 2s);
  EXPECT_EQ(take_copy_count(), 2);
}

TEST_F(OutputCopiesTest, NewPrimaryOfABusyLinkDoesNotCopy) {
  replicate_outputs(11, 0s);
  std::swap(primary, follower);
  replicate_outputs(1, 5s);
  EXPECT_EQ(take_copy_count(), 0);
}

TEST_F(OutputCopiesTest, NewPrimaryThatJoinedWhileTheLinkWasIdleCopies) {
  replicate_outputs(5, 0s);
  queue.trim(5 * kRecordSize);
  primary = OutputCopies(10 * kRecordSize);
  replicate_outputs(2, 5s);
  EXPECT_EQ(take_copy_count(), 2);
}

TEST_F(OutputCopiesTest, LinkResetDiscardsTheCopies) {
  replicate_outputs(5, 0s);
  follower.retain_links({{kLinkId, 0}});
  EXPECT_EQ(take_copy_count(), 0);
}

TEST_F(OutputCopiesTest, RefusesATruncatedPacket) {
  const ByteVector record{8, 0, 0, 0, 0, 0, 0, 5, 1, 2, 3, 4};
  ByteReader reader(record);
  EXPECT_FALSE(follower.apply_outputs(kLinkId, 0, 8, reader));
  EXPECT_EQ(follower.take_records(kLinkId).size(), 0);
}

// Returns the bytes that a new primary queues after its predecessor logged one output packet for a
// peer in `peer_generation`.
uint64_t count_restored_bytes(uint32_t peer_generation) {
  HeapPageAllocator allocator;
  Scheduler scheduler;
  Outbox outbox{{}, allocator, [](Address, Bytes, size_t) {}};
  PeerMonitor monitor{scheduler, outbox, 30ms};
  SwitchContext local{{}, {}, 30ms, allocator, scheduler, outbox, monitor, kRecordSize};
  SliceContext slice{local, 1};
  EndpointCounters counters;
  StateReclaimer reclaimer{scheduler};
  Task task{scheduler, Priority::kForeground, [](Time) { return kNever; }};
  const VSwitchContext context{slice, 1, counters, reclaimer, task};
  ReplicaState predecessor{context, 0s};
  ReplicaState successor{context, 0s};
  proto::VSwitchConfig config;
  config.set_version(1);
  config.add_ports()->set_name("inside");
  config.mutable_ports(0)->set_link_id(kLinkId);
  EXPECT_TRUE(predecessor.set_config(config).ok());
  proto::ReplicaSet replica_set;
  replica_set.add_members();
  predecessor.set_replica_set(replica_set, 1);
  ByteQueue log{allocator, 0};
  predecessor.append_checkpoint(log, {{peer_generation, {}}}, 0s);
  EXPECT_TRUE(successor.apply_record(local.record, log.get_end(), 0s));
  ByteQueue output{allocator, 0};
  output.append_record(ByteVector(kRecordSize - kRecordHeaderSize));
  predecessor.append_batch(log, {{peer_generation, {0, kRecordSize}}},
                           std::vector<const ByteQueue*>{&output}, 0s);
  EXPECT_TRUE(successor.apply_record(local.record, log.get_end(), 0s));
  return Primary(context, successor, log).get_ports()[0]->get_sender().get_queue().get_size();
}

TEST(OutputCopies, AreNotSentAgainToAPeerWhoseRestartWouldGoUnnoticed) {
  EXPECT_EQ(count_restored_bytes(1), kRecordSize);
  EXPECT_EQ(count_restored_bytes(0), 0);
}

}  // namespace
}  // namespace zinnia
