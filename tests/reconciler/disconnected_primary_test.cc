// A primary that has lost only its control connections.

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::disconnected_primary_test {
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

TEST_F(DisconnectedPrimaryTest, IsDegradedAfterAnElectionThatOnlyItsBackupReports) {
  create_slice();
  disconnect_switch("s2");
  run_for(5s);
  // The cut-off switch s2 wins the election, and its follower reports the new term.
  switches["s3"].is_running = false;
  lose_switch("s1");
  proto::ReplicaStatus& follower = get_status("s3");
  follower.set_log_term(follower.log_term() + 1);
  get_status("s2").set_log_term(follower.log_term());
  get_status("s2").set_role(proto::ReplicaStatus::ROLE_PRIMARY);
  switches["s3"].is_running = true;
  run_for(10s);
  const proto::SliceView slice = *get_core().get_slice("acme");
  EXPECT_EQ(slice.health(), proto::HEALTH_DEGRADED);
  EXPECT_EQ(slice.vswitches(0).detail(),
            "s2 has replaced primary s1 and is not connected, but a backup follows it");
}

}  // namespace
}  // namespace zinnia::testing::disconnected_primary_test
