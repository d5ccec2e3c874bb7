#include "base/inline_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace zinnia::inline_queue_test {
namespace {

TEST(InlineQueue, MatchesADequeAfterRandomChanges) {
  std::mt19937 random(1);
  InlineQueue<int, 2> queue;
  std::deque<int> expected;
  for (int step = 0; step < 20'000; ++step) {
    const auto choice = random() % 100;
    if (choice < 50 || expected.empty()) {
      queue.push_back(step);
      expected.push_back(step);
    } else if (choice < 90) {
      queue.pop_front();
      expected.pop_front();
    } else if (choice < 98) {
      queue.pop_back();
      expected.pop_back();
    } else {
      const size_t count = random() % (2 * expected.size());
      queue.resize(count);
      expected.resize(count);
    }
    ASSERT_EQ(queue.empty(), expected.empty());
    ASSERT_TRUE(std::ranges::equal(queue, expected)) << "step " << step;
  }
}

TEST(InlineQueue, StorageFollowsTheLengthAndNotTheNumberOfPushes) {
  InlineQueue<int, 2> queue;
  queue.resize(5000);
  for (int step = 0; step < 100'000; ++step) {
    queue.push_back(step);
    queue.pop_front();
  }
  EXPECT_LE(queue.capacity(), 4 * queue.size());
  queue.clear();
  EXPECT_EQ(queue.capacity(), 2);
}

}  // namespace
}  // namespace zinnia::inline_queue_test
