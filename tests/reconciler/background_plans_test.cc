// RST-58: a large fleet is planned outside the reconciler's turns.

#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::background_plans_test {
namespace {

class BackgroundPlanTest : public FleetTest {
 protected:
  BackgroundPlanTest() {
    replica_options.max_inline_plan_size = 0;
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
    run_for(5s);
    create_slice();
    run_for(2s);
  }

  // Calls `change_cluster` while the operation's plan is being computed.
  OperationView run_with_change(const std::string& text,
                                const std::function<void()>& change_cluster) {
    runs_jobs = false;
    get_core().handle_request(UINT64_MAX, parse_request("idempotency_key: 'delayed' " + text), now);
    EXPECT_TRUE(run_until([&] { return !replicas[0].jobs.empty(); }));
    change_cluster();
    runs_jobs = true;
    uint64_t id = 0;
    EXPECT_TRUE(run_until([&] {
      const proto::OperationList list = get_core().list_operations();
      for (const OperationView& view : list.operations()) {
        id = view.request().idempotency_key() == "delayed" ? view.id() : id;
      }
      return id != 0;
    }));
    return id != 0 ? wait_for_operation(id) : OperationView();
  }
};

TEST_F(BackgroundPlanTest, ARepairRunsDuringAPlanThatOutlastsTheRequestTimeout) {
  const OperationView view = run_with_change("drain { of { name: 's1' } }", [&] {
    start_switch("s3");
    run_for(5s);
    EXPECT_EQ(count_moves(proto::MoveView::STATE_COMMITTED), 1);
    EXPECT_THAT(get_core().list_operations().operations(), IsEmpty());
    EXPECT_THAT(replicas[0].jobs, SizeIs(1));
  });
  EXPECT_THAT(view.safe_to_stop(), ElementsAre("s1"));
}

TEST_F(BackgroundPlanTest, APlanOmitsASliceThatWasDeletedMeanwhile) {
  const OperationView view = run_with_change("drain { of { name: 's1' } }", [&] {
    EXPECT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  });
  EXPECT_THAT(view.safe_to_stop(), ElementsAre("s1"));
  EXPECT_THAT(view.moves(), IsEmpty());
}

TEST_F(BackgroundPlanTest, ADrainMovesASliceThatWasCreatedMeanwhile) {
  const OperationView view = run_with_change("drain { of { name: 's1' } }", [&] {
    EXPECT_EQ(send_request(ApplySliceRequest{make_spec(1, "other")}).status, absl::OkStatus());
  });
  EXPECT_THAT(view.safe_to_stop(), ElementsAre("s1"));
  EXPECT_EQ(view.committed_move_count(), 2);
}

TEST_F(BackgroundPlanTest, ACordonInvalidatesThePlanOfAConsolidation) {
  ASSERT_THAT(run_dry("consolidate {}").standby_switches(), ElementsAre("s5"));
  const OperationView view =
      run_with_change("consolidate {}", [&] { run_operation("cordon { name: 's4' }"); });
  EXPECT_EQ(view.state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(view.standby_switches(), IsEmpty());
}

}  // namespace
}  // namespace zinnia::testing::background_plans_test
