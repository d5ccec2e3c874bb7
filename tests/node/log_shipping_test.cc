#include <gtest/gtest.h>

#include "node/test_fabric.h"

namespace zinnia::log_shipping_test {
namespace {

// Runs for `duration` and returns the number of datagrams from the primary to each node.
std::array<size_t, TestFabric::kNodeCount> count_datagrams(TestFabric& fabric, Duration duration) {
  std::array<size_t, TestFabric::kNodeCount> counts{};
  fabric.filter = [&](size_t from, size_t to, Bytes /*datagram*/) {
    counts.at(to) += from == 1 ? 1 : 0;
    return true;
  };
  fabric.run_for(duration);
  fabric.filter = nullptr;
  return counts;
}

// Returns the backup that gets the most datagrams.
size_t find_fastest_backup(TestFabric& fabric) {
  const auto counts = count_datagrams(fabric, 10ms);
  return counts[2] > counts[3] ? 2 : 3;
}

// Runs for `duration` and returns the longest delay of a packet, rounded up to packet intervals.
Duration measure_max_delay(TestFabric& fabric, Duration duration) {
  size_t max_backlog = 0;
  for (Duration elapsed{}; elapsed < duration; elapsed += fabric.packet_interval) {
    fabric.run_for(fabric.packet_interval);
    max_backlog = std::max(max_backlog, fabric.sent_count - fabric.delivered.size());
  }
  return static_cast<int64_t>(max_backlog) * fabric.packet_interval;
}

TEST(HedgedLog, TheSlowerBackupGetsFewDatagramsAndLagsByAMillisecond) {
  TestFabric fabric;
  fabric.run_for(10ms);
  const auto counts = count_datagrams(fabric, 100ms);
  EXPECT_GE(std::max(counts[2], counts[3]), 100ms / fabric.packet_interval);
  EXPECT_LT(std::min(counts[2], counts[3]), std::max(counts[2], counts[3]) / 4);
  for (int step = 0; step < 40; ++step) {
    fabric.run_for(fabric.packet_interval);
    for (const size_t node : {2U, 3U}) {
      ASSERT_LE(fabric.sent_count - fabric.get_statistics(node).entry_count(),
                1200us / fabric.packet_interval);
    }
  }
}

TEST(HedgedLog, LosingTheFastestBackupDelaysPacketsByUnderHalfAMillisecond) {
  // The offset covers every phase of the other backup's sends.
  for (Duration offset{}; offset < 1ms; offset += 100us) {
    TestFabric fabric;
    fabric.run_for(10ms + offset);
    const Duration steady_delay = measure_max_delay(fabric, 10ms);
    fabric.is_paused.at(find_fastest_backup(fabric)) = true;
    EXPECT_LE(measure_max_delay(fabric, 5ms), steady_delay + 400us);
    EXPECT_LE(measure_max_delay(fabric, 20ms), steady_delay);
  }
}

TEST(HedgedLog, TheSlowerBackupGetsSparseRecordsEvery200Milliseconds) {
  TestFabric fabric;
  fabric.packet_interval = 20ms;
  fabric.run_for(100ms);
  const auto count_entries = [&] {
    return std::minmax(
        {fabric.get_statistics(2).entry_count(), fabric.get_statistics(3).entry_count()});
  };
  std::set<uint64_t> slower_counts;
  for (int step = 0; step < 100; ++step) {
    fabric.run_for(10ms);
    const auto [slower_count, faster_count] = count_entries();
    ASSERT_GE(faster_count + 1, fabric.sent_count);
    ASSERT_LE(faster_count - slower_count, 200ms / fabric.packet_interval);
    slower_counts.insert(slower_count);
  }
  EXPECT_LE(slower_counts.size(), 1s / 200ms + 1);
  fabric.packets_per_interval = 0;
  fabric.run_for(201ms);
  EXPECT_EQ(count_entries().first, fabric.sent_count);
}

TEST(HedgedLog, LosingTheFastestBackupDelaysASparsePacketByUnderTwoMilliseconds) {
  TestFabric fabric;
  fabric.packet_interval = 20ms;
  fabric.run_for(110ms);
  fabric.is_paused.at(fabric.get_statistics(2).entry_count() == fabric.sent_count ? 2 : 3) = true;
  const size_t sent_count = fabric.sent_count;
  ASSERT_TRUE(fabric.run_until([&] { return fabric.sent_count > sent_count; }));
  fabric.run_for(2ms);
  EXPECT_EQ(fabric.delivered.size(), fabric.sent_count);
}

TEST(HedgedLog, TheNearerBackupCommitsSparseRecordsAgainAfterItsPause) {
  TestFabric fabric;
  fabric.packet_interval = 20ms;
  fabric.extra_latencies[3] = 2ms;
  fabric.run_for(30s);
  fabric.is_paused[2] = true;
  fabric.run_for(30ms);
  fabric.is_paused[2] = false;
  fabric.run_for(50ms);
  const size_t sent_count = fabric.sent_count;
  ASSERT_TRUE(fabric.run_until([&] { return fabric.sent_count > sent_count; }));
  fabric.run_for(1ms);
  EXPECT_EQ(fabric.delivered.size(), fabric.sent_count);
}

TEST(HedgedLog, BothBackupsGetEveryRecordAtOnceWhileAMoveIsArmed) {
  TestFabric fabric;
  fabric.run_for(10ms);
  ASSERT_TRUE(fabric.copy_state({4, 2, 3}));
  fabric.is_paused[4] = true;
  fabric.arm_move();
  const auto counts = count_datagrams(fabric, 10ms);
  EXPECT_GE(std::min(counts[2], counts[3]), 9ms / fabric.packet_interval);
}

// A drain starts tens of learners behind one link at the same time.
TEST(LearnerLog, IsNotSentOrRetriedQuicklyBeforeTheLearnerAnswers) {
  TestFabric fabric;
  fabric.run_for(10ms);
  size_t byte_count = 0;
  fabric.filter = [&](size_t from, size_t to, Bytes datagram) {
    byte_count += from == 1 && to == 4 ? datagram.size() : 0;
    return true;
  };
  fabric.is_paused[4] = true;
  fabric.step_timeout = 10ms;
  ASSERT_FALSE(fabric.copy_state({4, 2, 3}));
  EXPECT_GT(byte_count, 0);
  EXPECT_LT(byte_count, 1500);
}

TEST(BulkTraffic, MakesTheLogLessUrgentForBackups) {
  TestFabric fabric;
  fabric.packet_size = 64;
  for (const bool is_bulk : {false, true, false}) {
    fabric.packets_per_interval = is_bulk ? 125 : 1;
    // The primary, and then its backups, each need up to two windows of 10 ms.
    fabric.run_for(45ms);
    for (const size_t node : {0U, 1U}) {
      EXPECT_EQ(fabric.get_activity(node).is_bulk(), is_bulk) << "node " << node;
      EXPECT_TRUE(fabric.get_activity(node).is_urgent()) << "node " << node;
    }
    for (const size_t node : {2U, 3U}) {
      EXPECT_EQ(fabric.get_activity(node).is_urgent(), !is_bulk) << "node " << node;
    }
  }
}

}  // namespace
}  // namespace zinnia::log_shipping_test
