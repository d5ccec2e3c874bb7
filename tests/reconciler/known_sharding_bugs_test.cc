// Expected failures for open bugs of splits and merges.

#include <gtest/gtest-spi.h>

#include "reconciler/resharding_fixture.h"
#include "shard/steering.h"

namespace zinnia::testing {
namespace {

using ShardingBugsTest = ReshardingTest;

// OPS-526: the health, which `apply --wait` polls, ignores the shard count that a split will leave.
TEST_F(ShardingBugsTest, KnownBugASplitBeyondTheNewMaximumIsProtected) {
  create_slice(make_elastic_spec(1, 4));
  set_switch_flags(&FakeSwitch::copies_buckets, false);
  const uint64_t id = start_resharding("split", 4);
  ASSERT_TRUE(wait_for_transfer_phase(proto::BucketTransfer::PHASE_COPYING));
  ASSERT_EQ(apply_spec(make_elastic_spec(1, 2)), "");
  ASSERT_EQ(get_core().get_operation(id)->state(), OperationView::STATE_RUNNING);
  const proto::Health health = get_core().get_slice("acme")->health();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(health, proto::HEALTH_STARTING) << "OPS-526", "OPS-526");
}

// OPS-531: a merge that removes a shard fails the move of the whole slice.
TEST_F(ShardingBugsTest, KnownBugAMergeFailsTheMoveOfASlice) {
  create_slice(make_elastic_spec());
  run_resharding("split", 2);
  start_switch("s6").finishes_copies = false;
  run_for(1s);
  const uint64_t id = start_operation(make_move("s6"));
  ASSERT_TRUE(wait_for_phase(proto::Placement::PHASE_COPYING));
  run_resharding("merge", 1);
  ASSERT_THAT(read_map().members(), SizeIs(1));
  switches["s6"].finishes_copies = true;
  const OperationView move = wait_for_operation(id);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(move.state(), OperationView::STATE_SUCCEEDED)
                              << "OPS-531: " << move.detail(),
                          "OPS-531");
}

// OPS-501: any update of the slice resets the backoff of failed automatic splits.
TEST_F(ShardingBugsTest, KnownBugAnUpdateResetsTheBackoffOfAutomaticSplits) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_operations(), 3) << "OPS-501", "OPS-501");
}

// MOV-504: a subscriber's steering exception from a failed split cannot be replaced.
TEST(SteeringBugsTest, KnownBugAnExceptionCannotBeReplaced) {
  proto::Steering steering;
  steering.set_key(proto::Steering::KEY_INSIDE_ADDRESS);
  steering.set_modulus(16);
  SteeringRanges exceptions;
  proto::Steering::Range& range = *exceptions.Add();
  range.set_first(0x0a000001);
  range.set_last(0x0a000001);
  range.set_first_bucket(1);
  ASSERT_TRUE(add_steering_exceptions(exceptions, steering));
  range.set_first_bucket(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(add_steering_exceptions(exceptions, steering)) << "MOV-504",
                          "MOV-504");
}

}  // namespace
}  // namespace zinnia::testing
