#include "stream/byte_queue.h"

#include <gtest/gtest.h>

#include <deque>

#include <random>

namespace zinnia::byte_queue_test {
namespace {

TEST(ByteQueue, ReturnsRecordsAcrossPagesAndFreesEveryPage) {
  std::mt19937 random(1);
  HeapPageAllocator allocator;
  ByteQueue queue(allocator, kPageSize - 2);
  std::deque<ByteVector> expected;
  for (int step = 0; step < 5000 || !expected.empty(); ++step) {
    if (step < 5000 && (expected.empty() || random() % 2 == 0)) {
      queue.append_record(expected.emplace_back(1 + random() % 9000, static_cast<uint8_t>(step)));
      continue;
    }
    const uint64_t size = queue.read_record_size(queue.get_begin());
    ByteVector body(size - kRecordHeaderSize);
    queue.read(queue.get_begin() + kRecordHeaderSize, body);
    ASSERT_EQ(body, expected.front());
    expected.pop_front();
    queue.trim(queue.get_begin() + size);
  }
  EXPECT_EQ(allocator.get_used_page_count(), 0);
}

TEST(ByteQueue, HoldsNoPagesForAGap) {
  HeapPageAllocator allocator;
  ByteQueue queue(allocator, 0);
  queue.write(100 * kPageSize, view_string("x"));
  EXPECT_EQ(allocator.get_used_page_count(), 1);
  queue.truncate(0);
  EXPECT_EQ(allocator.get_used_page_count(), 0);
}

}  // namespace
}  // namespace zinnia::byte_queue_test
