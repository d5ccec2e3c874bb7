#include "reconciler/shards_fixture.h"
#include "shard/shard_map.h"
#include "spec/shard_names.h"

namespace zinnia::testing::shards_test {
namespace {

using ::testing::Not;
using ::testing::UnorderedElementsAreArray;

TEST_F(ShardsTest, EachShardGetsItsOwnPrimaryConfigurationAndNeighbors) {
  create_slice(make_sharded_spec());
  EXPECT_THAT(list_primaries(), SizeIs(4));
  EXPECT_EQ(read_shard(0).primary(), "s1");
  const proto::SliceRecord slice = read_slice();
  const uint64_t vswitch_id = slice.vswitches(0).id();
  for (int index = 0; index < 4; ++index) {
    const proto::VSwitchView shard = read_shard(index);
    EXPECT_EQ(shard.name(), fmt::format("v0:{}", index));
    const proto::VSwitchConfig& config = switches[shard.primary()].configs.at(shard.id());
    EXPECT_EQ(config.shard().vswitch_id(), vswitch_id);
    EXPECT_EQ(config.shard().index(), index);
    EXPECT_EQ(config.ports(0).link_id(), derive_link_id(slice.link_ids(0), index));
    for (const std::string& name : {std::string("gw1"), read_shard(3).primary()}) {
      EXPECT_EQ(switches[name].forwarding.at(shard.id()).address(),
                switches[shard.primary()].hello.address());
    }
  }
  const proto::EndpointGroup& group = switches["gw2"].forwarding.at(vswitch_id).group();
  EXPECT_TRUE(is_shard_map_valid(group));
  EXPECT_THAT(group.inside_link_ids(), ElementsAre(slice.link_ids(0)));
}

TEST_F(ShardsTest, PrimariesSpreadEvenIfOtherSwitchesHaveMorePrimaries) {
  proto::SliceSpec other = make_spec(8, "other");
  for (int index = 0; index < 8; ++index) {
    other.mutable_vswitches(index)->set_initial_switch(index < 4 ? "s4" : "s5");
  }
  ASSERT_EQ(apply_spec(other), "");
  create_slice(make_sharded_spec({5}));
  EXPECT_THAT(list_primaries(), SizeIs(5));
}

// OPS-1646.
TEST_F(ShardsTest, TheLoadOfAShardWithoutAConnectedReplicaIsUnknown) {
  create_slice(make_sharded_spec());
  set_flow_counts(10);
  const proto::VSwitchView shard = read_shard(0);
  disconnect_switch(shard.primary());
  disconnect_switch(shard.backups(0));
  run_for(100ms);
  EXPECT_FALSE(read_shard(0).is_load_incomplete());
  disconnect_switch(shard.backups(1));
  run_for(100ms);
  EXPECT_TRUE(read_shard(0).is_load_incomplete());
  EXPECT_TRUE(read_vswitch().is_load_incomplete());
}

TEST_F(ShardsTest, ViewHasTheSumsAndNamesTheWorstShard) {
  create_slice(make_sharded_spec());
  set_flow_counts(10);
  EXPECT_EQ(read_vswitch().flow_count(), 40U);
  EXPECT_EQ(read_vswitch().primary(), "");
  switches["gw1"].suspects.insert(read_shard(2).primary());
  disconnect_switch(read_shard(2).primary());
  ASSERT_TRUE(wait_for_health(proto::HEALTH_UNAVAILABLE));
  EXPECT_THAT(read_vswitch().detail(), HasSubstr("shard v0:2: "));
  EXPECT_THAT(get_core().get_cluster_status().problems(),
              Contains(HasSubstr("vswitch acme/v0:2: ")));
}

TEST_F(ShardsTest, OneShardMovesAndItsSourceWaitsForEverySender) {
  create_slice(make_sharded_spec({4, 2}));
  start_switch("s6");
  run_for(1s);
  const proto::VSwitchView before = read_vswitch();
  const proto::VSwitchView& moved = before.shards(2);
  switches["gw1"].applies_forwarding = false;
  proto::OperationRequest request = make_move("s6", "v0:2");
  *request.mutable_move()->mutable_backups() = moved.backups();
  const OperationView operation = wait_for_operation(start_operation(request));
  ASSERT_THAT(operation.moves(), SizeIs(1));
  EXPECT_EQ(operation.moves(0).vswitch(), "v0:2");
  run_for(200ms);
  EXPECT_TRUE(switches[moved.primary()].statuses.contains(moved.id()));
  switches["gw1"].applies_forwarding = true;
  run_for(200ms);
  EXPECT_FALSE(switches[moved.primary()].statuses.contains(moved.id()));
  for (int index = 0; index < 4; ++index) {
    EXPECT_EQ(read_shard(index).epoch() != before.shards(index).epoch(), index == 2);
  }
  const proto::SliceView slice = *get_core().get_slice("acme");
  for (const proto::VSwitchView* shard : list_shard_views(slice)) {
    if (shard->id() != moved.id()) {
      EXPECT_EQ(switches[shard->primary()].forwarding.at(moved.id()).address(),
                switches["s6"].hello.address());
    }
  }
  EXPECT_THAT(send_request(make_move("s6", "v0:4")).status.ToString(),
              HasSubstr("has no vswitch \"v0:4\""));
  EXPECT_THAT(wait_for_operation(start_operation(make_move("s6", "v0"))).moves(), SizeIs(3));
}

TEST_F(ShardsTest, DrainKeepsThePrimariesApart) {
  start_switch("s6");
  run_for(1s);
  proto::SliceSpec other = make_spec(4, "other");
  for (proto::VSwitchSpec& vswitch : *other.mutable_vswitches()) {
    vswitch.set_initial_switch("s6");
  }
  ASSERT_EQ(apply_spec(other), "");
  create_slice(make_sharded_spec({5}));
  run_for(3s);
  ASSERT_EQ(run_operation("drain { of { name: 's2' } }").state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(list_primaries(), ElementsAre("s1", "s3", "s4", "s5", "s6"));
}

TEST_F(ShardsTest, LostSwitchIsReplacedInEveryShard) {
  create_slice(make_sharded_spec());
  const std::string name = read_shard(1).primary();
  lose_switch(name);
  run_for(15s);
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_THAT(list_primaries(), Not(Contains(name)));
  EXPECT_THAT(get_core().get_switch(name)->backups(), IsEmpty());
  EXPECT_EQ(read_vswitch().failover_count(), 1U);
}

TEST_F(ShardsTest, NeighborsProveTheSurvivorOfAShard) {
  create_slice(make_sharded_spec({1}));
  lose_switch("s2");
  lose_switch("s3");
  run_for(10s);
  EXPECT_EQ(read_shard(0).health(), proto::HEALTH_PROTECTED);
  EXPECT_EQ(read_shard(0).state_lost_at_s(), 0);
}

TEST_F(ShardsTest, NeighborsProveNoSurvivorOfAShardThatTheyHaveSeenReplaced) {
  create_slice(make_sharded_spec({1}));
  switches["gw1"].accepted_views[read_shard(0).id()] = {read_placement().current().epoch(), 2};
  lose_switch("s2");
  lose_switch("s3");
  run_for(10s);
  EXPECT_EQ(read_shard(0).health(), proto::HEALTH_UNAVAILABLE);
  proto::RecoverRequest request;
  request.set_slice("acme");
  request.set_vswitch("v0:0");
  request.set_accept_state_loss(true);
  ASSERT_EQ(send_request(request).status, absl::OkStatus());
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
}

TEST_F(ShardsTest, UpdateReachesEveryShardAndKeepsTheMap) {
  proto::SliceSpec spec = make_sharded_spec();
  create_slice(spec);
  const proto::SliceRecord::VSwitch before = read_slice().vswitches(0);
  spec.mutable_vswitches(0)->add_functions()->mutable_firewall();
  ASSERT_EQ(apply_spec(spec), "");
  EXPECT_EQ(read_vswitch().config_version(), before.config().version() + 1);
  EXPECT_EQ(read_slice().vswitches(0).shards().DebugString(), before.shards().DebugString());
}

TEST_F(ShardsTest, UpdatesThatWouldMoveFlowsAreRefused) {
  create_slice(make_sharded_spec({4, 0}));
  proto::SliceSpec spec = make_sharded_spec({4, 0});
  proto::PolicerSpec& policer = *spec.mutable_vswitches(0)->add_functions()->mutable_policer();
  policer.set_per_subscriber(true);
  policer.mutable_from_inside()->set_packets_per_s(100);
  EXPECT_THAT(apply_spec(spec), HasSubstr("vswitches[0].functions[1]: "));
  EXPECT_EQ(read_slice().generation(), 1U);
}

TEST_F(ShardsTest, NewInsideLinkRaisesTheVersionOfTheMap) {
  proto::SliceSpec spec = make_sharded_spec({2});
  create_slice(spec);
  const proto::SliceRecord before = read_slice();
  spec.mutable_links(0)->set_from("wan");
  spec.mutable_links(1)->set_to("lan");
  ASSERT_EQ(apply_spec(spec), "");
  std::vector<uint64_t> closed_ids;
  for (const proto::LinkClosure& closure : switches["gw1"].link_closures) {
    closed_ids.push_back(closure.link_id());
  }
  EXPECT_THAT(closed_ids, UnorderedElementsAreArray(
                              {before.link_ids(0), derive_link_id(before.link_ids(0), 1)}));
  const proto::EndpointGroup& group =
      switches["gw2"].forwarding.at(before.vswitches(0).id()).group();
  EXPECT_GT(group.version(), before.vswitches(0).shards().version());
  EXPECT_THAT(group.inside_link_ids(), ElementsAre(before.link_ids(0), read_slice().link_ids(0)));
}

TEST_F(ShardsTest, KeyRotationReachesEveryShard) {
  create_slice(make_sharded_spec());
  ASSERT_EQ(send_request(RotateKeyRequest{"acme"}).status, absl::OkStatus());
  run_for(10s);
  EXPECT_THAT(get_core().get_key_status("acme")->accepted_key_ids(), ElementsAre(2));
  for (const std::string& name : list_primaries()) {
    EXPECT_EQ(switches[name].keys.at(read_slice().id()).send_key_id(), 2U) << name;
  }
}

TEST_F(ShardsTest, DeletionFreesEveryShard) {
  create_slice(make_sharded_spec({16, 16, 16, 16}));
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  EXPECT_EQ(get_core().get_cluster_status().vswitch_count(), 0U);
  for (const auto& [name, fake] : switches) {
    EXPECT_THAT(fake.statuses, IsEmpty()) << name;
  }
}

TEST_F(ShardsTest, RestoreAdoptsALaterMoveOfAShard) {
  create_slice(make_sharded_spec());
  start_switch("s6");
  run_for(1s);
  const FakeStore backup = store;
  wait_for_operation(start_operation(make_move("s6", "v0:3")));
  run_for(1s);
  restore_store(backup);
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_EQ(read_shard(3).primary(), "s6");
}

TEST_F(ShardsTest, ApplyAdoptsShardsThatTheBackupLacksOnceAllAreReported) {
  start_switch("s6");
  run_for(1s);
  const FakeStore backup = store;
  create_slice(make_sharded_spec({2}));
  const std::string shards = read_slice().vswitches(0).shards().DebugString();
  const std::vector<std::string> names{read_shard(1).primary(), read_shard(1).backups(0),
                                       read_shard(1).backups(1)};
  ASSERT_THAT(names, UnorderedElementsAreArray({"s4", "s5", "s6"}));
  for (const std::string& name : names) {
    switches[name].is_running = false;
  }
  restore_store(backup);
  EXPECT_THAT(apply_spec(make_sharded_spec({2})), HasSubstr("acme/v0:1 may run on switches"));
  for (const std::string& name : names) {
    switches[name].is_running = true;
  }
  run_for(2s);
  create_slice(make_sharded_spec({2}));
  EXPECT_EQ(read_slice().vswitches(0).shards().DebugString(), shards);
  EXPECT_EQ(read_shard(1).primary(), names[0]);
  EXPECT_EQ(read_vswitch().state_lost_at_s(), 0);
}

}  // namespace
}  // namespace zinnia::testing::shards_test
