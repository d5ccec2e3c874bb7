// Cases that take too long, or need too exact a time, for a cluster of processes.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "node/test_fabric.h"
#include "replication/log_shipper.h"

namespace zinnia::virtual_time_test {
namespace {

// The meter's default idle timeout is 600 s.
TEST(Timers, AMoveAndAFailoverNeitherRestartNorShortenATimeout) {
  TestFabric fabric(1, 3600s);
  fabric.run_for(10ms);
  fabric.packet_interval = kNever;
  fabric.run_for(200s);
  ASSERT_TRUE(fabric.move_vswitch({6, 5, 4}));
  fabric.run_for(200s);
  fabric.is_paused[6] = true;
  ASSERT_TRUE(fabric.wait_for_primary({4, 5}));
  fabric.run_for(190s);
  EXPECT_GT(fabric.sent_count, 100);
  EXPECT_EQ(fabric.get_statistics(4).entry_count(), fabric.sent_count);
  fabric.run_for(20s);
  EXPECT_EQ(fabric.get_statistics(4).entry_count(), 0);
  EXPECT_EQ(fabric.get_statistics(5).entry_count(), 0);
}

TEST(Timers, ABusyFlowDoesNotExpireOnABackup) {
  TestFabric fabric(1, 3600s);
  fabric.flow_count = 1;
  fabric.packet_interval = 10s;
  fabric.run_for(1800s);
  fabric.packet_interval = kNever;
  fabric.is_paused[1] = true;
  ASSERT_TRUE(fabric.wait_for_primary({2, 3}));
  fabric.run_for(500s);
  EXPECT_EQ(fabric.get_statistics(2).entry_count(), 1);
}

TEST(Backlog, APausedBackupCostsABoundedLogAndIsReportedAsLagging) {
  TestFabric fabric;
  fabric.run_for(10ms);
  fabric.is_paused[3] = true;
  fabric.flow_count = 100'000;
  fabric.packet_size = 64;
  fabric.packet_interval = 2us;
  while (fabric.get_status(1).lagging_replica_ids().empty()) {
    ASSERT_LT(fabric.sent_count, 10'000'000);
    fabric.run_for(10ms);
    ASSERT_LE(fabric.get_statistics(1).replication_lag_bytes(), kMaxLogTail);
  }
  const uint64_t replica_id = fabric.placement.current().members(2).replica_id();
  fabric.packet_interval = kNever;
  fabric.run_for(10ms);
  EXPECT_EQ(fabric.delivered.size(), fabric.sent_count);
  EXPECT_THAT(fabric.get_status(1).lagging_replica_ids(), testing::ElementsAre(replica_id));
}

}  // namespace
}  // namespace zinnia::virtual_time_test
