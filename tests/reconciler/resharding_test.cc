#include "reconciler/resharding_fixture.h"

namespace zinnia::testing::resharding_test {
namespace {

using proto::BucketTransfer;
using proto::MoveView;

TEST(BucketPlanTest, EveryChangeLeavesEqualSharesAndMovesNoBucketTwice) {
  std::mt19937 random(1);
  for (const uint32_t bucket_count : {16, 17, 100, 256}) {
    std::string owners(bucket_count, 0);
    for (int round = 0; round < 200; ++round) {
      const uint32_t shard_count = 1 + random() % 16;
      std::set<uint32_t> moved_buckets{0};
      for (const auto& transfer : reconciler::plan_transfers(owners, shard_count)) {
        for (const uint32_t bucket : transfer.buckets) {
          ASSERT_TRUE(moved_buckets.insert(bucket).second);
          ASSERT_EQ(std::exchange(owners[bucket], transfer.target), transfer.source);
        }
        // An abort at this point must leave consecutive indexes.
        ASSERT_EQ(std::ssize(std::set(owners.begin(), owners.end())), std::ranges::max(owners) + 1);
      }
      ASSERT_EQ(std::ranges::max(owners) + 1U, shard_count);
      for (uint32_t index = 0; index < shard_count; ++index) {
        ASSERT_LE(reconciler::count_buckets(owners, index) - bucket_count / shard_count, 1U);
      }
    }
  }
}

TEST_F(ReshardingTest, SplitAndMergeDivideTheBucketsEquallyAndChangeNoConfiguration) {
  create_slice(make_elastic_spec());
  const proto::SliceRecord before = read_slice();
  run_resharding("split", 0);
  EXPECT_THAT(list_bucket_counts(), ElementsAre(128, 128));
  const MoveView move = wait_for_operation(start_resharding("split", 4)).moves(0);
  EXPECT_THAT(list_bucket_counts(), ElementsAre(64, 64, 64, 64));
  EXPECT_THAT(list_primaries(), SizeIs(4));
  EXPECT_EQ(move.resharding().ShortDebugString(),
            "former_shard_count: 2 shard_count: 4 transferred_bucket_count: 128 bucket_count: 128");
  EXPECT_EQ(move.entries_copied(), 128U);
  run_resharding("merge", 0);
  EXPECT_THAT(list_bucket_counts(), ElementsAre(86, 85, 85));
  run_resharding("merge", 1);
  EXPECT_THAT(list_bucket_counts(), ElementsAre(256));
  EXPECT_EQ(count_running_vswitches(), 2U);
  EXPECT_EQ(read_slice().generation(), before.generation());
  for (const int index : {0, 1}) {
    EXPECT_EQ(read_slice().vswitches(index).config().version(),
              before.vswitches(index).config().version());
  }
}

TEST_F(ReshardingTest, DryRunNamesTheNewPrimariesAndChangesNothing) {
  create_slice(make_elastic_spec());
  set_flow_counts(1000);
  const OperationView plan = run_dry("split { slice: 'acme' shards: 4 }");
  ASSERT_THAT(plan.moves(), SizeIs(1));
  EXPECT_EQ(plan.moves(0).entries_total(), 750U);
  EXPECT_THAT(plan.moves(0).reason(), HasSubstr("192 of 256 buckets; shard 1 on s"));
  run_for(1s);
  EXPECT_THAT(read_map().members(), SizeIs(1));
}

TEST_F(ReshardingTest, RefusalsNameTheAlternative) {
  create_slice(make_elastic_spec(2, 3));
  for (const auto& [request, error] : std::map<std::string, std::string>{
           {"split { slice: 'acme' shards: 4 }", "its max_shards is 3; apply the slice"},
           {"merge { slice: 'acme' }", "its min_shards is 2"},
           {"merge { slice: 'acme' shards: 3 }", "`zinnia split` changes that to 3"},
           {"split { slice: 'acme' vswitch: 'v1' }", "acme/v1 has no `sharding`"},
           {"split { slice: 'acme' vswitch: 'v0:1' }", "name v0 instead"},
           {"split { slice: 'acme' vswitch: 'v9' }", "has no vswitch \"v9\""},
           {"split { slice: 'other' }", "unknown slice"}}) {
    EXPECT_THAT(get_refusal(request), HasSubstr(error));
  }
  set_switch_flags(&FakeSwitch::copies_buckets, false);
  const uint64_t id = start_resharding("split", 3);
  EXPECT_THAT(get_refusal("merge { slice: 'acme' }"),
              HasSubstr(fmt::format("is in a split; wait for operation {}", id)));
}

TEST_F(ReshardingTest, CancellationBeforeTheCutOverRemovesTheNewShards) {
  create_slice(make_elastic_spec());
  for (const auto& [flag, phase] :
       {std::pair(&FakeSwitch::applies_forwarding, BucketTransfer::PHASE_PREPARING),
        std::pair(&FakeSwitch::copies_buckets, BucketTransfer::PHASE_COPYING),
        std::pair(&FakeSwitch::cuts_over, BucketTransfer::PHASE_ARMED)}) {
    set_switch_flags(flag, false);
    const uint64_t id = start_resharding("split", 3);
    ASSERT_TRUE(wait_for_transfer_phase(phase));
    ASSERT_EQ(send_request(CancelRequest{id}).status, absl::OkStatus());
    EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_CANCELLED);
    set_switch_flags(flag, true);
    run_for(200ms);
    EXPECT_THAT(list_bucket_counts(), ElementsAre(256));
    EXPECT_EQ(count_running_vswitches(), 2U);
  }
}

TEST_F(ReshardingTest, CancellationAfterACutOverKeepsItAndWaitsForEverySender) {
  create_slice(make_elastic_spec());
  set_switch_flags(&FakeSwitch::cuts_over, false);
  const uint64_t id = start_resharding("split", 4);
  ASSERT_TRUE(wait_for_transfer_phase(BucketTransfer::PHASE_ARMED));
  switches["gw1"].applies_forwarding = false;
  set_switch_flags(&FakeSwitch::cuts_over, true);
  ASSERT_EQ(send_request(CancelRequest{id}).status, absl::OkStatus());
  run_for(60s);
  EXPECT_EQ(get_core().get_operation(id)->moves(0).detail(),
            "waiting for attachment lan at gateway gw1");
  switches["gw1"].applies_forwarding = true;
  EXPECT_THAT(wait_for_operation(id).detail(),
              HasSubstr("64 of 192 buckets were transferred, and the vswitch has 2 shards"));
  run_resharding("split", 2);
  EXPECT_THAT(list_bucket_counts(), ElementsAre(128, 128));
}

TEST_F(ReshardingTest, RefusalAndTimeoutFailTheOperation) {
  create_slice(make_elastic_spec());
  switches["gw1"].applies_forwarding = false;
  EXPECT_THAT(wait_for_operation(start_resharding("split", 2)).detail(),
              HasSubstr("timeout after 10 s of waiting for attachment lan at gateway gw1"));
  switches["gw1"].applies_forwarding = true;
  for (auto& [name, fake] : switches) {
    fake.transfer_refusal = "the table is full";
  }
  const OperationView operation = wait_for_operation(start_resharding("split", 2));
  EXPECT_EQ(operation.state(), OperationView::STATE_FAILED);
  EXPECT_THAT(operation.detail(), HasSubstr("the table is full"));
  EXPECT_THAT(read_map().members(), SizeIs(1));
}

TEST_F(ReshardingTest, ASplitReplacesTheSteeringExceptionOfAFailedOne) {
  create_slice(make_elastic_spec());
  const auto split_with_pool_buckets = [&](const std::vector<uint8_t>& buckets) {
    for (auto& [name, fake] : switches) {
      fake.subscriber_pool_buckets = buckets;
    }
    return wait_for_operation(start_resharding("split", 2)).state();
  };
  ASSERT_EQ(split_with_pool_buckets({1, 200}), OperationView::STATE_FAILED);
  ASSERT_THAT(read_map().steering().ranges(), SizeIs(1));
  const uint8_t remaining_bucket = read_map().steering().ranges(0).first_bucket() == 1 ? 200 : 1;
  EXPECT_EQ(split_with_pool_buckets({remaining_bucket}), OperationView::STATE_SUCCEEDED);
}

TEST_F(ReshardingTest, OnlyAnUpdateOfLinksWaits) {
  proto::SliceSpec spec = make_elastic_spec();
  create_slice(spec);
  set_switch_flags(&FakeSwitch::copies_buckets, false);
  const uint64_t id = start_resharding("split", 2);
  spec.mutable_vswitches(0)->add_functions()->mutable_firewall();
  EXPECT_EQ(apply_spec(spec), "");
  spec.mutable_links(0)->set_from("wan");
  spec.mutable_links(2)->set_to("lan");
  EXPECT_THAT(apply_spec(spec), HasSubstr("acme/v0 is in a split"));
  set_switch_flags(&FakeSwitch::copies_buckets, true);
  EXPECT_EQ(apply_spec(spec), "");
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
}

TEST_F(ReshardingTest, TimeoutStartsAgainForAnotherVswitch) {
  proto::SliceSpec spec = make_elastic_spec();
  *spec.mutable_vswitches(1)->mutable_sharding() = spec.vswitches(0).sharding();
  create_slice(spec);
  EXPECT_THAT(get_refusal("split { slice: 'acme' }"), HasSubstr("name one"));
  for (const std::string name : {"v0", "v1"}) {
    EXPECT_EQ(run_operation("split { slice: 'acme' vswitch: '" + name + "' }").detail(), "");
    run_for(15s);
  }
}

TEST_F(ReshardingTest, MergeKeepsTheStateLossOfARemovedShard) {
  for (const char* name : {"s6", "s7", "s8"}) {
    start_switch(name);
  }
  run_for(1s);
  create_slice(make_elastic_spec());
  run_resharding("split", 2);
  const proto::VSwitchView shard = read_shard(1);
  for (const std::string& name : {shard.primary(), shard.backups(0), shard.backups(1)}) {
    start_switch(name);
  }
  ASSERT_TRUE(run_until([&] { return read_vswitch().state_lost_at_s() != 0; }));
  ASSERT_EQ(read_shard(0).state_lost_at_s(), 0);
  run_resharding("merge", 1);
  EXPECT_NE(read_vswitch().state_lost_at_s(), 0);
}

TEST_F(ReshardingTest, DeletionEndsTheOperation) {
  create_slice(make_elastic_spec());
  set_switch_flags(&FakeSwitch::copies_buckets, false);
  const uint64_t id = start_resharding("split", 4);
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  EXPECT_THAT(wait_for_operation(id).detail(), HasSubstr("the vswitch was deleted"));
  run_for(1s);
  EXPECT_EQ(count_running_vswitches(), 0U);
}

TEST_F(ReshardingTest, SplitContinuesBesideADrainAndRestartsOfTheControllers) {
  create_slice(make_elastic_spec());
  set_switch_flags(&FakeSwitch::copies_buckets, false);
  const uint64_t id = start_resharding("split", 4);
  run_for(2s);
  EXPECT_EQ(run_operation("drain { of { name: 's1' } }").state(), OperationView::STATE_SUCCEEDED);
  set_switch_flags(&FakeSwitch::copies_buckets, true);
  for (size_t index = 0; index < 9; ++index) {
    run_for(100ms);
    start_replica(index % replicas.size());
  }
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(list_bucket_counts(), ElementsAre(64, 64, 64, 64));
}

TEST_F(ReshardingTest, ApplyAddsChangesAndRemovesSharding) {
  create_slice(make_spec(2));
  const proto::Placement before = read_placement();
  for (int round = 0; round < 2; ++round) {
    create_slice(make_elastic_spec(4, 8));
    EXPECT_THAT(list_bucket_counts(), ElementsAre(64, 64, 64, 64));
    create_slice(make_elastic_spec(1, 2));
    run_for(100ms);
    EXPECT_THAT(list_bucket_counts(), ElementsAre(128, 128));
    create_slice(make_spec(2));
    EXPECT_THAT(read_vswitch().shards(), IsEmpty());
    EXPECT_FALSE(switches["s1"].configs.at(before.vswitch_id()).has_shard());
  }
  EXPECT_EQ(read_placement().current().DebugString(), before.current().DebugString());
  EXPECT_EQ(read_placement().generation(), 1U);
}

TEST_F(ReshardingTest, UpdateThatNeedsTheMergeToHaveEndedIsRefused) {
  create_slice(make_elastic_spec(2));
  proto::SliceSpec spec = make_spec(2);
  spec.mutable_vswitches(0)
      ->add_functions()
      ->mutable_policer()
      ->mutable_from_inside()
      ->set_packets_per_s(100);
  EXPECT_THAT(apply_spec(spec), HasSubstr("apply the change of `sharding` alone first"));
  create_slice(make_spec(2));
  EXPECT_EQ(apply_spec(spec), "");
}

// A step is a version of the map, in alternating splits and merges. The parameters are the number
// of steps before the backup and after it.
class ReshardingRestoreTest : public ReshardingTest,
                              public ::testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(ReshardingRestoreTest, RestoreKeepsTheOwnersThatTheSwitchesUse) {
  const auto [backup_step, lost_step_count] = GetParam();
  create_slice(make_elastic_spec());
  const uint64_t first_version = read_map().version();
  const auto run_to_step = [&](uint64_t step) {
    while (read_map().version() < first_version + step) {
      if (read_slice().resharding_move_id() == 0) {
        read_map().members_size() == 1 ? start_resharding("split", 3)
                                       : start_resharding("merge", 1);
      } else {
        run_for(tick);
      }
      ASSERT_LT(now, 60s);
    }
  };
  run_to_step(backup_step);
  const FakeStore backup = store;
  run_to_step(backup_step + lost_step_count);
  set_replicas_running(false);
  run_for(100ms);
  const uint64_t vswitch_id = read_slice().vswitches(0).id();
  proto::EndpointGroup running = switches["gw1"].forwarding.at(vswitch_id).group();
  if (running.transfer().phase() == BucketTransfer::PHASE_ARMED) {
    for (const uint8_t bucket : running.transfer().buckets()) {
      (*running.mutable_bucket_owners())[bucket] =
          static_cast<char>(running.transfer().target_index());
    }
  }
  // A split or merge that has lost no write may continue, and then times out.
  set_switch_flags(&FakeSwitch::cuts_over, false);
  restore_store(backup);
  ASSERT_TRUE(run_until([&] { return read_slice().resharding_move_id() == 0; }));
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  run_for(1s);
  const proto::EndpointGroup map = read_map();
  EXPECT_FALSE(map.has_transfer());
  ASSERT_EQ(map.bucket_owners(), running.bucket_owners());
  ASSERT_EQ(map.members_size(), std::ranges::max(map.bucket_owners()) + 1);
  for (int index = 0; index < map.members_size(); ++index) {
    EXPECT_EQ(map.members(index).endpoint_id(), running.members(index).endpoint_id());
  }
  EXPECT_EQ(count_running_vswitches(), map.members_size() + 1U);
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  EXPECT_THAT(get_core().get_cluster_status().problems(), IsEmpty());
  set_switch_flags(&FakeSwitch::cuts_over, true);
  run_resharding("split", 4);
}

INSTANTIATE_TEST_SUITE_P(Steps, ReshardingRestoreTest,
                         ::testing::Combine(::testing::Values(0, 4, 13), ::testing::Range(0, 28)));

TEST_F(ReshardingTest, RestoreRecoversAnEndOfATransferThatHasLostItsMajority) {
  proto::SliceSpec spec = make_elastic_spec();
  spec.set_backups(1);
  for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
    vswitch.clear_initial_backups();
  }
  create_slice(spec);
  run_resharding("split", 2);
  const FakeStore backup = store;
  set_switch_flags(&FakeSwitch::cuts_over, false);
  start_resharding("merge", 1);
  ASSERT_TRUE(wait_for_transfer_phase(BucketTransfer::PHASE_ARMED));
  run_for(100ms);
  const std::string primary = read_shard(0).primary();
  set_replicas_running(false);
  start_switch(primary);
  restore_store(backup);
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  ASSERT_TRUE(run_until([&] { return !read_map().has_transfer(); }));
  EXPECT_THAT(list_bucket_counts(), ElementsAre(128, 128));
  EXPECT_EQ(read_shard(0).state_lost_at_s(), 0);
}

// The two others may have committed the cut-over, and a lost write may have redirected a sender.
TEST_F(ReshardingTest, RestoreDoesNotAbortATransferOnTheReportOfOneReplicaOfThree) {
  create_slice(make_elastic_spec());
  run_resharding("split", 2);
  const FakeStore backup = store;
  set_switch_flags(&FakeSwitch::cuts_over, false);
  start_resharding("merge", 1);
  ASSERT_TRUE(wait_for_transfer_phase(BucketTransfer::PHASE_ARMED));
  run_for(100ms);
  const proto::VSwitchView source = read_shard(1);
  const uint64_t vswitch_id = read_slice().vswitches(0).id();
  const uint64_t armed_version = read_map().version();
  set_replicas_running(false);
  start_switch(source.primary());
  start_switch(source.backups(0));
  restore_store(backup);
  run_for(30s);
  EXPECT_LE(switches["gw1"].forwarding.at(vswitch_id).group().version(), armed_version);
  EXPECT_THAT(read_shard(1).detail(), HasSubstr("zinnia recover acme --accept-state-loss"));
  proto::RecoverRequest request;
  request.set_slice("acme");
  request.set_accept_state_loss(true);
  ASSERT_EQ(send_request(request).status, absl::OkStatus());
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_TRUE(run_until([&] { return !read_map().has_transfer(); }));
}

TEST_F(ReshardingTest, RestoreWaitsForAShardThatOnlySilentSwitchesHold) {
  start_switch("s6");
  run_for(1s);
  proto::SliceSpec spec = make_elastic_spec();
  create_slice(spec);
  const FakeStore backup = store;
  run_resharding("split", 2);
  const proto::VSwitchView shard = read_shard(1);
  for (const std::string& name : {shard.primary(), shard.backups(0), shard.backups(1)}) {
    switches[name].is_running = false;
  }
  restore_store(backup);
  spec.set_description("changed");
  EXPECT_THAT(apply_spec(spec), HasSubstr("its shards are not adopted yet"));
  EXPECT_THAT(list_bucket_counts(), ElementsAre(128, 128));
  proto::RecoverRequest request;
  request.set_slice("acme");
  request.set_accept_state_loss(true);
  ASSERT_EQ(send_request(request).status, absl::OkStatus());
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_EQ(read_shard(0).state_lost_at_s(), 0);
  EXPECT_NE(read_shard(1).state_lost_at_s(), 0);
}

}  // namespace
}  // namespace zinnia::testing::resharding_test
