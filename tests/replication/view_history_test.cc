#include "replication/view_history.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace zinnia::view_history_test {
namespace {

// A log of one-byte records, each of which is the term of its author.
struct ModelLog {
  void append_term(Term term, size_t record_count) {
    history.add_view({1, term}, records.size(), 0);
    records.insert(records.end(), record_count, term);
  }

  void truncate_records(size_t record_count) {
    records.resize(record_count);
    history.remove_views_after({1, records.back()});
  }

  std::vector<Term> records;
  ViewHistory history;
};

TEST(ViewHistory, FindsTheFirstRecordThatANewPrimaryLacks) {
  std::mt19937 random(1);
  for (int run = 0; run < 100; ++run) {
    std::vector<ModelLog> logs(1);
    logs[0].append_term(1, 5);
    for (Term term = 2; term <= ViewHistory::kMaxSize; ++term) {
      ModelLog primary = logs[random() % logs.size()];
      primary.truncate_records(1 + random() % primary.records.size());
      primary.append_term(term, 1 + random() % 9);
      for (const ModelLog& log : logs) {
        const auto end = std::ranges::mismatch(log.records, primary.records).in1;
        const LogPrefix expected{{1, *(end - 1)}, static_cast<uint64_t>(end - log.records.begin())};
        ASSERT_EQ(log.history.find_common_prefix(log.records.size(), primary.history.get_starts()),
                  expected);
      }
      logs.push_back(primary);
    }
  }
}

TEST(ViewHistory, SharesNothingWithALogThatHasForgottenItsViews) {
  ModelLog follower;
  follower.append_term(1, 1);
  ModelLog primary = follower;
  for (Term term = 2; term <= ViewHistory::kMaxSize + 1; ++term) {
    EXPECT_TRUE(follower.history.find_common_prefix(1, primary.history.get_starts()).has_value());
    primary.append_term(term, 1);
  }
  EXPECT_EQ(follower.history.find_common_prefix(1, primary.history.get_starts()), std::nullopt);
}

TEST(ViewHistory, KeepsAViewThatEndsAtTheBeginningOfTheLog) {
  ViewHistory history;
  history.add_view({1, 1}, 0, 0);
  history.add_view({1, 2}, 100, 100);
  EXPECT_EQ(ViewHistory::find_end(history.get_starts(), {1, 1}), 100);
  history.add_view({1, 3}, 200, 101);
  EXPECT_EQ(ViewHistory::find_end(history.get_starts(), {1, 1}), std::nullopt);
}

TEST(ViewHistory, InheritedPrefixOmitsViewsWithoutRecords) {
  ViewHistory history;
  history.add_view({1, 1}, 0, 0);
  EXPECT_EQ(history.get_inherited_prefix(), LogPrefix{});
  history.add_view({2, 0}, 100, 0);
  history.add_view({2, 1}, 100, 0);
  EXPECT_EQ(history.get_inherited_prefix(), (LogPrefix{{1, 1}, 100}));
}

}  // namespace
}  // namespace zinnia::view_history_test
