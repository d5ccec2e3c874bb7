// Noise must not cut a sender below its demand on a link with room, and a full link keeps a short
// queue. The streams send 300 Mbit/s over 40 ms and 3 Gbit/s, unless a test says otherwise.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "link/path_experiment.h"

namespace zinnia::noisy_path_test {
namespace {

PathResults expect_full_rate(PathConditions conditions, double max_p99_delay_ms) {
  conditions.duration = 6s;
  const PathResults results = run_path_experiment(conditions);
  EXPECT_GT(results.bits_per_s, 0.95 * conditions.bits_per_s);
  EXPECT_LT(results.p99_delay_ms, max_p99_delay_ms);
  return results;
}

// MOV-1600
TEST(NoisyPath, SuddenRateOnALongPathTakesFewRoundTrips) {
  expect_full_rate({.rtt = 120ms, .bits_per_s = 504e6, .initial_share = 0.07}, 450);
}

// MOV-1602
TEST(NoisyPath, StallingSenderKeepsItsRate) {
  expect_full_rate({.loss_ratio = 0.003, .max_sender_stall = 50ms, .mean_run_duration = 4ms}, 300);
}

// MOV-1603, and the next five.
TEST(NoisyPath, AbruptDriftIsNoQueue) {
  expect_full_rate({.loss_ratio = 0.003, .max_drift = 20ms}, 300);
}

TEST(NoisyPath, GradualDriftIsNoQueue) {
  expect_full_rate(
      {.loss_ratio = 0.003, .max_drift = 30ms, .drift_interval = 500ms, .max_drift_slope = 0.05},
      400);
}

TEST(NoisyPath, LongerRouteIsNoQueue) { expect_full_rate({.added_delay = 30ms}, 200); }

// A link retains packets for 500 ms, and the RTT is a part of that.
TEST(NoisyPath, RttThatTriplesAtOnceOverflowsNoRetention) {
  for (const uint64_t seed : {1, 2, 3}) {
    const PathResults results = expect_full_rate({.loss_ratio = 0.003,
                                                  .max_drift = 25ms,
                                                  .drift_interval = 100ms,
                                                  .added_delay = 45ms,
                                                  .is_drift_reordering = true,
                                                  .seed = seed},
                                                 300);
    EXPECT_LT(results.max_delay_ms, 400) << "seed " << seed;
  }
  expect_full_rate({.added_forward_delay = 100ms}, 400);
}

TEST(NoisyPath, KnownBugAFastGradualDriftOverflowsTheRetention) {
  double max_delay_ms = 0;
  for (uint64_t seed = 1; seed <= 7 && max_delay_ms < 500; ++seed) {
    max_delay_ms = run_path_experiment({.loss_ratio = 0.003,
                                        .max_drift = 50ms,
                                        .drift_interval = 300ms,
                                        .max_drift_slope = 0.5,
                                        .seed = seed})
                       .max_delay_ms;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_delay_ms, 500) << "MOV-1603", "MOV-1603");
}

TEST(NoisyPath, ReorderingCausesFewRepairs) {
  EXPECT_LT(expect_full_rate({.jitter = 20ms}, 300).retransmitted_share, 0.05);
}

TEST(NoisyPath, BurstsOfLossCostOnlyTheirRepairs) {
  expect_full_rate({.loss_ratio = 0.01, .loss_burst_length = 44}, 115);
}

TEST(FullLink, KeepsAShortQueueInADeepBuffer) {
  for (const int sender_count : {1, 4}) {
    const PathResults results = run_path_experiment({.link_bits_per_s = 300e6,
                                                     .queue_limit = 500ms,
                                                     .bits_per_s = 450e6 / sender_count,
                                                     .neighbor_count = sender_count - 1,
                                                     .neighbor_bits_per_s = 450e6 / sender_count,
                                                     .settling_duration = 4s,
                                                     .duration = 6s});
    EXPECT_GT(results.total_bits_per_s, 270e6) << sender_count << " senders";
    EXPECT_LT(results.median_queue_ms, 25) << sender_count << " senders";
    EXPECT_EQ(results.overflow_share, 0) << sender_count << " senders";
  }
}

PathResults measure_four_backlogs(Duration rtt, double link_bits_per_s, Duration max_drift) {
  const PathResults results = run_path_experiment({.rtt = rtt,
                                                   .link_bits_per_s = link_bits_per_s,
                                                   .queue_limit = 500ms,
                                                   .bits_per_s = 1.5 * link_bits_per_s / 4,
                                                   .neighbor_count = 3,
                                                   .neighbor_bits_per_s = 1.5 * link_bits_per_s / 4,
                                                   .max_drift = max_drift,
                                                   .settling_duration = 4s});
  EXPECT_GT(results.total_bits_per_s, 0.9 * link_bits_per_s);
  return results;
}

// Senders that raised their estimates of the noise above each other's kept over 230 ms.
TEST(FullLink, BackloggedSendersBoundTheirToleranceOfDrift) {
  EXPECT_LT(measure_four_backlogs(40ms, 300e6, 20ms).median_queue_ms, 120);
}

TEST(FullLink, KnownBugSendersAtTheirLeastWindowTakeTheQueueForTheirBase) {
  const PathResults results = measure_four_backlogs(10ms, 100e6, {});
  EXPECT_LT(results.median_queue_ms, 100);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(results.median_queue_ms, 25) << "MOV-1700", "MOV-1700");
}

}  // namespace
}  // namespace zinnia::noisy_path_test
