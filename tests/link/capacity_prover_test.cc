#include "tunnel/path/capacity_prover.h"

#include <gtest/gtest-spi.h>

#include "link/test_network.h"

namespace zinnia::capacity_prover_test {
namespace {

using enum CapacityVerdict::State;

constexpr double kMegabit = 125e3;

// The round-trip time in microseconds, and the demand in Mbit/s.
class CapacityProverTest : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  CapacityProverTest() {
    network.set_rtt(rtt);
    network.run_for(1s);
  }

  // Renews the demands of `endpoint_count` endpoints until they are proven, or the path has been
  // narrow for as long as a move waits. The proof and the demands then expire.
  CapacityVerdict run_proof(EndpointId endpoint_count = 1) {
    CapacityVerdict verdict;
    const Time start_time = network.now;
    for (Time end = start_time + 10s; verdict.state != kProven && network.now < end;) {
      for (EndpointId id = 1; id <= endpoint_count; ++id) {
        verdict = network[0].monitor.add_demand(
            {id, {}, {}, TestNetwork::get_address(1), static_cast<uint64_t>(demand), 0},
            network.now);
      }
      end = verdict.state == kNarrow ? std::min(end, network.now + 2s) : start_time + 10s;
      disturb_path();
      network.run_for(kStep);
      max_queueing_delay = std::max(max_queueing_delay, link.idle_time - network.now);
    }
    duration = network.now - start_time;
    network.run_for(3s);
    return verdict;
  }

  Duration compute_link_time(double byte_count) const {
    return std::chrono::duration_cast<Duration>(1.0s * byte_count / link.bytes_per_s);
  }

  // Each switch then runs only between two stalls.
  void start_stalls(Duration max_stall) {
    disturb_path = [this, max_stall, end_times = std::array<Time, 2>{}]() mutable {
      for (size_t index = 0; index < end_times.size(); ++index) {
        if (network.now > end_times[index]) {
          const Duration stall(network.random() % max_stall.count());
          network.pause_switch(index, stall);
          end_times[index] = network.now + stall;
        }
      }
    };
  }

  static constexpr Duration kStep = 250us;
  const Duration rtt = std::get<0>(GetParam()) * 1us;
  const double demand = std::get<1>(GetParam()) * kMegabit;
  TestNetwork network;
  TestNetwork::Direction& link = network.directions[0];
  PeerMonitor::Watch watch = network[0].watch_peer(1, 1);
  std::function<void()> disturb_path = [] {};
  Duration duration{};
  Duration max_queueing_delay{};
};

TEST_P(CapacityProverTest, ProvesAWidePathInAFewRoundTrips) {
  EXPECT_EQ(run_proof().state, kProven);
  EXPECT_LT(duration / 1ms, (40ms + 10 * rtt) / 1ms);
}

TEST_P(CapacityProverTest, MeasuresANarrowLinkWithoutFillingItsQueue) {
  for (const double share : {0.2, 0.5, 0.9}) {
    link.bytes_per_s = share * demand;
    const CapacityVerdict verdict = run_proof();
    EXPECT_EQ(verdict.state, kNarrow);
    EXPECT_NEAR(verdict.measured_bytes_per_s, link.bytes_per_s, link.bytes_per_s / 20);
  }
  EXPECT_LE(max_queueing_delay / 1ms, 10);
}

// The traffic of the former path takes 80% of the same link.
TEST_P(CapacityProverTest, ProvesALinkThatTheSliceAlreadyUses) {
  link.bytes_per_s = demand / 0.8;
  disturb_path = [&] { link.idle_time = std::max(link.idle_time, network.now) + kStep * 4 / 5; };
  EXPECT_EQ(run_proof().state, kProven);
  EXPECT_LE(max_queueing_delay / 1ms, 4);
}

TEST_P(CapacityProverTest, JudgesALinkDespiteJitter) {
  link.jitter = 2ms;
  for (int index = 0; index < 20; ++index) {
    link.bytes_per_s = index % 2 == 0 ? 2 * demand : demand / 2;
    EXPECT_EQ(run_proof().state, index % 2 == 0 ? kProven : kNarrow) << index;
  }
  EXPECT_LE(max_queueing_delay / 1ms, 12);
}

TEST_P(CapacityProverTest, AddsTheDemandsOfConcurrentMoves) {
  link.bytes_per_s = 1.5 * demand;
  EXPECT_EQ(run_proof(1).state, kProven);
  EXPECT_EQ(run_proof(2).state, kNarrow);
}

TEST_P(CapacityProverTest, EmptiesTheTokenBucketOfAShaper) {
  link.bytes_per_s = demand / 2;
  for (const double bucket_size : {2e3, 4e3, 16e3, 100e3}) {
    link.bucket_depth = compute_link_time(bucket_size);
    EXPECT_EQ(run_proof().state, kNarrow) << bucket_size;
  }
  link.bytes_per_s = 1.25 * demand;
  EXPECT_EQ(run_proof().state, kProven);
}

TEST_P(CapacityProverTest, FindsAPolicer) {
  link.is_policer = true;
  link.bytes_per_s = demand / 2;
  link.queue_limit = compute_link_time(32e3);
  EXPECT_EQ(run_proof().state, kNarrow);
  link.bytes_per_s = 1.25 * demand;
  EXPECT_EQ(run_proof().state, kProven);
}

TEST_P(CapacityProverTest, ProvesAWidePathDespiteLossAndJitter) {
  network.set_loss(0.15);
  link.jitter = 10ms;
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(run_proof().state, kProven) << index;
  }
}

TEST_P(CapacityProverTest, ProvesAWidePathBetweenStalledSwitches) {
  for (const Duration max_stall : {2ms, 20ms}) {
    start_stalls(max_stall);
    for (int index = 0; index < 20; ++index) {
      EXPECT_EQ(run_proof().state, kProven) << max_stall / 1ms << " ms, run " << index;
    }
  }
}

// Longer stalls can hide the largest load.
TEST_P(CapacityProverTest, FindsANarrowLinkBetweenStalledSwitches) {
  link.bytes_per_s = demand / 3;
  start_stalls(std::min<Duration>(20ms, compute_link_time(100e3)));
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(run_proof().state, kNarrow) << index;
  }
}

// MOV-832: the sender is preempted after it has read its clock, and the bucket refills meanwhile.
TEST_P(CapacityProverTest, FindsAShaperBehindASenderThatStallsInItsSends) {
  link.bytes_per_s = demand * 2 / 3;
  link.bucket_depth = compute_link_time(16e3);
  network.filter = [&](size_t from, size_t, Bytes) {
    network.now += from == 0 && network.random() % 8 == 0 ? 2ms : 0ms;
    return true;
  };
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(run_proof().state, kNarrow) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Paths, CapacityProverTest,
                         testing::Values(std::tuple{100, 20}, std::tuple{100, 1000},
                                         std::tuple{40'000, 20}, std::tuple{40'000, 200}));

// The link has two thirds of the demand, and the receiver is paused for half of the time.
class StalledReceiverTest : public CapacityProverTest {
 protected:
  int count_false_proofs() {
    constexpr Duration kMaxStall = 100ms;
    link.bytes_per_s = demand * 2 / 3;
    disturb_path = [&, next_stall_time = Time{}]() mutable {
      if (network.now > next_stall_time) {
        const Duration stall(network.random() % kMaxStall.count());
        network.pause_switch(1, stall);
        next_stall_time = network.now + 2 * stall;
      }
    };
    int proof_count = 0;
    for (int index = 0; index < 10; ++index) {
      proof_count += run_proof().state == kProven ? 1 : 0;
    }
    return proof_count;
  }
};

// MOV-832
TEST_P(StalledReceiverTest, FindsANarrowLink) { EXPECT_EQ(count_false_proofs(), 0); }

// MOV-861
TEST_P(StalledReceiverTest, KnownBugProvesANarrowLinkIfTheStallPrecedesTheKernel) {
  network.are_arrivals_stalled = true;
  const int proof_count = count_false_proofs();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(proof_count, 0) << "MOV-861", "MOV-861");
}

INSTANTIATE_TEST_SUITE_P(Paths, StalledReceiverTest,
                         testing::Values(std::tuple{100, 1000}, std::tuple{40'000, 200}));

}  // namespace
}  // namespace zinnia::capacity_prover_test
