// A store that is older than the switches must never roll them back.

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::restore_test {
namespace {

using proto::OperationView;
using proto::Placement;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr uint32_t kRestoredGeneration = 1'800'000'000;

class RestoreTest : public FakeCluster {
 protected:
  RestoreTest() {
    create_slice();
    backup = store;
  }

  void restore_store(uint32_t generation = kRestoredGeneration) {
    store = backup;
    store.generation = generation;
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
  }
  // Moves the whole replica set to switches that the backup does not know.
  void move_to_new_switches() {
    for (const char* name : {"w1", "w2", "w3"}) {
      start_switch(name, "west");
    }
    run_for(10ms);
    ASSERT_EQ(wait_for_operation(start_operation(make_move("w1"))).state(),
              OperationView::STATE_SUCCEEDED);
    run_for(1s);
  }
  std::string get_detail() { return get_core().get_slice("acme")->vswitches(0).detail(); }

  void expect_drain_to_succeed(const std::string& switch_name) {
    proto::OperationRequest drain;
    drain.mutable_drain()->mutable_of()->set_name(switch_name);
    EXPECT_THAT(wait_for_operation(start_operation(drain)).safe_to_stop(),
                ElementsAre(switch_name));
    ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
    EXPECT_THAT(get_core().get_cluster_status().problems(), ElementsAre());
  }
  // Applies `spec`, restores the backup and applies it again, which must keep every ID.
  void expect_adoption(const proto::SliceSpec& spec) {
    create_slice(spec);
    wait_for_operation(start_operation(make_move("s4")));
    const proto::SliceRecord before = read_slice();
    const uint64_t replica_id = get_status("s4").replica_id();
    restore_store();
    run_for(100ms);
    create_slice(spec);
    proto::SliceRecord after = read_slice();
    EXPECT_EQ(after.id(), before.id());
    EXPECT_THAT(after.attachment_ids(), ::testing::ElementsAreArray(before.attachment_ids()));
    for (int index = 0; index < spec.vswitches_size(); ++index) {
      proto::VSwitchConfig& config = *after.mutable_vswitches(index)->mutable_config();
      config.set_version(before.vswitches(index).config().version());
      EXPECT_EQ(config.DebugString(), before.vswitches(index).config().DebugString());
      EXPECT_EQ(read_placement(index).generation(), 1U);
    }
    EXPECT_EQ(get_status("s4").replica_id(), replica_id);
    expect_drain_to_succeed("s4");
  }

  FakeStore backup;
};

TEST_F(RestoreTest, AdoptsAReplicaSetOnSwitchesThatJoinedAfterTheBackup) {
  move_to_new_switches();
  const uint64_t replica_id = get_status("w1").replica_id();
  restore_store();
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_THAT(read_members(), ElementsAre("w1", "w2", "w3"));
  EXPECT_EQ(get_status("w1").replica_id(), replica_id);
  EXPECT_EQ(wait_for_operation(start_operation(make_move("s4"))).state(),
            OperationView::STATE_SUCCEEDED);
  EXPECT_EQ(read_placement().generation(), 1U);
}

TEST_F(RestoreTest, OldAndNewReplicasShareAKeyAfterRestoringABackupFromBeforeARotation) {
  ASSERT_EQ(send_request(RotateKeyRequest{"acme"}).status, absl::OkStatus());
  run_for(10s);
  const uint64_t slice_id = read_slice().id();
  ASSERT_EQ(switches["gw1"].keys[slice_id].send_key_id(), 2U);
  EXPECT_FALSE(switches["s5"].keys.contains(slice_id));
  restore_store();
  move_to_new_switches();
  EXPECT_EQ(switches["w1"].keys[slice_id].keys_size(), 1);
  EXPECT_EQ(switches["w1"].keys[slice_id].DebugString(),
            switches["gw1"].keys[slice_id].DebugString());
}

TEST_F(RestoreTest, DeposedPrimaryAloneConfirmsNothing) {
  lose_switch("s1");
  run_for(1s);
  for (const char* name : {"s2", "s3", "s4"}) {
    disconnect_switch(name);
  }
  restore_store();
  switches["s1"].inbox.clear();
  resume_switch("s1");
  const uint64_t version = read_placement().version();
  run_for(30s);
  proto::OperationRequest request = make_move("s5");
  request.mutable_move()->add_backups("s1");
  const absl::Status status = send_request(request).status;
  EXPECT_TRUE(absl::IsUnavailable(status)) << status;
  EXPECT_EQ(read_placement().version(), version);
  EXPECT_THAT(get_detail(), HasSubstr("machine-s2"));
  connect_switch("s2");
  connect_switch("s3");
  connect_switch("s4");
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_THAT(read_members(), ElementsAre("s2", "s3", "s4"));
}

TEST_F(RestoreTest, AHandoffWithoutAMoveRecordIsRecorded) {
  switches["s1"].appends_handoff = false;
  start_operation(make_move("s4"));
  ASSERT_TRUE(run_until([&] { return read_placement().phase() == Placement::PHASE_ARMED; }));
  run_for(10ms);
  set_replicas_running(false);
  switches["s1"].appends_handoff = true;
  run_for(10ms);
  restore_store();
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  run_for(1s);
  EXPECT_THAT(read_members(), ElementsAre("s4", "s2", "s3"));
  EXPECT_EQ(read_placement().phase(), Placement::PHASE_STABLE);
  EXPECT_EQ(read_placement().generation(), 1U);
}

TEST_F(RestoreTest, AnArmedMoveWithoutARecordEndsOnlyByARefusal) {
  switches["s1"].appends_handoff = switches["s1"].confirms_abort = false;
  start_operation(make_move("s4"));
  run_for(100ms);
  restore_store();
  run_for(20s);
  EXPECT_EQ(read_placement().phase(), Placement::PHASE_ABORTING);
  switches["s1"].confirms_abort = true;
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_STABLE));
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
}

TEST_F(RestoreTest, ARecoveryWithoutARecordContinuesFromItsSurvivor) {
  switches["s4"].finishes_copies = false;
  lose_switch("s2");
  lose_switch("s3");
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_COPYING));
  run_for(10ms);
  restore_store(1);
  switches["s4"].finishes_copies = true;
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_THAT(read_members(), ElementsAre("s1", "s4", "s5"));
  EXPECT_EQ(read_placement().generation(), 1U);
}

TEST_F(RestoreTest, LostPrimaryIsReplacedAfterARestore) {
  lose_switch("s1");
  restore_store();
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_THAT(read_members(), ElementsAre("s2", "s3", "s4"));
}

// The backups may have served neighbors that the restored store does not know.
TEST_F(RestoreTest, LostMajorityNeedsAnOperatorAfterARestoreAndKeepsThePrimarysState) {
  const uint64_t replica_id = get_status("s1").replica_id();
  lose_switch("s2");
  lose_switch("s3");
  restore_store();
  run_for(30s);
  EXPECT_EQ(read_placement().fence_epoch(), 0U);
  proto::RecoverRequest request;
  request.set_slice("acme");
  request.set_accept_state_loss(true);
  ASSERT_EQ(send_request(request).status, absl::OkStatus());
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_THAT(read_members(), ElementsAre("s1", "s4", "s5"));
  EXPECT_EQ(get_status("s1").replica_id(), replica_id);
  EXPECT_NE(get_core().get_slice("acme")->vswitches(0).state_lost_at_s(), 0);
  // The lost writes may include state losses, so no recovery ports are known to be unused.
  EXPECT_GT(read_placement().state_loss_count(), 5U);
}

TEST_F(RestoreTest, SliceCreatedAfterTheBackupKeepsRunningAndIsReported) {
  ASSERT_EQ(send_request(ApplySliceRequest{make_spec(1, "later")}).status, absl::OkStatus());
  run_for(1s);
  restore_store();
  run_for(70s);
  EXPECT_EQ(switches["s1"].statuses.size(), 2U);
  EXPECT_THAT(get_core().get_cluster_status().DebugString(),
              HasSubstr("s1 runs later/v0, which the store lacks"));
}

TEST_F(RestoreTest, SliceCreatedAfterTheBackupIsAdoptedByApplyingItAgain) {
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  backup = store;
  expect_adoption(make_spec(2));
  EXPECT_NE(read_slice().keys().send_key_id(), 1U);
}

TEST_F(RestoreTest, AdoptionResetsNoLinkWhileNoPrimaryReports) {
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  backup = store;
  create_slice();
  const proto::AttachmentUpdate before = switches["gw1"].attachments.begin()->second;
  disconnect_switch("s1");
  restore_store();
  run_for(4s);
  ASSERT_EQ(send_request(ApplySliceRequest{make_spec()}).status, absl::OkStatus());
  run_for(100ms);
  const proto::AttachmentUpdate& after = switches["gw1"].attachments.at(before.attachment_id());
  EXPECT_GT(after.version(), before.version());
  EXPECT_EQ(after.generation(), before.generation());
}

TEST_F(RestoreTest, VSwitchAndFunctionAddedAfterTheBackupAreAdoptedByApplyingThemAgain) {
  proto::SliceSpec spec = make_spec(2);
  spec.mutable_vswitches(0)->add_functions()->mutable_firewall();
  expect_adoption(spec);
}

TEST_F(RestoreTest, EndpointsThatARestoredStoreLacksEndWithAnApplyOrADelete) {
  for (const char* name : {"smaller", "deleted"}) {
    ASSERT_EQ(send_request(ApplySliceRequest{make_spec(2, name)}).status, absl::OkStatus());
  }
  run_for(100ms);
  disconnect_switch("s3");
  restore_store();
  EXPECT_TRUE(absl::IsUnavailable(send_request(ApplySliceRequest{make_spec(1, "smaller")}).status));
  run_for(3s);
  const ApplySliceRequest request{.spec = make_spec(1, "smaller"), .allows_packet_loss = true};
  ASSERT_EQ(send_request(request).status, absl::OkStatus());
  ASSERT_EQ(send_request(DeleteSliceRequest{"deleted"}).status, absl::OkStatus());
  run_for(100ms);
  connect_switch("s3");
  run_for(100ms);
  EXPECT_EQ(switches["s3"].statuses.size(), 2U);
  EXPECT_EQ(switches["gw1"].attachments.size(), 2U);
  expect_drain_to_succeed("s1");
}

TEST_F(RestoreTest, GatewayThatRestartedAfterTheBackupGetsAHigherGeneration) {
  for (int count = 0; count < 2; ++count) {
    start_switch("gw1");
    run_for(1s);
  }
  const uint32_t generation = switches["gw1"].attachments.begin()->second.generation();
  // A process that still held the attachment would keep its link.
  start_switch("gw1");
  restore_store();
  run_for(1s);
  ASSERT_TRUE(switches["gw1"].attachments.empty());
  create_slice();
  EXPECT_GT(switches["gw1"].attachments.begin()->second.generation(), generation);
}

}  // namespace
}  // namespace zinnia::testing::restore_test
