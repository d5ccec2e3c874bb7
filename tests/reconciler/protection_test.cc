// A vswitch is protected only as its specification asks, and protection precedes planned moves.

#include <fmt/format.h>

#include "reconciler/fake_cluster.h"
#include "reconciler/state/records.h"

namespace zinnia::testing::protection_test {
namespace {

using proto::OperationView;
using proto::Placement;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;

class ProtectionTest : public FakeCluster {
 protected:
  // Starts w1, w2, ... in site "west".
  void start_remote_site(int switch_count) {
    for (int number = 1; number <= switch_count; ++number) {
      start_switch(fmt::format("w{}", number), "west");
    }
    run_for(10ms);
  }
  // Cuts the paths between the switches whose names start with `prefix` and all others.
  void isolate_switches(std::string_view prefix) {
    for (const auto& [name, fake] : switches) {
      for (const auto& [other_name, other] : switches) {
        if (name.starts_with(prefix) && !other_name.starts_with(prefix)) {
          switches[name].missing_paths.insert(other_name);
        }
      }
    }
  }
  static proto::SliceSpec make_diverse_spec(const std::vector<std::string>& names) {
    proto::SliceSpec spec = make_spec();
    spec.set_site_diversity(true);
    spec.set_backups(names.size() - 1);
    spec.mutable_vswitches(0)->set_initial_switch(names.front());
    spec.mutable_vswitches(0)->mutable_initial_backups()->Assign(names.begin() + 1, names.end());
    return spec;
  }
  void enable_site_diversity() {
    ASSERT_EQ(send_request(ApplySliceRequest{make_diverse_spec({"s1", "s2", "s3"})}).status,
              absl::OkStatus());
  }
  proto::VSwitchView get_view() { return get_core().get_slice("acme")->vswitches(0); }

  void start_unfinished_capped_move(const std::string& target,
                                    const std::vector<std::string>& backups = {}) {
    switches[target].finishes_copies = false;
    proto::OperationRequest request = make_move(target);
    request.mutable_move()->mutable_backups()->Assign(backups.begin(), backups.end());
    request.set_copy_bytes_per_s(100'000);
    start_operation(request);
    ASSERT_TRUE(wait_for_phase(Placement::PHASE_COPYING));
  }

  // Restarts s3 while the copy of `request` to `slow_name` cannot finish.
  void expect_repair_during_move(const proto::OperationRequest& request, const char* slow_name) {
    switches[slow_name].finishes_copies = false;
    const uint64_t id = start_operation(request);
    ASSERT_TRUE(wait_for_phase(Placement::PHASE_COPYING));
    start_switch("s3");
    run_for(1s);
    EXPECT_EQ(get_core().get_slice("acme")->health(), proto::HEALTH_PROTECTED);
    switches[slow_name].finishes_copies = true;
    EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
    EXPECT_EQ(read_members()[0], request.move().to());
  }
};

TEST_F(ProtectionTest, MemberIsReplacedDuringACopyToAnotherSite) {
  create_slice();
  start_remote_site(3);
  expect_repair_during_move(make_move("w1"), "w1");
}

TEST_F(ProtectionTest, MemberIsReplacedDuringACappedCopy) {
  create_slice();
  proto::OperationRequest request = make_move("s5");
  request.mutable_move()->add_backups("s1");
  request.mutable_move()->add_backups("s2");
  request.set_copy_bytes_per_s(100'000);
  expect_repair_during_move(request, "s5");
}

TEST_F(ProtectionTest, MemberIsReplacedDuringAWholeSliceMove) {
  // Each repair has a spare that ranks before the slow target.
  start_switch("s0");
  create_slice(make_spec(2));
  proto::OperationRequest request = make_move("s5");
  request.mutable_move()->add_backups("s1");
  request.mutable_move()->add_backups("s2");
  expect_repair_during_move(request, "s5");
}

TEST_F(ProtectionTest, MemberIsReplacedBeforeACappedMoveStartsAgain) {
  create_slice();
  proto::OperationRequest request = make_move("s5");
  request.set_copy_bytes_per_s(100'000);
  expect_repair_during_move(request, "s5");
}

TEST_F(ProtectionTest, BackupThatRebootsDuringACappedMoveIsRepaired) {
  start_remote_site(2);
  create_slice(make_diverse_spec({"s1", "w1", "w2"}));
  start_unfinished_capped_move("s2");
  lose_switch("w1");
  run_for(2s);
  start_switch("w1", "west");
  run_for(6s);
  EXPECT_EQ(get_view().health(), proto::HEALTH_PROTECTED);
}

TEST_F(ProtectionTest, SwitchThatFailedOnlyInAMoveIsUsedForARepairDuringIt) {
  start_remote_site(3);
  create_slice(make_diverse_spec({"s1", "w1", "w2"}));
  start_unfinished_capped_move("s2", {"w2", "w3"});
  lose_switch("w3");
  run_for(1500ms);
  resume_switch("w3");
  run_for(6s);
  lose_switch("w1");
  run_for(2s);
  EXPECT_THAT(read_members(), UnorderedElementsAre("s1", "w2", "w3"));
}

TEST_F(ProtectionTest, LearnerThatRebootsDuringARepairIsUsedAgainDuringACappedMove) {
  start_remote_site(2);
  create_slice(make_diverse_spec({"s1", "w1", "w2"}));
  start_switch("w1", "west").finishes_copies = false;
  ASSERT_TRUE(wait_for_phase(Placement::PHASE_COPYING));
  lose_switch("w1");
  run_for(2s);
  start_unfinished_capped_move("s2");
  start_switch("w1", "west");
  run_for(6s);
  EXPECT_EQ(get_view().health(), proto::HEALTH_PROTECTED);
}

TEST_F(ProtectionTest, CopiesThatFailedWithAMajorityDoNotCountAgainstThePrimary) {
  start_remote_site(3);
  create_slice(make_diverse_spec({"s1", "w1"}));
  isolate_switches("w");
  lose_switch("w1");
  run_for(20s);
  ASSERT_THAT(read_members(), ElementsAre("s1", "s2"));
  for (const char* name : {"s1", "s3", "s4", "s5"}) {
    cut_path("s2", name);
  }
  EXPECT_FALSE(run_until([&] { return read_members()[0] != "s1"; }, 3s));
  EXPECT_THAT(read_members(), ElementsAre("s1", "s3"));
}

TEST_F(ProtectionTest, AttemptsOfASurvivorDoNotGrowWithTheDurationOfAnOutage) {
  proto::SliceSpec spec = make_diverse_spec({"s1", "s2"});
  spec.clear_site_diversity();
  create_slice(spec);
  remove_spares();
  switches["s3"].finishes_copies = false;
  cut_path("s1", "s2");
  cut_path("s1", "s3");
  cut_path("s2", "s3");
  run_for(40s);
  const std::string former_survivor = read_members()[0];
  ASSERT_TRUE(run_until([&] { return read_members()[0] != former_survivor; }, 60s));
  switches[former_survivor].suspects.erase("s3");
  switches["s3"].suspects.erase(former_survivor);
  switches["s3"].finishes_copies = true;
  run_for(8s);
  EXPECT_THAT(read_members(), ElementsAre(former_survivor, "s3"));
}

TEST_F(ProtectionTest, QueuedMovesOfOtherSlicesDoNotDelayARepair) {
  create_slice();
  for (int index = 0; index < 8; ++index) {
    proto::SliceSpec spec = make_spec(10, fmt::format("t{}", index));
    spec.set_backups(1);
    for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
      vswitch.mutable_initial_backups()->RemoveLast();
    }
    ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  }
  disconnect_switch("s5");
  run_for(1s - now % 1s);
  // Each transaction takes this long, and each move that starts rewrites the record of s4.
  tick = 50ms;
  for (int index = 0; index < 8; ++index) {
    proto::OperationRequest request = make_move("s4");
    request.mutable_move()->set_slice(fmt::format("t{}", index));
    get_core().handle_request(1'000'000 + index, request, now);
  }
  run_for(500ms);
  ASSERT_EQ(get_core().list_moves().moves_size(), 80);
  lose_switch("s3");
  run_for(1500ms);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s4"));
}

TEST_F(ProtectionTest, RepairsThatFailDoNotPreventAMove) {
  create_slice();
  start_remote_site(1);
  isolate_switches("s4");
  isolate_switches("w");
  proto::OperationRequest request = make_move("s5");
  request.set_copy_bytes_per_s(100'000);
  lose_switch("s3");
  run_for(400ms);
  EXPECT_EQ(wait_for_operation(start_operation(request)).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(read_members(), UnorderedElementsAre("s5", "s1", "s2"));
}

TEST_F(ProtectionTest, SiteDiversityIsProtectedOnlyOnceTheBackupsAreRemote) {
  create_slice();
  start_remote_site(2);
  switches["w1"].finishes_copies = false;
  enable_site_diversity();
  run_for(1s);
  EXPECT_EQ(get_view().health(), proto::HEALTH_DEGRADED);
  EXPECT_THAT(get_view().detail(), HasSubstr("site_diversity"));
  switches["w1"].finishes_copies = true;
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_THAT(read_members(), UnorderedElementsAre("s1", "w1", "w2"));
}

TEST_F(ProtectionTest, SiteDiversityPrefersOneRemoteBackupToTwoLocalOnes) {
  create_slice();
  start_remote_site(1);
  enable_site_diversity();
  run_for(2s);
  EXPECT_THAT(read_members(), ElementsAre("s1", "w1"));
  EXPECT_EQ(get_view().health(), proto::HEALTH_DEGRADED);
}

TEST_F(ProtectionTest, LocalBackupsServeUntilTheSiteOfTheBackupsReturns) {
  start_remote_site(2);
  create_slice(make_diverse_spec({"s1", "w1", "w2"}));
  lose_switch("w1");
  lose_switch("w2");
  run_for(5s);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s3"));
  EXPECT_EQ(get_view().health(), proto::HEALTH_DEGRADED);
  start_remote_site(2);
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_THAT(read_members(), UnorderedElementsAre("s1", "w1", "w2"));
  EXPECT_EQ(read_placement().generation(), 1U);
}

TEST_F(ProtectionTest, LocalBackupServesAfterTheLossOfThePrimarysSite) {
  start_remote_site(1);
  create_slice(make_diverse_spec({"w1", "s1"}));
  lose_switch("w1");
  run_for(5s);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2"));
  EXPECT_EQ(get_view().health(), proto::HEALTH_DEGRADED);
}

TEST_F(ProtectionTest, LocalBackupServesWhileALargeRemoteSiteIsCutOff) {
  start_remote_site(30);
  create_slice(make_diverse_spec({"s1", "w1"}));
  isolate_switches("w");
  lose_switch("w1");
  run_for(5s);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2"));
}

TEST_F(ProtectionTest, EmptySetDoesWithoutSiteDiversityIfOneSiteIsLeft) {
  start_remote_site(1);
  create_slice(make_diverse_spec({"s1", "w1"}));
  lose_switch("w1");
  start_switch("s1");
  run_for(5s);
  proto::RecoverRequest request;
  request.set_slice("acme");
  request.set_accept_state_loss(true);
  ASSERT_EQ(send_request(request).status, absl::OkStatus());
  EXPECT_TRUE(wait_for_health(proto::HEALTH_DEGRADED));
  EXPECT_EQ(read_placement().generation(), 2U);
}

TEST_F(ProtectionTest, ShortPauseOfThePrimaryCopiesNothingWithSiteDiversity) {
  start_remote_site(2);
  create_slice(make_diverse_spec({"s1", "w1", "w2"}));
  lose_switch("s1");
  run_for(150ms);
  resume_switch("s1");
  run_for(3s);
  EXPECT_EQ(get_core().list_moves().moves_size(), 0);
  EXPECT_EQ(read_placement().current().planned_primary_id(), get_status("s1").replica_id());
}

TEST_F(ProtectionTest, FewerBackupsAreProtectedOnlyWithoutTheLostVoter) {
  create_slice();
  remove_spares();
  lose_switch("s3");
  run_for(1s);
  switches["s1"].appends_handoff = false;
  proto::SliceSpec spec = make_spec();
  spec.set_backups(1);
  spec.mutable_vswitches(0)->clear_initial_backups();
  ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  run_for(1s);
  EXPECT_EQ(get_view().health(), proto::HEALTH_DEGRADED);
  switches["s1"].appends_handoff = true;
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2"));
}

TEST_F(ProtectionTest, PrimaryWithBrokenPathsToEverySpareIsReplaced) {
  proto::SliceSpec spec = make_diverse_spec({"s1", "s2"});
  spec.clear_site_diversity();
  create_slice(spec);
  for (const char* name : {"s2", "s3", "s4", "s5"}) {
    cut_path("s1", name);
  }
  run_for(5s);
  EXPECT_EQ(get_view().health(), proto::HEALTH_PROTECTED);
  EXPECT_EQ(read_members()[0], "s2");
}

// Another replica seems able to replace the primary, but misses the decision after each fence.
TEST_F(ProtectionTest, PrimaryThatSurvivesItsFailedCopiesGetsNewAttempts) {
  proto::SliceSpec spec = make_diverse_spec({"s1", "s2"});
  spec.clear_site_diversity();
  create_slice(spec);
  for (const char* name : {"s2", "s3", "s4", "s5"}) {
    cut_path("s1", name);
  }
  std::set<uint64_t> fence_epochs;
  std::set<uint64_t> copy_epochs;
  for (const Time end = now + 15s; now < end; run_for(tick)) {
    const proto::Placement placement = read_placement();
    switches["s2"].is_running = !reconciler::is_fenced(placement);
    fence_epochs.insert(placement.fence_epoch());
    copy_epochs.insert(placement.pending().epoch());
  }
  EXPECT_GT(fence_epochs.size(), 2);
  EXPECT_GE(copy_epochs.size(), fence_epochs.size());
}

TEST_F(ProtectionTest, FailedCopyCountsAgainstEverySwitchOfItsMachine) {
  create_slice();
  for (int number = 1; number <= 8; ++number) {
    start_switch(fmt::format("big{}", number)).hello.set_machine("machine-big");
  }
  isolate_switches("big");
  run_for(10ms);
  lose_switch("s3");
  run_for(3s);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s4"));
}

TEST_F(ProtectionTest, RepairsTryEveryMachineBeforeRepeatingOne) {
  create_slice();
  for (int number = 1; number <= 8; ++number) {
    start_switch(fmt::format("cut{}", number));
  }
  isolate_switches("cut");
  run_for(10ms);
  lose_switch("s3");
  run_for(15s);
  EXPECT_THAT(read_members(), ElementsAre("s1", "s2", "s4"));
}

}  // namespace
}  // namespace zinnia::testing::protection_test
