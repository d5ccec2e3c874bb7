#include "replication/transfer_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace zinnia::transfer_pacer_test {
namespace {

// The approximate costs at the primary of a firewall and a NAT.
constexpr Duration kPacketCost = 900ns;
constexpr Duration kFunctionCost = 600ns;
constexpr Duration kEntryCost = 25ns;
constexpr int64_t kMaxTurnPacketCount = 1ms / kFunctionCost;

struct ScanResult {
  Duration duration;
  // The wait of the oldest packet at the end of the scan.
  Duration backlog;
};

// Scans 20 million entries on a modelled thread that starts with one second of unread packets.
ScanResult run_scan(Duration packet_interval) {
  Time now{};
  Time next_arrival = -1s;
  for (uint64_t entry_count = 0; entry_count < 20'000'000;) {
    const int64_t packet_count =
        std::clamp<int64_t>((now - next_arrival) / packet_interval, 0, kMaxTurnPacketCount);
    const auto step_entry_count = static_cast<int64_t>(
        TransferPacer::count_steps(packet_count * kFunctionCost) * TransferPacer::kEntriesPerStep);
    next_arrival += packet_count * packet_interval;
    now += packet_count * kPacketCost + step_entry_count * kEntryCost;
    entry_count += step_entry_count;
  }
  return {now, now - next_arrival};
}

// Returns the bytes that the scan sends in one second to a target that commits after `delay`.
uint64_t measure_rate(Duration delay) {
  TransferPacer pacer;
  for (Time now{}; now < 1s; now += delay) {
    pacer.record_commit(pacer.get_scanned_byte_count(), now);
    const uint64_t room = pacer.count_room();
    pacer.record_scan(room, pacer.get_scanned_byte_count() + room, now);
    EXPECT_EQ(pacer.count_room(), 0);
  }
  return pacer.get_scanned_byte_count();
}

TEST(TransferPacer, ASourceAtThreeQuartersOfItsCapacityReducesABacklogDuringTheScan) {
  EXPECT_LT(run_scan(kPacketCost * 4 / 3).backlog, 700ms);
}

TEST(TransferPacer, ASaturatedSourceFinishesTheScanAndKeepsFourFifthsOfItsRate) {
  const ScanResult result = run_scan(kPacketCost);
  EXPECT_LT(result.duration, 5s);
  EXPECT_LT(result.backlog - 1s, result.duration / 5);
}

TEST(TransferPacer, AFullQueueLeavesTheTransferOnlyShortTurns) {
  EXPECT_EQ(TransferPacer::count_steps(1ms, /*has_full_queue=*/true), 0);
  EXPECT_EQ(TransferPacer::count_steps(0ms, /*has_full_queue=*/true), 1);
}

// Returns when the pacer asks for an abort, if the queue is full from 1 s until `full_end`.
std::optional<Time> find_overload_time(Time saturation_start, Time full_end) {
  TransferPacer pacer;
  for (Time now{}; now < 10s; now += 1ms) {
    pacer.record_turn(now >= saturation_start, now >= 1s && now < full_end, now);
    if (pacer.causes_overload()) {
      return now;
    }
  }
  return std::nullopt;
}

TEST(TransferPacer, AQueueThatStaysFullAbortsATransferThatHasSaturatedItsShard) {
  EXPECT_EQ(find_overload_time(500ms, kNever), 2500ms);
}

TEST(TransferPacer, NoAbortIfYieldingSufficesOrTheTransferIsNotTheCause) {
  // The notice outlasts the full queue by 1 s.
  EXPECT_EQ(find_overload_time(500ms, 2200ms), std::nullopt);
  EXPECT_EQ(find_overload_time(0s, kNever), std::nullopt);
  EXPECT_EQ(find_overload_time(kNever, kNever), std::nullopt);
}

TEST(TransferPacer, APreemptedTurnHasFewSteps) { EXPECT_LE(TransferPacer::count_steps(1s), 10); }

TEST(TransferPacer, DistantReplicasDoNotSlowTheScanInProportion) {
  EXPECT_GT(measure_rate(500us), 250'000'000);
  EXPECT_GT(measure_rate(20ms), 32'000'000);
}

TEST(TransferPacer, AStalledTargetReceivesAtMostOneMebibyteAfterwards) {
  TransferPacer pacer;
  pacer.record_scan(1, 1, Time{});
  pacer.record_commit(1, 10s);
  EXPECT_LE(pacer.count_room(), 1 << 20);
}

}  // namespace
}  // namespace zinnia::transfer_pacer_test
