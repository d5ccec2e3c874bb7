#include "node/section_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

namespace zinnia::section_queue_test {
namespace {

// Checks the order and the bytes of each slice's sections. The session ID names the slice.
class SectionQueueTest : public testing::Test {
 protected:
  void push_section(SliceId slice_id, size_t size) {
    ByteVector messages(size);
    std::ranges::generate(messages, [&] { return static_cast<uint8_t>(random_()); });
    expected_sections_[slice_id].push_back(messages);
    queue_.push_section(slice_id, {{}, slice_id}, messages,
                        std::bind_front(&SectionQueueTest::check_section, this));
  }

  SliceId pop_entry() {
    const SliceId slice_id = queue_.get_entries().front().slice_id;
    queue_.pop_entry(std::bind_front(&SectionQueueTest::check_section, this));
    EXPECT_TRUE(expected_sections_[slice_id].empty());
    EXPECT_FALSE(queue_.has_slice(slice_id));
    return slice_id;
  }

  void check_section(const SectionOrigin& origin, Bytes messages) {
    std::deque<ByteVector>& expected = expected_sections_[origin.session_id];
    ASSERT_FALSE(expected.empty());
    EXPECT_TRUE(std::ranges::equal(messages, expected.front()));
    expected.pop_front();
  }

  std::mt19937 random_{1};
  std::map<SliceId, std::deque<ByteVector>> expected_sections_;
  HeapPageAllocator allocator_;
  SectionQueue queue_{allocator_};
};

TEST_F(SectionQueueTest, ReturnsSlicesInTheOrderOfTheirFirstSectionsAndFreesTheirBytes) {
  std::deque<SliceId> expected_ids;
  for (int step = 0; step < 10'000 || !expected_ids.empty(); ++step) {
    if (step < 10'000 && (random_() % 4 != 0 || expected_ids.empty())) {
      const SliceId slice_id = 1 + random_() % 20;
      if (std::ranges::count(expected_ids, slice_id) == 0) {
        expected_ids.push_back(slice_id);
      }
      push_section(slice_id, random_() % 1400);
      ASSERT_TRUE(queue_.has_slice(slice_id));
    } else {
      ASSERT_EQ(pop_entry(), expected_ids.front());
      expected_ids.pop_front();
    }
    ASSERT_LE(allocator_.get_used_page_count(), 3);
  }
  EXPECT_TRUE(queue_.is_empty());
  EXPECT_EQ(allocator_.get_used_page_count(), 0);
}

TEST_F(SectionQueueTest, PassesOnAFloodWithoutStoringItOrDisturbingOtherSlices) {
  push_section(1, 100);
  for (int index = 0; index < 1000; ++index) {
    push_section(2, 1000);
  }
  EXPECT_TRUE(expected_sections_[2].empty());
  push_section(1, 0);
  EXPECT_EQ(expected_sections_[1].size(), 2);
  EXPECT_EQ(allocator_.get_used_page_count(), 1);
  EXPECT_EQ(pop_entry(), 1);
  EXPECT_EQ(pop_entry(), 2);
  push_section(2, 1000);
  EXPECT_EQ(expected_sections_[2].size(), 1);
}

}  // namespace
}  // namespace zinnia::section_queue_test
