// Stalls must not cost copies or primaries, and real failures must still be handled.

#include "reconciler/fake_cluster.h"
#include "reconciler/state/observations.h"

namespace zinnia::testing {
namespace {

using proto::Placement;
using ::testing::ElementsAre;

class OverloadTest : public FakeCluster {
 protected:
  void stall_switch(const std::string& name, Duration duration) {
    lose_switch(name);
    run_for(duration);
    resume_switch(name);
    run_for(20ms);
  }
  void create_large_slice_with_one_backup() {
    proto::SliceSpec spec = make_spec();
    spec.set_backups(1);
    spec.mutable_vswitches(0)->mutable_initial_backups()->RemoveLast();
    create_slice(spec);
    switches["s1"].flow_count = 1'000'000;
    run_for(1s);
  }
  [[nodiscard]] bool wait_for_primary(const std::string& name, Duration timeout) {
    return run_until([&] { return read_members()[0] == name; }, timeout);
  }
};

TEST_F(OverloadTest, BackupsThatMissTheSealStayWithTheirPrimary) {
  create_slice();
  const uint64_t replica_id = get_status("s2").replica_id();
  lose_switch("s2");
  lose_switch("s3");
  switches["gw1"].suspects.insert("s1");
  run_for(8ms);
  EXPECT_EQ(read_placement().origin(), Placement::ORIGIN_RECOVERY);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
  resume_switch("s2");
  resume_switch("s3");
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_EQ(get_status("s2").replica_id(), replica_id);
}

TEST_F(OverloadTest, StallsOfSeveralPeersPreventAFailoverButNotForALongSilence) {
  create_slice();
  const uint64_t version = read_placement().version();
  stall_switch("s2", 50ms);
  stall_switch("gw1", 50ms);
  for (int round = 0; round < 20; ++round) {
    stall_switch("s1", 300ms);
    stall_switch("s3", 300ms);
  }
  EXPECT_EQ(read_placement().version(), version);
  lose_switch("s1");
  EXPECT_TRUE(wait_for_primary("s2", 510ms));
}

TEST_F(OverloadTest, FailoverIsImmediateAfterOneStallOfABackupAndAfterOldStalls) {
  create_slice();
  stall_switch("s2", 50ms);
  stall_switch("gw1", 50ms);
  run_for(31s);
  stall_switch("s3", 50ms);
  lose_switch("s1");
  run_for(8ms);
  EXPECT_EQ(switches["gw1"].forwarding[read_placement().vswitch_id()].address(),
            switches["s2"].hello.address());
}

TEST_F(OverloadTest, RepeatedFalseSuspicionsRestartACopyAtMostOnce) {
  create_slice();
  switches["s4"].finishes_copies = false;
  const uint64_t id = start_operation(make_move("s4"));
  run_for(20ms);
  for (int round = 0; round < 10; ++round) {
    switches["gw1"].suspects.insert("s1");
    run_for(50ms);
    switches["gw1"].suspects.clear();
    run_for(50ms);
  }
  switches["s4"].finishes_copies = true;
  EXPECT_EQ(wait_for_operation(id).state(), proto::OperationView::STATE_SUCCEEDED);
  // Creation and each of the two copies take one epoch, and the seal three.
  EXPECT_LE(read_placement().current().epoch(), 6U);
}

TEST_F(OverloadTest, FirstStallOfAPacketThreadCostsNoPrimaryButAHungOneIsReplaced) {
  create_slice();
  switches["s1"].runs_control_thread = true;
  stall_switch("s1", 450ms);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
  run_for(31s);
  lose_switch("s1");
  EXPECT_TRUE(wait_for_primary("s2", 510ms));
}

TEST_F(OverloadTest, SuspicionByALearnerCausesNoSeal) {
  create_slice();
  switches["s4"].finishes_copies = false;
  start_operation(make_move("s4"));
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_COPYING));
  const uint64_t version = read_placement().version();
  switches["s4"].suspects.insert("s1");
  run_for(2s);
  EXPECT_EQ(read_placement().version(), version);
}

TEST_F(OverloadTest, LoneBackupWaitsForAStalledPrimaryOfALargeTable) {
  create_large_slice_with_one_backup();
  stall_switch("s1", 200ms);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2"));
  EXPECT_EQ(read_placement().phase(), Placement::PHASE_STABLE);
}

TEST_F(OverloadTest, LoneBackupTakesOverAndItsRepairSurvivesSuspicions) {
  create_large_slice_with_one_backup();
  for (auto& [name, fake] : switches) {
    fake.finishes_copies = false;
  }
  lose_switch("s1");
  ASSERT_TRUE(wait_for_primary("s2", 310ms));
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_COPYING));
  const uint64_t pending_epoch = read_placement().pending().epoch();
  stall_switch("s2", 700ms);
  EXPECT_EQ(read_placement().pending().epoch(), pending_epoch);
}

TEST(ObservationsTest, PacketRateIgnoresFirstSamplesAndBursts) {
  reconciler::Observations observations;
  observations.open_session(1, {}, {});
  const auto report_load = [&](uint64_t time_ms, std::optional<uint64_t> packet_count) {
    proto::SwitchMessage message;
    message.mutable_load()->set_time_ns(time_ms * 1'000'000);
    if (packet_count) {
      message.mutable_load()->add_endpoints()->set_packets_in(*packet_count);
    }
    observations.record_message(1, message, {});
    return packet_count ? observations.find_connection(1)->loads.at(0).resources.packets_per_s : 0;
  };
  report_load(1000, std::nullopt);
  EXPECT_EQ(report_load(2000, 16'000'000), 0U);
  EXPECT_EQ(report_load(3000, 16'002'000), 2000U);
  EXPECT_EQ(report_load(3001, 16'003'000), 2000U);
  EXPECT_EQ(report_load(4000, 16'004'000), 2000U);
}

}  // namespace
}  // namespace zinnia::testing
