#include "reconciler/fake_cluster.h"

namespace zinnia::testing::moves_test {
namespace {

using proto::OperationView;
using proto::Placement;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class MoveTest : public FakeCluster {
 protected:
  // Starts a move of acme to s4 that stops in `phase`.
  uint64_t start_held_move(Placement::Phase phase) {
    switches["s4"].finishes_copies = phase != Placement::PHASE_COPYING;
    switches["s1"].appends_handoff = false;
    const uint64_t id = start_operation(make_move("s4"));
    EXPECT_TRUE(wait_for_phase(phase));
    run_for(10ms);
    return id;
  }
  void expect_refusal(const proto::OperationRequest& request, const std::string& message) {
    EXPECT_THAT(send_request(request).status.ToString(), HasSubstr(message));
    EXPECT_EQ(get_core().list_moves().moves_size(), 0);
  }
};

TEST_F(MoveTest, CommitsKeepsBackupsAndLeavesTheSpecificationAlone) {
  create_slice();
  const std::string slice_before = read_slice().DebugString();
  const size_t commits_before = count_commits();
  const uint64_t id = start_held_move(Placement::PHASE_COPYING);
  EXPECT_EQ(read_placement().learners(0).snapshot_source().switch_name(), "s2");
  switches["s4"].finishes_copies = true;
  switches["s1"].appends_handoff = true;
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
  run_for(1s);
  EXPECT_THAT(read_members(), ElementsAre("s4", "s2", "s3"));
  EXPECT_EQ(read_placement().current().planned_primary_id(), get_status("s4").replica_id());
  EXPECT_TRUE(switches["s1"].statuses.empty());
  EXPECT_EQ(switches["s5"].message_count, 0U);
  EXPECT_EQ(read_slice().DebugString(), slice_before);
  // Create, copy, arm, commit, result and cleanup.
  EXPECT_EQ(count_commits() - commits_before, 6U);
}

TEST_F(MoveTest, CleanupWaitsForOutputsAndForSenders) {
  create_slice();
  switches["s4"].settles_outputs = false;
  wait_for_operation(start_operation(make_move("s4")));
  run_for(5s);
  EXPECT_EQ(read_placement().retiring_size(), 1);
  switches["gw2"].applies_forwarding = false;
  run_for(10ms);
  switches["s4"].settles_outputs = true;
  run_for(5s);
  EXPECT_EQ(read_placement().retiring_size(), 1);
  switches["gw2"].applies_forwarding = true;
  run_for(10ms);
  EXPECT_EQ(read_placement().retiring_size(), 0);
}

TEST_F(MoveTest, NoTimerFreesTheSourceBeforeEveryNewMemberHasTheHandoff) {
  create_slice();
  switches["s3"].receives_handoff = false;
  EXPECT_EQ(wait_for_operation(start_operation(make_move("s4"))).state(),
            OperationView::STATE_SUCCEEDED);
  run_for(70s);
  EXPECT_EQ(read_placement().retiring_size(), 1);
  EXPECT_EQ(get_core().get_slice("acme")->health(), proto::HEALTH_DEGRADED);
  switches["s3"].receives_handoff = true;
  run_for(10ms);
  EXPECT_EQ(read_placement().retiring_size(), 0);
}

TEST_F(MoveTest, CleanupWaitsForADisconnectedSenderButNotForAnUnresponsiveOne) {
  create_slice();
  disconnect_switch("gw2");
  wait_for_operation(start_operation(make_move("s4")));
  run_for(70s);
  EXPECT_EQ(read_placement().retiring_size(), 1);
  lose_switch("gw2");
  EXPECT_TRUE(run_until([&] { return read_placement().retiring().empty(); }, 1s));
}

TEST_F(MoveTest, MissingPathOfTheTargetAbortsAndIsNamed) {
  create_slice();
  switches["s4"].missing_paths = {"gw2"};
  const OperationView view = wait_for_operation(start_operation(make_move("s4")));
  EXPECT_EQ(view.state(), OperationView::STATE_FAILED);
  EXPECT_THAT(view.detail(), HasSubstr("path from s4 to gw2"));
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
}

TEST_F(MoveTest, MoveToABackupCopiesNothingAndKeepsTheSource) {
  create_slice();
  wait_for_operation(start_operation(make_move("s2")));
  EXPECT_THAT(read_members(), ElementsAre("s2", "s3", "s1"));
  EXPECT_EQ(switches["s4"].message_count, 0U);
}

TEST_F(MoveTest, MoveBetweenSitesCopiesAcrossOnce) {
  for (const char* name : {"w1", "w2", "w3"}) {
    start_switch(name, "west").finishes_copies = false;
  }
  create_slice();
  start_operation(make_move("w2"));
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_COPYING));
  const Placement placement = read_placement();
  std::vector<std::string> copies;
  for (const proto::Learner& learner : placement.learners()) {
    copies.push_back(learner.snapshot_source().switch_name() + ">" +
                     learner.member().switch_name());
  }
  EXPECT_THAT(copies, ElementsAre("s2>w2", "w2>w1", "w2>w3"));
}

// Starts a move to s4 whose snapshot source is s2. The copy completes only from another source.
class SnapshotSourceTest : public MoveTest {
 protected:
  SnapshotSourceTest() {
    create_slice();
    switches["s4"].finishes_copies = false;
  }
  void start_copy() {
    operation_id = start_operation(make_move("s4"));
    ASSERT_TRUE(wait_for_phase(Placement::PHASE_COPYING));
    ASSERT_EQ(read_source(), "s2");
  }
  std::string read_source() const {
    const Placement placement = read_placement();
    return placement.learners().empty() ? ""
                                        : placement.learners(0).snapshot_source().switch_name();
  }

  uint64_t operation_id = 0;
};

TEST_F(SnapshotSourceTest, IsReplacedIfItLosesItsControllersBeforeThePlacement) {
  switches["s2"].is_running = false;
  start_copy();
  ASSERT_TRUE(run_until([&] { return read_source() == "s3"; }, 5s));
  switches["s4"].finishes_copies = true;
  EXPECT_EQ(wait_for_operation(operation_id).state(), OperationView::STATE_SUCCEEDED);
}

TEST_F(SnapshotSourceTest, IsKeptIfItLosesItsControllersAfterThePlacement) {
  start_copy();
  run_for(100ms);
  const uint64_t epoch = read_placement().pending().epoch();
  disconnect_switch("s2");
  run_for(10s);
  EXPECT_EQ(read_placement().pending().epoch(), epoch);
}

TEST_F(MoveTest, IsRefusedBeforeAnyCopy) {
  start_switch("small", "east", 999);
  switches["s1"].flow_count = 1000;
  create_slice();
  disconnect_switch("s5");
  expect_refusal(make_move("s9"), "unknown switch");
  expect_refusal(make_move("s5"), "not connected");
  expect_refusal(make_move("gw1"), "is a gateway");
  expect_refusal(make_move("small"), "switch small is full");
  expect_refusal(make_move("s4", "v7"), "has no vswitch");
  const OperationView view = wait_for_operation(start_operation(make_move("s1")));
  EXPECT_EQ(view.state(), OperationView::STATE_SUCCEEDED);
  EXPECT_EQ(view.moves_size(), 0);
}

TEST_F(MoveTest, ConcurrentMovesCannotOvercommitATarget) {
  start_switch("small", "east", 1500).finishes_copies = false;
  switches["s1"].flow_count = 1000;
  create_slice(make_spec(2));
  expect_refusal(make_move("small"), "switch small is full");
  replicas[1].core->handle_request(1'000'000, make_move("small", "v0"), now);
  start_operation(make_move("small", "v1"), 2);
  run_for(3s);
  EXPECT_NE(read_placement(0).has_pending(), read_placement(1).has_pending());
}

TEST_F(MoveTest, RepeatedKeyAndUnknownOutcomeYieldOneOperation) {
  create_slice();
  proto::OperationRequest request = make_move("s4");
  request.set_idempotency_key("key");
  replicas[0].lost_result_count = 1;
  const uint64_t id = start_operation(request);
  EXPECT_EQ(start_operation(request, 1), id);
  request.mutable_move()->set_to("s5");
  EXPECT_TRUE(absl::IsInvalidArgument(send_request(request).status));
  request.set_dry_run(true);
  EXPECT_EQ(std::get<OperationView>(send_request(request).body).state(),
            OperationView::STATE_PLANNED);
  EXPECT_EQ(get_core().list_operations().operations_size(), 1);
}

TEST_F(MoveTest, CancelWhileCopyingDropsTheLearner) {
  create_slice();
  const uint64_t id = start_held_move(Placement::PHASE_COPYING);
  ASSERT_TRUE(send_request(CancelRequest{id}, 1).status.ok());
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_CANCELLED);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
  EXPECT_TRUE(run_until([&] { return switches["s4"].statuses.empty(); }));
}

TEST_F(MoveTest, CancelWhileArmedNeedsTheSourceAndNeverReusesTheEpoch) {
  create_slice();
  const uint64_t id = start_held_move(Placement::PHASE_ARMED);
  const uint64_t cancelled_epoch = read_placement().pending().epoch();
  switches["s1"].confirms_abort = false;
  send_request(CancelRequest{id});
  run_for(2s);
  EXPECT_EQ(read_placement().phase(), Placement::PHASE_ABORTING);
  switches["s1"].confirms_abort = true;
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_CANCELLED);
  start_held_move(Placement::PHASE_ARMED);
  EXPECT_GT(read_placement().pending().epoch(), cancelled_epoch);
}

TEST_F(MoveTest, CancelAfterTheHandoffCommits) {
  create_slice();
  const uint64_t id = start_held_move(Placement::PHASE_ARMED);
  disconnect_switch("s3");
  switches["s1"].appends_handoff = true;
  send_request(CancelRequest{id});
  connect_switch("s3");
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
}

TEST_F(MoveTest, CommitsAfterEveryControllerWasPausedWhileArmed) {
  create_slice();
  const uint64_t id = start_held_move(Placement::PHASE_ARMED);
  set_replicas_running(false);
  switches["s1"].appends_handoff = true;
  run_for(60s);
  // The controllers run before they have read any report.
  for (auto& [name, fake] : switches) {
    fake.is_running = false;
  }
  set_replicas_running(true);
  run_for(500ms);
  EXPECT_EQ(read_placement().phase(), Placement::PHASE_ARMED);
  for (auto& [name, fake] : switches) {
    fake.is_running = true;
  }
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_EQ(read_placement().origin(), Placement::ORIGIN_HANDOFF);
}

TEST_F(MoveTest, AnyReplicaAloneFinishesAMove) {
  create_slice();
  for (size_t survivor = 0; survivor < replicas.size(); ++survivor) {
    const uint64_t id = start_operation(make_move(survivor % 2 == 0 ? "s4" : "s5"));
    set_replicas_running(false);
    start_replica(survivor);
    EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
    set_replicas_running(true);
  }
}

TEST_F(MoveTest, MinorityRefusesWithinSeconds) {
  create_slice();
  replicas[0].reaches_store = false;
  const Time start = now;
  const absl::Status status = send_request(make_move("s4")).status;
  EXPECT_TRUE(absl::IsUnavailable(status));
  EXPECT_THAT(status.ToString(), HasSubstr("nothing was changed"));
  EXPECT_LT(now - start, 4s);
  replicas[0].reaches_store = true;
  run_for(1s);
  EXPECT_EQ(get_core().list_operations().operations_size(), 0);
}

TEST_F(MoveTest, LossOfTheTargetAborts) {
  create_slice();
  for (const auto phase : {Placement::PHASE_COPYING, Placement::PHASE_ARMED}) {
    const uint64_t id = start_held_move(phase);
    lose_switch("s4");
    EXPECT_THAT(wait_for_operation(id).detail(), HasSubstr("s4 does not answer"));
    EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
    resume_switch("s4");
  }
}

TEST_F(MoveTest, WholeSliceCopiesAllThenHandsOffNeighborsInTurn) {
  create_slice(make_spec(3));
  const uint64_t id = start_operation(make_move("s4"));
  EXPECT_TRUE(run_until([&] {
    const OperationView view = *get_core().get_operation(id);
    for (int index = 1; index < 3; ++index) {
      EXPECT_FALSE(view.moves(0).armed_at_s() != 0 && view.moves(index).started_at_s() == 0);
      EXPECT_FALSE(view.moves(index).armed_at_s() != 0 &&
                   view.moves(index - 1).finished_at_s() == 0);
    }
    return view.state() == OperationView::STATE_SUCCEEDED;
  }));
}

TEST_F(MoveTest, WholeSliceMovesBackAfterACancellation) {
  create_slice(make_spec(2));
  const uint64_t id = start_operation(make_move("s4"));
  ASSERT_TRUE(run_until([&] { return read_members(0)[0] == "s4"; }));
  switches["s1"].appends_handoff = false;
  send_request(CancelRequest{id});
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_STABLE, 1));
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_CANCELLED);
  EXPECT_THAT(read_members(0), ElementsAre("s1", "s2", "s3"));
  EXPECT_THAT(read_members(1), ElementsAre("s1", "s2", "s3"));
}

TEST_F(MoveTest, WholeSliceMovesBackAfterAFailoverFromItsTarget) {
  create_slice(make_spec(2));
  const uint64_t id = start_operation(make_move("s4"));
  ASSERT_TRUE(run_until([&] { return read_members(0)[0] == "s4"; }));
  switches["s1"].appends_handoff = false;
  lose_switch("s4");
  ASSERT_TRUE(run_until([&] { return read_members(0)[0] == "s2"; }));
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_STABLE, 1));
  switches["s1"].appends_handoff = true;
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_FAILED);
  EXPECT_EQ(read_members(0)[0], "s1");
}

TEST_F(MoveTest, DurationsDoNotDependOnTheClocksOfTheControllers) {
  create_slice();
  start_replica(0, 1h);
  start_replica(1, 2h);
  start_replica(2, 3h);
  run_for(1s);
  for (const auto& [finisher, target] : {std::pair{0, "s4"}, {2, "s5"}}) {
    SCOPED_TRACE(target);
    const auto select_writer = [&](int writer) {
      for (int index = 0; index < 3; ++index) {
        replicas[index].reaches_store = index == writer;
      }
    };
    select_writer(1);
    switches[target].finishes_copies = false;
    const uint64_t id = start_operation(make_move(target), 1);
    ASSERT_TRUE(wait_for_phase(Placement::PHASE_COPYING));
    select_writer(finisher);
    run_for(5s);
    switches[target].finishes_copies = true;
    run_for(1s);
    const proto::MoveView move = replicas[finisher].core->get_operation(id)->moves(0);
    ASSERT_EQ(move.state(), proto::MoveView::STATE_COMMITTED);
    EXPECT_NEAR(move.armed_at_s() - move.started_at_s(), 5.3, 0.3);
    EXPECT_NEAR(move.finished_at_s() - move.armed_at_s(), 0.3, 0.3);
  }
}

TEST_F(MoveTest, DeleteAbortsItsMoves) {
  create_slice();
  const uint64_t id = start_held_move(Placement::PHASE_COPYING);
  send_request(DeleteSliceRequest{"acme"});
  EXPECT_THAT(wait_for_operation(id).detail(), HasSubstr("deleted"));
}

TEST_F(MoveTest, RandomMovesAndCancelsAllFinishAndHistoryIsBounded) {
  create_slice(make_spec(3));
  std::mt19937 random(7);
  for (int count = 0; count < 300; ++count) {
    replicas[random() % 3].lost_result_count = random() % 8 == 0 ? 1 : 0;
    const std::string vswitch = random() % 4 == 0 ? "" : "v" + std::to_string(random() % 3);
    const ApiResponse response =
        send_request(make_move("s" + std::to_string(1 + random() % 5), vswitch), random() % 3);
    ASSERT_EQ(response.status, absl::OkStatus());
    run_for(random() % 30 * 1ms);
    if (random() % 3 == 0) {
      send_request(CancelRequest{std::get<OperationView>(response.body).id()}, random() % 3);
    }
  }
  run_for(5s);
  const proto::OperationList operations = get_core().list_operations();
  EXPECT_EQ(operations.operations_size(), 20);
  for (const OperationView& view : operations.operations()) {
    EXPECT_THAT(view.state(),
                ::testing::AnyOf(OperationView::STATE_SUCCEEDED, OperationView::STATE_CANCELLED));
  }
  EXPECT_LT(store.entries.size(), 100U);
  EXPECT_EQ(get_core().get_cluster_status().active_move_count(), 0U);
  EXPECT_EQ(get_core().get_slice("acme")->health(), proto::HEALTH_PROTECTED);
}

}  // namespace
}  // namespace zinnia::testing::moves_test
