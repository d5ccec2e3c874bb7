// Recovery of a replica set that has no majority.

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::recovery_test {
namespace {

using proto::OperationView;
using proto::Placement;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class RecoveryTest : public FakeCluster {
 protected:
  RecoveryTest() { create_slice(); }

  void recreate_slice(const proto::SliceSpec& spec) {
    ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
    ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
    create_slice(spec);
  }
  void use_one_backup() {
    proto::SliceSpec spec = make_spec();
    spec.set_backups(1);
    spec.mutable_vswitches(0)->mutable_initial_backups()->RemoveLast();
    recreate_slice(spec);
  }
  void expect_recovery(const std::string& primary, uint32_t generation = 1) {
    run_for(10ms);
    ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED)) << read_placement().DebugString();
    run_for(1s);
    EXPECT_NE(read_placement().fence_epoch(), 0U);
    EXPECT_EQ(read_members()[0], primary);
    EXPECT_EQ(read_placement().generation(), generation);
    EXPECT_EQ(get_core().get_slice("acme")->vswitches(0).state_lost_at_s() != 0, generation != 1);
  }
  void expect_long_wait(const std::string& awaited_machine) {
    run_for(10s);
    EXPECT_EQ(read_placement().survivor_id(), 0U);
    const proto::VSwitchView view = get_core().get_slice("acme")->vswitches(0);
    EXPECT_EQ(view.health(), proto::HEALTH_UNAVAILABLE);
    EXPECT_THAT(view.detail(), HasSubstr(awaited_machine));
  }
  absl::Status force_recovery(bool accepts_state_loss = true) {
    proto::RecoverRequest request;
    request.set_slice("acme");
    request.set_accept_state_loss(accepts_state_loss);
    return send_request(request).status;
  }
  void start_remote_site() {
    for (const char* name : {"w1", "w2", "w3"}) {
      start_switch(name, "west");
    }
    run_for(10ms);
  }
  // Arms a move to site "west", and stops before the handoff.
  uint64_t arm_remote_move() {
    start_remote_site();
    switches["s1"].appends_handoff = false;
    const uint64_t id = start_operation(make_move("w1"));
    EXPECT_TRUE(wait_for_phase(Placement::PHASE_ARMED));
    run_for(10ms);
    return id;
  }
  // Lets s2 and s3 elect a primary of which neither s1 nor a controller hears.
  void depose_primary_unobserved() {
    for (const char* name : {"s2", "s3"}) {
      disconnect_switch(name);
      cut_path(name, "s1");
    }
  }
};

TEST_F(RecoveryTest, EitherMemberOfASetOfTwoContinues) {
  use_one_backup();
  lose_switch("s1");
  run_for(400ms);
  EXPECT_THAT(read_members(), ElementsAre("s2", "s3"));
  expect_recovery("s2");
  lose_switch("s3");
  expect_recovery("s2");
}

TEST_F(RecoveryTest, PauseOf200MillisecondsInASetOfTwoChangesNothing) {
  use_one_backup();
  const uint64_t version = read_placement().version();
  for (const char* name : {"s1", "s2"}) {
    lose_switch(name);
    run_for(200ms);
    resume_switch(name);
    run_for(1s);
  }
  EXPECT_EQ(read_placement().version(), version);
}

TEST_F(RecoveryTest, OutdatedReportOfATargetCausesNoFence) {
  use_one_backup();
  switches["s3"].finishes_copies = false;
  start_operation(make_move("s3"));
  run_for(100ms);
  // One controller replica hears no more from the target, and still counts it as connected.
  switches["s3"].connections.erase(0);
  switches["s3"].finishes_copies = true;
  run_for(5s);
  EXPECT_EQ(read_members()[0], "s3");
  EXPECT_EQ(read_placement().current().epoch(), 2U);
}

TEST_F(RecoveryTest, PrimaryThatOnlyTheControllersReachIsNotTheSurvivor) {
  use_one_backup();
  for (const char* name : {"gw1", "gw2", "s2", "s3", "s4", "s5"}) {
    cut_path("s1", name);
  }
  expect_recovery("s2");
}

// Two controller replicas predict s1 as the successor, but each fence names s2 again, because gw2
// does not enforce it. The third has no reports of the gateways, and starts the repairs.
TEST_F(RecoveryTest, FenceThatRetainsTheSurvivorIsNotRepeatedDuringItsHandoff) {
  use_one_backup();
  switches["s2"].appends_handoff = false;
  lose_switch("s1");
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_ARMED));
  const uint64_t first_fence_epoch = read_placement().fence_epoch();
  resume_switch("s1");
  cut_path("s1", "s2");
  switches["gw2"].applies_forwarding = false;
  for (const char* gateway : {"gw1", "gw2"}) {
    switches[gateway].connections.erase(0);
    for (const char* host : {"s2", "s3", "s4", "s5"}) {
      cut_path(gateway, host);
    }
  }
  run_for(1s);
  const uint64_t fence_epoch = read_placement().fence_epoch();
  ASSERT_GT(fence_epoch, first_fence_epoch);
  run_for(2s);
  EXPECT_EQ(read_placement().fence_epoch(), fence_epoch);
  switches["s2"].appends_handoff = true;
  run_for(10ms);
  EXPECT_GT(read_placement().current().epoch(), fence_epoch);
}

TEST_F(RecoveryTest, LongestOfTwoFencedLogsIsTheSurvivor) {
  get_status("s3").set_log_position(500);
  lose_switch("s1");
  cut_path("s2", "s3");
  expect_recovery("s3");
}

TEST_F(RecoveryTest, PrimaryWithoutBackupsContinuesOnceEveryGatewayEnforcesTheFence) {
  switches["gw2"].applies_forwarding = false;
  lose_switch("s2");
  lose_switch("s3");
  expect_long_wait("machine-gw2");
  switches["gw2"].applies_forwarding = true;
  expect_recovery("s1");
}

TEST_F(RecoveryTest, RestartOfBothBackupsLosesNoState) {
  start_switch("s2");
  start_switch("s3");
  expect_recovery("s1");
}

TEST_F(RecoveryTest, AdjacentVSwitchesWithoutBackupsGetTheirSurvivorsInOneTransaction) {
  recreate_slice(make_spec(3));
  lose_switch("s2");
  lose_switch("s3");
  ASSERT_TRUE(run_until([&] { return read_placement(0).survivor_id() != 0; }));
  EXPECT_NE(read_placement(1).survivor_id(), 0U);
  EXPECT_NE(read_placement(2).survivor_id(), 0U);
  expect_recovery("s1");
}

TEST_F(RecoveryTest, LogWithInputThatANeighborsRecoveryDiscardedIsNoSurvivor) {
  proto::SliceSpec spec = make_spec(2);
  spec.mutable_vswitches(1)->set_initial_switch("w1");
  spec.mutable_vswitches(1)->clear_initial_backups();
  start_remote_site();
  recreate_slice(spec);
  lose_switch("w2");
  lose_switch("w3");
  run_for(1s);
  ASSERT_NE(read_placement(1).fence_epoch(), 0U);
  switches["s1"].accepted_views[read_placement(1).vswitch_id()] = {1, 2};
  lose_switch("s2");
  lose_switch("s3");
  expect_long_wait("machine-s2");
}

TEST_F(RecoveryTest, DeposedPrimaryIsNeverTheSurvivorAndCausesNoFence) {
  const uint64_t version = read_placement().version();
  depose_primary_unobserved();
  expect_long_wait("machine-s2");
  EXPECT_EQ(read_placement().version(), version);
}

TEST_F(RecoveryTest, FenceIsWithdrawnWhenAGatewayReportsALaterTerm) {
  switches["gw1"].is_running = switches["gw2"].is_running = false;
  depose_primary_unobserved();
  ASSERT_TRUE(run_until([&] { return read_placement().fence_epoch() != 0; }));
  switches["gw1"].is_running = switches["gw2"].is_running = true;
  run_for(10ms);
  EXPECT_EQ(switches["gw1"].forwarding[read_placement().vswitch_id()].fence_epoch(), 0U);
  expect_long_wait("machine-s2");
}

TEST_F(RecoveryTest, RestartedGatewayDoesNotVouchForADeposedPrimary) {
  switches["gw1"].is_running = switches["gw2"].is_running = false;
  depose_primary_unobserved();
  run_for(1s);
  start_switch("gw1");
  start_switch("gw2");
  expect_long_wait("machine-s2");
}

TEST_F(RecoveryTest, OneBackupOfTwoWaitsForAnother) {
  lose_switch("s1");
  lose_switch("s2");
  expect_long_wait("machine-s2");
  resume_switch("s2");
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_EQ(read_placement().generation(), 1U);
}

TEST_F(RecoveryTest, PausedBackupsRejoinWithoutACopyIfNoSpareExists) {
  remove_spares();
  const uint64_t replica_id = get_status("s2").replica_id();
  const uint64_t version = read_placement().version();
  lose_switch("s2");
  lose_switch("s3");
  run_for(40s);
  EXPECT_EQ(get_core().get_slice("acme")->health(), proto::HEALTH_UNAVAILABLE);
  resume_switch("s2");
  resume_switch("s3");
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_EQ(read_placement().version(), version);
  EXPECT_EQ(get_status("s2").replica_id(), replica_id);
}

TEST_F(RecoveryTest, AllBackupsLaggingRejoinAsLearners) {
  remove_spares();
  const std::vector<uint64_t> ids{get_status("s2").replica_id(), get_status("s3").replica_id()};
  ASSERT_TRUE(run_until([&] {
    get_status("s1").mutable_lagging_replica_ids()->Assign(ids.begin(), ids.end());
    return read_placement().learners_size() == 1;
  }));
  expect_recovery("s1");
  EXPECT_GT(get_status("s2").replica_id(), ids[1]);
  EXPECT_GT(get_status("s3").replica_id(), ids[1]);
}

TEST_F(RecoveryTest, LossOfTheSurvivorLeavesTheOtherMemberAbleToContinue) {
  use_one_backup();
  switches["s3"].finishes_copies = false;
  lose_switch("s1");
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_COPYING));
  start_switch("s2");
  run_for(10s);
  EXPECT_THAT(get_core().get_slice("acme")->vswitches(0).detail(), HasSubstr("machine-s1"));
  resume_switch("s1");
  run_for(1s);
  switches["s3"].finishes_copies = true;
  expect_recovery("s1");
}

TEST_F(RecoveryTest, LearnerOfALostSurvivorContinuesOnlyWithStateLost) {
  use_one_backup();
  switches["s2"].appends_handoff = false;
  lose_switch("s1");
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_ARMED));
  EXPECT_EQ(read_placement().learners(0).snapshot_source().switch_name(), "s2");
  start_switch("s2");
  run_for(10s);
  EXPECT_THAT(get_core().get_slice("acme")->vswitches(0).detail(), HasSubstr("machine-s1"));
  start_switch("s1");
  expect_recovery("s3", 2);
}

TEST_F(RecoveryTest, UndecidedHandoffNeedsThePendingSetOrTheNeighbors) {
  use_one_backup();
  const uint64_t id = arm_remote_move();
  get_status("s1").set_undecided_epoch(read_placement().pending().epoch());
  for (const char* name : {"s2", "w1", "w2", "gw1"}) {
    lose_switch(name);
  }
  expect_long_wait("machine-w1");
  get_status("s1").clear_undecided_epoch();
  switches["s1"].appends_handoff = true;
  resume_switch("gw1");
  expect_recovery("s1");
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_FAILED);
}

TEST_F(RecoveryTest, NewMembersWithoutTheHandoffWaitForTheFormerSet) {
  arm_remote_move();
  const auto set_handoff_delivery = [&](bool is_delivered) {
    for (const char* name : {"s2", "s3", "w1", "w2", "w3"}) {
      switches[name].receives_handoff = is_delivered;
    }
  };
  set_handoff_delivery(false);
  get_status("s3").set_log_position(500);
  switches["s1"].appends_handoff = true;
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_STABLE));
  start_switch("s1");
  lose_switch("s3");
  set_handoff_delivery(true);
  expect_long_wait("machine-s3");
  resume_switch("s3");
  ASSERT_TRUE(run_until([&] { return read_placement().survivor_id() != 0; }));
  EXPECT_EQ(read_members()[0], "s3");
  // The survivor is not in the new set, so the move starts again.
  expect_recovery("w1");
}

TEST_F(RecoveryTest, StateIsDeclaredLostOnlyWhenEveryMissingReplicaHasRestarted) {
  lose_switch("s2");
  start_switch("s1");
  expect_long_wait("machine-s2");
  const uint64_t epoch = read_placement().current().epoch();
  start_switch("s2");
  const proto::ForwardingEntry& entry = switches["gw1"].forwarding[read_placement().vswitch_id()];
  ASSERT_TRUE(run_until([&] { return entry.generation() == 2; }));
  EXPECT_GT(entry.epoch(), epoch);
  EXPECT_EQ(entry.address(), switches["s3"].hello.address());
  expect_recovery("s3", 2);
  EXPECT_THAT(get_core().get_cluster_status().DebugString(), HasSubstr("lost state"));
}

TEST_F(RecoveryTest, OperatorForcesARestartFromTheRemainingReplica) {
  EXPECT_TRUE(absl::IsFailedPrecondition(force_recovery(false)));
  lose_switch("s1");
  lose_switch("s2");
  expect_long_wait("machine-s1");
  EXPECT_TRUE(absl::IsInvalidArgument(force_recovery(false)));
  ASSERT_EQ(force_recovery(), absl::OkStatus());
  expect_recovery("s3", 2);
  EXPECT_THAT(read_members(), ElementsAre("s3", "s4", "s5"));
  EXPECT_THAT(get_core().get_cluster_status().DebugString(), HasSubstr("StateLost"));
  // The consent covers one recovery.
  lose_switch("s3");
  lose_switch("s4");
  expect_long_wait("machine-s3");
}

TEST_F(RecoveryTest, StoppedReplicasAreNotProtectedAfterAForcedRecovery) {
  for (const std::string& name : read_members()) {
    lose_switch(name);
  }
  run_for(100ms);
  ASSERT_EQ(force_recovery(), absl::OkStatus());
  EXPECT_EQ(get_core().get_slice("acme")->health(), proto::HEALTH_UNAVAILABLE);
}

TEST_F(RecoveryTest, ForcedRecoveryOfALostSiteRestartsInAnother) {
  start_remote_site();
  for (const char* name : {"s1", "s2", "s3", "s4", "s5"}) {
    lose_switch(name);
  }
  run_for(100ms);
  ASSERT_EQ(force_recovery(), absl::OkStatus());
  expect_recovery("w1", 2);
}

TEST_F(RecoveryTest, RestartedGatewayNeverReceivesAStaleGenerationOfItsPeer) {
  for (size_t stale_index = 0; stale_index < replicas.size(); ++stale_index) {
    SCOPED_TRACE(stale_index);
    replicas[stale_index].receives_watch = false;
    const uint32_t generation = read_placement().generation() + 1;
    for (const std::string& name : read_members()) {
      start_switch(name);
    }
    ASSERT_TRUE(run_until([&] { return read_placement().generation() == generation; }));
    run_for(2s);
    // Only the replica with the stale cache can register the gateway and bind its attachment.
    for (size_t index = 0; index < replicas.size(); ++index) {
      replicas[index].is_running = index == stale_index;
    }
    FakeSwitch& gateway = start_switch("gw1");
    const auto is_bound = [&] { return !gateway.attachments.empty(); };
    EXPECT_FALSE(run_until(is_bound, 5s));
    replicas[stale_index].receives_watch = true;
    ASSERT_TRUE(run_until(is_bound));
    EXPECT_EQ(gateway.forwarding[read_placement().vswitch_id()].generation(), generation);
    set_replicas_running(true);
    run_for(2s);
  }
}

TEST_F(RecoveryTest, RestartOfAllReplicasRecreatesTheVSwitch) {
  for (const char* name : {"s1", "s2", "s3"}) {
    start_switch(name);
  }
  run_for(1s);
  EXPECT_EQ(read_placement().generation(), 2U);
  EXPECT_EQ(switches["gw1"].forwarding[read_placement().vswitch_id()].generation(), 2U);
  EXPECT_EQ(get_core().get_slice("acme")->health(), proto::HEALTH_PROTECTED);
}

}  // namespace
}  // namespace zinnia::testing::recovery_test
