#include "reconciler/fake_cluster.h"

namespace zinnia::testing {
namespace {

using proto::OperationView;
using proto::Placement;
using ::testing::_;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class RecoveryTest : public FakeCluster {
 protected:
  RecoveryTest() { create_slice(); }

  [[nodiscard]] bool wait_for_recovery() {
    return run_until([&] {
      const Placement placement = read_placement();
      return placement.origin() == Placement::ORIGIN_RECOVERY &&
             get_core().get_slice("acme")->vswitches(0).epoch() == placement.current().epoch();
    });
  }
  void expect_sealed_for_long() {
    run_for(10s);
    EXPECT_EQ(read_placement().phase(), Placement::PHASE_SEALING);
    EXPECT_EQ(get_core().get_slice("acme")->health(), proto::HEALTH_UNAVAILABLE);
  }
  void remove_spares() {
    disconnect_switch("s4");
    disconnect_switch("s5");
  }
  void cut_path(const std::string& first, const std::string& second) {
    switches[first].suspects.insert(second);
    switches[second].suspects.insert(first);
  }
  // Seals the replicas, after which no controller reaches the store. Returns the placement.
  Placement seal_and_lose_store() {
    switches["gw1"].suspects.insert("s1");
    EXPECT_TRUE(wait_for_phase(Placement::PHASE_SEALING));
    switches["gw1"].suspects.clear();
    set_store_reachable(false);
    run_for(1s);
    return read_placement();
  }
  void set_store_reachable(bool is_reachable) {
    for (FakeReplica& replica : replicas) {
      replica.reaches_store = is_reachable;
    }
  }
  // Arms a move from s1, s2, s3 to w1, w2, w3, and stops before the handoff.
  uint64_t arm_remote_move() {
    for (const char* name : {"w1", "w2", "w3"}) {
      start_switch(name, "west");
    }
    run_for(10ms);
    switches["s1"].appends_handoff = false;
    const uint64_t id = start_operation(make_move("w1"));
    EXPECT_TRUE(wait_for_phase(Placement::PHASE_ARMED));
    run_for(10ms);
    return id;
  }
};

TEST_F(RecoveryTest, PromotesTheLongestLogInTwoTransactionsAndRestoresBackups) {
  get_status("s3").set_log_position(500);
  const size_t commits_before = count_commits();
  const Time start = now;
  lose_switch("s1");
  ASSERT_TRUE(run_until([&] { return get_status("s3").voted_epoch() != 0; }));
  // Virtual time: five messages of 1 ms, and 3 ms of waiting for the primary's answer.
  EXPECT_LE(now - start, 8ms);
  EXPECT_EQ(count_commits() - commits_before, 2U);
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_THAT(read_members(), ElementsAre("s3", "s2"));
  EXPECT_EQ(read_placement().base_position(), 500U);
  EXPECT_EQ(read_placement().retiring(0).switch_name(), "s1");
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  resume_switch("s1");
  run_for(1s);
  EXPECT_THAT(read_members(), ElementsAre("s3", "s2", "s4"));
  EXPECT_EQ(read_placement().generation(), 1U);
  EXPECT_TRUE(switches["s1"].statuses.empty());
}

TEST_F(RecoveryTest, FallbackIsRecordedAlthoughAnotherSetWasProposed) {
  const Placement sealed = seal_and_lose_store();
  for (const char* name : {"s1", "s2", "s3"}) {
    get_status(name).set_voted_epoch(sealed.fallback_epoch());
  }
  disconnect_switch("s1");
  set_store_reachable(true);
  ASSERT_TRUE(run_until([&] { return read_placement().has_proposal(); }));
  ASSERT_EQ(read_placement().proposal().replica_set().members(0).switch_name(), "s2");
  get_status("s3").set_log_epoch(sealed.fallback_epoch());
  get_status("s3").set_log_epoch_start(700);
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
  EXPECT_EQ(read_placement().current().epoch(), sealed.fallback_epoch());
  EXPECT_EQ(read_placement().base_position(), 700U);
}

TEST_F(RecoveryTest, FallbackToThePendingSetCommitsTheMove) {
  const uint64_t id = arm_remote_move();
  const Placement sealed = seal_and_lose_store();
  get_status("w1").set_log_epoch(sealed.fallback_epoch() + 1);
  run_for(10ms);
  set_store_reachable(true);
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(read_members(), ElementsAre("w1", "w2", "w3"));
  EXPECT_EQ(read_placement().current().epoch(), sealed.fallback_epoch() + 1);
}

TEST_F(RecoveryTest, LossOfTheLeaderOfAVoteIsResolvedAboveTheFallbackEpochs) {
  const Placement sealed = seal_and_lose_store();
  for (const char* name : {"s2", "s3"}) {
    get_status(name).set_voted_epoch(sealed.fallback_epoch());
  }
  lose_switch("s1");
  run_for(4s);
  set_store_reachable(true);
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_THAT(read_members(), ElementsAre("s2", "s3"));
  EXPECT_GT(read_placement().current().epoch(), sealed.fallback_epoch() + 1);
}

TEST_F(RecoveryTest, BackupsThatNobodySuspectsAreAwaitedUntilTheFallbackCanStart) {
  disconnect_switch("s2");
  disconnect_switch("s3");
  start_replica(0);
  replicas[1].is_running = replicas[2].is_running = false;
  run_for(4s);
  switches["gw1"].suspects.insert("s1");
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_SEALING));
  run_for(1s);
  EXPECT_EQ(read_placement().phase(), Placement::PHASE_SEALING);
  EXPECT_FALSE(read_placement().has_proposal());
}

TEST_F(RecoveryTest, DistantPrimaryHasARoundTripToAnswerAFalseSuspicion) {
  start_switch("w1", "west");
  run_for(10ms);
  proto::OperationRequest configure;
  auto& rtt = *configure.mutable_configure()->add_site_rtts();
  rtt.set_from("east");
  rtt.set_to("west");
  rtt.set_rtt_ms(20);
  wait_for_operation(start_operation(configure));
  proto::OperationRequest move = make_move("w1");
  move.mutable_move()->add_backups("s2");
  move.mutable_move()->add_backups("s3");
  wait_for_operation(start_operation(move));
  switches["w1"].is_running = false;
  switches["gw1"].suspects.insert("w1");
  run_for(20ms);
  switches["w1"].is_running = true;
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_THAT(read_members(), ElementsAre("w1", "s2", "s3"));
}

TEST_F(RecoveryTest, SuspicionInALateReportCountsOnlyIfItLasts) {
  const uint64_t version = read_placement().version();
  disconnect_switch("s1");
  switches["s2"].report_age = 600ms;
  switches["s2"].suspects.insert("s1");
  run_for(400ms);
  EXPECT_EQ(read_placement().version(), version);
  run_for(110ms);
  EXPECT_EQ(read_placement().phase(), Placement::PHASE_SEALING);
}

TEST_F(RecoveryTest, BriefSuspicionOfAPrimaryThatAnswersProbesCausesNoSeal) {
  // A report of the new primary would refute the suspicion without any probe.
  run_for(100ms);
  const uint64_t version = read_placement().version();
  switches["gw1"].suspects.insert("s1");
  run_for(400ms);
  switches["gw1"].suspects.clear();
  run_for(2s);
  EXPECT_EQ(read_placement().version(), version);
}

TEST_F(RecoveryTest, LateWithdrawalOfAMutualSuspicionCausesNoSeal) {
  const uint64_t version = read_placement().version();
  cut_path("s1", "gw1");
  run_for(1s);
  switches["s1"].suspects.clear();
  run_for(400ms);
  switches["gw1"].suspects.clear();
  run_for(2s);
  EXPECT_EQ(read_placement().version(), version);
}

TEST_F(RecoveryTest, StaleSuspicionsDoNotDeposeAPrimaryWhoseAnswerIsLate) {
  for (const char* name : {"gw1", "s2", "s3"}) {
    switches[name].suspects = switches[name].stale_suspects = {"s1"};
  }
  switches["s1"].is_running = false;
  run_for(190ms);
  switches["gw1"].suspects.clear();
  run_for(700ms);
  switches["s1"].is_running = true;
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
}

TEST_F(RecoveryTest, PrimaryThatOneBackupHearsStaysWithoutAControlConnection) {
  disconnect_switch("s1");
  switches["s2"].suspects = {"s1"};
  run_for(900ms);
  connect_switch("s1");
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
}

TEST_F(RecoveryTest, StaleSuspicionsOfAHealedIsolationDoNotDeposeAPrimary) {
  for (const char* name : {"s2", "s3", "gw1"}) {
    cut_path("s1", name);
    switches[name].stale_suspects = {"s1"};
  }
  run_for(100ms);
  switches["s1"].suspects.clear();
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
}

TEST_F(RecoveryTest, PrimaryIsDeposedAsSoonAsItsLastBackupFindsItUnresponsive) {
  switches["s3"].stale_suspects = {"s1"};
  lose_switch("s1");
  run_for(100ms);
  EXPECT_FALSE(read_placement().has_proposal());
  switches["s3"].stale_suspects.clear();
  EXPECT_TRUE(run_until([&] { return read_placement().has_proposal(); }, 3ms));
}

// The replicas' vote would resume that primary 500 ms after the seal.
TEST_F(RecoveryTest, PrimaryThatOnlyItsBackupsHearIsReplacedBeforeTheVote) {
  switches["s1"].is_running = false;
  switches["gw1"].suspects.insert("s1");
  EXPECT_TRUE(run_until([&] { return read_members()[0] == "s2"; }, 220ms));
}

TEST_F(RecoveryTest, PrimaryThatNoSwitchHearsIsReplacedAlthoughItAnswersFirst) {
  get_status("s1").set_log_position(900);
  for (const char* name : {"gw1", "s2", "s3"}) {
    switches[name].suspects.insert("s1");
  }
  run_for(1ms);
  switches["s2"].is_running = switches["s3"].is_running = false;
  run_for(20ms);
  switches["s2"].is_running = switches["s3"].is_running = true;
  EXPECT_TRUE(run_until([&] { return read_members()[0] == "s2"; }, 700ms));
}

TEST_F(RecoveryTest, SuspicionByAPrimaryThatAnswersNoProbeDoesNotPreventItsFailover) {
  switches["s1"].suspects.insert("gw1");
  run_for(100ms);
  switches["s1"].is_running = false;
  switches["gw1"].suspects.insert("s1");
  EXPECT_TRUE(run_until([&] { return read_members()[0] == "s2"; }, 420ms));
}

TEST_F(RecoveryTest, ControllerThatAloneLosesAPrimaryDoesNotPreventItsMoveToASender) {
  replicas[0].core->handle_disconnect(switches["s1"].connections.extract(0).mapped(), now);
  cut_path("s1", "gw1");
  EXPECT_TRUE(run_until([&] { return read_members()[0] != "s1"; }, 5s));
}

TEST_F(RecoveryTest, BackupsOfTheFirstReleaseTakeOverOnASuspicion) {
  switches["s2"].probes_primaries = switches["s3"].probes_primaries = false;
  switches["s1"].is_running = false;
  switches["gw1"].suspects.insert("s1");
  EXPECT_TRUE(run_until([&] { return read_members()[0] == "s2"; }, 20ms));
}

TEST_F(RecoveryTest, OneBackupOfTwoIsNoQuorum) {
  lose_switch("s1");
  lose_switch("s2");
  expect_sealed_for_long();
  EXPECT_THAT(get_core().get_slice("acme")->vswitches(0).detail(), HasSubstr("machine-s2"));
  resume_switch("s2");
  EXPECT_TRUE(wait_for_recovery());
}

TEST_F(RecoveryTest, PrimaryThatReturnsJustAfterItsBackupsStaysThePrimary) {
  for (const char* name : {"s1", "s2", "s3"}) {
    lose_switch(name);
  }
  resume_switch("s2");
  expect_sealed_for_long();
  resume_switch("s3");
  run_for(1500ms);
  resume_switch("s1");
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
}

TEST_F(RecoveryTest, PrimaryThatIsDeposedAfterALongPartitionHasTimeToDeliverItsOutputs) {
  for (const char* name : {"s1", "s2", "s3"}) {
    lose_switch(name);
  }
  resume_switch("s2");
  run_for(70s);
  resume_switch("s3");
  ASSERT_TRUE(wait_for_recovery());
  run_for(50s);
  ASSERT_EQ(read_placement().retiring_size(), 1);
  EXPECT_THAT(read_placement().lost_replica_ids(),
              ElementsAre(read_placement().retiring(0).replica_id()));
  run_for(15s);
  EXPECT_EQ(read_placement().retiring_size(), 0);
}

TEST_F(RecoveryTest, FailoverOfATargetDoesNotJudgeItsSourceLost) {
  get_status("s1").set_holds_outputs(true);
  wait_for_operation(start_operation(make_move("s4")));
  const uint64_t target_id = read_placement().current().members(0).replica_id();
  lose_switch("s4");
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_EQ(read_placement().retiring_size(), 2);
  EXPECT_THAT(read_placement().lost_replica_ids(), ElementsAre(target_id));
}

TEST_F(RecoveryTest, ViewShowsOnlyTheRecordedReplicaSet) {
  arm_remote_move();
  switches["w3"].receives_handoff = false;
  switches["s1"].appends_handoff = true;
  run_for(100ms);
  ASSERT_EQ(read_placement().phase(), Placement::PHASE_ARMED);
  ASSERT_EQ(get_status("w1").log_epoch(), read_placement().pending().epoch());
  const proto::VSwitchView view = get_core().get_slice("acme")->vswitches(0);
  EXPECT_EQ(view.primary(), "s1");
  EXPECT_EQ(view.epoch(), read_placement().current().epoch());
}

TEST_F(RecoveryTest, LogsBelowTheBasePositionAreNoBase) {
  wait_for_operation(start_operation(make_move("s4")));
  get_status("s2").set_log_position(read_placement().base_position() - 1);
  get_status("s3").set_log_position(read_placement().base_position() - 1);
  lose_switch("s4");
  expect_sealed_for_long();
}

TEST_F(RecoveryTest, ArmedMoveNeedsAQuorumOfThePendingSet) {
  arm_remote_move();
  for (const char* name : {"s1", "w1", "w2"}) {
    lose_switch(name);
  }
  expect_sealed_for_long();
  resume_switch("w2");
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_EQ(read_members()[0], "s2");
}

TEST_F(RecoveryTest, SourceWithoutAHandoffReplacesThePendingQuorum) {
  const uint64_t id = arm_remote_move();
  switches["s1"].confirms_abort = false;
  for (const char* name : {"w1", "w2", "w3"}) {
    lose_switch(name);
  }
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_FAILED);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
}

TEST_F(RecoveryTest, StalledHandoffCommitsThroughRecovery) {
  const uint64_t id = arm_remote_move();
  lose_switch("w3");
  switches["s1"].appends_handoff = true;
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(read_members(), ElementsAre("w1", "w2", _));
}

TEST_F(RecoveryTest, MoveRestartsAfterLosingItsSource) {
  switches["s4"].finishes_copies = false;
  const uint64_t id = start_operation(make_move("s4"));
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_COPYING));
  lose_switch("s1");
  ASSERT_TRUE(wait_for_recovery());
  switches["s4"].finishes_copies = true;
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(read_members(), ElementsAre("s4", "s3", "s2"));
}

TEST_F(RecoveryTest, OneWaySuspicionCausesOneSealAndKeepsThePrimary) {
  switches["gw1"].suspects.insert("s1");
  ASSERT_TRUE(wait_for_recovery());
  const uint64_t version = read_placement().version();
  run_for(10s);
  EXPECT_EQ(read_placement().version(), version);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
  // The same suspicion counts again once the primary is silent.
  switches["s1"].is_running = false;
  EXPECT_TRUE(run_until([&] { return read_members()[0] == "s2"; }));
}

TEST_F(RecoveryTest, IsolatedBackupIsReplacedWithoutASeal) {
  cut_path("s1", "s2");
  run_for(3s);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s3", "s4"));
  EXPECT_EQ(read_placement().current().epoch(), 2U);
}

TEST_F(RecoveryTest, IsolatedPrimaryIsReplacedAlthoughItAnswers) {
  get_status("s1").set_log_position(900);
  for (const char* name : {"s2", "s3", "gw1"}) {
    cut_path("s1", name);
  }
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_THAT(read_members(), ElementsAre("s2", "s3"));
}

TEST_F(RecoveryTest, PrimaryCutOffFromBackupsOnlyIsReplacedIfNoSpareExists) {
  remove_spares();
  cut_path("s1", "s2");
  cut_path("s1", "s3");
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_THAT(read_members(), ElementsAre("s2", "s3"));
}

TEST_F(RecoveryTest, PausedBackupsAreKeptIfNoSpareExists) {
  remove_spares();
  const uint64_t version = read_placement().version();
  lose_switch("s2");
  lose_switch("s3");
  run_for(40s);
  EXPECT_EQ(get_core().get_slice("acme")->health(), proto::HEALTH_UNAVAILABLE);
  resume_switch("s2");
  resume_switch("s3");
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_EQ(read_placement().version(), version);
}

TEST_F(RecoveryTest, LaggingBackupRejoinsAsALearner) {
  remove_spares();
  const uint64_t replica_id = get_status("s2").replica_id();
  get_status("s1").add_lagging_replica_ids(replica_id);
  run_for(1s);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s3", "s2"));
  EXPECT_NE(get_status("s2").replica_id(), replica_id);
}

TEST_F(RecoveryTest, AllBackupsLaggingRejoinThroughRecovery) {
  remove_spares();
  get_status("s1").add_lagging_replica_ids(get_status("s2").replica_id());
  get_status("s1").add_lagging_replica_ids(get_status("s3").replica_id());
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_THAT(get_core().get_slice("acme")->vswitches(0).backups(), ElementsAre("s2", "s3"));
  run_for(10ms);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
}

TEST_F(RecoveryTest, RestartedPrimaryReturnsAsABackup) {
  remove_spares();
  start_switch("s1");
  run_for(1s);
  EXPECT_THAT(read_members(), ElementsAre("s2", "s3", "s1"));
  EXPECT_EQ(read_placement().generation(), 1U);
}

TEST_F(RecoveryTest, StateIsDeclaredLostOnlyWhenEveryMissingReplicaHasRestarted) {
  lose_switch("s2");
  start_switch("s1");
  expect_sealed_for_long();
  start_switch("s2");
  ASSERT_TRUE(wait_for_recovery());
  EXPECT_EQ(read_members()[0], "s3");
  EXPECT_EQ(read_placement().generation(), 2U);
  EXPECT_THAT(get_core().get_cluster_status().DebugString(), HasSubstr("lost state"));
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

TEST_F(RecoveryTest, OperatorForcesARestartFromTheRemainingReplica) {
  proto::RecoverRequest request;
  request.set_slice("acme");
  EXPECT_TRUE(absl::IsFailedPrecondition(send_request(request).status));
  lose_switch("s1");
  lose_switch("s2");
  expect_sealed_for_long();
  EXPECT_TRUE(absl::IsInvalidArgument(send_request(request).status));
  request.set_accept_state_loss(true);
  ASSERT_EQ(send_request(request).status, absl::OkStatus());
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  run_for(10ms);
  EXPECT_THAT(read_members(), ElementsAre("s3", "s4", "s5"));
  EXPECT_EQ(read_placement().generation(), 2U);
  EXPECT_THAT(get_core().get_cluster_status().DebugString(), HasSubstr("StateLost"));
  // The consent covers one recovery.
  lose_switch("s3");
  lose_switch("s4");
  expect_sealed_for_long();
}

TEST_F(RecoveryTest, PrimaryCutOffFromASenderMovesToABackupThatReachesIt) {
  for (const char* name : {"s1", "s3"}) {
    cut_path(name, "gw1");
  }
  ASSERT_TRUE(run_until([&] { return read_members()[0] != "s1"; }));
  run_for(30s);
  EXPECT_EQ(read_members()[0], "s2");
  EXPECT_EQ(read_placement().origin(), Placement::ORIGIN_HANDOFF);
}

TEST_F(RecoveryTest, IsolatedSenderMovesNoPrimary) {
  for (const char* name : {"s1", "s2", "s3"}) {
    cut_path(name, "gw1");
  }
  run_for(30s);
  EXPECT_EQ(read_placement().current().epoch(), 1U);
  EXPECT_EQ(get_core().list_moves().moves_size(), 3);
}

TEST_F(RecoveryTest, SuspicionOfAPredecessorDoesNotExcludeARestartedSwitch) {
  remove_spares();
  start_switch("s3");
  switches["s1"].suspects.insert("s3");
  run_for(100ms);
  EXPECT_EQ(read_placement().pending().members_size(), 3);
}

TEST_F(RecoveryTest, SuspicionOfAPredecessorDoesNotFailALearner) {
  remove_spares();
  lose_switch("s3");
  run_for(3s);
  start_switch("s3");
  switches["s1"].suspects.insert("s3");
  run_for(100ms);
  EXPECT_EQ(read_placement().pending().members_size(), 3);
}

TEST_F(RecoveryTest, LateHelloOfACrashedProcessDoesNotDisplaceItsSuccessor) {
  proto::SwitchMessage late;
  *late.mutable_hello() = switches["s1"].hello;
  late.mutable_hello()->set_incarnation("never registered");
  get_core().handle_switch_message(1'000'000, late, now);
  run_for(1s);
  EXPECT_EQ(switches["s1"].refusal, "");
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
}

TEST_F(RecoveryTest, LateReportsOfAHandoffCauseNoSeal) {
  switches["s1"].appends_handoff = false;
  const uint64_t id = start_operation(make_move("s4"));
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_ARMED));
  disconnect_switch("s4");
  switches["s1"].appends_handoff = true;
  run_for(3s);
  EXPECT_EQ(read_placement().phase(), Placement::PHASE_ARMED);
  connect_switch("s4");
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_EQ(read_placement().origin(), Placement::ORIGIN_HANDOFF);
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

TEST_F(RecoveryTest, ReconnectionOfAllSwitchesChangesNothing) {
  const size_t commits_before = count_commits();
  for (const auto& [name, fake] : switches) {
    disconnect_switch(name);
  }
  run_for(40s);
  for (const auto& [name, fake] : switches) {
    connect_switch(name);
    run_for(300ms);
  }
  EXPECT_EQ(get_core().get_slice("acme")->health(), proto::HEALTH_PROTECTED);
  EXPECT_EQ(count_commits(), commits_before);
}

}  // namespace
}  // namespace zinnia::testing
