#include <gtest/gtest.h>

#include "node/test_fabric.h"

namespace zinnia::term_history_test {
namespace {

TEST(TermHistory, APrimaryThatHasFailedBackReportsItsPredecessor) {
  TestFabric fabric;
  fabric.packet_interval = 1ms;
  fabric.run_for(50ms);
  fabric.is_paused[1] = true;
  ASSERT_TRUE(fabric.wait_for_primary({2, 3}));
  fabric.is_paused[1] = false;
  ASSERT_TRUE(fabric.run_until([&] { return fabric.get_status(1).log_term() > 1; }));
  ASSERT_TRUE(fabric.wait_for_primary({1}));
  const proto::ReplicaStatus& status = fabric.get_status(1);
  ASSERT_EQ(status.term_primaries_size(), 2);
  EXPECT_NE(status.term_primaries(0).replica_id(), status.replica_id());
  EXPECT_EQ(status.term_primaries(1).replica_id(), status.replica_id());
}

}  // namespace
}  // namespace zinnia::term_history_test
