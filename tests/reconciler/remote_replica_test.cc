#include <gmock/gmock.h>

#include "reconciler/fake_cluster.h"

namespace zinnia::testing {
namespace {

using ::testing::HasSubstr;

class FormerLevelSitesTest : public FakeCluster {
 public:
  FormerLevelSitesTest() : FakeCluster(kMinFeatureLevel) {}
};

TEST_F(FormerLevelSitesTest, RemoteReplicaIsRefused) {
  proto::SliceSpec spec = make_spec();
  spec.set_remote_replica(true);
  EXPECT_THAT(send_request(ApplySliceRequest{spec}).status.ToString(),
              HasSubstr("zinnia upgrade finalize"));
}

using RemoteReplicaTest = FakeCluster;

TEST_F(RemoteReplicaTest, SingleSiteLeavesSliceDegraded) {
  proto::SliceSpec spec = make_spec();
  create_slice(spec);
  spec.set_remote_replica(true);
  ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  run_for(3s);
  const proto::VSwitchView view = get_core().get_slice("acme")->vswitches(0);
  EXPECT_EQ(view.health(), proto::HEALTH_DEGRADED);
  EXPECT_THAT(view.detail(), HasSubstr("needs a switch outside site east"));
}

TEST_F(RemoteReplicaTest, NatCannotSplitWhileItNeedsRecoveryPorts) {
  proto::SliceSpec spec = make_spec();
  proto::NatSpec& nat = *spec.mutable_vswitches(0)->mutable_functions(0)->mutable_nat();
  nat.add_pool("203.0.113.0/24");
  create_slice(spec);
  const auto apply_spec = [&](const proto::SliceSpec& changed) {
    return send_request(ApplySliceRequest{changed}).status.ToString();
  };
  spec.set_remote_replica(true);
  ASSERT_EQ(apply_spec(spec), "OK");
  for (const char* name : {"s1", "s2", "s3"}) {
    start_switch(name);
  }
  ASSERT_TRUE(
      run_until([&] { return get_core().get_slice("acme")->vswitches(0).state_lost_at_s() != 0; }));

  for (const uint32_t min_shards : {1, 2}) {
    proto::SliceSpec sharded = spec;
    sharded.mutable_vswitches(0)->mutable_sharding()->set_min_shards(min_shards);
    sharded.mutable_vswitches(0)->mutable_sharding()->set_max_shards(2);
    EXPECT_THAT(apply_spec(sharded), HasSubstr("cannot split or merge"));
  }
  proto::SliceSpec local = spec;
  local.clear_remote_replica();
  EXPECT_THAT(apply_spec(local), HasSubstr("needs its recovery ports"));
  nat.set_recovery_ports(0);
  ASSERT_EQ(apply_spec(spec), "OK");
  spec.clear_remote_replica();
  EXPECT_EQ(apply_spec(spec), "OK");
}

}  // namespace
}  // namespace zinnia::testing
