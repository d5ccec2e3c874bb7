#include <gtest/gtest.h>

#include "failover/replica.h"
#include "node/test_fabric.h"
#include "replication/replica_log.h"

namespace zinnia::state_loss_count_test {
namespace {

// FN-943: release 0.3.0 counted a loss in the placement, but logged it only with a remote replica.
TEST(StateLossCountTest, APrimaryLogsThePlacementsCountWithoutAnUpdate) {
  TestFabric fabric;
  fabric.run_for(100ms);
  fabric.placement.set_state_loss_count(1);
  fabric.publish_placement();
  fabric.run_for(100ms);
  for (const size_t node : {1, 2, 3}) {
    EXPECT_EQ(fabric.get_replica(node).get_log().get_state().get_metadata().state_loss_count, 1U);
  }
}

TEST(StateLossCountTest, ARecoveryClearsTheFlagsOfRelease031) {
  TestFabric fabric;
  fabric.run_for(100ms);
  fabric.placement.set_state_loss_count(1 | 3 << 22);
  fabric.publish_placement();
  fabric.run_for(100ms);
  fabric.placement.set_state_loss_count(2);
  fabric.placement.set_generation(2);
  ASSERT_TRUE(fabric.name_survivor(2));
  fabric.run_for(100ms);
  const auto& metadata = fabric.get_replica(2).get_log().get_state().get_metadata();
  ASSERT_EQ(metadata.generation, 2U);
  EXPECT_EQ(metadata.state_loss_count, 2U);
}

}  // namespace
}  // namespace zinnia::state_loss_count_test
