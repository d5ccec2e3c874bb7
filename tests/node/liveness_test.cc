// What switches report of a primary that is dead, congested or healthy.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "node/test_fabric.h"

namespace zinnia {
namespace {

using testing::IsEmpty;

class LivenessTest : public testing::Test {
 protected:
  LivenessTest() { fabric.run_for(200ms); }

  void seal_replicas() {
    fabric.placement.set_phase(proto::Placement::PHASE_SEALING);
    fabric.placement.set_seal_epoch(100);
    fabric.publish_placement();
    fabric.run_for(100us);
  }
  // The number of backups that report the primary as unresponsive.
  int count_reports() const {
    return fabric.get_status(2).unresponsive_replica_ids_size() +
           fabric.get_status(3).unresponsive_replica_ids_size();
  }
  bool wait_for_reports(int count, Duration timeout) {
    return fabric.run_until([&] { return count_reports() >= count; }, timeout);
  }

  TestFabric fabric;
};

TEST_F(LivenessTest, BackupsOfABusyPrimaryConfirmItsLossInTheirAnswerToTheSeal) {
  fabric.is_paused[1] = true;
  fabric.run_for(31ms);
  seal_replicas();
  EXPECT_EQ(count_reports(), 2);
}

TEST_F(LivenessTest, BackupsOfAnIdlePrimaryConfirmItsLossWithinAFailureTimeoutOfTheSeal) {
  fabric.packet_interval = kNever;
  fabric.run_for(100ms);
  fabric.is_paused[1] = true;
  seal_replicas();
  EXPECT_FALSE(wait_for_reports(1, 24ms));
  EXPECT_TRUE(wait_for_reports(2, 6ms));
}

TEST_F(LivenessTest, SuspicionFromBeforeAHealIsNotReportedAsUnresponsive) {
  fabric.loss_probability = 1;
  fabric.run_for(1s);
  fabric.loss_probability = 0;
  ASSERT_EQ(fabric.get_suspicions(2).addresses_size(), 1);
  fabric.latency = 10ms;
  seal_replicas();
  EXPECT_FALSE(wait_for_reports(1, 1s));
}

TEST_F(LivenessTest, SealedBackupsFollowThePrimaryAsItStopsAndResumes) {
  seal_replicas();
  fabric.run_for(1s);
  fabric.is_paused[1] = true;
  EXPECT_TRUE(wait_for_reports(2, 31ms));
  fabric.run_for(1s);
  EXPECT_EQ(count_reports(), 2);
  fabric.is_paused[1] = false;
  fabric.run_for(1ms);
  EXPECT_EQ(count_reports(), 0);
}

// A burst that fills the queue before a primary has the same effect, for the queue's length.
TEST_F(LivenessTest, PrimaryThatSendsButReceivesNothingIsSuspectedOnlyAfter300Ms) {
  fabric.filter = [](size_t /*from*/, size_t to, Bytes /*datagram*/) { return to != 1; };
  fabric.run_for(100ms);
  seal_replicas();
  EXPECT_FALSE(wait_for_reports(1, 190ms));
  for (const size_t node : {0, 2, 3}) {
    EXPECT_THAT(fabric.get_suspicions(node).addresses(), IsEmpty()) << "node " << node;
  }
  EXPECT_TRUE(wait_for_reports(2, 130ms));
  EXPECT_EQ(fabric.get_suspicions(0).addresses_size(), 1);
}

}  // namespace
}  // namespace zinnia
