// Which planned moves start together, and what an operation does about the slow ones.
#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::move_admission_test {
namespace {

using proto::MoveView;

class MoveAdmissionTest : public FleetTest {
 protected:
  void set_state_bytes(uint64_t state_bytes) {
    for (auto& [name, fake] : switches) {
      fake.bytes_per_flow = 100;
    }
    set_flow_counts(state_bytes / 100);
  }

  // Leaves s4 as the only target in site east.
  void create_vswitches(int count) {
    disconnect_switch("s5");
    create_slice(make_spec(count));
    set_copies_finish(false);
  }

  int count_admitted_moves(const std::string& request = "drain { of { name: 's1' } }") {
    const uint64_t id = start_operation(parse_request(request));
    run_for(2s);
    const int count = count_moves(MoveView::STATE_COPYING);
    EXPECT_EQ(send_request(CancelRequest{id}).status, absl::OkStatus());
    wait_for_operation(id);
    return count;
  }
};

TEST_F(MoveAdmissionTest, ASwitchAdmitsMovesUntilTheirBytesFillItsBandwidth) {
  create_vswitches(40);
  set_state_bytes(1'000'000);
  EXPECT_EQ(count_admitted_moves(), 40);
  // Each takes 0.2 s at a quarter of the limit, so its mean rate is an eighth.
  set_state_bytes(25'000'000);
  EXPECT_EQ(count_admitted_moves(), 8);
  set_state_bytes(10'000'000'000);
  EXPECT_EQ(count_admitted_moves(), 4);
}

TEST_F(MoveAdmissionTest, MovesWithoutBytesAreBoundedByCount) {
  for (const char* name : {"other1", "other2"}) {
    ASSERT_EQ(send_request(ApplySliceRequest{make_spec(64, name)}).status, absl::OkStatus());
  }
  create_vswitches(8);
  EXPECT_EQ(count_admitted_moves(), 128);
}

TEST_F(MoveAdmissionTest, AMachinesLimitCoversAllItsSwitches) {
  start_switch("s6").hello.set_machine(switches["s4"].hello.machine());
  create_vswitches(24);
  set_state_bytes(1'000'000'000);
  run_operation("configure { machine_copy_bytes_per_s: 1000000000 }");
  EXPECT_EQ(count_admitted_moves(), 4);
}

TEST_F(MoveAdmissionTest, MovesThatWaitForRoundTripsShareALink) {
  for (const char* name : {"w1", "w2", "w3"}) {
    start_switch(name, "west");
  }
  create_vswitches(40);
  disconnect_switch("s4");
  set_state_bytes(2'500'000);
  run_operation("configure { link_copy_bytes_per_s: 100000000 }");
  run_operation("configure { site_rtts { from: 'east' to: 'west' rtt_ms: 0.001 } }");
  EXPECT_EQ(count_admitted_moves(), 8);
  run_operation("configure { site_rtts { from: 'east' to: 'west' rtt_ms: 120 } }");
  EXPECT_EQ(count_admitted_moves(), 40);
}

TEST_F(MoveAdmissionTest, RepairsShareTheBandwidthUnlessTheirSetHasNoBackup) {
  create_vswitches(10);
  proto::SliceSpec spec = make_spec(1, "single");
  spec.set_backups(1);
  spec.mutable_vswitches(0)->mutable_initial_backups()->RemoveLast();
  set_copies_finish(true);
  ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  set_state_bytes(10'000'000'000);
  switches["s4"].finishes_copies = switches["s3"].finishes_copies = false;
  start_switch("s2").finishes_copies = false;
  run_for(2s);
  const proto::MoveList list = get_core().list_moves();
  const auto count_copying = [&](const std::string& slice) {
    return std::ranges::count_if(list.moves(), [&](const MoveView& move) {
      return move.slice() == slice && move.state() == MoveView::STATE_COPYING;
    });
  };
  EXPECT_EQ(count_copying("acme"), 4);
  EXPECT_EQ(count_copying("single"), 1);
  set_copies_finish(true);
  // Without an event, each of the two further rounds would wait for 300 ms.
  EXPECT_TRUE(run_until([&] { return count_moves(MoveView::STATE_COMMITTED) == 11; }, 500ms));
}

TEST_F(MoveAdmissionTest, TheEstimateFollowsTheLowestLimit) {
  create_vswitches(20);
  set_state_bytes(10'000'000);
  run_operation("configure { switch_copy_bytes_per_s: 10000000 }");
  const OperationView plan = run_dry("drain { of { name: 's1' } }");
  EXPECT_EQ(plan.estimated_bytes(), 200'000'000U);
  EXPECT_NEAR(plan.estimated_duration_s(), 20, 0.5);
}

TEST_F(MoveAdmissionTest, ALearnerCopiesFromTheBackupOnItsOwnMachine) {
  start_switch("s6").hello.set_machine(switches["s3"].hello.machine());
  create_vswitches(1);
  proto::OperationRequest request = make_move("s6");
  request.mutable_move()->add_backups("s1");
  request.mutable_move()->add_backups("s2");
  start_operation(request);
  ASSERT_TRUE(wait_for_phase(proto::Placement::PHASE_COPYING));
  EXPECT_EQ(read_placement().learners(0).snapshot_source().switch_name(), "s3");
}

class SlowCopyTest : public FleetTest {
 protected:
  // Drains s1, whose 16 replicas go to eight switches. The copies to `slow_names` do not advance.
  uint64_t start_drain(const std::vector<std::string>& slow_names) {
    for (int index = 6; index <= 11; ++index) {
      start_switch(fmt::format("s{}", index));
    }
    proto::SliceSpec spec = make_spec(16);
    for (int index = 1; index < 16; index += 2) {
      auto& sharding = *spec.mutable_vswitches(index)->mutable_sharding();
      sharding.set_min_shards(1);
      sharding.set_max_shards(1);
    }
    create_slice(spec);
    set_flow_counts(100'000);
    for (const std::string& name : slow_names) {
      switches[name].finishes_copies = false;
    }
    return start_operation(parse_request("drain { of { name: 's1' } }"));
  }
};

TEST_F(SlowCopyTest, ACopyFarBehindItsPeersGetsAnotherTargetAndSource) {
  const uint64_t id = start_drain({"s7"});
  run_for(2s);
  const int slow_count = count_moves(MoveView::STATE_COPYING);
  ASSERT_GT(slow_count, 0);
  int index = 0;
  while (!read_placement(index).has_pending()) {
    ++index;
  }
  const std::string source = read_placement(index).learners(0).snapshot_source().switch_name();
  ASSERT_TRUE(run_until([&] { return !read_placement(index).has_pending(); }, 2s));
  ASSERT_TRUE(run_until([&] { return read_placement(index).has_pending(); }, 1s));
  EXPECT_NE(read_placement(index).learners(0).member().switch_name(), "s7");
  EXPECT_NE(read_placement(index).learners(0).snapshot_source().switch_name(), source);
  const OperationView view = wait_for_operation(id);
  EXPECT_EQ(view.state(), OperationView::STATE_SUCCEEDED);
  EXPECT_EQ(count_moves(MoveView::STATE_ABORTED), slow_count);
  EXPECT_LT(view.finished_at_s() - view.created_at_s(), 5);

  ASSERT_THAT(view.timing().phases(), SizeIs(3));
  EXPECT_LT(view.timing().phases(2).half_s(), 1);
  EXPECT_GT(view.timing().phases(2).last_s(), 3);
  EXPECT_THAT(view.timing().last_moves(0).cause(), HasSubstr("a new plan"));
}

TEST_F(SlowCopyTest, CopiesThatAreAllSlowContinue) {
  start_drain({"s4", "s5", "s6", "s7", "s8", "s9"});
  run_for(10s);
  EXPECT_EQ(count_moves(MoveView::STATE_ABORTED), 0);
}

TEST_F(SlowCopyTest, TheTimingNamesTheTargetOfTheLastCopy) {
  const uint64_t id = start_drain({"s7"});
  run_for(2s);
  set_copies_finish(true);
  EXPECT_THAT(wait_for_operation(id).timing().last_moves(0).cause(),
              ::testing::AllOf(::testing::StartsWith("slow copy"), HasSubstr(" to s7 took 2.")));
}

}  // namespace
}  // namespace zinnia::testing::move_admission_test
