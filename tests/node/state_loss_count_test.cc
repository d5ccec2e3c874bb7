#include <gtest/gtest.h>

#include "failover/replica.h"
#include "node/test_fabric.h"
#include "replication/replica_log.h"

namespace zinnia {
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

}  // namespace
}  // namespace zinnia
