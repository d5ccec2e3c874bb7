// Updates and moves beside a split or a merge.

#include "reconciler/resharding_fixture.h"

namespace zinnia::testing::concurrent_resharding_test {
namespace {

using ConcurrentReshardingTest = ReshardingTest;

// OPS-526
TEST_F(ConcurrentReshardingTest, ASplitBeyondTheNewMaximumIsNotProtected) {
  create_slice(make_elastic_spec(1, 4));
  set_switch_flags(&FakeSwitch::copies_buckets, false);
  const uint64_t id = start_resharding("split", 4);
  ASSERT_TRUE(wait_for_transfer_phase(proto::BucketTransfer::PHASE_COPYING));
  ASSERT_EQ(apply_spec(make_elastic_spec(1, 2)), "");
  ASSERT_EQ(get_core().get_operation(id)->state(), OperationView::STATE_RUNNING);
  EXPECT_EQ(get_core().get_slice("acme")->health(), proto::HEALTH_STARTING);
  set_switch_flags(&FakeSwitch::copies_buckets, true);
  ASSERT_TRUE(run_until(
      [&] { return get_core().get_slice("acme")->health() == proto::HEALTH_PROTECTED; }, 60s));
  EXPECT_THAT(read_map().members(), SizeIs(2));
}

class MergeDuringMoveTest : public ReshardingTest {
 protected:
  OperationView merge_during_move(const std::string& vswitch) {
    create_slice(make_elastic_spec());
    run_resharding("split", 2);
    start_switch("s6").finishes_copies = false;
    run_for(1s);
    const uint64_t id = start_operation(make_move("s6", vswitch));
    run_for(1s);
    run_resharding("merge", 1);
    EXPECT_THAT(read_map().members(), SizeIs(1));
    switches["s6"].finishes_copies = true;
    return wait_for_operation(id);
  }
};

// OPS-531
TEST_F(MergeDuringMoveTest, TheRemainingShardsOfASliceMove) {
  const OperationView move = merge_during_move("");
  EXPECT_EQ(move.state(), OperationView::STATE_SUCCEEDED) << move.detail();
  EXPECT_EQ(read_members().front(), "s6");
}

TEST_F(MergeDuringMoveTest, TheMoveOfTheRemovedShardAloneFails) {
  EXPECT_EQ(merge_during_move("v0:1").state(), OperationView::STATE_FAILED);
}

// OPS-501
TEST_F(ConcurrentReshardingTest, AnUpdateKeepsTheBackoffOfAutomaticSplits) {
  proto::SliceSpec spec = make_elastic_spec();
  create_slice(spec);
  for (auto& [name, fake] : switches) {
    fake.transfer_refusal = "the table is full";
    fake.primary_cpu = 0.9;
  }
  const auto count_operations = [&] { return get_core().list_operations().operations_size(); };
  ASSERT_TRUE(run_until([&] { return count_operations() == 3; }, 60s));
  run_for(5s);
  ASSERT_EQ(count_operations(), 3);
  spec.set_description("changed");
  ASSERT_EQ(apply_spec(spec), "");
  run_for(5s);
  EXPECT_EQ(count_operations(), 3);
  // MOV-961
  spec.mutable_vswitches(0)->mutable_sharding()->set_min_shards(2);
  ASSERT_EQ(apply_spec(spec), "");
  run_for(1s);
  EXPECT_EQ(count_operations(), 4);
}

}  // namespace
}  // namespace zinnia::testing::concurrent_resharding_test
