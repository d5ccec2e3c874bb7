#include "lab/concurrency.h"

#include <gmock/gmock.h>

#include <latch>
#include <vector>

namespace zinnia::lab::concurrency_test {
namespace {

TEST(ConcurrencyTest, RunsEachTaskOnceOnAllThreads) {
  std::vector<int> call_counts(100);
  std::latch started_threads(4);
  const auto run_task = [&](size_t index) {
    if (index < 4) {
      started_threads.arrive_and_wait();
    }
    ++call_counts[index];
    return absl::OkStatus();
  };
  EXPECT_EQ(run_concurrently(call_counts.size(), 4, run_task), absl::OkStatus());
  EXPECT_THAT(call_counts, testing::Each(1));
}

TEST(ConcurrencyTest, StartsNoTaskAfterAnError) {
  std::vector<size_t> indexes;
  const auto run_task = [&](size_t index) {
    indexes.push_back(index);
    return index == 2 ? absl::NotFoundError("task 2") : absl::OkStatus();
  };
  EXPECT_EQ(run_concurrently(10, 1, run_task), absl::NotFoundError("task 2"));
  EXPECT_THAT(indexes, testing::ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace zinnia::lab::concurrency_test
