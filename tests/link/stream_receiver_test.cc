#include "stream/stream_receiver.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace zinnia::stream_receiver_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The stream holds records of 10 bytes, header included, numbered from 0.
class StreamReceiverTest : public testing::Test {
 protected:
  void receive_range(uint64_t begin, uint64_t end) {
    ByteVector bytes;
    for (uint64_t offset = begin; offset < end; ++offset) {
      bytes.push_back(offset % 10 < 3 ? 0 : offset % 10 == 3 ? 6 : offset / 10);
    }
    const auto first_record = static_cast<uint16_t>((10 - begin % 10) % 10);
    receiver.receive_segment(
        receiver.get_sender(1, {}),
        {{begin, 1, first_record < bytes.size() ? first_record : SegmentHeader::kNoRecord}, bytes},
        {}, {});
  }

  std::vector<int> read_records() {
    std::vector<int> numbers;
    for (RecordBatch batch; receiver.peek_records(2, batch); receiver.consume_batch(batch)) {
      for (const Bytes body : batch.bodies) {
        numbers.push_back(body.back());
      }
    }
    return numbers;
  }

  HeapPageAllocator allocator;
  ByteQueue queue{allocator, 0};
  StreamReceiver receiver{queue, 1000};
};

TEST_F(StreamReceiverTest, ListsEveryNewRangeAndThenOnlyTheRecentOnes) {
  std::vector<uint32_t> range_begins;
  std::vector<bool> truncation_flags;
  const auto collect_acks = [&] {
    range_begins.clear();
    truncation_flags.clear();
    receiver.send_acks(0, {}, [&](const StreamReceiver::Sender&, Bytes message) {
      const Ack ack = parse_ack(ByteReader(message)).value_or(Ack{});
      truncation_flags.push_back(ack.header.is_truncated != 0);
      for (ByteReader reader(ack.ranges); !reader.is_empty();) {
        range_begins.push_back(reader.read_object<AckRange>().begin);
      }
    });
  };
  for (uint64_t begin = 10; begin <= 700; begin += 10) {
    receive_range(begin, begin + 5);
  }
  collect_acks();
  EXPECT_EQ(range_begins.size(), 70);
  EXPECT_THAT(truncation_flags, ElementsAre(true, true, false));

  receive_range(25, 30);
  receive_range(900, 905);
  collect_acks();
  EXPECT_THAT(truncation_flags, ElementsAre(false));
  ASSERT_EQ(range_begins.size(), 32);
  EXPECT_EQ(range_begins.front(), 20);
  EXPECT_EQ(range_begins.back(), 900);
}

TEST_F(StreamReceiverTest, ReordersAndDiscardsDuplicates) {
  receive_range(25, 40);
  receive_range(12, 30);
  EXPECT_THAT(read_records(), IsEmpty());
  receive_range(0, 15);
  EXPECT_THAT(read_records(), ElementsAre(0, 1, 2, 3));
  receive_range(0, 40);
  EXPECT_THAT(read_records(), IsEmpty());
}

TEST_F(StreamReceiverTest, DeliversWholeRecordsHeldAboveASkippedGap) {
  receive_range(0, 15);
  receive_range(27, 55);
  receive_range(70, 80);
  EXPECT_THAT(read_records(), ElementsAre(0));
  receiver.skip_gap(70);
  EXPECT_THAT(read_records(), ElementsAre(3, 4));
  receiver.skip_gap(70);
  EXPECT_THAT(read_records(), ElementsAre(7));
}

TEST_F(StreamReceiverTest, DiscardsBytesAboveTheWindow) {
  receive_range(1000, 1010);
  EXPECT_EQ(allocator.get_used_page_count(), 0);
}

}  // namespace
}  // namespace zinnia::stream_receiver_test
