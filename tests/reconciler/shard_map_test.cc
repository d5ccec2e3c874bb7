// Which shard map the switches get, and when the controller takes it as followed.
#include "reconciler/resharding_fixture.h"

namespace zinnia::testing::shard_map_test {
namespace {

using proto::BucketTransfer;

TEST_F(ReshardingTest, ATransferWaitsForEveryLinkOfASender) {
  create_slice(make_elastic_spec());
  set_switch_flags(&FakeSwitch::cuts_over, false);
  const uint64_t id = start_resharding("split", 2);
  ASSERT_TRUE(wait_for_transfer_phase(BucketTransfer::PHASE_ARMED));
  set_switch_flags(&FakeSwitch::has_backlogged_parallel_links, true);
  set_switch_flags(&FakeSwitch::cuts_over, true);
  run_for(5s);
  EXPECT_EQ(read_map().transfer().phase(), BucketTransfer::PHASE_REDIRECTING);
  set_switch_flags(&FakeSwitch::has_backlogged_parallel_links, false);
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
}

TEST_F(ReshardingTest, AVSwitchWithoutShardingRemainsAGroupOfOne) {
  create_slice(make_elastic_spec(2));
  const uint64_t former_version = read_map().version();
  ASSERT_EQ(apply_spec(make_sharded_spec({0, 0})), "");
  ASSERT_TRUE(run_until([&] { return !read_slice().vswitches(0).has_shards(); }));
  start_switch("s6");
  run_for(1s);
  wait_for_operation(
      start_operation(parse_request("move { slice: 'acme' vswitch: 'v1' to: 's6' }")));
  const proto::EndpointGroup& group =
      switches["s6"].forwarding.at(read_slice().vswitches(0).id()).group();
  EXPECT_GT(group.version(), former_version);
  EXPECT_THAT(group.members(), SizeIs(1));
}

TEST_F(ReshardingTest, AMapNamesTheConfigurationThatIntroducedItsSteering) {
  create_slice(make_sharded_spec({0, 0}));
  proto::SliceSpec spec = make_elastic_spec();
  ASSERT_EQ(apply_spec(spec), "");
  const uint64_t version = read_slice().vswitches(0).config().version();
  EXPECT_EQ(read_map().min_config_version(), version);
  spec.mutable_limits()->set_flows(1234);
  ASSERT_EQ(apply_spec(spec), "");
  EXPECT_GT(read_slice().vswitches(0).config().version(), version);
  EXPECT_EQ(read_map().min_config_version(), version);
}

}  // namespace
}  // namespace zinnia::testing::shard_map_test
