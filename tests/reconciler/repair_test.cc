// While a set has a majority, the controller only records its elections and replaces its members.

#include <fmt/format.h>

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::repair_test {
namespace {

using proto::OperationView;
using proto::Placement;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class RepairTest : public FakeCluster {
 protected:
  RepairTest() { create_slice(); }
  ~RepairTest() override {
    EXPECT_EQ(read_placement().fence_epoch(), 0U);
    EXPECT_EQ(read_placement().generation(), 1U);
  }

  proto::VSwitchView get_view() { return get_core().get_slice("acme")->vswitches(0); }
};

TEST_F(RepairTest, ElectionIsRecordedAndDistributedAndTheLostPrimaryReplaced) {
  lose_switch("s1");
  run_for(10ms);
  EXPECT_THAT(read_members(), ElementsAre("s2", "s1", "s3"));
  EXPECT_EQ(get_view().term(), 2U);
  EXPECT_EQ(get_view().health(), proto::HEALTH_DEGRADED);
  const proto::ForwardingEntry entry = switches["gw1"].forwarding[get_view().id()];
  EXPECT_EQ(entry.address(), switches["s2"].hello.address());
  EXPECT_EQ(entry.term(), 2U);
  EXPECT_EQ(entry.member_addresses_size(), 3);
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  resume_switch("s1");
  run_for(1s);
  EXPECT_THAT(read_members(), ElementsAre("s2", "s3", "s4"));
  EXPECT_TRUE(switches["s1"].statuses.empty());
}

TEST_F(RepairTest, PausesOf200MillisecondsCopyNothing) {
  for (int round = 0; round < 30; ++round) {
    const std::string name = fmt::format("s{}", 1 + round % 3);
    lose_switch(name);
    run_for(200ms);
    resume_switch(name);
    run_for(20ms);
  }
  EXPECT_EQ(get_view().health(), proto::HEALTH_PROTECTED);
  EXPECT_EQ(get_core().list_moves().moves_size(), 0);
}

TEST_F(RepairTest, BackupIsReplacedBeforeThePrimaryFails900MillisecondsLater) {
  for (FakeReplica& stopped : replicas) {
    stopped.is_running = false;
    const std::vector<std::string> members = read_members();
    lose_switch(members[2]);
    run_for(900ms);
    lose_switch(members[0]);
    run_for(10ms);
    ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
    resume_switch(members[0]);
    resume_switch(members[2]);
    stopped.is_running = true;
    run_for(2s);
  }
}

TEST_F(RepairTest, ThreeHundredPrimariesAreProtectedAgainWithinFiveSeconds) {
  // Each transaction and each message takes this long.
  tick = 100ms;
  for (int index = 0; index < 30; ++index) {
    get_core().handle_request(1'000'000 + index,
                              ApplySliceRequest{make_spec(10, fmt::format("t{}", index))}, now);
    run_for(tick);
  }
  run_for(1s);
  lose_switch("s1");
  run_for(5s);
  EXPECT_EQ(get_core().get_cluster_status().protected_vswitch_count(), 301U);
  EXPECT_NEAR(get_core().get_switch("s4")->backups_size(), 150, 15);
}

TEST_F(RepairTest, BackupThatOnlyTheControllersCannotReachStaysThroughARepair) {
  disconnect_switch("s2");
  run_for(70s);
  EXPECT_EQ(get_core().list_moves().moves_size(), 0);
  lose_switch("s3");
  run_for(1s);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s4"));
}

TEST_F(RepairTest, IsolatedBackupCausesNoFenceOfAMajorityThatTheControllersCannotReach) {
  const uint64_t version = read_placement().version();
  for (const char* name : {"s1", "s2"}) {
    disconnect_switch(name);
    cut_path(name, "s3");
  }
  run_for(20s);
  EXPECT_EQ(read_placement().version(), version);
}

TEST_F(RepairTest, BackupThatThePrimaryCannotReachIsReplaced) {
  cut_path("s1", "s2");
  run_for(3s);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s3", "s4"));
  EXPECT_EQ(read_placement().current().epoch(), 2U);
}

TEST_F(RepairTest, LearnerWithAMissingPathIsReplacedByAnother) {
  switches["s2"].missing_paths = {"s4"};
  lose_switch("s3");
  run_for(2s);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s5"));
}

TEST_F(RepairTest, MoveContinuesAfterLosingItsSource) {
  switches["s4"].finishes_copies = false;
  const uint64_t id = start_operation(make_move("s4"));
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_COPYING));
  const uint64_t epoch = read_placement().pending().epoch();
  lose_switch("s1");
  run_for(1s);
  switches["s4"].finishes_copies = true;
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(read_members(), ElementsAre("s4", "s2", "s3"));
  EXPECT_EQ(read_placement().current().epoch(), epoch);
}

TEST_F(RepairTest, ArmedMoveWithALostBackupStartsAgainPromptly) {
  switches["s1"].appends_handoff = false;
  const uint64_t id = start_operation(make_move("s4"));
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_ARMED));
  lose_switch("s3");
  run_for(400ms);
  switches["s1"].appends_handoff = true;
  run_for(20ms);
  EXPECT_EQ(get_core().get_operation(id)->state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(read_members(), ElementsAre("s4", "s2", "s1"));
}

TEST_F(RepairTest, MoveToAnElectedPrimaryMakesItThePlannedOne) {
  lose_switch("s1");
  run_for(100ms);
  resume_switch("s1");
  ASSERT_EQ(read_members()[0], "s2");
  wait_for_operation(start_operation(make_move("s2")));
  EXPECT_EQ(read_placement().current().planned_primary_id(), get_status("s2").replica_id());
}

TEST_F(RepairTest, StalledLinkLeavesItsAttachmentReadyUnlessItsPathIsCut) {
  switches["gw1"].has_stalled_links = true;
  run_for(10ms);
  const proto::AttachmentView view = get_core().get_slice("acme")->attachments(0);
  EXPECT_THAT(view.detail(), HasSubstr("from gw1 to s1"));
  EXPECT_TRUE(view.ready());
  switches["gw1"].suspects = {"s1", "s2", "s3"};
  run_for(10ms);
  EXPECT_FALSE(get_core().get_slice("acme")->attachments(0).ready());
}

TEST_F(RepairTest, StalledLinkMakesTheSliceUnhealthyAndNamesThePath) {
  for (const auto& [name, path] : {std::pair{"s1", "from s1 to gw2"}, {"gw1", "from gw1 to s1"}}) {
    switches[name].has_stalled_links = true;
    run_for(10ms);
    EXPECT_NE(get_core().get_slice("acme")->health(), proto::HEALTH_PROTECTED);
    EXPECT_THAT(get_core().get_cluster_status().DebugString(), HasSubstr(path));
    EXPECT_THAT(*store.log.back().value, HasSubstr(path));
    switches[name].has_stalled_links = false;
    EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  }
}

TEST_F(RepairTest, SuspicionOfAPredecessorDoesNotExcludeARestartedSwitch) {
  remove_spares();
  start_switch("s3");
  switches["s1"].suspects.insert("s3");
  run_for(100ms);
  EXPECT_EQ(read_placement().pending().members_size(), 3);
}

TEST_F(RepairTest, SuspicionOfAPredecessorDoesNotFailALearner) {
  remove_spares();
  lose_switch("s3");
  run_for(3s);
  start_switch("s3");
  switches["s1"].suspects.insert("s3");
  run_for(100ms);
  EXPECT_EQ(read_placement().pending().members_size(), 3);
}

TEST_F(RepairTest, LaggingBackupRejoinsAsALearner) {
  remove_spares();
  const uint64_t replica_id = get_status("s2").replica_id();
  get_status("s1").add_lagging_replica_ids(replica_id);
  run_for(1s);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s3", "s2"));
  EXPECT_NE(get_status("s2").replica_id(), replica_id);
}

TEST_F(RepairTest, RestartedPrimaryReturnsAsABackup) {
  remove_spares();
  start_switch("s1");
  run_for(1s);
  EXPECT_THAT(read_members(), ElementsAre("s2", "s3", "s1"));
  EXPECT_EQ(read_placement().generation(), 1U);
}

TEST_F(RepairTest, LateHelloOfACrashedProcessDoesNotDisplaceItsSuccessor) {
  proto::SwitchMessage late;
  *late.mutable_hello() = switches["s1"].hello;
  late.mutable_hello()->set_incarnation("never registered");
  get_core().handle_switch_message(1'000'000, late, now);
  run_for(1s);
  EXPECT_EQ(switches["s1"].refusal, "");
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
}

TEST_F(RepairTest, ReconnectionOfAllSwitchesChangesNothing) {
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
}  // namespace zinnia::testing::repair_test
