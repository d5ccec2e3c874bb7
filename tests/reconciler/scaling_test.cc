#include "reconciler/resharding_fixture.h"

namespace zinnia::testing::scaling_test {
namespace {

class ScalingTest : public ReshardingTest {
 protected:
  static proto::SliceSpec make_scaling_spec(uint32_t max_count) {
    proto::SliceSpec spec = make_sharded_spec({1});
    spec.mutable_vswitches(0)->mutable_sharding()->set_max_shards(max_count);
    return spec;
  }
  // Divides `cpu`, and 1M packets/s for each core of it, equally among the shards.
  void run_load(double cpu, Duration duration, double fixed_cpu_per_shard = 0) {
    for (const Time end = now + duration; now < end; run_for(200ms)) {
      for (auto& [name, fake] : switches) {
        const double share = cpu / std::max(read_map().members_size(), 1);
        fake.primary_cpu = share + fixed_cpu_per_shard;
        fake.primary_packets_per_s = static_cast<uint64_t>(share * 1e6);
      }
    }
  }
  int count_operations() { return get_core().list_operations().operations_size(); }
};

TEST_F(ScalingTest, RisingLoadIsSplitBeforeAShardSaturates) {
  create_slice(make_scaling_spec(8));
  for (int percent = 10; percent <= 160; percent += 3) {
    run_load(percent / 100.0, 1s);
    EXPECT_LE(percent / read_map().members_size(), 75);
  }
  EXPECT_THAT(list_primaries(), SizeIs(3));
  EXPECT_THAT(get_core().list_moves().moves(0).reason(), HasSubstr("of switch s1"));
}

// A threshold on the present load reacts at 64%, because the reports and their average lag.
TEST_F(ScalingTest, SteepRiseIsSplitWhileTheShardHasTimeForTheCopy) {
  create_slice(make_scaling_spec(8));
  for (int percent = 4; percent <= 120; percent += 4) {
    run_load(percent / 100.0, 1s);
    EXPECT_LE(percent / read_map().members_size(), 56);
  }
  run_load(1.2, 20s);
  EXPECT_LE(read_map().members_size(), 4);
  EXPECT_THAT(get_core().list_moves().moves(0).reason(), HasSubstr("and is rising"));
}

TEST_F(ScalingTest, StepsAndBurstsBelowTheThresholdAreNotExtrapolated) {
  create_slice(make_scaling_spec(8));
  for (const Duration duration : {12s, 1s, 2s, 3s, 4s, 5s, 6s, 7s, 12s}) {
    for (int count = 0; count < 3; ++count) {
      run_load(0.05, duration);
      run_load(0.45, duration);
    }
  }
  EXPECT_EQ(count_operations(), 0);
}

TEST_F(ScalingTest, ConsolidationMergesUntilTheFixedCostsOfShardsAreGone) {
  create_slice(make_scaling_spec(5));
  // The sum of the loads, 100%, first allows only two shards.
  run_load(2, 30s);
  run_load(0.1, 20s, 0.18);
  ASSERT_THAT(read_map().members(), SizeIs(5));
  const uint64_t id = start_operation(parse_request("consolidate {}"));
  run_load(0.1, 30s, 0.18);
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(read_map().members(), SizeIs(1));
}

// The parameter selects a cancellation.
class BlockedMergeTest : public ScalingTest, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Cancellation, BlockedMergeTest, ::testing::Bool());

TEST_P(BlockedMergeTest, ConsolidationEndsWhileASenderMissesTheCutOver) {
  create_slice(make_scaling_spec(2));
  run_load(1.2, 30s);
  run_load(0.1, 20s);
  set_switch_flags(&FakeSwitch::cuts_over, false);
  const uint64_t id = start_operation(parse_request("consolidate {}"));
  ASSERT_TRUE(wait_for_transfer_phase(proto::BucketTransfer::PHASE_ARMED));
  switches["gw1"].applies_forwarding = false;
  set_switch_flags(&FakeSwitch::cuts_over, true);
  ASSERT_TRUE(wait_for_transfer_phase(proto::BucketTransfer::PHASE_REDIRECTING));
  if (GetParam()) {
    ASSERT_EQ(send_request(CancelRequest{id}).status, absl::OkStatus());
  }
  run_load(0.1, 150s);
  const OperationView operation = *get_core().get_operation(id);
  EXPECT_EQ(operation.state(),
            GetParam() ? OperationView::STATE_CANCELLED : OperationView::STATE_SUCCEEDED)
      << operation.detail();
  EXPECT_THAT(operation.moves(0).detail(),
              HasSubstr("timeout after 30 s of waiting for attachment lan at gateway gw1"));
  // The shard still forwards the packets of that gateway.
  EXPECT_THAT(read_map().members(), SizeIs(2));
  switches["gw1"].applies_forwarding = true;
  run_load(0.1, 5s);
  EXPECT_THAT(read_map().members(), SizeIs(1));
}

// One shard then takes 40% of its thread, and two take 55% together.
TEST_F(ScalingTest, MergeExpectsThePacketCostOfABusyShard) {
  create_slice(make_scaling_spec(2));
  run_load(1.2, 30s);
  run_load(0.25, 20s, 0.15);
  const uint64_t id = start_operation(parse_request("consolidate {}"));
  run_load(0.25, 60s, 0.15);
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(read_map().members(), SizeIs(1));
  EXPECT_EQ(count_operations(), 2);
}

TEST_F(ScalingTest, MergeCannotSaturateAShardWhosePacketsHaveBecomeExpensive) {
  create_slice(make_scaling_spec(2));
  run_load(1.2, 30s);
  run_load(0.1, 20s, 0.4);
  EXPECT_FALSE(
      std::ranges::any_of(run_dry("consolidate {}").moves(), &proto::MoveView::has_resharding));
}

TEST_F(ScalingTest, RefusalExplainsTheAutomaticSplit) {
  create_slice(make_scaling_spec(4));
  set_switch_flags(&FakeSwitch::copies_buckets, false);
  run_load(0.7, 5s);
  EXPECT_THAT(get_refusal("split { slice: 'acme' }"),
              HasSubstr("It will leave 2 shards, and the controller started it: shard 0 uses"));
}

TEST_F(ScalingTest, SplitsStopAtTheNumberOfSwitches) {
  create_slice(make_scaling_spec(16));
  run_load(4, 60s);
  EXPECT_THAT(read_map().members(), SizeIs(5));
}

TEST_F(ScalingTest, ManualVswitchIsNotSplit) {
  proto::SliceSpec spec = make_scaling_spec(4);
  spec.mutable_vswitches(0)->mutable_sharding()->set_automatic(false);
  create_slice(spec);
  run_load(0.95, 20s);
  EXPECT_EQ(count_operations(), 0);
}

TEST_F(ScalingTest, FailedSplitsAreRetriedLessAndLessOften) {
  create_slice(make_scaling_spec(4));
  for (auto& [name, fake] : switches) {
    fake.transfer_refusal = "the table is full";
    fake.primary_cpu = 0.9;
  }
  run_for(130s);
  EXPECT_EQ(count_operations(), 5);
}

TEST_F(ScalingTest, OnlyAConsolidationMergesAndNoSplitReversesIt) {
  create_slice(make_scaling_spec(4));
  run_load(1.6, 20s);
  run_load(0.1, 30s);
  ASSERT_THAT(read_map().members(), SizeIs(4));
  for (const auto& [cpu, shard_count] : {std::pair(0.69, 2), {0.36, 2}, {0.33, 1}}) {
    run_load(cpu, 15s);
    const OperationView plan = run_dry("consolidate {}");
    EXPECT_EQ(std::ranges::any_of(plan.moves(), &proto::MoveView::has_resharding),
              shard_count != read_map().members_size());
    EXPECT_EQ(run_operation("consolidate {}").state(), OperationView::STATE_SUCCEEDED);
    run_load(cpu, 30s);
    EXPECT_THAT(read_map().members(), SizeIs(shard_count)) << cpu;
  }
}

TEST_F(ScalingTest, HotspotNamesTheSettingThatWouldRelieveIt) {
  create_slice();
  run_load(0.95, 10s);
  EXPECT_THAT(
      run_dry("rebalance {}").blockers(),
      Contains(HasSubstr("acme/v0 alone needs more than one switch, so set its `sharding`")));
  create_slice(make_scaling_spec(1));
  EXPECT_THAT(run_dry("rebalance {}").blockers(), Contains(HasSubstr("`sharding.max_shards`")));
}

}  // namespace
}  // namespace zinnia::testing::scaling_test
