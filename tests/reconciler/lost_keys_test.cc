// Switches of release 0.2.0 do not return the keys that a restored store lacks.

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::lost_keys_test {
namespace {

class LostKeysTest : public FakeCluster, public ::testing::WithParamInterface<int> {
 protected:
  void restore_after_rotation(const std::function<void()>& inject_fault) {
    proto::SliceSpec spec = make_spec();
    spec.set_backups(GetParam());
    spec.mutable_vswitches(0)->mutable_initial_backups()->DeleteSubrange(GetParam(),
                                                                         2 - GetParam());
    create_slice(spec);
    const FakeStore backup = store;
    ASSERT_EQ(send_request(RotateKeyRequest{"acme"}).status, absl::OkStatus());
    run_for(5s);
    rotated_key_id = read_slice().keys().send_key_id();
    inject_fault();
    store = backup;
    store.generation = 1'800'000'000;
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
    run_for(15s);
  }

  uint32_t rotated_key_id = 0;
};

TEST_P(LostKeysTest, NewKeyDoesNotWaitForAFailedMember) {
  // A learner cannot read a copy under a key that it lacks.
  restore_after_rotation([&] {
    lose_switch("s2");
    for (auto& [name, fake] : switches) {
      fake.finishes_copies = false;
    }
  });
  if (GetParam() == 1) {
    proto::RecoverRequest request;
    request.set_slice("acme");
    request.set_accept_state_loss(true);
    ASSERT_EQ(send_request(request).status, absl::OkStatus());
    run_for(10s);
  }
  EXPECT_GT(switches["s1"].keys[read_slice().id()].send_key_id(), rotated_key_id);
}

TEST_P(LostKeysTest, NewKeyWaitsForADisconnectedGatewayThatStillRuns) {
  restore_after_rotation([&] { disconnect_switch("gw2"); });
  EXPECT_EQ(switches["gw1"].keys[read_slice().id()].send_key_id(), rotated_key_id);
}

INSTANTIATE_TEST_SUITE_P(BackupCounts, LostKeysTest, ::testing::Values(1, 2));

}  // namespace
}  // namespace zinnia::testing::lost_keys_test
