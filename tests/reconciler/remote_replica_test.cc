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

}  // namespace
}  // namespace zinnia::testing
