// The placement of linked vswitches on one switch, and the balance of primaries.
#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::chain_placement_test {
namespace {

using ::testing::UnorderedElementsAreArray;

class ChainPlacementTest : public FleetTest {
 protected:
  // Creates acme, and further slices up to `count`. Each has two linked vswitches.
  void create_chains(int count) {
    for (int index = 0; index < count; ++index) {
      proto::SliceSpec spec = make_spec(2, index == 0 ? "acme" : fmt::format("other{}", index));
      for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
        vswitch.clear_initial_switch();
        vswitch.clear_initial_backups();
      }
      ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
      run_for(200ms);
    }
  }

  void start_traffic() {
    for (auto& [name, fake] : switches) {
      fake.primary_cpu = 0.01;
      fake.primary_packets_per_s = 10'000;
    }
    run_for(5s);
  }

  int count_max_primaries() {
    const proto::SwitchList list = get_core().list_switches();
    return std::ranges::max(list.switches(), {}, &proto::SwitchView::primaries_size)
        .primaries_size();
  }

  void expect_whole_chain() {
    EXPECT_EQ(read_members(0).front(), read_members(1).front());
    EXPECT_THAT(read_members(0), UnorderedElementsAreArray(read_members(1)));
  }
};

TEST_F(ChainPlacementTest, NewChainsSpreadEvenlyAndEachSharesItsSwitches) {
  create_chains(15);
  expect_whole_chain();
  EXPECT_EQ(count_max_primaries(), 6);
}

TEST_F(ChainPlacementTest, ADrainAndARepairKeepAChainTogether) {
  start_switch("s6");
  create_chains(6);
  run_operation(fmt::format("drain {{ of {{ name: '{}' }} }}", read_members(0).front()));
  expect_whole_chain();
  const std::string backup = read_members(0).back();
  lose_switch(backup);
  run_for(3s);
  EXPECT_THAT(read_members(0), ::testing::Not(Contains(backup)));
  expect_whole_chain();
}

TEST_F(ChainPlacementTest, AMovedVSwitchLeavesItsNeighborUnchangedAndStays) {
  create_chains(15);
  start_traffic();
  const proto::Placement neighbor = read_placement(0);
  const std::string target = read_members(1).back();
  ASSERT_EQ(wait_for_operation(start_operation(make_move(target, "v1"))).state(),
            OperationView::STATE_SUCCEEDED);
  EXPECT_EQ(read_placement(0).version(), neighbor.version());
  // The repair displaces a backup of both, which makes them eligible for a join.
  const std::string backup = read_members(0)[1];
  lose_switch(backup);
  run_for(5s);
  start_switch(backup);
  run_for(120s);
  EXPECT_EQ(read_members(1).front(), target);
}

TEST_F(ChainPlacementTest, PrimariesThatAFailoverHasConcentratedSpreadWithoutARequest) {
  create_slice(make_spec(24));
  start_traffic();
  // `initial_switch` holds them.
  run_for(10s);
  ASSERT_EQ(count_max_primaries(), 24);
  run_operation("configure { auto_balance: false }");
  lose_switch("s1");
  for (auto& [id, status] : switches["s2"].statuses) {
    proto::ReplicaStatus& replica = *status.mutable_replicas(0);
    replica.set_role(proto::ReplicaStatus::ROLE_PRIMARY);
    replica.set_log_term(replica.log_term() + 1);
  }
  run_for(10s);
  ASSERT_EQ(get_core().get_switch("s2")->primaries_size(), 24);
  const int repair_count = count_moves(proto::MoveView::STATE_COMMITTED);
  run_operation("configure { auto_balance: true }");
  run_for(3s);
  EXPECT_LE(count_max_primaries(), 8);
  run_for(20s);
  EXPECT_LE(count_moves(proto::MoveView::STATE_COMMITTED), repair_count + 20);
  EXPECT_EQ(get_core().list_operations().operations().rbegin()->summary(),
            "rebalance --primaries-only");
}

TEST_F(ChainPlacementTest, AMoveToThePresentSwitchKeepsAPrimaryOutOfTheBalance) {
  create_chains(1);
  for (auto& [name, fake] : switches) {
    fake.primary_cpu = 0.3;
  }
  run_operation("configure { auto_balance: false }");
  run_for(10s);
  ASSERT_THAT(run_dry("primaries_only: true rebalance {}").moves(), SizeIs(1));
  wait_for_operation(start_operation(make_move(read_members().front())));
  EXPECT_THAT(run_dry("primaries_only: true rebalance {}").moves(), IsEmpty());
}

TEST_F(ChainPlacementTest, OnlyARebalanceTakesPrimariesOnly) {
  EXPECT_THAT(get_refusal("primaries_only: true spread {}"), HasSubstr("needs rebalance"));
}

class UnfinalizedBalanceTest : public FleetTest {
 protected:
  UnfinalizedBalanceTest() : FleetTest(4) {}
};

// A controller of level 4 would continue the operation as a whole rebalance.
TEST_F(UnfinalizedBalanceTest, PrimariesOnlyNeedsFeatureLevel5) {
  EXPECT_THAT(get_refusal("primaries_only: true rebalance {}"), HasSubstr("finalize"));
}

}  // namespace
}  // namespace zinnia::testing::chain_placement_test
