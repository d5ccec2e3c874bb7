#include "reconciler/requests/receipts.h"

#include <gtest/gtest.h>

namespace zinnia::reconciler::receipts_test {
namespace {

TEST(Receipts, FirstAttemptsDisplaceOnlyTheOldestOfTheirOwnKind) {
  constexpr size_t kLimit = 3;
  ClusterState state;
  int64_t revision = 0;
  const auto commit_receipt = [&](const RequestOrigin& origin) {
    Step step(state, {}, 0, 0);
    add_receipt(step, origin, kLimit);
    EXPECT_EQ(step.comparisons.size(), 1);
    ++revision;
    for (const auto& [key, record] : step.writes) {
      state.store.update_record(key, record, revision);
    }
  };
  commit_receipt({.key = "retry", .is_retry = true});
  for (size_t age = 9; age > 0; --age) {
    commit_receipt({.key = std::to_string(age)});
  }
  for (size_t age = 9; age > 0; --age) {
    EXPECT_EQ(find_receipt(state.store, {.key = std::to_string(age)}) != nullptr, age <= kLimit);
  }
  EXPECT_NE(find_receipt(state.store, {.key = "retry"}), nullptr);
}

}  // namespace
}  // namespace zinnia::reconciler::receipts_test
