// A backup from during a split or merge does not restrict the slice that runs after it.

#include "reconciler/resharding_fixture.h"

namespace zinnia::testing::restored_split_test {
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

// MOV-400
TEST_F(RestoredSplitTest, KeepsTheLastMapOfAVSwitchWhoseShardingWasRemoved) {
  create_slice(make_elastic_spec(2));
  const FakeStore backup = store;
  const uint64_t former_version = read_map().version();
  const proto::SliceSpec spec = make_sharded_spec({0, 0});
  ASSERT_EQ(apply_spec(spec), "");
  ASSERT_TRUE(run_until([&] { return !read_slice().vswitches(0).has_shards(); }));
  run_for(1s);
  restore_store(backup);
  ASSERT_EQ(apply_spec(spec), "");
  start_switch("s6");
  run_for(3s);
  wait_for_operation(
      start_operation(parse_request("move { slice: 'acme' vswitch: 'v1' to: 's6' }")));
  const proto::EndpointGroup& group =
      switches["s6"].forwarding.at(read_slice().vswitches(0).id()).group();
  EXPECT_GT(group.version(), former_version);
  EXPECT_THAT(group.members(), SizeIs(1));
}

}  // namespace
}  // namespace zinnia::testing::restored_split_test
