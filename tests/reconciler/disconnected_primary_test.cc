// A primary that has lost only its control connections.

#include "reconciler/fake_cluster.h"

namespace zinnia::testing {
namespace {

using DisconnectedPrimaryTest = FakeCluster;

TEST_F(DisconnectedPrimaryTest, IsDegradedWhileItsBackupsFollowIt) {
  create_slice();
  disconnect_switch("s1");
  run_for(10s);
  const proto::SliceView slice = *get_core().get_slice("acme");
  EXPECT_EQ(slice.health(), proto::HEALTH_DEGRADED);
  EXPECT_EQ(slice.vswitches(0).detail(),
            "primary s1 is not connected, but a backup still follows it");
}

}  // namespace
}  // namespace zinnia::testing
