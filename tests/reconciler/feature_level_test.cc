// The rules by which the feature level rises.

#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::feature_level_test {
namespace {

class FeatureLevelTest : public FakeCluster {
 protected:
  FeatureLevelTest() : FakeCluster(kMinFeatureLevel) {}

  FeatureLevel get_active_level() { return get_core().get_upgrade_status().active_level(); }
  std::string finalize_upgrade(std::vector<std::string> controller_blockers = {}) {
    return std::string(
        send_request(FinalizeUpgradeRequest{std::move(controller_blockers)}).status.message());
  }
  void start_earlier_switch(const std::string& name) {
    start_switch(name).hello.set_max_feature_level(kMinFeatureLevel);
  }
  void reconnect_switch(const std::string& name) {
    disconnect_switch(name);
    connect_switch(name);
    run_for(1s);
  }
  void restore_store(const FakeStore& backup, uint32_t generation) {
    store = backup;
    store.generation = generation;
    store.lossless_rebuild_count = 0;
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
    run_for(3s);
  }
};

// A gateway of level 4 would open a stream socket, and could not inherit the rings.
TEST_F(FeatureLevelTest, RingsNeedLevel5) {
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(1)->mutable_stream()->set_listen("unix:/run/ring");
  spec.mutable_attachments(1)->mutable_stream()->set_memif(true);
  EXPECT_THAT(std::string(send_request(ApplySliceRequest{spec}).status.message()),
              ::testing::HasSubstr("attachments[1].stream.memif: needs feature level 5, but the "
                                   "cluster runs at level 4; run `zinnia upgrade finalize`"));
  ASSERT_EQ(finalize_upgrade(), "");
  EXPECT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
}

using NewClusterTest = FakeCluster;

TEST_F(NewClusterTest, StartsAtTheHighestLevel) {
  EXPECT_EQ(get_core().get_cluster_status().feature_level(), kMaxFeatureLevel);
}

TEST_F(NewClusterTest, AnEmptyStoreOfALaterGenerationStartsAtTheLowestLevel) {
  store = {.generation = 1'800'000'000, .lossless_rebuild_count = 0};
  for (size_t index = 0; index < replicas.size(); ++index) {
    start_replica(index);
  }
  run_for(1s);
  EXPECT_EQ(get_core().get_cluster_status().feature_level(), kMinFeatureLevel);
}

TEST_F(FeatureLevelTest, AFinalizationReachesEveryEndpointAndStopsEarlierControllers) {
  create_slice();
  EXPECT_EQ(switches["s1"].hello.protocol_version(), kMinFeatureLevel);
  ASSERT_EQ(finalize_upgrade(), "");
  run_for(100ms);
  for (const char* name : {"gw1", "gw2", "s1", "s2", "s3"}) {
    EXPECT_EQ(switches[name].hello.protocol_version(), kMaxFeatureLevel) << name;
  }
  proto::StoreRecord meta;
  ASSERT_TRUE(meta.ParseFromString(store.entries.at("/zinnia/state/meta").value.value_or("")));
  EXPECT_EQ(meta.format_version(), kMaxFeatureLevel);
  EXPECT_EQ(finalize_upgrade({"controller c2 is unreachable"}), "");
}

TEST_F(FeatureLevelTest, ARefusalNamesEachBlocker) {
  start_earlier_switch("s4");
  start_earlier_switch("s5");
  run_for(1s);
  disconnect_switch("s5");
  EXPECT_THAT(finalize_upgrade({"controller c2 is unreachable"}),
              ::testing::AllOf(HasSubstr("controller c2"), HasSubstr("s4 supports levels up to 4"),
                               HasSubstr("zinnia delete switch s5")));
  EXPECT_EQ(get_core().get_upgrade_status().blockers_size(), 2);
  EXPECT_EQ(get_active_level(), kMinFeatureLevel);
  start_switch("s4");
  start_switch("s5");
  run_for(1s);
  disconnect_switch("s5");
  EXPECT_EQ(finalize_upgrade(), "");
}

TEST_F(FeatureLevelTest, ARestartInPlaceChangesTheLevelsOfAGateway) {
  create_slice();
  switches["gw1"].hello.set_max_feature_level(kMinFeatureLevel);
  disconnect_switch("gw1");
  EXPECT_THAT(finalize_upgrade(), HasSubstr("gateway gw1 is not connected"));
  reconnect_switch("gw1");
  EXPECT_THAT(finalize_upgrade(), HasSubstr("gw1 supports levels up to 4"));
  switches["gw1"].hello.set_max_feature_level(kMaxFeatureLevel);
  reconnect_switch("gw1");
  EXPECT_EQ(finalize_upgrade(), "");
}

TEST_F(FeatureLevelTest, ASwitchBelowTheActiveLevelCannotRegister) {
  ASSERT_EQ(finalize_upgrade(), "");
  start_earlier_switch("s6");
  run_for(1s);
  EXPECT_THAT(switches["s6"].refusal, HasSubstr("up to 4, but level 5 is active"));
  EXPECT_FALSE(get_core().get_switch("s6").ok());
}

TEST_F(FeatureLevelTest, ASwitchOfThePreviousReleaseRegistersBeforeItKnowsTheLevel) {
  proto::Hello& hello = start_switch("s6").hello;
  hello.set_protocol_version(kFirstFeatureLevel);
  hello.set_max_feature_level(kMinFeatureLevel);
  hello.mutable_registration();
  run_for(1s);
  EXPECT_TRUE(get_core().get_switch("s6").ok());
  EXPECT_EQ(hello.protocol_version(), kMinFeatureLevel);
}

TEST_F(FeatureLevelTest, ASwitchOfAnUnsupportedReleaseIsRefused) {
  proto::Hello& hello = start_switch("s6").hello;
  hello.set_protocol_version(kFirstFeatureLevel);
  hello.set_max_feature_level(3);
  run_for(1s);
  EXPECT_THAT(switches["s6"].refusal, HasSubstr("up to 3, but level 4 is active"));
}

TEST_F(FeatureLevelTest, ARegistrationFromAnOutdatedCacheConflictsWithTheFinalization) {
  replicas[1].receives_watch = false;
  ASSERT_EQ(finalize_upgrade(), "");
  start_earlier_switch("s6");
  run_for(3s);
  EXPECT_FALSE(store.entries.contains("/zinnia/state/switches/s6"));
  ASSERT_TRUE(switches["s6"].connections.contains(1));
  replicas[1].receives_watch = true;
  run_for(100ms);
  EXPECT_FALSE(switches["s6"].connections.contains(1));
}

TEST_F(FeatureLevelTest, TheLevelOfTheRunningSwitchesPrevailsAfterARestore) {
  create_slice();
  const FakeStore backup = store;
  restore_store(backup, 1'800'000'000);
  EXPECT_EQ(get_active_level(), kMinFeatureLevel);
  ASSERT_EQ(finalize_upgrade(), "");
  run_for(100ms);
  restore_store(backup, 1'900'000'000);
  EXPECT_EQ(get_active_level(), kMaxFeatureLevel);
}

TEST_F(FeatureLevelTest, AnIdleSwitchOfAnotherClusterDoesNotRaiseTheLevel) {
  proto::Hello& hello = start_switch("s6").hello;
  hello.set_protocol_version(kMaxFeatureLevel);
  hello.mutable_registration()->set_store_id(77);
  hello.mutable_registration()->set_version(1);
  run_for(1s);
  EXPECT_TRUE(get_core().get_switch("s6").ok());
  EXPECT_EQ(get_active_level(), kMinFeatureLevel);
}

// An empty store has raised the idle switch, and the restored one lowers it after its Hello.
TEST_F(FeatureLevelTest, AnOutdatedHelloDoesNotRaiseTheLevelOnceItsSwitchHasAnEndpoint) {
  switches["s1"].hello.set_protocol_version(kMaxFeatureLevel);
  switches["s1"].hello.mutable_registration()->set_store_id(77);
  reconnect_switch("s1");
  switches["s1"].hello.set_protocol_version(kMinFeatureLevel);
  create_slice();
  lose_switch("s1");
  run_for(5s);
  EXPECT_EQ(get_active_level(), kMinFeatureLevel);
}

// An empty store has raised s1, and has placed a vswitch there.
TEST_F(FeatureLevelTest, ASwitchWithAnEndpointOfAnotherStoreDoesNotRaiseTheLevelAfterARestore) {
  const FakeStore backup = store;
  create_slice();
  proto::Hello& hello = switches["s1"].hello;
  hello.set_protocol_version(kMaxFeatureLevel);
  hello.mutable_registration()->set_store_id(77);
  hello.mutable_registration()->set_version(1);
  restore_store(backup, 1'800'000'000);
  EXPECT_EQ(get_active_level(), kMinFeatureLevel);
  reconnect_switch("s1");
  EXPECT_EQ(get_active_level(), kMinFeatureLevel);
  ASSERT_EQ(finalize_upgrade(), "");
  reconnect_switch("s1");
  EXPECT_NE(hello.registration().store_id(), 77);
}

// RST-748
TEST_F(FeatureLevelTest, ASwitchThatWritesTheLevelOfAnotherStoreGetsNoReplicaUntilItIsEmpty) {
  create_slice();
  proto::Hello& hello = switches["s1"].hello;
  hello.set_protocol_version(kMaxFeatureLevel);
  hello.mutable_registration()->set_store_id(77);
  hello.mutable_registration()->set_version(1);
  reconnect_switch("s1");
  const auto apply_slice = [&](const proto::SliceSpec& spec) {
    return send_request(ApplySliceRequest{spec}).status.ToString();
  };
  EXPECT_THAT(apply_slice(make_spec(1, "beta")), HasSubstr("writes feature level 5"));
  proto::SliceSpec spec = make_spec(5, "gamma");
  for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
    vswitch.clear_initial_switch();
    vswitch.clear_initial_backups();
  }
  ASSERT_EQ(apply_slice(spec), "OK");
  run_for(1s);
  EXPECT_EQ(switches["s1"].statuses.size(), 1U);
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  EXPECT_EQ(apply_slice(make_spec(1, "delta")), "OK");
  run_for(1s);
  EXPECT_EQ(apply_slice(make_spec(1, "epsilon")), "OK");
  EXPECT_EQ(get_active_level(), kMinFeatureLevel);
}

TEST_F(FeatureLevelTest, AGatewayThatWritesTheLevelOfAnotherStoreGetsNoNewAttachment) {
  create_slice();
  proto::Hello& hello = switches["gw1"].hello;
  hello.set_protocol_version(kMaxFeatureLevel);
  hello.mutable_registration()->set_store_id(77);
  hello.mutable_registration()->set_version(1);
  reconnect_switch("gw1");
  EXPECT_EQ(send_request(ApplySliceRequest{make_spec()}).status, absl::OkStatus());
  EXPECT_THAT(send_request(ApplySliceRequest{make_spec(1, "beta")}).status.ToString(),
              HasSubstr("gw1 writes feature level 5"));
}

// A running cluster with one slice, whose store is at level 3.
class OldStoreTest : public FeatureLevelTest {
 protected:
  OldStoreTest() {
    create_slice();
    const std::string key = "/zinnia/state/meta";
    proto::StoreRecord record;
    EXPECT_TRUE(record.ParseFromString(store.entries.at(key).value.value_or("")));
    record.set_format_version(3);
    record.mutable_meta()->set_feature_level(3);
    store.commit_transaction({.writes = {{key, record.SerializeAsString()}}});
  }

  void start_controllers_beside_old_switches() {
    for (auto& [name, fake] : switches) {
      fake.hello.set_protocol_version(3);
      fake.hello.set_max_feature_level(kMinFeatureLevel);
    }
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
    run_for(20s);
  }
  void restart_switches_except(const std::string& excluded_name) {
    for (const char* name : {"gw1", "gw2", "s1", "s2", "s3", "s4", "s5"}) {
      if (name != excluded_name) {
        start_switch(name);
      }
    }
    run_for(10s);
  }
};

TEST_F(OldStoreTest, StaysReadableForTheRunningRelease) {
  start_controllers_beside_old_switches();
  EXPECT_EQ(get_active_level(), 3);
  const auto names_step = ::testing::ContainsRegex("feature level 3.*0.3.1.*upgrade finalize");
  EXPECT_THAT(get_core().get_cluster_status().problems(), ::testing::Contains(names_step));
  EXPECT_THAT(send_request(DeleteSliceRequest{"acme"}).status.ToString(), names_step);
  proto::StoreRecord meta;
  ASSERT_TRUE(meta.ParseFromString(store.entries.at("/zinnia/state/meta").value.value_or("")));
  EXPECT_EQ(meta.format_version(), 3);
}

TEST_F(OldStoreTest, IsRaisedOnceTheLastOldSwitchHasStopped) {
  start_controllers_beside_old_switches();
  restart_switches_except("s5");
  EXPECT_EQ(get_active_level(), 3);
  lose_switch("s5");
  run_for(10s);
  EXPECT_EQ(get_active_level(), kMinFeatureLevel);
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
}

TEST_F(OldStoreTest, IsNotRaisedBesideAnOldController) {
  start_controllers_beside_old_switches();
  for (auto& replica : replicas) {
    replica.core->set_live_replicas({"c0", "c1", "c2"}, {{"c2", kMinFeatureLevel}});
  }
  restart_switches_except("");
  EXPECT_EQ(get_active_level(), 3);
}

TEST_F(OldStoreTest, TakesTheLevelOfFinalizedSwitchesAfterARestore) {
  start_switch("s6").hello.set_protocol_version(kFirstFeatureLevel);
  switches["s1"].hello.set_protocol_version(kMaxFeatureLevel);
  restore_store(FakeStore(store), 1'800'000'000);
  EXPECT_EQ(get_active_level(), kMaxFeatureLevel);
}

}  // namespace
}  // namespace zinnia::testing::feature_level_test
