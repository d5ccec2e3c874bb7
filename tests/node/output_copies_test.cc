#include "replication/output_copies.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace zinnia
