// An update, a request and the controller itself apply one rule for whether buckets may move.
#include "reconciler/resharding_fixture.h"

namespace zinnia::testing::transfer_refusal_test {
namespace {

using proto::BucketTransfer;

class TransferRefusalTest : public ReshardingTest {
 protected:
  static proto::SliceSpec make_nat_spec(const std::string& pool, uint32_t min_count,
                                        uint32_t max_count) {
    proto::SliceSpec spec = make_elastic_spec(min_count, max_count);
    spec.mutable_vswitches(0)->mutable_functions(0)->mutable_nat()->add_pool(pool);
    return spec;
  }
};

TEST_F(TransferRefusalTest, LimitsAboveTheRunningBucketCountAreRefused) {
  create_slice(make_nat_spec("203.0.113.0/31", 2, 2));
  for (const uint32_t min_count : {2, 4}) {
    EXPECT_THAT(apply_spec(make_nat_spec("203.0.113.0/29", min_count, 4)),
                HasSubstr("cannot have 4 shards, because its NAT pool had 2 addresses"));
  }
  EXPECT_EQ(apply_spec(make_nat_spec("203.0.113.0/29", 1, 2)), "");
}

TEST_F(TransferRefusalTest, ASliceWithARemoteReplicaDoesNotEvenOutItsBuckets) {
  start_switch("w1", "west");
  run_for(3s);
  create_slice(make_elastic_spec());
  const uint64_t id = start_resharding("split", 3);
  ASSERT_TRUE(wait_for_transfer_phase(BucketTransfer::PHASE_REDIRECTING));
  set_switch_flags(&FakeSwitch::cuts_over, false);
  ASSERT_EQ(send_request(CancelRequest{id}).status, absl::OkStatus());
  wait_for_operation(id);
  set_switch_flags(&FakeSwitch::cuts_over, true);
  proto::SliceSpec spec = make_elastic_spec(2, 2);
  spec.set_remote_replica(true);
  ASSERT_EQ(apply_spec(spec), "");
  EXPECT_THAT(get_refusal("split { slice: 'acme' shards: 2 }"),
              HasSubstr("remote_replica: vswitch v0 cannot split or merge"));
}

TEST_F(TransferRefusalTest, AMergeNeedsRoomOnTheSwitchesOfItsTarget) {
  for (const char* name : {"s1", "s2", "s3", "s4", "s5", "s6"}) {
    start_switch(name, "east", 2500);
  }
  run_for(1s);
  proto::SliceSpec spec = make_sharded_spec({2});
  spec.mutable_vswitches(0)->mutable_sharding()->set_automatic(false);
  create_slice(spec);
  spec.mutable_vswitches(0)->mutable_sharding()->set_min_shards(1);
  ASSERT_EQ(apply_spec(spec), "");
  set_flow_counts(1500);
  EXPECT_THAT(get_refusal("merge { slice: 'acme' }"),
              HasSubstr("shard 0 cannot take the flows of shard 1"));
  set_flow_counts(1000);
  run_resharding("merge", 1);
}

TEST_F(ReshardingTest, AShardWithoutBucketsLosesNoState) {
  for (const char* name : {"s6", "s7", "s8"}) {
    start_switch(name);
  }
  run_for(1s);
  create_slice(make_elastic_spec());
  switches["gw1"].applies_forwarding = false;
  const uint64_t id = start_resharding("split", 2);
  run_for(500ms);
  const proto::VSwitchView shard = read_shard(1);
  for (const std::string& name : {shard.primary(), shard.backups(0), shard.backups(1)}) {
    start_switch(name);
  }
  run_for(5s);
  switches["gw1"].applies_forwarding = true;
  wait_for_operation(id);
  EXPECT_EQ(read_vswitch().state_lost_at_s(), 0);
}

}  // namespace
}  // namespace zinnia::testing::transfer_refusal_test
