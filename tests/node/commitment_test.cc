// The packet rate and the weight with which a switch serves an endpoint.

#include <gtest/gtest.h>

#include "failover/replica.h"
#include "node/test_fabric.h"

namespace zinnia::commitment_test {
namespace {

class CommitmentTest : public testing::Test {
 protected:
  void SetUp() override {
    fabric_.run_for(50ms);
    proto::Commitment commitment;
    commitment.set_packets_per_s(20'000);
    commitment.set_weight(7);
    fabric_.set_commitment(commitment);
    fabric_.run_for(10ms);
  }

  void expect_committed_primary(size_t node) const {
    EXPECT_EQ(get_vswitch_rate(node), 40'000);
    EXPECT_EQ(fabric_.get_commitment(node, fabric_.placement.vswitch_id()).weight(), 7);
  }

  uint64_t get_vswitch_rate(size_t node) const {
    return fabric_.get_commitment(node, fabric_.placement.vswitch_id()).packets_per_s();
  }
  uint64_t get_ingress_rate() const {
    return fabric_.get_commitment(0, TestFabric::kIngressId).packets_per_s();
  }

  TestFabric fabric_;
};

TEST_F(CommitmentTest, AppliesToThePrimaryAndTheGatewayUntilAnUpdateEndsIt) {
  expect_committed_primary(1);
  EXPECT_EQ(get_vswitch_rate(2), 0);
  EXPECT_EQ(get_ingress_rate(), 20'000);
  fabric_.set_commitment({});
  fabric_.run_for(10ms);
  EXPECT_EQ(get_vswitch_rate(1), 0);
  EXPECT_EQ(get_ingress_rate(), 0);
}

TEST_F(CommitmentTest, FollowsAMove) {
  ASSERT_TRUE(fabric_.move_vswitch({4, 1, 2}));
  expect_committed_primary(4);
  EXPECT_EQ(get_vswitch_rate(1), 0);
}

TEST_F(CommitmentTest, FollowsAFailoverWithoutAController) {
  fabric_.is_paused[1] = true;
  ASSERT_TRUE(fabric_.wait_for_primary({2, 3}));
  expect_committed_primary(fabric_.get_replica(2).get_term() != nullptr ? 2 : 3);
}

TEST_F(CommitmentTest, SurvivesARestartInPlace) {
  fabric_.restart_gateway();
  EXPECT_EQ(get_ingress_rate(), 20'000);
}

}  // namespace
}  // namespace zinnia::commitment_test
