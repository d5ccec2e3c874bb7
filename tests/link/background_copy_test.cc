// A snapshot's congestion control at a simulated bottleneck that other traffic shares.

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>
#include <utility>

#include "tunnel/congestion/background_control.h"

namespace zinnia::background_copy_test {
namespace {

constexpr uint64_t kSegmentSize = 1400;
constexpr Duration kStep = 50us;
constexpr Duration kMaxStall = 4ms;
constexpr Duration kCopyDuration = 5s;
constexpr uint64_t kSmallCopySize = 20'000'000;

struct Path {
  Duration rtt;
  // The other traffic's share of the link.
  double utilization;
  double bytes_per_s = 300e6 / 8;
  // Of the receiver, for up to kMaxStall each.
  double stalls_per_s = 0;
};

struct CopyResult {
  // The largest p99 of the other traffic's queueing delay in any second.
  Duration worst_p99{};
  // Of the capacity that the other traffic leaves.
  double used_share = 0;
  // Until the window has first reached 64 KiB.
  Duration start_duration = kCopyDuration;
  // Until the copy has delivered kSmallCopySize.
  Duration small_copy_duration = kCopyDuration;
};

CopyResult simulate_copy(const Path& path) {
  struct Transmission {
    Time send_time;
    Time ack_time;
    uint64_t size;
  };
  RttEstimator rtt;
  rtt.add_sample(path.rtt, {}, {});
  BackgroundControl control(rtt);
  std::mt19937 random(1);
  std::poisson_distribution<uint64_t> draw_segment_count(path.utilization * path.bytes_per_s *
                                                         (kStep / 1.0s) / kSegmentSize);
  std::deque<Transmission> transmissions;
  std::vector<Duration> delays;
  uint64_t bytes_in_flight = 0;
  uint64_t delivered_bytes = 0;
  Time idle_time{};
  std::mt19937 stall_random(2);
  Time stall_end{};
  CopyResult result;
  for (Time now{}; now < kCopyDuration; now += kStep) {
    const auto enqueue_bytes = [&](uint64_t size) {
      return idle_time = std::max(idle_time, now) +
                         std::chrono::duration_cast<Duration>(size * 1.0s / path.bytes_per_s);
    };
    if (std::bernoulli_distribution(path.stalls_per_s * (kStep / 1.0s))(stall_random)) {
      stall_end = now + Duration(stall_random() % kMaxStall.count());
    }
    for (; now >= stall_end && !transmissions.empty() && transmissions[0].ack_time <= now;
         transmissions.pop_front()) {
      rtt.add_sample(now - transmissions[0].send_time, {}, now);
      control.handle_delivery({transmissions[0].size, now - transmissions[0].send_time,
                               2 * bytes_in_flight >= control.get_window()},
                              now);
      bytes_in_flight -= transmissions[0].size;
      delivered_bytes += transmissions[0].size;
    }
    if (control.get_window() >= 64 << 10) {
      result.start_duration = std::min(result.start_duration, now);
    }
    if (delivered_bytes >= kSmallCopySize) {
      result.small_copy_duration = std::min(result.small_copy_duration, now);
    }
    if (now >= control.get_next_send_time()) {
      uint64_t size = 0;
      while (size < control.get_burst_size() && bytes_in_flight + size < control.get_window()) {
        size += kSegmentSize;
      }
      if (size > 0) {
        transmissions.push_back({now, enqueue_bytes(size) + path.rtt, size});
      }
      bytes_in_flight += size;
      control.handle_transmission(size, now);
    }
    delays.push_back(enqueue_bytes(draw_segment_count(random) * kSegmentSize) - now);
    if (std::ssize(delays) == 1s / kStep) {
      std::ranges::sort(delays);
      result.worst_p99 = std::max(result.worst_p99, delays[delays.size() * 99 / 100]);
      delays.clear();
    }
  }
  result.used_share = static_cast<double>(delivered_bytes) /
                      ((1 - path.utilization) * path.bytes_per_s * (kCopyDuration / 1.0s));
  return result;
}

TEST(BackgroundCopyTest, AddsUnderTwoMillisecondsAtABottleneck) {
  for (const Duration rtt : {2ms, 10ms, 20ms, 60ms}) {
    for (const double utilization : {0.1, 0.3, 0.5}) {
      const CopyResult result = simulate_copy({rtt, utilization});
      SCOPED_TRACE(testing::Message() << "RTT " << rtt / 1ms << " ms, utilization " << utilization);
      EXPECT_LT(result.worst_p99 / 1us, 2000);
      // The window of the longest path is still growing at the end.
      EXPECT_GT(result.used_share, rtt < 60ms ? 0.75 : 0.15);
    }
  }
}

// If each late sample counted as a queue, the copy would use half of the free capacity.
TEST(BackgroundCopyTest, StallsOfTheReceiverDoNotCountAsAQueue) {
  const CopyResult result = simulate_copy({.rtt = 20ms, .utilization = 0.5, .stalls_per_s = 80});
  EXPECT_LT(result.worst_p99 / 1us, 2000);
  EXPECT_GT(result.used_share, 0.75);
}

// Growth by a share of the window alone needs 64 round trips.
TEST(BackgroundCopyTest, ReachesTheRateOfAFastLinkInFewRoundTrips) {
  for (const Duration rtt : {10ms, 20ms, 60ms}) {
    for (const double utilization : {0.1, 0.5}) {
      const CopyResult result = simulate_copy({rtt, utilization, 2e9 / 8});
      SCOPED_TRACE(testing::Message() << "RTT " << rtt / 1ms << " ms, utilization " << utilization);
      EXPECT_LT(result.worst_p99 / 1us, 2000);
      EXPECT_LT(result.start_duration / rtt, 10);
      EXPECT_LT((result.small_copy_duration - result.start_duration) / rtt, 32);
    }
  }
}

}  // namespace
}  // namespace zinnia::background_copy_test
