// A backup from during a split or merge does not restrict the slice that runs after it.

#include "reconciler/resharding_fixture.h"

namespace zinnia::testing {
namespace {

using RestoredSplitTest = ReshardingTest;

TEST_F(RestoredSplitTest, DoesNotBlockTheAdoptionOfASliceWithARemoteReplica) {
  start_switch("w1", "west");
  run_for(1s);
  create_slice(make_elastic_spec());
  const uint64_t operation_id = start_resharding("split", 2);
  ASSERT_TRUE(wait_for_transfer_phase(proto::BucketTransfer::PHASE_PREPARING));
  const FakeStore backup = store;
  ASSERT_EQ(wait_for_operation(operation_id).state(), OperationView::STATE_SUCCEEDED);
  proto::SliceSpec spec = make_elastic_spec(2, 2);
  spec.set_remote_replica(true);
  ASSERT_EQ(apply_spec(spec), "");
  restore_store(backup);
  EXPECT_EQ(apply_spec(spec), "");
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_THAT(list_bucket_counts(), ElementsAre(128, 128));
  EXPECT_NE(wait_for_operation(operation_id).state(), OperationView::STATE_RUNNING);
}

}  // namespace
}  // namespace zinnia::testing
