#include "stream/sparse_queue.h"

#include <gtest/gtest.h>

#include <random>

namespace zinnia::sparse_queue_test {
namespace {

// Not a divisor of the page size.
constexpr uint64_t kBlockSize = 5000;

// Compares a queue with one flag for each block of the stream.
class SparseQueueTest : public testing::TestWithParam<uint32_t> {
 protected:
  void apply_random_operation() {
    const uint64_t index = first_index + random() % (is_known.size() - first_index + 10);
    const uint32_t operation = random() % 10;
    if (operation == 0) {
      queue.trim(index * kBlockSize);
      first_index = std::min(index, is_known.size());
    } else if (operation == 1) {
      is_known.resize(std::min(index, is_known.size()));
      queue.truncate(is_known.size() * kBlockSize);
    } else if (operation < 5) {
      queue.extend(index * kBlockSize);
      is_known.resize(std::max(index, is_known.size()));
    } else {
      fill_blocks(index - std::min<uint64_t>(index, random() % 4), index + 1);
    }
  }

  void fill_blocks(uint64_t begin, uint64_t end) {
    ByteVector bytes;
    is_known.resize(std::max(end, is_known.size()));
    for (uint64_t index = begin; index < end; ++index) {
      append_bytes(bytes, ByteVector(kBlockSize, index));
      is_known[index] = true;
    }
    queue.fill(begin * kBlockSize, bytes);
  }

  uint64_t find_block(uint64_t index, bool expected) const {
    while (index < is_known.size() && is_known[index] != expected) {
      ++index;
    }
    return index;
  }

  void check_block(uint64_t index) const {
    const uint64_t offset = index * kBlockSize;
    ASSERT_EQ(queue.overlaps_hole({offset, offset + kBlockSize}), !is_known[index]);
    const uint64_t known_index = find_block(index, true);
    ASSERT_EQ(queue.find_known_range(offset),
              (ByteRange{known_index * kBlockSize, find_block(known_index, false) * kBlockSize}));
    if (is_known[index]) {
      ByteVector block(kBlockSize);
      queue.get_bytes().read(offset, block);
      ASSERT_EQ(block, ByteVector(kBlockSize, index));
    }
  }

  std::mt19937 random{GetParam()};
  HeapPageAllocator allocator;
  SparseQueue queue{allocator, 0};
  uint64_t first_index = 0;
  std::vector<bool> is_known;
};

TEST_P(SparseQueueTest, MatchesAModelUnderRandomOperations) {
  for (int step = 0; step < 2000; ++step) {
    apply_random_operation();
    ASSERT_EQ(queue.get_begin(), first_index * kBlockSize);
    ASSERT_EQ(queue.get_end(), is_known.size() * kBlockSize);
    for (uint64_t index = first_index; index < is_known.size(); ++index) {
      ASSERT_NO_FATAL_FAILURE(check_block(index)) << "step " << step << ", block " << index;
    }
  }
  queue.trim(UINT64_MAX);
  EXPECT_TRUE(queue.get_holes().empty());
  EXPECT_LE(allocator.get_used_page_count(), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SparseQueueTest, testing::Range(0U, 3U));

}  // namespace
}  // namespace zinnia::sparse_queue_test
