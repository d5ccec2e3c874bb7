// A stream keeps its committed rate on a full link, unless the link cannot carry it.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "link/path_experiment.h"

namespace zinnia::committed_rate_test {
namespace {

// 65 Mbit/s, beside backlogs on 100 Mbit/s.
PathConditions create_contended_link(int neighbor_count) {
  return {.rtt = 10ms,
          .link_bits_per_s = 100e6,
          .bits_per_s = 65e6,
          .committed_bits_per_s = 70e6 * 9 / 8,
          .neighbor_count = neighbor_count,
          .neighbor_bits_per_s = 120e6 / neighbor_count,
          .duration = 6s};
}

TEST(CommittedRate, HoldsBesideBacklogs) {
  for (const int neighbor_count : {1, 3}) {
    SCOPED_TRACE(neighbor_count);
    PathConditions conditions = create_contended_link(neighbor_count);
    const PathResults results = run_path_experiment(conditions);
    EXPECT_GT(results.bits_per_s, 63e6);
    EXPECT_LT(results.max_delay_ms, 500);
    EXPECT_GT(results.total_bits_per_s, 85e6);
    conditions.committed_bits_per_s = 0;
    EXPECT_LT(run_path_experiment(conditions).bits_per_s, 58e6);
  }
}

TEST(CommittedRate, ExemptsNoByteBeyondIt) {
  PathConditions conditions = create_contended_link(3);
  conditions.committed_bits_per_s = 20e6;
  const PathResults results = run_path_experiment(conditions);
  EXPECT_GT(results.bits_per_s, 20e6);
  EXPECT_LT(results.bits_per_s, 55e6);
}

TEST(CommittedRate, IsNoLimitOnALinkWithRoom) {
  const PathResults results = run_path_experiment({.committed_bits_per_s = 20e6, .duration = 2s});
  EXPECT_GT(results.bits_per_s, 295e6);
  EXPECT_LT(results.p99_delay_ms, 25);
}

// Without a commitment, this drift is indistinguishable from a queue.
TEST(CommittedRate, IgnoresAFastGradualDrift) {
  for (const uint64_t seed : {1, 2, 3}) {
    const PathResults results = run_path_experiment({.committed_bits_per_s = 300e6 * 9 / 8,
                                                     .max_drift = 50ms,
                                                     .drift_interval = 300ms,
                                                     .max_drift_slope = 0.5,
                                                     .duration = 4s,
                                                     .seed = seed});
    EXPECT_LT(results.max_delay_ms, 75) << "seed " << seed;
  }
}

TEST(CommittedRate, IsSuspendedOnALinkThatCannotCarryIt) {
  const PathResults results = run_path_experiment({.rtt = 10ms,
                                                   .link_bits_per_s = 30e6,
                                                   .bits_per_s = 65e6,
                                                   .committed_bits_per_s = 70e6 * 9 / 8,
                                                   .duration = 12s});
  EXPECT_GT(results.bits_per_s, 25e6);
  EXPECT_LT(results.overflow_share, 0.4);
}

TEST(CommittedRate, KnownBugWaitsInTheQueueOfBacklogs) {
  const double p99_delay_ms = run_path_experiment(create_contended_link(3)).p99_delay_ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(p99_delay_ms, 30) << "MOV-1780", "MOV-1780");
}

TEST(CommittedRate, KnownBugFailsBesideTwentyBacklogs) {
  const double bits_per_s = run_path_experiment(create_contended_link(20)).bits_per_s;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(bits_per_s, 63e6) << "MOV-1780", "MOV-1780");
}

}  // namespace
}  // namespace zinnia::committed_rate_test
