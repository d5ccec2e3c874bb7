#include "reconciler/fake_cluster.h"

namespace zinnia::testing::slices_test {
namespace {

using proto::ApplyReply;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class SliceTest : public FakeCluster {
 protected:
  ApplyReply::Outcome apply_spec(const proto::SliceSpec& spec, size_t replica_index = 0) {
    const ApiResponse response = send_request(ApplySliceRequest{spec}, replica_index);
    EXPECT_EQ(response.status, absl::OkStatus());
    return std::get<ApplyReply>(response.body).outcome();
  }
  void expect_refusal(const proto::SliceSpec& spec, const std::string& message) {
    const size_t commit_count = count_commits();
    EXPECT_THAT(send_request(ApplySliceRequest{spec}).status.ToString(), HasSubstr(message));
    EXPECT_EQ(count_commits(), commit_count);
  }
};

TEST_F(SliceTest, ApplyCreatesAndSendsOnlyToMembersAndGateways) {
  EXPECT_EQ(apply_spec(make_spec()), ApplyReply::OUTCOME_CREATED);
  EXPECT_EQ(get_core().get_slice("acme")->health(), proto::HEALTH_STARTING);
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
  EXPECT_EQ(switches["gw1"].attachments.begin()->second.keys().keys(0).secret().size(), 32U);
  EXPECT_EQ(switches["s4"].message_count, 0U);
  EXPECT_THAT(get_core().get_switch("s2")->backups(), ElementsAre("acme/v0"));
  EXPECT_THAT(get_core().get_cluster_status().problems(), ElementsAre());
  EXPECT_EQ(apply_spec(make_spec(), 1), ApplyReply::OUTCOME_UNCHANGED);
}

TEST_F(SliceTest, UpdateKeepsIdsByNameAndTouchesOnlyChangedVSwitches) {
  proto::SliceSpec spec = make_spec(2);
  create_slice(spec);
  const proto::SliceRecord before = read_slice();
  const uint64_t untouched_version = read_placement(1).version();
  spec.mutable_vswitches(0)->add_functions()->mutable_firewall();
  spec.mutable_vswitches(0)->mutable_functions()->SwapElements(0, 1);
  spec.mutable_links()->SwapElements(0, 2);
  EXPECT_EQ(apply_spec(spec, 2), ApplyReply::OUTCOME_UPDATED);
  run_for(10ms);
  const proto::VSwitchConfig& old_config = before.vswitches(0).config();
  const proto::VSwitchConfig& config = switches["s1"].configs[before.vswitches(0).id()];
  EXPECT_GT(config.version(), old_config.version());
  EXPECT_EQ(config.functions(1).id(), old_config.functions(0).id());
  EXPECT_NE(config.functions(0).id(), old_config.functions(0).id());
  EXPECT_EQ(config.ports(0).link_id(), old_config.ports(0).link_id());
  EXPECT_EQ(read_placement(1).version(), untouched_version);
  EXPECT_EQ(read_slice().keys().DebugString(), before.keys().DebugString());
}

TEST_F(SliceTest, RefusalNamesTheFieldAndChangesNothing) {
  create_slice();
  proto::SliceSpec spec = make_spec(1, "other");
  spec.mutable_vswitches(0)->set_initial_switch("s9");
  expect_refusal(spec, "vswitches[0].initial_switch: unknown switch \"s9\"");
  spec.mutable_attachments(1)->set_gateway("s1");
  expect_refusal(spec, "attachments[1].gateway: switch s1 is not a gateway");
  *spec.mutable_attachments(0) = make_spec().attachments(0);
  expect_refusal(spec, "attachment acme/lan already listens");
}

TEST_F(SliceTest, ConcurrentAppliesCannotClaimOnePort) {
  proto::SliceSpec first = make_spec(1, "first");
  proto::SliceSpec second = make_spec(1, "second");
  first.mutable_attachments(0)->mutable_tap()->set_name("tap0");
  second.mutable_attachments(0)->mutable_tap()->set_name("tap0");
  replicas[1].core->handle_request(1'000'000, ApplySliceRequest{first}, now);
  send_request(ApplySliceRequest{second}, 2);
  run_for(3s);
  EXPECT_NE(get_core().get_slice("first").ok(), get_core().get_slice("second").ok());
}

TEST_F(SliceTest, PlacementSpreadsPrimariesOverTheSiteOfTheFirstGateway) {
  start_switch("a1", "west");
  run_for(500ms);
  proto::SliceSpec spec = make_spec(5);
  for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
    vswitch.clear_initial_switch();
    vswitch.clear_initial_backups();
  }
  create_slice(spec);
  // A chain starts in sections of four.
  for (int index = 0; index < 4; ++index) {
    EXPECT_THAT(read_members(index), ElementsAre("s1", "s2", "s3"));
  }
  EXPECT_THAT(read_members(4), ElementsAre("s4", "s5", "s1"));
}

TEST_F(SliceTest, DryRunWritesNothing) {
  const ApiResponse response = send_request(ApplySliceRequest{make_spec(), true});
  EXPECT_EQ(std::get<ApplyReply>(response.body).slice().vswitches(0).primary(), "s1");
  EXPECT_FALSE(get_core().get_slice("acme").ok());
}

TEST_F(SliceTest, UnknownOutcomeOfApplyIsResolved) {
  replicas[0].lost_result_count = 1;
  EXPECT_EQ(apply_spec(make_spec()), ApplyReply::OUTCOME_CREATED);
  replicas[0].lost_result_count = 1;
  EXPECT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  EXPECT_TRUE(absl::IsNotFound(send_request(DeleteSliceRequest{"acme"}).status));
}

TEST_F(SliceTest, DeleteReachesASwitchThatWasDisconnectedAndIdsAreNotReused) {
  create_slice();
  const uint64_t vswitch_id = read_placement().vswitch_id();
  disconnect_switch("s3");
  ASSERT_TRUE(send_request(DeleteSliceRequest{"acme"}).status.ok());
  run_for(10ms);
  EXPECT_TRUE(switches["s1"].statuses.empty());
  EXPECT_TRUE(switches["gw1"].attachments.empty());
  EXPECT_FALSE(switches["s3"].statuses.empty());
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  connect_switch("s3");
  EXPECT_TRUE(run_until([&] { return switches["s3"].statuses.empty(); }));
  create_slice();
  EXPECT_NE(read_placement().vswitch_id(), vswitch_id);
}

TEST_F(SliceTest, ReplicaWithAStaleCacheDeletesNothing) {
  replicas[1].receives_watch = false;
  create_slice();
  run_for(5s);
  replicas[1].receives_watch = true;
  run_for(1s);
  EXPECT_EQ(replicas[1].core->get_slice("acme")->health(), proto::HEALTH_PROTECTED);
}

TEST_F(SliceTest, EmptyStoreDoesNotDeleteRunningVSwitches) {
  create_slice();
  store = {};
  for (size_t index = 0; index < replicas.size(); ++index) {
    start_replica(index);
  }
  run_for(2s);
  EXPECT_EQ(switches["s1"].statuses.size(), 1U);
  EXPECT_THAT(get_core().get_cluster_status().DebugString(), HasSubstr("of another store"));
}

TEST_F(SliceTest, GatewayRestartRaisesTheAttachmentGeneration) {
  create_slice();
  const uint64_t attachment_id = read_slice().attachment_ids(0);
  start_switch("gw1");
  ASSERT_TRUE(run_until([&] { return !switches["gw1"].attachments.empty(); }));
  run_for(10ms);
  EXPECT_EQ(switches["gw1"].attachments[attachment_id].generation(), 2U);
  EXPECT_EQ(switches["s2"].forwarding[attachment_id].generation(), 2U);
  EXPECT_EQ(switches["s2"].forwarding[attachment_id].epoch(), 2U);
}

TEST_F(SliceTest, FormerIncarnationAndWrongProtocolVersionAreRefused) {
  const proto::Hello former = switches["s4"].hello;
  start_switch("s4");
  run_for(500ms);
  start_switch("s4").hello = former;
  start_switch("s6").hello.set_protocol_version(99);
  run_for(10ms);
  EXPECT_THAT(switches["s4"].refusal, HasSubstr("a later process"));
  EXPECT_THAT(switches["s6"].refusal, HasSubstr("version 99"));
}

TEST_F(SliceTest, UpdatesCoalesceWhileAConnectionIsBlocked) {
  create_slice();
  FakeSwitch& gateway = switches["gw1"];
  const auto set_blocked = [&](bool blocked) {
    for (const auto& [index, connection] : gateway.connections) {
      replicas[index].core->set_connection_blocked(connection, blocked);
    }
  };
  run_for(10ms);
  set_blocked(true);
  gateway.message_count = 0;
  wait_for_operation(start_operation(make_move("s4")));
  wait_for_operation(start_operation(make_move("s5")));
  EXPECT_EQ(gateway.message_count, 0U);
  set_blocked(false);
  run_for(10ms);
  EXPECT_EQ(gateway.message_count, replicas.size());
  EXPECT_EQ(gateway.forwarding[read_placement().vswitch_id()].address(),
            switches["s5"].hello.address());
}

TEST_F(SliceTest, AnExposedStreamWithoutPeersIsRefusedButAStoredOneRunsAndIsReported) {
  proto::SliceSpec spec = make_spec();
  proto::StreamAttachment& stream = *spec.mutable_attachments(0)->mutable_stream();
  stream.set_listen("192.0.2.1:7001");
  expect_refusal(spec, "attachments[0].stream.peers: required");
  stream.add_peers("192.0.2.7");
  create_slice(spec);
  // Release 0.1.0 stored these records without the field.
  for (const StateEvent& entry : store.read_snapshot()) {
    proto::StoreRecord record;
    record.ParseFromString(entry.value.value_or(""));
    if (record.has_slice()) {
      auto& attachment = *record.mutable_slice()->mutable_spec()->mutable_attachments(0);
      attachment.mutable_stream()->clear_peers();
    } else if (record.has_attachment()) {
      auto& attachment = *record.mutable_attachment()->mutable_update()->mutable_spec();
      attachment.mutable_stream()->clear_peers();
    } else {
      continue;
    }
    store.commit_transaction({.writes = {{entry.key, record.SerializeAsString()}}});
  }
  disconnect_switch("gw1");
  const FakeSwitch& gateway = start_switch("gw1");
  run_for(3s);
  ASSERT_EQ(gateway.attachments.size(), 1U);
  EXPECT_TRUE(gateway.attachments.begin()->second.spec().stream().peers().empty());
  EXPECT_EQ(get_core().get_slice("acme")->health(), proto::HEALTH_PROTECTED);
  EXPECT_THAT(get_core().get_cluster_status().problems(),
              ElementsAre(HasSubstr("acme/" + spec.attachments(0).name() + ": stream.peers")));

  EXPECT_EQ(apply_spec(spec), ApplyReply::OUTCOME_UPDATED);
  run_for(100ms);
  EXPECT_THAT(get_core().get_cluster_status().problems(), ElementsAre());
}

TEST_F(SliceTest, KeysReachOnlyTheSwitchesThatServeTheSlice) {
  records_messages = true;
  // s4, s5 and gw3 get messages too, for another slice.
  start_switch("gw3");
  proto::SliceSpec other = make_spec(1, "other");
  other.mutable_attachments(0)->set_gateway("gw3");
  other.mutable_vswitches(0)->set_initial_backups(0, "s4");
  other.mutable_vswitches(0)->set_initial_backups(1, "s5");
  ASSERT_EQ(apply_spec(other), ApplyReply::OUTCOME_CREATED);
  create_slice();
  const auto list_recipients_of_newest_key = [&] {
    run_for(15s);
    const std::string secret = read_slice().keys().keys().rbegin()->secret();
    std::vector<std::string> names;
    for (const auto& [name, fake] : switches) {
      if (fake.received_bytes.find(secret) != std::string::npos) {
        names.push_back(name);
      }
    }
    return names;
  };
  EXPECT_THAT(list_recipients_of_newest_key(), ElementsAre("gw1", "gw2", "s1", "s2", "s3"));

  wait_for_operation(start_operation(make_move("s4")));
  EXPECT_THAT(list_recipients_of_newest_key(), ElementsAre("gw1", "gw2", "s1", "s2", "s3", "s4"));
  ASSERT_THAT(read_members(), ElementsAre("s4", "s2", "s3"));

  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(0)->set_gateway("gw3");
  ASSERT_EQ(apply_spec(spec), ApplyReply::OUTCOME_UPDATED);
  ASSERT_EQ(send_request(RotateKeyRequest{"acme"}).status, absl::OkStatus());
  // A new connection gets the full desired state.
  for (const char* name : {"gw1", "s1", "s5"}) {
    disconnect_switch(name);
    connect_switch(name);
  }
  EXPECT_THAT(list_recipients_of_newest_key(), ElementsAre("gw2", "gw3", "s2", "s3", "s4"));
}

TEST_F(SliceTest, UnknownStoreFormatStopsDecisions) {
  proto::StoreRecord record;
  record.set_format_version(kMaxFeatureLevel + 1);
  store.commit_transaction(
      {.writes = {{std::string(kStateKeyPrefix) + "slices/new", record.SerializeAsString()}}});
  EXPECT_FALSE(send_request(ApplySliceRequest{make_spec()}).status.ok());
  EXPECT_THAT(get_core().get_cluster_status().DebugString(), HasSubstr("format version"));
}

}  // namespace
}  // namespace zinnia::testing::slices_test
